// Carries the results of retryable writes along with the data, so that a write whose reply was lost
// in the source is not run again in the target.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "mirror/link.h"

namespace underway::mirror {

class WriteResults {
 public:
  // Copies those that earlier calls have not. It does nothing unless both sets are Underway.
  void Copy(Link& source, Link& target, const Scope& scope);

 private:
  absl::flat_hash_set<uint64_t> copied_;  // Their checksums.
};

}  // namespace underway::mirror
