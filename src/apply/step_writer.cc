#include "apply/step_writer.h"

#include <algorithm>
#include <atomic>

namespace underway::apply {
namespace {

constexpr uint64_t kMaxPreparedBytes = 32 << 20;
// Every thread may pass that limit by one document.
constexpr size_t kMaxPreparedEntryBytes = 8 << 20;
constexpr size_t kCountedAtOnce = 64 << 10;
constexpr size_t kWrittenAtOnce = 1 << 20;
// More shares than threads, so that a slow thread holds up little.
constexpr size_t kSharesPerThread = 4;

}  // namespace

StepWriter::StepWriter(int threads, size_t least_share)
    : helpers_("apply-helper", threads - 1), least_share_(least_share) {}

size_t StepWriter::Shares() const {
  if (helpers_.most_threads() == 0) return 1;
  return std::clamp<size_t>(changes_.size() / least_share_, 1,
                            (helpers_.most_threads() + 1) * kSharesPerThread);
}

std::optional<Weight> StepWriter::Prepare(const store::Step& step, const store::GivenUp& given_up) {
  const size_t shares = Shares();
  std::atomic<uint64_t> bytes = 0;
  std::atomic<bool> whole = true;
  const auto fill = [&](store::Batch& batch, size_t share) {
    store::EntryTally tally(given_up, kMaxPreparedEntryBytes);
    size_t counted = 0;
    const auto count = [&] {
      return bytes += batch.bytes() - std::exchange(counted, batch.bytes());
    };
    batch.Count(&tally);
    changes_.Fill(batch, share, shares, [&] {
      const bool full = batch.bytes() - counted >= kCountedAtOnce && count() > kMaxPreparedBytes;
      if (full || tally.Excess()) whole = false;
      return whole.load(std::memory_order_relaxed);
    });
    batch.Count(nullptr);
    count();
  };
  prepared_.resize(shares);
  const auto prepare = [&](size_t share) {
    prepared_[share] = std::make_unique<store::Batch>(step.before());
    fill(*prepared_[share], share);
  };
  shares == 1 ? prepare(0) : helpers_.ParallelFor(shares, prepare);
  if (whole) return Weight{bytes};
  prepared_.clear();
  return std::nullopt;
}

Weight StepWriter::Weigh(const store::Step& step, const store::GivenUp& given_up) {
  store::EntryTally tally(given_up);
  store::Batch batch(step.before());
  batch.Count(&tally);
  uint64_t bytes = 0;
  changes_.Fill(batch, 0, 1, [&] {
    bytes += batch.bytes();
    batch.Clear();
    return !tally.Excess();
  });
  return {bytes + batch.bytes(), tally.Excess()};
}

void StepWriter::Write(store::Step& step, const store::GivenUp& given_up) {
  if (prepared_.size() == 1) return step.batch().Absorb(*prepared_.front());
  if (!prepared_.empty()) {
    return helpers_.ParallelFor(prepared_.size(), [&](size_t share) {
      step.WriteAhead(*std::exchange(prepared_[share], nullptr));
    });
  }
  store::EntryTally tally(given_up);
  store::Batch batch(step.before());
  batch.Count(&tally);
  changes_.Fill(batch, 0, 1, [&] {
    if (batch.bytes() >= kWrittenAtOnce) step.WriteAhead(batch);
    return true;
  });
  CHECK(!tally.Excess());
  step.WriteAhead(batch);
}

void StepWriter::Clear() {
  prepared_.clear();
  changes_.Clear();
}

}  // namespace underway::apply
