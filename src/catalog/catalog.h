// The replicated catalog: collections, indexes, views, jobs, users and write blocks.
//
// Invariant: it is a pure function of the log, so every member holds the same catalog at the same
// position. What a member has built so far is not here but in its own store::Layout.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/persistent_map.h"
#include "base/types.h"
#include "bson/value.h"
#include "catalog/write_block.h"
#include "collation/fwd.h"

namespace underway::catalog {

// All three come from one counter that starts at 1, so none is ever reused.
using CollectionId = uint64_t;
using IndexId = uint64_t;
using JobId = uint64_t;

inline constexpr int kNewestFormat = 2;
inline constexpr size_t kMaxIndexesPerCollection = 63;  // Besides _id.
inline constexpr size_t kMaxCollections = 10'000;
inline constexpr size_t kMaxViews = 10'000;
inline constexpr size_t kFinishedJobsKept = 100;

struct Format {
  int version = 1;
  std::string cluster_by;  // A field path in format 2, else empty.

  bool operator==(const Format&) const = default;
};

struct IndexSpec {
  std::string name;
  bson::Document key;
  bool unique = false;
  bool sparse = false;
  bool hidden = false;
  std::optional<bson::Document> partial_filter;
  // Of a TTL index: a document is deleted this long after the earliest date in its one field.
  std::optional<int64_t> expire_after_seconds;
  // Options that change nothing here, kept because clients compare them with what they asked for.
  bson::Document listed_options;
  const collation::Collator* collator = nullptr;  // Of its keys and its partial filter.
  bson::Document text;  // Of a text index only: weights, default_language and language_override.
  bool keeps_marks = false;  // See index/marks.h. No index from before set version 7 does.
};

enum class IndexState {
  kBuilding,   // Writes that add an unindexable document are refused.
  kEnforced,   // Unique and awaiting its verdict: writes that add a duplicate are refused too.
  kCommitted,  // Usable wherever the local copy is complete.
};

struct Index {
  IndexId id = 0;
  IndexSpec spec;
  IndexState state = IndexState::kBuilding;
  JobId job = 0;
  int64_t changed_ms = 0;  // When it was created, or last hidden or shown.
  // While it is not unique, yet refuses new duplicates: a number that no other such period has.
  uint64_t preparation = 0;

  bool RefusesDuplicates() const {
    return preparation != 0 || (spec.unique && state != IndexState::kBuilding);
  }
};

struct Collection {
  CollectionId id = 0;
  std::string ns;              // "database.collection"
  Format format;               // Desired. A member's own may differ until it has migrated.
  std::vector<Index> indexes;  // In order of id. The _id index is usually implied.
  JobId migration = 0;         // The latest job that set `format`, if any.
  int64_t created_ms = 0;
  // Indexes that were replaced, and are not unique any more. A member maintains and uses its copy
  // of one until it has the index that now bears the name. None is built.
  std::vector<Index> retired;
  bool keeps_images = false;  // Whether the log holds the document that each write replaces.
  // Any of `validator`, `validationLevel` and `validationAction`, as clients list them.
  bson::Document validation;
  const collation::Collator* collator = nullptr;  // The default, which never changes.
  // Not 0 while it holds the unfinished result of a $out: a random number for the leader and term
  // that fill it. A rename clears it. Release 0.6.0 neither sets nor reads it.
  uint64_t output_owner = 0;
  std::string tenant_field;  // The path whose value names a request's firm, if any.

  const Index* FindIndex(std::string_view name) const;
  // The uncommitted index that is to take the name over.
  const Index* FindSuccessor(std::string_view name) const;
  const Index* FindIndex(IndexId index) const;  // It may be retired.
  // Documents are stored by the bytes of `_id`. Under a default collation, the first of `indexes`
  // is named _id_, and keeps it unique and in order.
  bool lists_id_index() const { return collator != nullptr; }
};

enum class JobKind { kIndex, kMigration };
enum class JobState { kRunning, kCommitted, kAborted };

// A job's record outlives its commit, since slower members are still at work and obey its controls.
struct Job {
  JobId id = 0;
  JobKind kind = JobKind::kIndex;
  JobState state = JobState::kRunning;
  CollectionId collection = 0;
  std::string ns;
  std::vector<std::string> index_names;  // For display. Each Index names its job.
  Format from, to;                       // Of a migration.
  bool enforced = false;                 // Its unique indexes await their verdict.
  bool paused = false;
  int64_t docs_per_second = 0;  // For each member, in every phase. 0 is unlimited.
  std::set<MemberId> votes;     // Complete and durable, or switched to the new format.
  std::set<MemberId> slots;     // Who may copy and switch, in a migration.
  std::set<MemberId> copiers;   // Who may copy though short of space. Release 0.3.1 ignores it.
  int64_t started_ms = 0;
  int64_t finished_ms = 0;
  std::optional<Error> error;  // Why it was aborted.
  // A checkpoint of the search for duplicates, for the next leader. Opaque here.
  std::optional<bson::Document> verdict;
  // While it is paused or limited, only other such jobs push its record out.
  bool keep_controls = false;
  // A request to replace an index has waited for it, and none has been told of its success since.
  bool unanswered = false;

  bool running() const { return state == JobState::kRunning; }
};

// What some member has seen in a collection's keys: see index/marks.h. Each member plans with these
// beside its own, so that all give one order whatever versions of documents each has met.
struct Marks {
  bool empty() const { return indexes.empty() && cluster_paths.empty(); }
  uint32_t Of(IndexId index) const;

  CollectionId collection = 0;
  std::map<IndexId, uint32_t> indexes;
  std::set<std::string> cluster_paths;  // Those that have held an array while they clustered it.
};

// Copies share what they have in common, so a change costs the same among any number of
// collections, and an unchanged collection keeps its address.
struct Catalog {
  using Collections = PersistentMap<std::string, std::shared_ptr<const Collection>>;

  Collections collections;  // By ns. Only Put and Erase change it.
  PersistentMap<JobId, Job> jobs;
  PersistentMap<std::string, bson::Document> users;  // By "database.name". Opaque here.
  PersistentMap<std::string, bson::Document>
      views;              // {viewOn, pipeline}, by an ns that no collection has.
  Format default_format;  // Of new collections.
  PersistentMap<std::string, WriteBlock> write_blocks;  // By name.
  // They only grow. They are no part of a Collection, since its change makes writers start again.
  PersistentMap<CollectionId, Marks> marks;
  std::map<MemberId, uint64_t> verifications;  // How often each member has been verified.
  std::set<MemberId> aside;                    // Only leaders of 0.6.1 and earlier set it.
  // Reserved names that an earlier release gave out, and whose collections were dropped. They may
  // be used again, since mongorestore drops a collection before it restores it.
  std::set<std::string> kept_names;
  uint64_t next_id = 1;
  // These five follow from the collections.
  Collections retiring;         // Those with retired indexes.
  Collections expiring;         // Those with a TTL index.
  Collections collated;         // Those with a default collation.
  Collections tenanted;         // Those with a tenant field.
  uint64_t indexes_digest = 0;  // Of the indexes that are committed or refuse duplicates.

  void Put(const std::shared_ptr<const Collection>& collection);
  void Erase(const std::string& ns);

  const Collection* Find(std::string_view ns) const;
  std::vector<std::string> ViewNames(std::string_view ns_prefix) const;
  void RefuseView(std::string_view ns) const;  // Throws kCommandNotSupportedOnView.
  const Job* FindJob(JobId id) const;          // Null for one that finished long ago.
  uint64_t Verifications(const MemberId& member) const;
};

// The stored form: versioned BSON.
std::string Encode(const Catalog& catalog);
Catalog Decode(std::string_view bytes);

// The same in parts, so that storing a change costs only as much as the change. Each collection,
// view, job, user, write block and Marks is a part, and the rest is the head, which Decode reads
// too.
std::string EncodeHead(const Catalog& catalog);
bool IsHead(std::string_view bytes);
using PartSink = std::function<void(const std::string& key, std::optional<std::string_view> bytes)>;
// Gives `sink` the parts that differ, without bytes for one that is gone.
void EncodeParts(const Catalog& before, const Catalog& after, const PartSink& sink);
void DecodePart(std::string_view key, std::string_view bytes, Catalog& catalog);

}  // namespace underway::catalog
