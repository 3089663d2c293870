// A member's view of its set, for operators and for the layers above.
#pragma once

#include <string>
#include <vector>

#include "raft/config.h"
#include "raft/message.h"

namespace underway::raft {

enum class Role : uint8_t { kFollower, kPreCandidate, kCandidate, kLeader };

enum class Health : uint8_t {
  kHealthy,
  kCatchingUp,  // It has not been healthy since it started, or took a copy of a store.
  kLagging,     // Its log or its apply is far behind the majority's.
  kCutOff,      // It has heard of no leader, and of no election, for longer than one takes.
  kReadsHang,   // A follower whose store does not answer.
  kStalled,     // It leads, and its entries do not commit.
};

// One sentence for an operator. Empty for kHealthy.
std::string_view Describe(Health health);

// The leader knows all of this. Others know `live` and `verified` for members that talk to them.
struct MemberStatus {
  MemberId id;
  VotingRole voting = VotingRole::kVoter;
  bool live = false;  // Heard from within an election timeout.
  bool verified = false;
  bool installing = false;
  Position match = 0;
  Position applied = 0;
  Profile profile;             // Zeros until it has reported to this leader.
  std::string held_back;       // Why a joining member cannot be given its vote, if it cannot.
  MemberId awaited_voter;      // One that must learn of a joining member before it gets its vote.
  bool lacks_indexes = false;  // A joining member that has applied its addition, and still builds.
};

// Why a member has no leader.
struct Wait {
  enum class Reason : uint8_t {
    kNone,
    kElection,    // A quorum is in touch.
    kMembers,     // No verified majority is in touch; `members` are the silent ones.
    kWitnesses,   // This disk may be from before the set grew; `members`, silent, would know.
    kOperator,    // `members`, a majority, have lost their logs. Only Force goes on from here.
    kOtherSeeds,  // `members` were started with another `--members`, so the set is not founded.
    kHolders,     // This member has no set, and `members`, outside its seeds, still hold the data.
    kOtherHistory,  // `members` have committed entries that this newer log lacks.
    kOtherSet,      // `members` belong to another set.
    kForced,        // The set was forced, and this member's log is from before.
    kNotAMember,    // The configuration gives this member no vote, and no leader is in touch.
  };
  Reason reason = Reason::kNone;
  std::vector<MemberId> members;
};

// One sentence for an operator. Empty for kNone.
std::string Describe(const Wait& wait);

struct Status {
  Role role = Role::kFollower;
  Term term = 0;
  MemberId leader;  // Empty if unknown.
  bool verified = false;
  bool installing = false;
  bool leaving = false;  // A leader that has given notice of a handover.
  Health health = Health::kCatchingUp;
  LogPoint last;
  Position durable = 0;
  Position commit = 0;
  Position applied = 0;
  Config config;  // The newest. Before founding, the seeds as voters, with no set id.
  bool config_committed = false;
  int committed_set_version = kOldestSetVersion;
  uint64_t now = 0;                   // In ticks.
  std::vector<MemberStatus> members;  // In the configuration's order, this member included.
  Wait wait;
  std::vector<MemberId> forced_voters;  // While it stands in a force.
};

}  // namespace underway::raft
