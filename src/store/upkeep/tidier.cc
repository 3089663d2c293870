#include "store/upkeep/tidier.h"

#include <algorithm>
#include <utility>

#include "base/metrics.h"
#include "runtime/disk_ledger.h"
#include "store/database.h"
#include "store/store.h"

namespace underway::store {
namespace {

metrics::Counter tidied("underway_tombstone_compactions_total",
                        "Ranges that were compacted because reads stepped over their tombstones");

constexpr std::chrono::seconds kInterval{1};
// In tombstones that are stepped over. The first pays for the syncs.
constexpr uint64_t kLeastCost = 256 << 10;
constexpr uint64_t kBytesPerTombstone = 128;
// With more, level 0 could stall writes meanwhile.
constexpr uint64_t kMostInputBytes = uint64_t{4} << 30;

}  // namespace

void Tidier::Charge(Account& account, const rocksdb::ColumnFamilyMetaData& tables) {
  using engine::TableRange;
  std::erase_if(account.charged, [&](const auto& each) {
    return TableRange::Around(tables, each.first.begin) != each.first;
  });
  uint64_t sampled = 0;
  for (const Gaps::Clutter& each : account.latest) sampled += each.tombstones;
  const double scale =
      static_cast<double>(std::exchange(account.uncharged, 0)) / static_cast<double>(sampled);
  for (const Gaps::Clutter& each : account.latest) {
    account.charged[TableRange::Around(tables, each.key)] +=
        static_cast<uint64_t>(scale * static_cast<double>(each.tombstones));
  }
}

bool Tidier::Step(const std::stop_token& stop) {
  const std::shared_ptr<Database> database = store_.database();
  for (auto& [family, account] : accounts_) account.latest.clear();
  for (Gaps::Clutter& each : database->gaps().TakeClutter()) {
    Account& account = accounts_[each.family];
    account.uncharged += each.tombstones;
    account.latest.push_back(std::move(each));
  }
  const runtime::DiskLedger& ledger = database->ledger();
  if (database->postponer().has_jobs() || database->stopped() ||
      ledger.pressure() != runtime::Pressure::kNone) {
    return false;
  }
  for (auto& [family, account] : accounts_) {
    // Listing the tables holds up apply, so it waits until a range may be due.
    if (account.latest.empty() || account.uncharged < kLeastCost) continue;
    rocksdb::ColumnFamilyMetaData tables;
    database->db().GetColumnFamilyMetaData(database->handle(family), &tables);
    Charge(account, tables);
    const auto worst =
        std::ranges::max_element(account.charged, {}, [](const auto& each) { return each.second; });
    const engine::CompactionInput input =
        engine::InputOf(database->db(), database->handle(family), tables, worst->first);
    const uint64_t bytes = input.bytes + database->unflushed_bytes();
    if (worst->second >= kLeastCost + input.entries + bytes / kBytesPerTombstone &&
        bytes <= std::min(kMostInputBytes, ledger.Room(runtime::Claim::kJobs))) {
      return Tidy(*database, family, account.charged.extract(worst).key(), stop);
    }
  }
  return false;
}

bool Tidier::Tidy(Database& database, Family family, const engine::TableRange& range,
                  const std::stop_token& stop) {
  rocksdb::ColumnFamilyHandle* const handle = database.handle(family);
  uint64_t unflushed = 0;
  database.db().GetIntProperty(handle, rocksdb::DB::Properties::kNumDeletesActiveMemTable,
                               &unflushed);
  if (unflushed != 0) store_.Barrier();
  const bool done = engine::CompactRangeDown(database.db(), handle, range, [&] {
    return !stop.stop_requested() && !database.postponer().has_jobs();
  });
  database.OnTablesChanged(handle);
  if (!done) return false;
  database.gaps().Forget(range.begin, range.end);
  database.gaps().TakeClutter();  // It is mostly of what has just gone.
  tidied.Add();
  return true;
}

std::unique_ptr<runtime::Periodic> KeepTidy(Store& store) {
  const auto work = [tidier = std::make_shared<Tidier>(store)](const std::stop_token& stop) {
    try {
      tidier->Step(stop);
    } catch (const Error&) {
      return;  // Of the barrier. The store has reported it, or is closing.
    }
  };
  return std::make_unique<runtime::Periodic>(store.scheduler(), "tidy", kInterval, work);
}

}  // namespace underway::store
