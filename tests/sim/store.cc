#include "sim/store.h"

#include <algorithm>

#include "base/coding.h"
#include "bson/builder.h"

namespace underway::sim {
namespace {

uint32_t Bit(uint8_t value) { return value == 0 ? 0 : uint32_t{1} << value; }

// A change is a BSON document, and longer than this.
bool IsPut(const raft::Entry& entry) {
  return entry.kind == raft::EntryKind::kData && entry.payload.size() == sizeof(Put);
}

}  // namespace

raft::Payload ToPayload(const Put& put) {
  std::string bytes;
  PutFixed(bytes, put);
  return raft::Payload(std::move(bytes));
}

raft::Payload ToPayload(const catalog::Change& change) {
  return raft::Payload(catalog::EncodeChange(change).Release());
}

std::string Namespace(size_t collection) { return "db.c" + std::to_string(collection); }

catalog::IndexSpec SpecFor(size_t field, bool unique) {
  const std::string name = "f" + std::to_string(field);
  return {.name = name, .key = bson::Builder().Add(name, 1).Finish(), .unique = unique};
}

size_t FieldOf(const catalog::Index& index) { return index.spec.name.back() - '0'; }

IndexEntries EntriesOf(const Documents& documents, size_t field) {
  IndexEntries entries;
  for (size_t i = 0; i < kDocuments; ++i) entries[i] = Bit(documents[i][field]);
  return entries;
}

DocumentSet Lookup(const IndexEntries& entries, uint8_t value) {
  DocumentSet found = 0;
  for (size_t i = 0; i < kDocuments; ++i) {
    if ((entries[i] & Bit(value)) != 0) found |= DocumentSet{1} << i;
  }
  return found;
}

bool HasDuplicate(const IndexEntries& entries) {
  uint32_t seen = 0;
  for (const uint32_t values : entries) {
    if ((seen & values) != 0) return true;
    seen |= values;
  }
  return false;
}

std::optional<Put> Replicated::Apply(const raft::Entry& entry) {
  position = entry.position;
  history = raft::HistoryOf(entry, history);
  if (history.id != HistoryIdAt(position)) history_starts[position] = history.id;
  const std::string_view bytes = entry.payload.bytes();
  digest = Checksum(bytes, digest + entry.term.number());
  if (IsPut(entry)) {
    const auto put = Load<Put>(bytes.data());
    data[put.collection][put.document][put.field] = put.value;
    return put;
  }
  if (entry.kind == raft::EntryKind::kData && rows.Apply(bytes)) return {};
  if (entry.kind != raft::EntryKind::kData && entry.kind != raft::EntryKind::kVerify) return {};
  const catalog::Change change = entry.kind == raft::EntryKind::kVerify
                                     ? catalog::LapseVotes{raft::DecodeVerify(bytes).member}
                                     : catalog::DecodeChange(bson::View(bytes));
  auto next = std::make_shared<catalog::Catalog>(*catalog);
  try {
    catalog::Apply(*next, change, static_cast<int64_t>(position.number()));
  } catch (const Error&) {
    return {};  // A refused change is a no-op on every member.
  }
  catalog = std::move(next);
  return {};
}

void LocalIndex::Record(size_t document, uint8_t value, bool put) {
  const uint32_t bit = Bit(value);
  const auto set = [&](IndexEntries& bits, bool on) {
    bits[document] = on ? bits[document] | bit : bits[document] & ~bit;
  };
  if (phase == Phase::kQueued) return;
  const bool buffering = phase == Phase::kScan || phase == Phase::kMerge;
  set(side_records, buffering);
  set(buffering ? side_puts : entries, put);
}

void LocalIndex::Advance(const Documents& documents) {
  if (phase == Phase::kScan) {
    runs[cursor] = Bit(documents[cursor][field]);
  } else if (phase == Phase::kMerge) {
    entries[cursor] = runs[cursor];
  } else if (phase == Phase::kDrain) {
    const uint32_t recorded = std::exchange(side_records[cursor], 0);
    entries[cursor] = (entries[cursor] & ~recorded) | (side_puts[cursor] & recorded);
  }
  if (phase != Phase::kQueued && ++cursor < kDocuments) return;
  cursor = 0;
  phase = phase == Phase::kDrain ? Phase::kWaiting : Phase{static_cast<int>(phase) + 1};
}

void Store::ApplyAndMaintain(const raft::Entry& entry) {
  const Data before = data;
  const catalog::Catalog* catalog_before = catalog.get();
  if (const std::optional<Put> put = Apply(entry)) {
    for (auto& [id, index] : indexes) {
      if (index.collection != put->collection || index.field != put->field) continue;
      index.Record(put->document, before[put->collection][put->document][put->field], false);
      index.Record(put->document, put->value, true);
    }
  }
  if (catalog.get() != catalog_before) FollowCatalog();
}

void Store::FollowCatalog() {
  std::map<catalog::IndexId, LocalIndex> kept;
  for (const auto& [ns, collection] : catalog->retiring) {
    for (const catalog::Index& index : collection->retired) {
      if (IsComplete(index.id) && !IsComplete(collection->FindIndex(index.spec.name)->id)) {
        kept.insert(indexes.extract(index.id));
      }
    }
  }
  ForEachIndex([&](size_t collection, const catalog::Index& index) {
    if (!kept.insert(indexes.extract(index.id)).inserted) {
      kept[index.id] = {collection, FieldOf(index), index.job};
    }
  });
  indexes = std::move(kept);
  for (size_t collection = 0; collection < kCollections; ++collection) {
    if (formats[collection].version == DesiredFormat(collection)) formats[collection].copied = 0;
  }
}

bool Store::IsComplete(catalog::IndexId id) const {
  const auto index = indexes.find(id);
  return index != indexes.end() && index->second.complete();
}

int Store::DesiredFormat(size_t collection) const {
  const catalog::Collection* definition = catalog->Find(Namespace(collection));
  return definition == nullptr ? 1 : definition->format.version;
}

bool Store::IsComplete(const catalog::Job& job) const {
  if (catalog->FindJob(job.id) == nullptr) return false;
  if (job.kind == catalog::JobKind::kMigration) {
    return formats[job.ns.back() - '0'].version == job.to.version;
  }
  return std::ranges::all_of(indexes, [&](const auto& item) {
    return item.second.job != job.id || item.second.complete();
  });
}

}  // namespace underway::sim
