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

Objection ObjectToAny(std::span<const Version> strays, Firm firm) {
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

Objection Ledger::Entry::Observe(Revision found, Moment moment) {
  const Revision earliest = Earliest(moment.floor);
  if (found == kAbsent && earliest == kAbsent) return std::nullopt;
  const Revision state = found == kAbsent ? kDeleted : found;
  const bool sent = state == latest || state <= previous;
  if (!sent || state < earliest) {
    return fmt::format("invoice {} is {} at cluster time {}, but must be from {} to {}", id,
                       Describe(found), moment.floor, Describe(earliest), Describe(latest));
  }
  if (state == latest) latest_time = std::min(latest_time, moment.ceiling);
  return std::nullopt;
}

Objection Ledger::Entry::ObserveLeftOut(const std::function<bool(Version)>& matches,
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

std::optional<uint32_t> Ledger::Book::PickPlace(Random& random) const {
  const size_t live = entries.size() - oldest;
  if (live == 0) return std::nullopt;
  const double fraction = random.Fraction();
  const double squared = fraction * fraction;
  return entries.size() - 1 - static_cast<size_t>(squared * squared * static_cast<double>(live));
}

std::optional<Handle> Ledger::Book::BeginChange(Firm firm, uint32_t place, Revision next) {
  Entry& entry = entries[place];
  if (entry.busy) return std::nullopt;
  entry.Advance(next);
  return Handle{firm, place, {entry.id, next}};
}

void Ledger::AddExisting(Firm firm, Version version) {
  Book& book = books_[firm];
  const std::lock_guard lock(book.mutex);
  CHECK(book.entries.empty() || book.entries.back().id < version.id);
  book.entries.push_back({version.id, version.revision, version.revision, version.revision});
}

Handle Ledger::BeginInsert(Firm firm, InvoiceId id) {
  Book& book = books_[firm];
  const std::lock_guard lock(book.mutex);
  CHECK(book.entries.empty() || book.entries.back().id < id);
  book.entries.push_back({id, kAbsent, kAbsent, kAbsent});
  return *book.BeginChange(firm, book.entries.size() - 1, 1);
}

std::optional<Handle> Ledger::BeginUpdate(Firm firm, Random& random) {
  Book& book = books_[firm];
  const std::lock_guard lock(book.mutex);
  const auto place = book.PickPlace(random);
  if (!place || book.entries[*place].latest >= kDeleted - 1) return std::nullopt;
  return book.BeginChange(firm, *place, book.entries[*place].latest + 1);
}

std::optional<Handle> Ledger::BeginDeleteOldest(Firm firm) {
  Book& book = books_[firm];
  const std::lock_guard lock(book.mutex);
  if (book.oldest == book.entries.size()) return std::nullopt;
  const auto write = book.BeginChange(firm, book.oldest, kDeleted);
  if (write) ++book.oldest;
  return write;
}

void Ledger::Acknowledge(const Handle& write, uint64_t cluster_time) {
  Book& book = books_[write.firm];
  const std::lock_guard lock(book.mutex);
  Entry& entry = book.entries[write.place];
  entry.latest_time = std::min(entry.latest_time, cluster_time);
  entry.busy = false;
}

Objection Ledger::Resolve(const Handle& write, Revision found) {
  Book& book = books_[write.firm];
  const std::lock_guard lock(book.mutex);
  Entry& entry = book.entries[write.place];
  Objection objection = entry.Observe(found, {kInFlight - 1, kInFlight - 1});
  entry.latest = found;
  return objection;
}

std::optional<Handle> Ledger::Pick(Firm firm, Random& random) {
  Book& book = books_[firm];
  const std::lock_guard lock(book.mutex);
  const auto place = book.PickPlace(random);
  if (!place) return std::nullopt;
  return Handle{firm, *place, {book.entries[*place].id, kAbsent}};
}

Objection Ledger::CheckOne(const Handle& asked, Revision found, Moment moment) {
  Book& book = books_[asked.firm];
  const std::lock_guard lock(book.mutex);
  return book.entries[asked.place].Observe(found, moment);
}

Objection Ledger::CheckLatest(Firm firm, std::span<const Version> found, size_t limit,
                              Moment moment) {
  if (found.size() > limit)
    return fmt::format("{} invoices for a limit of {}", found.size(), limit);
  Book& book = books_[firm];
  const std::lock_guard lock(book.mutex);
  size_t matched = 0;
  for (size_t place = book.entries.size(); place-- > 0 && matched < limit;) {
    if (matched == found.size() && place < book.oldest) break;  // The rest may all be gone.
    Entry& entry = book.entries[place];
    const bool listed = matched < found.size() && found[matched].id == entry.id;
    if (auto objection = entry.Observe(listed ? found[matched++].revision : kAbsent, moment)) {
      return objection;
    }
  }
  return ObjectToAny(found.subspan(matched), firm);
}

Objection Ledger::CheckMatching(Firm firm, std::span<const Version> found,
                                const std::function<bool(Version)>& matches, Moment moment) {
  Book& book = books_[firm];
  const std::lock_guard lock(book.mutex);
  for (Entry& entry : book.entries) {
    if (found.empty() || found.front().id != entry.id) {
      if (auto objection = entry.ObserveLeftOut(matches, moment.floor)) return objection;
      continue;
    }
    if (!matches(found.front())) return fmt::format("invoice {} does not match", entry.id);
    if (auto objection = entry.Observe(found.front().revision, moment)) return objection;
    found = found.subspan(1);
  }
  return ObjectToAny(found, firm);
}

void Ledger::ForEachLive(Firm firm, const std::function<void(Version)>& visit) {
  Book& book = books_[firm];
  const std::lock_guard lock(book.mutex);
  for (const Entry& entry : book.entries) {
    if (entry.latest != kAbsent && entry.latest != kDeleted) visit({entry.id, entry.latest});
  }
}

}  // namespace underway::bench
