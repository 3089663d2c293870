// Turns the writes of one step into keys and values, and measures those before any is written.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "apply/net_changes.h"
#include "base/pool.h"
#include "store/indexes/entry_tally.h"

namespace underway::apply {

// What a step would write.
struct Weight {
  uint64_t bytes = 0;
  std::optional<store::IndexOfCollection> excess;  // With one, `bytes` is too low.
};

class StepWriter {
 public:
  // See Applier.
  StepWriter(int threads, size_t least_share);

  // See NetChanges.
  void Add(const effect::Writes& writes, store::Step& step) { changes_.Add(writes, step); }
  // Makes all that the step writes, unless that is too much to hold.
  std::optional<Weight> Prepare(const store::Step& step, const store::GivenUp& given_up);
  // Otherwise this measures it, in little memory.
  Weight Weigh(const store::Step& step, const store::GivenUp& given_up);
  // After either, and only without an excess.
  void Write(store::Step& step, const store::GivenUp& given_up);
  void Clear();

 private:
  size_t Shares() const;

  Pool helpers_;
  const size_t least_share_;
  NetChanges changes_;
  std::vector<std::unique_ptr<store::Batch>> prepared_;  // One for each share, or none.
};

}  // namespace underway::apply
