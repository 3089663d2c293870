// Masks partial partitions. While the link between two members is down, either way, they talk
// through a third that has a link with both. So no member needs to guess who would lead better.
//
// A message is forwarded at most once. Consensus allows any loss, delay or reordering, so safety
// rests on none of this. No I/O or clock; not thread-safe.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "raft/config.h"

namespace underway::raft {

// What a member tells each of the others, always directly.
struct LinkReport {
  std::vector<MemberId> heard;   // Their reports arrive.
  std::vector<MemberId> linked;  // And they say that this member's do.
};

std::string EncodeLinkReport(const LinkReport& report);
LinkReport DecodeLinkReport(std::string_view bytes);

// Pairs of members that have no direct link, the lesser first.
using BrokenLinks = std::set<std::pair<MemberId, MemberId>>;

class Routes {
 public:
  explicit Routes(MemberId self) : self_(std::move(self)) {}

  void SetMembers(const std::vector<ConfigMember>& members);
  std::vector<MemberId> Others() const;
  // Every kTickInterval. Returns a report for the others, if one is due.
  std::optional<LinkReport> Tick();
  void Hear(const MemberId& from, LinkReport report);
  // A sender that this member does not know yet, such as a new leader, is answered the same way.
  void OnForwarded(const MemberId& sender, const MemberId& bridge);

  // The member through which to reach `to`, or null to send directly.
  const MemberId* Bridge(const MemberId& to) const;
  // Whether this member passes messages on to that one.
  bool Forwards(const MemberId& to) const;
  // A link of which no report tells counts as broken.
  BrokenLinks Broken() const;

 private:
  struct Route {
    MemberId to;
    uint64_t heard_at = 0;
    LinkReport report;
    MemberId bridge;
    uint64_t ticks_for_change = 0;  // For how long it would have been better with or without one.
  };

  struct WayBack {
    MemberId bridge;
    uint64_t used_at = 0;
  };

  const Route* Find(const MemberId& to) const;
  bool Heard(const Route& route) const;
  bool Linked(const Route& route) const;
  void Update(Route& route);

  const MemberId self_;
  std::vector<Route> routes_;  // Voters first, since the others may be far away.
  std::map<MemberId, WayBack> ways_back_;
  uint64_t now_ = 1;
};

}  // namespace underway::raft
