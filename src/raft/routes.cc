#include "raft/routes.h"

#include <algorithm>

#include "raft/coding.h"

namespace underway::raft {
namespace {

constexpr uint64_t kReportTicks = 2;
// These two add up to less than an election timeout. The second is longer than members differ in
// noticing that one has started or stopped.
constexpr uint64_t kSilenceTicks = 6;
constexpr uint64_t kDetourAfterTicks = 5;
// A change of route reorders appends, so a link that comes and goes is left alone.
constexpr uint64_t kReturnAfterTicks = 40;

}  // namespace

std::string EncodeLinkReport(const LinkReport& report) {
  std::string out;
  PutMembers(out, report.heard);
  PutMembers(out, report.linked);
  return out;
}

LinkReport DecodeLinkReport(std::string_view bytes) {
  Reader in(bytes);
  return {.heard = ReadMembers(in), .linked = ReadMembers(in)};
}

void Routes::SetMembers(const std::vector<ConfigMember>& members) {
  std::vector<Route> routes;
  for (const bool voters : {true, false}) {
    for (const ConfigMember& member : members) {
      if (member.id == self_ || (member.voting == VotingRole::kVoter) != voters) continue;
      const Route* known = Find(member.id);
      routes.push_back(known != nullptr ? *known : Route{member.id});
    }
  }
  routes_ = std::move(routes);
}

std::vector<MemberId> Routes::Others() const {
  std::vector<MemberId> others(routes_.size());
  std::ranges::transform(routes_, others.begin(), &Route::to);
  return others;
}

const Routes::Route* Routes::Find(const MemberId& to) const {
  const auto found = std::ranges::find(routes_, to, &Route::to);
  return found == routes_.end() ? nullptr : &*found;
}

bool Routes::Heard(const Route& route) const {
  return route.heard_at != 0 && now_ - route.heard_at <= kSilenceTicks;
}

bool Routes::Linked(const Route& route) const {
  return Heard(route) && Contains(route.report.heard, self_);
}

void Routes::Update(Route& route) {
  const auto bridges = [&](const Route& other) {
    return Linked(other) && Contains(other.report.linked, route.to);
  };
  const auto first = std::ranges::find_if(routes_, bridges);
  const MemberId detour = first == routes_.end() || Linked(route) ? MemberId() : first->to;
  const bool direct = route.bridge.empty();
  const Route* used = Find(route.bridge);
  route.ticks_for_change = direct == detour.empty() ? 0 : route.ticks_for_change + 1;
  const bool broken = !direct && (used == nullptr || !bridges(*used));
  if (broken || route.ticks_for_change >= (direct ? kDetourAfterTicks : kReturnAfterTicks)) {
    route.bridge = detour;
    route.ticks_for_change = 0;
  }
}

std::optional<LinkReport> Routes::Tick() {
  ++now_;
  for (Route& route : routes_) Update(route);
  std::erase_if(ways_back_,
                [&](const auto& way) { return now_ - way.second.used_at > kSilenceTicks; });
  if (now_ % kReportTicks != 0) return std::nullopt;
  LinkReport report;
  for (const Route& route : routes_) {
    if (Heard(route)) report.heard.push_back(route.to);
    if (Linked(route)) report.linked.push_back(route.to);
  }
  return report;
}

void Routes::Hear(const MemberId& from, LinkReport report) {
  const auto route = std::ranges::find(routes_, from, &Route::to);
  if (route == routes_.end()) return;
  route->heard_at = now_;
  route->report = std::move(report);
}

void Routes::OnForwarded(const MemberId& sender, const MemberId& bridge) {
  if (Find(sender) == nullptr) ways_back_[sender] = {bridge, now_};
}

const MemberId* Routes::Bridge(const MemberId& to) const {
  const auto route = std::ranges::find_if(
      routes_, [&](const Route& each) { return !each.bridge.empty() && each.to == to; });
  if (route != routes_.end()) return &route->bridge;
  const auto way = ways_back_.find(to);
  return way == ways_back_.end() ? nullptr : &way->second.bridge;
}

bool Routes::Forwards(const MemberId& to) const {
  const Route* route = Find(to);
  return route != nullptr && Linked(*route);
}

BrokenLinks Routes::Broken() const {
  std::map<MemberId, std::vector<MemberId>> linked{{self_, {}}};
  std::set<MemberId> reporters{self_};  // The rest are down, or of a release without reports.
  for (const Route& route : routes_) {
    if (!Heard(route)) continue;
    if (Linked(route)) linked[self_].push_back(route.to);
    linked[route.to] = route.report.linked;
    reporters.insert(route.to);
    reporters.insert(route.report.heard.begin(), route.report.heard.end());
  }
  const auto denies = [&](const MemberId& one, const MemberId& other) {
    return linked.contains(one) && !Contains(linked.at(one), other);
  };
  BrokenLinks broken;
  for (auto one = reporters.begin(); one != reporters.end(); ++one) {
    for (auto other = std::next(one); other != reporters.end(); ++other) {
      const bool told = linked.contains(*one) || linked.contains(*other);
      if (!told || denies(*one, *other) || denies(*other, *one)) broken.emplace(*one, *other);
    }
  }
  return broken;
}

}  // namespace underway::raft
