// The user on whose rights a write rests.
//
// Invariant: the sequencer accepts a submission only if its caller has the rights at the end of the
// log, however long ago they were first checked.
#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "base/types.h"
#include "catalog/catalog.h"

namespace underway::write {

// Sees a catalog that is about to be changed or written under, on any thread, and throws to refuse.
using Precondition = std::function<void(const catalog::Catalog&)>;

struct Caller {
  // What a change of this user redefines. No collection has such a name.
  static std::string NameOf(std::string_view user_id) { return std::string(".").append(user_id); }

  std::string name;
  Position authorized_at = 0;  // `authorize` holds until a user changes after this.
  Precondition authorize;
  bool (*user_exists)(const catalog::Catalog&, std::string_view uuid) = nullptr;
};

}  // namespace underway::write
