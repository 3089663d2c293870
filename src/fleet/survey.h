// What changes would cost one set, and what stands in their way. It changes nothing.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/client.h"
#include "fleet/changes.h"

namespace underway::fleet {

struct Consents {
  bool losing_uniqueness = false;
  bool dropping_used_index = false;
  bool expiry = false;
  bool missing_field = false;
};

struct Cost {
  std::string change;
  // Of the member that has the least to spare.
  int64_t needed_bytes = 0;
  std::optional<int64_t> free_bytes;
  double least_seconds = 0, most_seconds = 0;  // Until every member has it.
  std::optional<int64_t> removed, updated;     // Documents.
};

struct Survey {
  std::vector<Cost> costs;
  std::vector<std::string> obstacles;  // Each says what to do about it.
  std::vector<std::string> notes;
  bson::Document duplicates;  // {duplicateKeys, duplicates}, of the last unique index.
};

enum class Depth : uint8_t {
  kConsents,   // Only what would be lost.
  kObstacles,  // Also what would make a job fail or wait. That reads every document.
  kEverything,
};

Survey Examine(client::Client& client, const Changes& changes, const Consents& consents,
               Depth depth, int64_t docs_per_second);

// Such as "1.5 GiB".
std::string ByteSize(int64_t bytes);

}  // namespace underway::fleet
