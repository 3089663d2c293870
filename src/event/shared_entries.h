// Large decoded entries, of which all streams share one copy. Thread-safe.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <mutex>

#include "base/memory_hold.h"
#include "effect/entry.h"

namespace underway::event {

// An entry, or one part of a large write.
struct DecodedEntry {
  // It borrows `payload`, which `owner` keeps if it is given.
  DecodedEntry(std::string_view payload, std::shared_ptr<const void> owner);

  const std::shared_ptr<const void> owner;
  effect::Entry entry;  // With `all_withdrawn` in order.
  MemoryHold memory;
};

// All of one history.
class SharedEntries {
 public:
  using Pointer = std::shared_ptr<const DecodedEntry>;

  // The one that is in use for `position`, or else the one that `decode` gives.
  Pointer Get(Position position, absl::FunctionRef<Pointer()> decode);

 private:
  std::mutex mutex_;
  std::map<Position, Pointer::weak_type> in_use_;
};

}  // namespace underway::event
