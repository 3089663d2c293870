#include "raft/status.h"

#include <fmt/format.h>

#include "base/check.h"

namespace underway::raft {

std::string_view Describe(Health health) {
  switch (health) {
    case Health::kHealthy:
      return "";
    case Health::kCatchingUp:
      return "catching up before it answers";
    case Health::kLagging:
      return "far behind the majority: its disk, its processor or its link to the leader is slow";
    case Health::kCutOff:
      return "cut off from the leader";
    case Health::kReadsHang:
      return "a read of its disk hangs";
    case Health::kStalled:
      return "writes do not commit: a majority of the members cannot receive or sync them";
  }
  UNREACHABLE();
}

std::string Describe(const Wait& wait) {
  const std::string members = fmt::format("{}", fmt::join(wait.members, ", "));
  switch (wait.reason) {
    case Wait::Reason::kNone:
      return "";
    case Wait::Reason::kElection:
      return "electing a leader";
    case Wait::Reason::kMembers:
      return fmt::format(
          "waiting for {}: a quorum is a majority of verified members or else every member. If "
          "they run, mend the network. Otherwise start them (a minority may have empty "
          "directories), or force the set if they are gone for good",
          members);
    case Wait::Reason::kWitnesses:
      return fmt::format(
          "waiting for {}: --members names them, so this disk may be from before they joined; "
          "start them (an empty directory will do) or, if they have no vote in the set, restart "
          "this member with --members naming only the voters",
          members);
    case Wait::Reason::kOperator:
      return fmt::format(
          "waiting for an operator: {} have lost their logs, so acknowledged writes may be lost; "
          "restore their directories or force the set",
          members);
    case Wait::Reason::kOtherSeeds:
      return fmt::format("cannot found the set: start {} with the same --members as this member",
                         members);
    case Wait::Reason::kHolders:
      return fmt::format(
          "waiting for an operator: this member has no log, and its set's data is still on {}. "
          "Bring "
          "back the voters' directories or force the set there. To found a new set instead, empty "
          "or stop those members",
          members);
    case Wait::Reason::kOtherHistory:
      return fmt::format(
          "two histories: this member holds one, and the other is on {}, as after the set went "
          "back to old disks. Empty this member to keep theirs, or force the set here to keep its "
          "own",
          members);
    case Wait::Reason::kOtherSet:
      return fmt::format("the data of {} belongs to another set than this member's", members);
    case Wait::Reason::kForced:
      return "the set was forced, and this member's log is from before: add the member again if it "
             "was left out, or force the set again if that did not finish";
    case Wait::Reason::kNotAMember:
      return "waiting for a leader: this member has no vote in the set";
  }
  UNREACHABLE();
}

}  // namespace underway::raft
