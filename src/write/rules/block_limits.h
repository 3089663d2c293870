// Lifts the write blocks that have outlasted their limits, on the leader.
//
// Each member counts from when it first sees a block, so a failover does not lengthen the wait. No
// answer depends on that clock: the lift only fails a mirror's next change of the block.
#pragma once

#include <map>
#include <string>

#include "write/writer.h"

namespace underway::write {

class BlockLimits {
 public:
  void Enforce(const catalog::Catalog& catalog, Writer& writer);

 private:
  std::map<std::pair<std::string, int64_t>, Clock::time_point> seen_;  // By name and epoch.
};

}  // namespace underway::write
