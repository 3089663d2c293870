// Masks partial partitions. While the link between two members is down, either way, they talk
// through a third that has a link with both. So no member needs to guess who would lead better.
//
// A message is forwarded at most once. Consensus allows any loss, delay or reordering, so safety
// rests on none of this. No I/O or clock; not thread-safe.
#pragma once

#include <optional>
#include <string>
#include <string_view>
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

class Routes {
 public:
  explicit Routes(MemberId self) : self_(std::move(self)) {}

  void SetMembers(const std::vector<ConfigMember>& members);
  std::vector<MemberId> Others() const;
  // Every kTickInterval. Returns a report for the others, if one is due.
  std::optional<LinkReport> Tick();
  void Hear(const MemberId& from, LinkReport report);

  // The member through which to reach `to`, or null to send directly.
  const MemberId* Bridge(const MemberId& to) const;
  // Whether this member passes messages on to that one.
  bool Forwards(const MemberId& to) const;

 private:
  struct Route {
    MemberId to;
    uint64_t heard_at = 0;
    LinkReport report;
    MemberId bridge;
    uint64_t ticks_for_change = 0;  // For how long it would have been better with or without one.
  };

  const Route* Find(const MemberId& to) const;
  bool Heard(const Route& route) const;
  bool Linked(const Route& route) const;
  void Update(Route& route);

  const MemberId self_;
  std::vector<Route> routes_;  // Voters first, since the others may be far away.
  uint64_t now_ = 1;
};

}  // namespace underway::raft
