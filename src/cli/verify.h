// `underway index verify`. Every member checks the snapshot at one pinned log position.
//
// A collection passes only if every member ran the check, found nothing, and agrees with the
// leader on the documents and on each index's size. A check that could not run does not pass.
#pragma once

#include "cli/options.h"

namespace underway::cli {

class Verify : public SetOptions {
 public:
  void AddTo(CLI::App& command);
  bool Run() const;

 private:
  std::string scope_;
  int64_t docs_per_second_ = 0;
};

}  // namespace underway::cli
