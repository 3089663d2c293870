// The quorum rule. A quorum is a majority of the voters made up of verified members, or else all
// voters. Both kinds meet every other quorum in a member that has forgotten nothing.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <functional>

#include "base/check.h"
#include "raft/config.h"

namespace underway::raft {

inline size_t MajorityOf(size_t voters) { return voters / 2 + 1; }

// The greatest number that one boot of a member has acknowledged. A reply counts with the status
// that the member had when it sent it.
struct Acknowledged {
  uint64_t any = 0;
  uint64_t verified = 0;

  void Raise(uint64_t value, bool sender_verified) {
    any = std::max(any, value);
    if (sender_verified) verified = std::max(verified, value);
  }
};

// One number from every voter.
class Tally {
 public:
  void Add(uint64_t value) {
    CHECK(count_ < kMaxVoters);
    size_t slot = count_++;
    for (; slot > 0 && descending_[slot - 1] < value; --slot) {
      descending_[slot] = descending_[slot - 1];
    }
    descending_[slot] = value;
  }
  uint64_t ReachedByMajority() const { return descending_[MajorityOf(count_) - 1]; }
  uint64_t ReachedByAll() const { return descending_[count_ - 1]; }

 private:
  std::array<uint64_t, kMaxVoters> descending_{};
  size_t count_ = 0;
};

// One Acknowledged from every voter.
class QuorumTally {
 public:
  void Add(Acknowledged value) {
    any_.Add(value.any);
    verified_.Add(value.verified);
  }
  uint64_t ReachedByVerifiedMajority() const { return verified_.ReachedByMajority(); }
  uint64_t ReachedByAnyMajority() const { return any_.ReachedByMajority(); }
  uint64_t ReachedByAll() const { return any_.ReachedByAll(); }
  uint64_t ReachedByQuorum() const { return std::max(ReachedByVerifiedMajority(), ReachedByAll()); }

 private:
  Tally any_;
  Tally verified_;
};

}  // namespace underway::raft
