// A statement that searches begins again whenever its collection's definition changes, so changes
// that keep coming would starve it. One that has begun again holds back those that clients repeat.
//
// Invariant: no job's marker and no drop is held back, and without new jobs those are finite. While
// changes wait, nothing makes further statements begin again, so the changes do not starve either.
// Thread-safe.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "catalog/change.h"

namespace underway::write {

class DefinitionHolds {
 public:
  // It lasts until its last copy is gone.
  using Hold = std::shared_ptr<void>;
  Hold Take(const std::string& ns);

  bool HoldsBack(const catalog::Change& change);

 private:
  std::mutex mutex_;
  std::map<std::string, std::weak_ptr<void>> holds_;
};

}  // namespace underway::write
