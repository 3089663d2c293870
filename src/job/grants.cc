#include "job/grants.h"

#include <algorithm>
#include <tuple>

namespace underway::job {
namespace {

// Estimates err low, and the store's reserve grows with the tables that jobs add.
uint64_t WithSlack(uint64_t bytes) { return bytes + bytes / 4; }

}  // namespace

Grants::Grants(uint64_t room_bytes, bool long_without_room, std::vector<Holder> holders)
    : room_bytes_(room_bytes) {
  uint64_t paused = 0;
  std::erase_if(holders, [&](const Holder& holder) {
    // Room is kept only for one that could end in it.
    if (holder.paused && holder.coming_bytes <= room_bytes) paused += holder.coming_bytes;
    return holder.paused;
  });
  std::ranges::sort(holders, {}, [](const Holder& holder) {
    return std::tuple(holder.migration, holder.unbounded, holder.coming_bytes, holder.job);
  });
  for (const Holder& holder : holders) {
    const uint64_t ahead = builds_bytes_ + migrations_bytes_;
    const uint64_t kept = ahead + (holder.unbounded ? WithSlack(paused) : 0);
    const bool waits = kept > 0 && kept + holder.coming_bytes > room_bytes;
    grants_[holder.job] = {waits ? Grant::Kind::kWaits : Grant::Kind::kGranted, kept};
    Add(holder.migration, holder.coming_bytes);
  }
  std::erase_if(holders, [](const Holder& holder) { return holder.coming_bytes == 0; });
  if (long_without_room) Revoke(std::move(holders));
}

// It spares the job that can end at the least cost to the others, if any can.
void Grants::Revoke(std::vector<Holder> stuck) {
  std::ranges::stable_sort(stuck, {}, &Holder::held_bytes);
  std::vector<const Holder*> best;
  uint64_t least_lost = UINT64_MAX;
  for (const Holder& spared : stuck) {
    std::vector<const Holder*> revoked;
    uint64_t lost = 0;
    const auto ends = [&] { return room_bytes_ + lost >= spared.coming_bytes; };
    for (const Holder& other : stuck) {
      if (ends() || &other == &spared || !other.revocable || other.held_bytes == 0) continue;
      revoked.push_back(&other);
      lost += other.held_bytes;
    }
    if (!ends() || lost >= least_lost) continue;
    least_lost = lost;
    best = std::move(revoked);
  }
  for (const Holder* holder : best) {
    grants_[holder->job] = {.kind = Grant::Kind::kRevoked,
                            .shown_bytes = holder->held_bytes + holder->coming_bytes};
  }
}

Grant Grants::Of(catalog::JobId job) const {
  const auto found = grants_.find(job);
  return found == grants_.end() ? Grant() : found->second;
}

// No migration holds up a build.
Grant Grants::Ask(bool migration, uint64_t claimed_bytes) const {
  const uint64_t others = builds_bytes_ + (migration ? migrations_bytes_ : 0);
  const bool fits = others == 0 || WithSlack(claimed_bytes + others) <= room_bytes_;
  return {fits ? Grant::Kind::kGranted : Grant::Kind::kWaits, others};
}

void Grants::Add(bool migration, uint64_t claimed_bytes) {
  (migration ? migrations_bytes_ : builds_bytes_) += claimed_bytes;
}

}  // namespace underway::job
