// The stored form of the catalog and of its changes. These names are on disk: never change one.
#include <fmt/format.h>

#include "bson/record.h"
#include "catalog/change.h"
#include "collation/spec.h"

namespace underway::catalog {

void Fields(Format& format, auto&& field) {
  field("version", format.version);
  field("clusterBy", format.cluster_by);
}

void Fields(IndexSpec& spec, auto&& field) {
  field("name", spec.name);
  field("key", spec.key);
  field("unique", spec.unique);
  field("sparse", spec.sparse);
  field("hidden", spec.hidden);
  field("partialFilter", spec.partial_filter);
  field("expireAfterSeconds", spec.expire_after_seconds);
  field("listedOptions", spec.listed_options);
  collation::RecordField(spec.collator, field);
  field("text", spec.text);
  field("keepsMarks", spec.keeps_marks);
}

void Fields(Index& index, auto&& field) {
  field("id", index.id);
  field("spec", index.spec);
  field("state", index.state);
  field("job", index.job);
  field("changed", index.changed_ms);
  field("preparation", index.preparation);
}

void Fields(Collection& collection, auto&& field) {
  field("id", collection.id);
  field("ns", collection.ns);
  field("format", collection.format);
  field("indexes", collection.indexes);
  field("migration", collection.migration);
  field("created", collection.created_ms);
  field("retired", collection.retired);
  field("images", collection.keeps_images);
  field("validation", collection.validation);
  collation::RecordField(collection.collator, field);
  field("outputOwner", collection.output_owner);
  field("tenantField", collection.tenant_field);
}

void Fields(Job& job, auto&& field) {
  field("id", job.id);
  field("kind", job.kind);
  field("state", job.state);
  field("collection", job.collection);
  field("ns", job.ns);
  field("indexNames", job.index_names);
  field("from", job.from);
  field("to", job.to);
  field("enforced", job.enforced);
  field("paused", job.paused);
  field("docsPerSecond", job.docs_per_second);
  field("votes", job.votes);
  field("slots", job.slots);
  field("copiers", job.copiers);
  field("started", job.started_ms);
  field("finished", job.finished_ms);
  field("error", job.error);
  field("verdict", job.verdict);
  field("keepControls", job.keep_controls);
  field("unanswered", job.unanswered);
}

void Fields(Marks& marks, auto&& field) {
  field("collection", marks.collection);
  field("indexes", marks.indexes);
  field("clusterPaths", marks.cluster_paths);
}

void Fields(AddMarks& change, auto&& field) { field("marks", change.by_ns); }

void Fields(Catalog& catalog, auto&& field) {
  field("collections", catalog.collections);
  field("jobs", catalog.jobs);
  field("users", catalog.users);
  field("views", catalog.views);
  field("writeBlocks", catalog.write_blocks);
  field("marks", catalog.marks);
  field("defaultFormat", catalog.default_format);
  field("verifications", catalog.verifications);
  field("aside", catalog.aside);
  field("keptNames", catalog.kept_names);
  field("nextId", catalog.next_id);
}

void Fields(CreateCollection& change, auto&& field) {
  field("ns", change.ns);
  field("format", change.format);
  field("images", change.keeps_images);
  field("validation", change.validation);
  collation::RecordField(change.collator, field);
  field("outputOwner", change.output_owner);
  field("tenantField", change.tenant_field);
}

void Fields(SetView& change, auto&& field) {
  field("ns", change.ns);
  field("expected", change.expected);
  field("definition", change.definition);
}

void Fields(RenameCollection& change, auto&& field) {
  field("ns", change.ns);
  field("to", change.to);
  field("dropTarget", change.drop_target);
  field("leavesErrors", change.leaves_errors);
}

void Fields(SetWriteBlock& change, auto&& field) {
  field("name", change.name);
  field("block", change.block);
}

void Fields(SetOptions& change, auto&& field) {
  field("ns", change.ns);
  field("images", change.keeps_images);
  field("validation", change.validation);
  field("tenantField", change.tenant_field);
}

void Fields(DropCollection& change, auto&& field) {
  field("ns", change.ns);
  field("keepsName", change.keeps_name);
}

void Fields(DropDatabase& change, auto&& field) {
  field("name", change.name);
  field("keepsNames", change.keeps_names);
}

void Fields(StartBuild& change, auto&& field) {
  field("ns", change.ns);
  field("specs", change.specs);
  field("docsPerSecond", change.docs_per_second);
}

void Fields(DropIndexes& change, auto&& field) {
  field("ns", change.ns);
  field("names", change.names);
}

void Fields(HideIndex& change, auto&& field) {
  field("ns", change.ns);
  field("name", change.name);
  field("hidden", change.hidden);
}

void Fields(StartMigration& change, auto&& field) {
  field("ns", change.ns);
  field("to", change.to);
  field("docsPerSecond", change.docs_per_second);
}

void Fields(Vote& change, auto&& field) {
  field("job", change.job);
  field("member", change.member);
  field("complete", change.complete);
  field("verifications", change.verifications);
}

void Fields(LapseVotes& change, auto&& field) { field("member", change.member); }

void Fields(AssignSlots& change, auto&& field) {
  field("job", change.job);
  field("members", change.members);
  field("copiers", change.copiers);
}

void Fields(SetAside& change, auto&& field) { field("members", change.members); }

void Fields(Enforce& change, auto&& field) {
  field("job", change.job);
  field("verdict", change.verdict);
}

void Fields(CommitJob& change, auto&& field) {
  field("job", change.job);
  field("keepControls", change.keep_controls);
}

void Fields(AbortJob& change, auto&& field) {
  field("job", change.job);
  field("reason", change.reason);
}

void Fields(ControlJob& change, auto&& field) {
  field("job", change.job);
  field("paused", change.paused);
  field("docsPerSecond", change.docs_per_second);
  field("answered", change.answered);
}

void Fields(SetDefaultFormat& change, auto&& field) { field("format", change.format); }

void Fields(SetUser& change, auto&& field) {
  field("id", change.id);
  field("expected", change.expected);
  field("record", change.record);
  field("onlyIfFirst", change.only_if_first);
}

void Fields(SetUsers& change, auto&& field) { field("changes", change.changes); }

void Fields(ReplaceIndex& change, auto&& field) {
  field("ns", change.ns);
  field("spec", change.spec);
  field("docsPerSecond", change.docs_per_second);
  field("awaited", change.awaited);
}

void Fields(ForgetRetired& change, auto&& field) {
  field("ns", change.ns);
  field("successor", change.successor);
}

void Fields(SetExpiry& change, auto&& field) {
  field("ns", change.ns);
  field("index", change.index);
  field("seconds", change.seconds);
  field("hidden", change.hidden);
}

void Fields(SetUniqueness& change, auto&& field) {
  field("ns", change.ns);
  field("index", change.index);
  field("to", change.to);
  field("preparation", change.preparation);
}

namespace {

constexpr int32_t kVersion = 1;
constexpr int32_t kHeadVersion = 2;  // Of a catalog without its parts.

// The first byte of a part's key.
constexpr char kCollectionPart = 'c';
constexpr char kJobPart = 'j';
constexpr char kMarksPart = 'm';
constexpr char kUserPart = 'u';
constexpr char kViewPart = 'v';
constexpr char kWriteBlockPart = 'w';

template <class Map>
void EncodeChanged(char kind, const Map& before, const Map& after, const PartSink& sink,
                   const auto& encode) {
  Map::Diff(before, after, [&](const auto& key, const auto* /*old*/, const auto* value) {
    const std::string part = fmt::format("{}{}", kind, key);
    value != nullptr ? sink(part, encode(*value).bytes()) : sink(part, std::nullopt);
  });
}

template <size_t kKind = 0>
Change DecodeKind(int64_t kind, bson::View body) {
  if constexpr (kKind == std::variant_size_v<Change>) {
    Fail(Code::kUnsupportedFormat, "catalog change {} is from a newer release", kind);
  } else {
    if (kind != kKind) return DecodeKind<kKind + 1>(kind, body);
    return bson::DecodeRecord<std::variant_alternative_t<kKind, Change>>(body.bytes(), kVersion,
                                                                         "a catalog change");
  }
}

}  // namespace

std::string Encode(const Catalog& catalog) {
  return bson::EncodeRecord(catalog, kVersion).Release();
}

Catalog Decode(std::string_view bytes) {
  auto catalog = bson::DecodeRecord<Catalog>(bytes, kHeadVersion, "the catalog");
  for (const auto& [ns, collection] : std::exchange(catalog.collections, {})) {
    catalog.Put(collection);
  }
  return catalog;
}

std::string EncodeHead(const Catalog& catalog) {
  Catalog head = catalog;
  head.collections = {};
  head.jobs = {};
  head.users = {};
  head.views = {};
  head.write_blocks = {};
  head.marks = {};
  return bson::EncodeRecord(head, kHeadVersion).Release();
}

bool IsHead(std::string_view bytes) {
  return bson::ToInteger(bson::Field(bson::View(bytes), "v")) == kHeadVersion;
}

void EncodeParts(const Catalog& before, const Catalog& after, const PartSink& sink) {
  EncodeChanged(kCollectionPart, before.collections, after.collections, sink,
                [](const auto& collection) { return bson::EncodeRecord(*collection, kVersion); });
  EncodeChanged(kJobPart, before.jobs, after.jobs, sink,
                [](const Job& job) { return bson::EncodeRecord(job, kVersion); });
  EncodeChanged(kMarksPart, before.marks, after.marks, sink,
                [](const Marks& marks) { return bson::EncodeRecord(marks, kVersion); });
  EncodeChanged(kUserPart, before.users, after.users, sink, std::identity());
  EncodeChanged(kViewPart, before.views, after.views, sink, std::identity());
  EncodeChanged(kWriteBlockPart, before.write_blocks, after.write_blocks, sink,
                [](const WriteBlock& block) { return bson::EncodeRecord(block, kVersion); });
}

void DecodePart(std::string_view key, std::string_view bytes, Catalog& catalog) {
  if (key.starts_with(kCollectionPart)) {
    catalog.Put(std::make_shared<Collection>(
        bson::DecodeRecord<Collection>(bytes, kVersion, "a collection's definition")));
  } else if (key.starts_with(kJobPart)) {
    const auto job = bson::DecodeRecord<Job>(bytes, kVersion, "a job's definition");
    catalog.jobs.Put(job.id, job);
  } else if (key.starts_with(kWriteBlockPart)) {
    const auto block = bson::DecodeRecord<WriteBlock>(bytes, kVersion, "a write block");
    catalog.write_blocks.Put(block.name, block);
  } else if (key.starts_with(kMarksPart)) {
    const auto marks = bson::DecodeRecord<Marks>(bytes, kVersion, "a collection's marks");
    catalog.marks.Put(marks.collection, marks);
  } else if (key.starts_with(kUserPart) || key.starts_with(kViewPart)) {
    auto& records = key.starts_with(kUserPart) ? catalog.users : catalog.views;
    records.Put(std::string(key.substr(1)),
                bson::Document(bson::Validate(bytes, bson::kMaxMessageDepth)));
  } else {
    Fail(Code::kUnsupportedFormat, "the catalog has a part from a newer release");
  }
}

bson::Document EncodeChange(const Change& change) {
  const bson::Document body =
      std::visit([](const auto& kind) { return bson::EncodeRecord(kind, kVersion); }, change);
  return bson::Builder().Add("kind", uint64_t{change.index()}).Add("body", body).Finish();
}

Change DecodeChange(bson::View bytes) {
  return DecodeKind(bson::ToInteger(bson::Field(bytes, "kind")),
                    bson::ToDocument(bson::Field(bytes, "body")));
}

}  // namespace underway::catalog
