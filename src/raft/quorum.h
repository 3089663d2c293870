// The quorum rule. A quorum is a majority of the voters made up of verified members, or else all
// voters. Both kinds meet every other quorum in a member that has forgotten nothing.
#pragma once

#include <algorithm>
#include <array>

#include "base/check.h"
#include "raft/config.h"

namespace underway::raft {

inline size_t MajorityOf(size_t voters) { return voters / 2 + 1; }

// The greatest position, round or time that one boot of a member has acknowledged. A reply counts
// with the status that the member had when it sent it.
template <class T>
struct Acknowledged {
  T any{};
  T verified{};

  void Raise(T value, bool sender_verified) {
    any = std::max(any, value);
    if (sender_verified) verified = std::max(verified, value);
  }
};

// One value from every voter.
template <class T>
class Tally {
 public:
  void Add(T value) {
    CHECK(count_ < kMaxVotersWithSpare);
    size_t slot = count_++;
    for (; slot > 0 && descending_[slot - 1] < value; --slot) {
      descending_[slot] = descending_[slot - 1];
    }
    descending_[slot] = value;
  }
  T ReachedByMajority() const { return descending_[MajorityOf(count_) - 1]; }
  T ReachedByAll() const { return descending_[count_ - 1]; }

 private:
  std::array<T, kMaxVotersWithSpare> descending_{};
  size_t count_ = 0;
};

// One Acknowledged from every voter.
template <class T>
class QuorumTally {
 public:
  void Add(Acknowledged<T> value) {
    any_.Add(value.any);
    verified_.Add(value.verified);
  }
  T ReachedByVerifiedMajority() const { return verified_.ReachedByMajority(); }
  T ReachedByAnyMajority() const { return any_.ReachedByMajority(); }
  T ReachedByAll() const { return any_.ReachedByAll(); }
  T ReachedByQuorum() const { return std::max(ReachedByVerifiedMajority(), ReachedByAll()); }

 private:
  Tally<T> any_;
  Tally<T> verified_;
};

}  // namespace underway::raft
