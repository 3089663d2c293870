// Brings documents into the cache of values, with their disk reads under way together. That costs
// half the processor time of waiting for each alone.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <string>

#include "store/snapshot.h"

namespace underway::store {

class ColdFetch {
 public:
  struct Wanted {
    catalog::CollectionId collection;
    std::string id_key;
  };
  using Done = absl::FunctionRef<void(size_t number, bool needed_disk)>;

  // Calls `done` once for each, as soon as it has ended. A failure is left for the next reader.
  static void Run(const Snapshot& snapshot, std::span<const Wanted> wanted, Done done);

 private:
  class One;
};

}  // namespace underway::store
