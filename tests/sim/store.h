// A miniature of a member's store: a few documents, the shipped catalog, and local builds that
// follow the design's phases over bit sets. It is a value, so a checkpoint is a copy.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "catalog/change.h"
#include "raft/entry.h"
#include "sim/coverage.h"
#include "sim/statements.h"

namespace underway::sim {

inline constexpr size_t kCollections = 2;
inline constexpr size_t kDocuments = 6;  // In each collection.
inline constexpr size_t kFields = 2;
inline constexpr size_t kValues = 32;

using Document = std::array<uint8_t, kFields>;  // A field of 0 is absent, and not indexed.
using Documents = std::array<Document, kDocuments>;
using Data = std::array<Documents, kCollections>;
using DocumentSet = uint32_t;                           // One bit for each document.
using IndexEntries = std::array<uint32_t, kDocuments>;  // One bit for each value.

struct Put {
  uint8_t collection = 0;
  uint8_t document = 0;
  uint8_t field = 0;
  uint8_t value = 0;
  uint32_t serial = 0;  // Makes each request's entry its own.
};

raft::Payload ToPayload(const Put& put);
raft::Payload ToPayload(const catalog::Change& change);

std::string Namespace(size_t collection);
catalog::IndexSpec SpecFor(size_t field, bool unique);
size_t FieldOf(const catalog::Index& index);

IndexEntries EntriesOf(const Documents& documents, size_t field);
DocumentSet Lookup(const IndexEntries& entries, uint8_t value);
bool HasDuplicate(const IndexEntries& entries);

// The state that every member has at one position.
struct Replicated {
  Position position = 0;
  History history;
  std::map<Position, uint64_t> history_starts = {{Position(), 0}};
  uint64_t digest = 0;  // Of every entry applied. Only the oracle reads it.
  Data data{};
  Rows rows;
  std::shared_ptr<const catalog::Catalog> catalog = std::make_shared<catalog::Catalog>();

  // Returns the entry's write, if it is one.
  std::optional<Put> Apply(const raft::Entry& entry);

  uint64_t HistoryIdAt(Position at) const {
    return std::prev(history_starts.upper_bound(at))->second;
  }

  // Calls `visit(collection, index)`.
  void ForEachIndex(auto visit) const {
    for (const auto& [ns, collection] : catalog->collections) {
      for (const catalog::Index& index : collection->indexes) {
        visit(static_cast<size_t>(ns.back() - '0'), index);
      }
    }
  }
};

// This member's copy of one index.
struct LocalIndex {
  size_t collection = 0;
  size_t field = 0;
  catalog::JobId job = 0;
  Phase phase = Phase::kQueued;  // Then kScan, kMerge, kDrain and, when complete, kWaiting.
  size_t cursor = 0;             // The next document of this phase.
  IndexEntries runs{}, entries{};
  IndexEntries side_records{}, side_puts{};

  bool complete() const { return phase == Phase::kWaiting; }
  bool underway() const { return phase != Phase::kQueued && !complete(); }
  void Record(size_t document, uint8_t value, bool put);
  void Advance(const Documents& documents);
};

struct LocalFormat {
  int version = 1;
  size_t copied = 0;  // Documents, by a migration to the other version.
};

struct Verdict {
  size_t next_value = 1;
  bool duplicates = false;

  bool done() const { return next_value == kValues; }
};

struct Store : Replicated {
  std::map<catalog::IndexId, LocalIndex> indexes;
  std::array<LocalFormat, kCollections> formats{};
  std::map<catalog::JobId, Verdict> verdicts;

  void ApplyAndMaintain(const raft::Entry& entry);
  // Starts a copy of each new index, and keeps a retired one only until its successor is complete.
  void FollowCatalog();
  bool IsComplete(catalog::IndexId id) const;
  int DesiredFormat(size_t collection) const;
  // Whether this member has done all of its work for the job.
  bool IsComplete(const catalog::Job& job) const;
};

}  // namespace underway::sim
