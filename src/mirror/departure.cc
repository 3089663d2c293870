#include "mirror/departure.h"

#include "mirror/holds.h"
#include "mirror/writers.h"

namespace underway::mirror {
namespace {

// Its last checkpoint was saved in the pause that passed.
void AdoptBlock(Link& old_set, Link& new_set, const Control& outward, const Consents& consents) {
  const auto checkpoint = LoadRecord<Checkpoint>(new_set, outward.id);
  if (checkpoint.tokens.empty() || !FindBlock(old_set, "")) return;
  const holds::History history = holds::ModeSince(old_set, TokenTime(checkpoint.tokens.front()));
  if (history == holds::History::kUnbroken ||
      (history == holds::History::kUnknown && consents.contains(kUnknownBlock))) {
    holds::Adopt(old_set, outward.SourceBlock(kSealed));
  }
}

}  // namespace

std::optional<WriteBlock> FindDeparture(Link& old_set, Link& new_set, const Control& outward,
                                        const Consents& consents) {
  if (outward.is_of_0_6_0() && !old_set.set().is_underway && outward.source_id == old_set.set().id)
    AdoptBlock(old_set, new_set, outward, consents);
  const std::optional<WriteBlock> block = FindBlock(old_set, outward.PauseName());
  return block && !IsUnsealed(*block) ? block : std::nullopt;
}

std::optional<Reversed> FindReversed(Link& source, Link& target, const Scope& scope,
                                     const Consents& consents) {
  for (Control& outward : LoadFinished(source)) {
    if (!outward.Moves(scope) || outward.removed) continue;
    if (auto departure = FindDeparture(target, source, outward, consents))
      return Reversed{std::move(outward), std::move(*departure)};
  }
  return std::nullopt;
}

}  // namespace underway::mirror
