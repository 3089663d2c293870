#include "replica/leader_reads.h"

namespace underway::replica {
namespace {

constexpr std::chrono::seconds kApplyPatience{10};

}  // namespace

void LeaderReads::Add(Done done) {
  std::unique_lock lock(mutex_);
  if (stopped_) {
    lock.unlock();
    return done(ShutdownError());
  }
  arrived_.push_back(std::move(done));
}

void LeaderReads::Request(raft::Node& node) {
  std::unique_lock lock(mutex_);
  if (arrived_.empty()) return;
  std::vector<Done> reads = std::exchange(arrived_, {});
  lock.unlock();
  rounds_.push_back({node.RequestRead(), std::move(reads)});
}

void LeaderReads::Settle(const raft::ReadResult& result) {
  for (; !rounds_.empty() && rounds_.front().ticket <= result.ticket; rounds_.pop_front()) {
    Done finish = [reads = std::move(rounds_.front().reads)](const std::optional<Error>& error) {
      for (const Done& done : reads) done(error);
    };
    if (result.position) {
      waits_.AwaitApplied(*result.position, Clock::now() + kApplyPatience, std::move(finish));
    } else {
      finish(Error(Code::kInterruptedDueToReplStateChange,
                   "no leader could confirm this read with a quorum"));
    }
  }
}

void LeaderReads::Stop() {
  {
    const std::lock_guard lock(mutex_);
    stopped_ = true;
    rounds_.push_back({0, std::exchange(arrived_, {})});
  }
  for (const Round& round : std::exchange(rounds_, {})) {
    for (const Done& done : round.reads) done(ShutdownError());
  }
}

}  // namespace underway::replica
