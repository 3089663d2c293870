#include "coordinator/aside.h"

namespace underway::coordinator {

std::optional<catalog::SetAside> DecideAside(const View& view, const Reports& reports) {
  std::set<MemberId> holders = view.catalog.aside;
  const auto is_done = [&](const MemberId& member) {
    const auto found = reports.find(member);
    if (found == reports.end()) return !view.voters.contains(member);
    return found->second->aside && !found->second->wants_aside;
  };
  if (std::erase_if(holders, is_done) != 0) return catalog::SetAside{holders};

  std::set<MemberId> serving;
  std::optional<MemberId> next;  // The leader goes last, since its turn costs a handover.
  for (const auto& [member, report] : reports) {
    if (holders.contains(member) || report->aside) continue;
    serving.insert(member);
    if (report->wants_aside && (!next || next == view.self)) next = member;
  }
  if (!next) return std::nullopt;
  if (next == view.self) {
    for (const auto& [id, progress] : view.progress) {
      const auto undecided = [&, job = id](const MemberId& member) {
        return ProgressOf(reports, member, job).need == Need::kUnknown;
      };
      if (progress.need == Need::kAsideTurn && std::ranges::any_of(serving, undecided))
        return std::nullopt;
    }
  }
  serving.erase(*next);
  if (!IsMajority(view, serving)) return std::nullopt;
  // Nobody can borrow the indexes of the collection that it migrates, so two holders must stay.
  const auto enforces = [&](const MemberId& each) { return reports.at(each)->has_all_enforced; };
  if (enforces(*next) && std::ranges::count_if(serving, enforces) < 2) return std::nullopt;
  holders.insert(*next);
  return catalog::SetAside{holders};
}

}  // namespace underway::coordinator
