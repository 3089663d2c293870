#include "bench/ledger.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/check.h"

namespace underway::bench {
namespace {

std::string Describe(Revision revision) {
  if (revision == kAbsent) return "absent";
  return revision == kDeleted ? "deleted" : fmt::format("revision {}", revision);
}

Mismatch ObjectToAny(std::span<const Version> strays, Firm firm) {
  if (strays.empty()) return std::nullopt;
  return fmt::format("invoice {} is repeated, out of order or not firm {}'s", strays[0].id, firm);
}

}  // namespace

void Ledger::Entry::Advance(Revision next) {
  previous = latest;
  previous_time = latest_time;
  latest = next;
  latest_time = kInFlight;
  busy = true;
}

// Two states are remembered. A member that is behind both is held only to the initial one.
Revision Ledger::Entry::Earliest(uint64_t floor) const {
  if (latest_time <= floor) return latest;
  return previous_time <= floor ? previous : initial;
}

Mismatch Ledger::Entry::Observe(Revision found, TimeBounds bounds) {
  const Revision earliest = Earliest(bounds.floor);
  if (found == kAbsent && earliest == kAbsent) return std::nullopt;
  const Revision state = found == kAbsent ? kDeleted : found;
  const bool sent = state == latest || state <= previous;
  if (!sent || state < earliest) {
    return fmt::format("invoice {} is {} at cluster time {}, but must be from {} to {}", id,
                       Describe(found), bounds.floor, Describe(earliest), Describe(latest));
  }
  if (state == latest) latest_time = std::min(latest_time, bounds.ceiling);
  return std::nullopt;
}

Mismatch Ledger::Entry::ObserveLeftOut(const std::function<bool(Version)>& matches,
                                       uint64_t floor) const {
  const auto excused = [&](Revision state) {
    return state == kAbsent || state == kDeleted || !matches({id, state});
  };
  if (excused(latest)) return std::nullopt;
  for (Revision state = Earliest(floor); state < latest; ++state) {
    if (excused(state)) return std::nullopt;
  }
  return fmt::format("invoice {} is left out at cluster time {}, but matches", id, floor);
}

std::optional<uint32_t> Ledger::FirmEntries::PickPlace(Random& random, double pick_from) const {
  const size_t live = entries.size() - oldest;
  if (live == 0) return std::nullopt;
  const double fraction = random.Fraction();
  const double squared = fraction * fraction;
  const double age = pick_from > 0 ? fraction * pick_from : squared * squared;
  return entries.size() - 1 - static_cast<size_t>(age * static_cast<double>(live));
}

std::optional<Handle> Ledger::FirmEntries::BeginChange(Firm firm, uint32_t place, Revision next) {
  Entry& entry = entries[place];
  if (entry.busy) return std::nullopt;
  entry.Advance(next);
  return Handle{firm, place, {entry.id, next}};
}

void Ledger::AddExisting(Firm firm, Version version) {
  FirmEntries& records = firms_[firm];
  const std::lock_guard lock(records.mutex);
  CHECK(records.entries.empty() || records.entries.back().id < version.id);
  records.entries.push_back({version.id, version.revision, version.revision, version.revision});
}

Handle Ledger::BeginInsert(Firm firm, InvoiceId id) {
  FirmEntries& records = firms_[firm];
  const std::lock_guard lock(records.mutex);
  CHECK(records.entries.empty() || records.entries.back().id < id);
  records.entries.push_back({id, kAbsent, kAbsent, kAbsent});
  return *records.BeginChange(firm, records.entries.size() - 1, 1);
}

std::optional<Handle> Ledger::BeginUpdate(Firm firm, Random& random, double pick_from) {
  FirmEntries& records = firms_[firm];
  const std::lock_guard lock(records.mutex);
  const auto place = records.PickPlace(random, pick_from);
  if (!place || records.entries[*place].latest >= kDeleted - 1) return std::nullopt;
  return records.BeginChange(firm, *place, records.entries[*place].latest + 1);
}

std::optional<Handle> Ledger::BeginDeleteOldest(Firm firm) {
  FirmEntries& records = firms_[firm];
  const std::lock_guard lock(records.mutex);
  if (records.oldest == records.entries.size()) return std::nullopt;
  const auto write = records.BeginChange(firm, records.oldest, kDeleted);
  if (write) ++records.oldest;
  return write;
}

void Ledger::Acknowledge(const Handle& write, uint64_t cluster_time) {
  FirmEntries& records = firms_[write.firm];
  const std::lock_guard lock(records.mutex);
  Entry& entry = records.entries[write.place];
  entry.latest_time = std::min(entry.latest_time, cluster_time);
  entry.busy = false;
}

Mismatch Ledger::Resolve(const Handle& write, Revision found) {
  FirmEntries& records = firms_[write.firm];
  const std::lock_guard lock(records.mutex);
  Entry& entry = records.entries[write.place];
  Mismatch mismatch = entry.Observe(found, {kInFlight - 1, kInFlight - 1});
  entry.latest = found;
  return mismatch;
}

std::optional<Handle> Ledger::Pick(Firm firm, Random& random, double pick_from) {
  FirmEntries& records = firms_[firm];
  const std::lock_guard lock(records.mutex);
  const auto place = records.PickPlace(random, pick_from);
  if (!place) return std::nullopt;
  return Handle{firm, *place, {records.entries[*place].id, kAbsent}};
}

Mismatch Ledger::CheckOne(const Handle& asked, Revision found, TimeBounds bounds) {
  FirmEntries& records = firms_[asked.firm];
  const std::lock_guard lock(records.mutex);
  return records.entries[asked.place].Observe(found, bounds);
}

Mismatch Ledger::CheckLatest(Firm firm, std::span<const Version> found, size_t limit,
                             TimeBounds bounds) {
  if (found.size() > limit)
    return fmt::format("{} invoices for a limit of {}", found.size(), limit);
  FirmEntries& records = firms_[firm];
  const std::lock_guard lock(records.mutex);
  size_t matched = 0;
  for (size_t place = records.entries.size(); place-- > 0 && matched < limit;) {
    if (matched == found.size() && place < records.oldest) break;  // The rest may all be gone.
    Entry& entry = records.entries[place];
    const bool listed = matched < found.size() && found[matched].id == entry.id;
    if (auto mismatch = entry.Observe(listed ? found[matched++].revision : kAbsent, bounds)) {
      return mismatch;
    }
  }
  return ObjectToAny(found.subspan(matched), firm);
}

Mismatch Ledger::CheckMatching(Firm firm, std::span<const Version> found,
                               const std::function<bool(Version)>& matches, TimeBounds bounds) {
  FirmEntries& records = firms_[firm];
  const std::lock_guard lock(records.mutex);
  for (Entry& entry : records.entries) {
    if (found.empty() || found.front().id != entry.id) {
      if (auto mismatch = entry.ObserveLeftOut(matches, bounds.floor)) return mismatch;
      continue;
    }
    if (!matches(found.front())) return fmt::format("invoice {} does not match", entry.id);
    if (auto mismatch = entry.Observe(found.front().revision, bounds)) return mismatch;
    found = found.subspan(1);
  }
  return ObjectToAny(found, firm);
}

void Ledger::ForEachLive(Firm firm, const std::function<void(Version)>& visit) {
  FirmEntries& records = firms_[firm];
  const std::lock_guard lock(records.mutex);
  for (const Entry& entry : records.entries) {
    if (entry.latest != kAbsent && entry.latest != kDeleted) visit({entry.id, entry.latest});
  }
}

}  // namespace underway::bench
