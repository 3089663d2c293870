// Who belongs to a set. A member acts on the newest configuration in its log, committed or not.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/set_version.h"
#include "base/stamp.h"
#include "base/types.h"

namespace underway::raft {

inline constexpr size_t kMaxVoters = 7;
// A full set may take one more, so that a member can be replaced.
inline constexpr size_t kMaxVotersWithSpare = kMaxVoters + 1;
inline constexpr size_t kMaxMembers = 15;

bool Contains(const std::vector<MemberId>& members, const MemberId& member);

// The numbers are stored and sent.
enum class VotingRole : uint8_t {
  kVoter = 0,
  kLearner = 1,  // Receives the log and counts in no quorum.
  kJoining = 2,  // A learner that the leader makes a voter once it is verified and caught up.
};

// Where a member is, and what it is for.
struct Placement {
  double priority = 1;  // The greatest leads, other things being equal. With 0, it never serves so.
  bool hidden = false;  // From drivers.
  std::map<std::string, std::string> tags;

  bool operator==(const Placement&) const = default;
};

struct ConfigMember {
  MemberId id;
  VotingRole voting = VotingRole::kVoter;
  std::vector<MemberId> seeds;  // Its `--members`, as last known when this was logged.
  Placement placement;

  bool operator==(const ConfigMember&) const = default;
};

inline constexpr int kOldestSetVersion = 3;  // Release 0.3, which does not record it.

struct Config {
  uint64_t set_id = 0;     // Random, chosen at founding. Zero until then.
  uint64_t version = 0;    // 1 at founding, then one more for each change.
  uint64_t time_base = 0;  // The least Stamp::time_base. Forcing a set raises it.
  bool forced = false;     // This version came from an operator's Force.
  std::vector<ConfigMember> members;
  // What every member reads. A leader raises it once all have reported more, and it never falls.
  int set_version = kOldestSetVersion;
  // In a base of term 0, and in the founding that follows it: names what the store held there, as
  // from a backup. Zero for an empty store, and from releases before 0.5.1, which skip it.
  uint64_t base_id = 0;
  // Of the entry that holds this configuration, or in a log's base, of the base. See History.
  uint64_t history_id = 0;
  uint64_t force_id = 0;  // Random, chosen by the last force. Zero before release 0.6.0.

  bool founded() const { return set_id != 0; }
  const ConfigMember* Find(std::string_view id) const;
  bool IsVoter(std::string_view id) const;
  double PriorityOf(std::string_view id) const;  // The default, if it is no member.
  std::vector<MemberId> Ids() const;
  std::vector<MemberId> Voters() const;
  std::vector<MemberId> EventualVoters() const;  // With the joiners.

  bool operator==(const Config&) const = default;
};

std::string EncodeConfig(const Config& config);
Config DecodeConfig(std::string_view bytes);

struct MembershipChange {
  enum class Kind : uint8_t {
    kAddVoter,    // Adds a new member or a learner as kJoining.
    kAddLearner,  // Adds a new member, or demotes a voter.
    kRemove,
    kPlace,  // Changes only placements.
  };
  Kind kind = Kind::kAddVoter;
  MemberId member;
  std::map<MemberId, Placement> placements;  // Of any members, in the same step.
};

}  // namespace underway::raft
