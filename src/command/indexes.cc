// Building, listing, hiding and dropping indexes.
#include <algorithm>

#include "bson/json.h"
#include "command/batches.h"
#include "command/service.h"
#include "command/sources.h"
#include "command/writes.h"
#include "index/spec.h"
#include "job/engine.h"
#include "member/member.h"
#include "query/find.h"
#include "store/store.h"

namespace underway::command {
namespace {

// Every build commits at a majority, which satisfies any smaller quorum too.
void CheckCommitQuorum(Call& call) {
  if (!call.arguments().Has("commitQuorum")) return;
  const bson::Element quorum = call.arguments()["commitQuorum"];
  const int64_t members = std::ssize(call.service().topology().Current()->status.members);
  const bool met = quorum.value.is(bson::Type::kString)
                       ? quorum.value.AsString() == "majority"
                       : *call.arguments().Count("commitQuorum") <= members / 2 + 1;
  if (!met) Unsupported("a commitQuorum of more than a majority");
}

std::vector<catalog::IndexSpec> ParseSpecs(const Call& call) {
  std::vector<catalog::IndexSpec> specs;
  for (const bson::Element& definition : ToArray(call.arguments()["indexes"])) {
    if (specs.size() > catalog::kMaxIndexesPerCollection) {
      Fail(Code::kCannotCreateIndex, "too many indexes in one request");
    }
    specs.push_back(index::ParseSpec(ToDocument(definition),
                                     call.arguments().Flag("ignoreUnknownIndexOptions")));
  }
  if (specs.empty()) Fail(Code::kBadValue, "createIndexes needs at least one index");
  return specs;
}

// The catalog compares partial filters as written, and must go on doing so for the logs of earlier
// releases. So a filter takes the spelling of an equal one that the collection or request has.
void SpellFiltersAlike(std::vector<catalog::IndexSpec>& specs,
                       const catalog::Collection* existing) {
  std::vector<const catalog::IndexSpec*> earlier;
  if (existing != nullptr) {
    for (const catalog::Index& index : existing->indexes) earlier.push_back(&index.spec);
  }
  for (catalog::IndexSpec& spec : specs) {
    if (!spec.partial_filter) continue;
    for (const catalog::IndexSpec* other : earlier) {
      if (other->partial_filter && index::SameKeyPattern(other->key, spec.key) &&
          index::SamePartialFilter(*other->partial_filter, *spec.partial_filter)) {
        spec.partial_filter = other->partial_filter;
        if (other->name == spec.name) break;
      }
    }
    earlier.push_back(&spec);
  }
}

void AwaitJobs(Call& call, std::vector<catalog::JobId> jobs) {
  if (jobs.empty()) {
    call.set_position(call.member().store().Current()->position());
    return AwaitWriteConcern(call);
  }
  const catalog::JobId job = jobs.back();
  jobs.pop_back();
  call.member().jobs().AwaitLive(
      job, call.AwaitSuccess([jobs = std::move(jobs)](Call& call) { AwaitJobs(call, jobs); }));
}

void AfterStartMarker(Call& call, const catalog::Applied& applied, int64_t indexes_before) {
  const store::CollectionView* collection = call.snapshot()->Find(call.request().Namespace());
  if (collection == nullptr) Fail(Code::kIndexBuildAborted, "the collection was dropped");
  bson::Builder& reply = call.reply();
  AddCount(reply, "numIndexesBefore", indexes_before);
  AddCount(reply, "numIndexesAfter", std::ssize(collection->definition().indexes) + 1);
  reply.Add("createdCollectionAutomatically", applied.created_collection);
  reply.Add("commitQuorum", "majority");
  std::vector<catalog::JobId> jobs = applied.jobs;
  // An index may have committed while this member's copy is unfinished.
  for (const catalog::IndexSpec& spec : ParseSpecs(call)) {
    const catalog::Index* index = collection->definition().FindIndex(spec.name);
    if (index != nullptr && !IsReady(*collection, *index) &&
        std::ranges::count(jobs, index->job) == 0) {
      jobs.insert(jobs.begin(), index->job);
    }
  }
  if (jobs.empty()) {
    reply.Add("note", "all indexes already exist");
    return;
  }
  reply.Add("jobId", jobs.back());
  if (call.arguments().Flag("wait", true)) AwaitJobs(call, std::move(jobs));
}

void CreateIndexes(Call& call) {
  CheckCommitQuorum(call);
  catalog::StartBuild change{call.request().Namespace(), ParseSpecs(call),
                             call.arguments().Count("docsPerSecond").value_or(0)};
  CheckText(call.arguments()["indexes"]);
  const catalog::Collection* existing = call.snapshot()->catalog().Find(change.ns);
  SpellFiltersAlike(change.specs, existing);
  const int64_t before = existing == nullptr ? 1 : std::ssize(existing->indexes) + 1;
  ChangeCatalog(call, std::move(change), [before](Call& call, const catalog::Applied& applied) {
    AfterStartMarker(call, applied, before);
  });
}

void ListIndexes(Call& call) {
  const std::string ns = call.request().Namespace();
  std::vector<bson::Document> definitions{bson::Document(IdIndexDefinition())};
  for (const store::IndexView& ready : call.Collection(ns).ReadyIndexes()) {
    definitions.push_back(index::Describe(ready.definition->spec));
  }
  ReplyWithList(call, ns, std::move(definitions));
}

// `which` is an index's name or key.
std::string NameOf(const catalog::Collection& collection, const bson::Element& which) {
  if (which.value.is(bson::Type::kString)) return std::string(which.value.AsString());
  const bson::View key = ToDocument(which);
  if (index::SameKeyPattern(key, IdIndexDefinition()["key"].AsView())) return "_id_";
  std::optional<std::string> name;
  for (const catalog::Index& index : collection.indexes) {
    if (!index::SameKeyPattern(index.spec.key, key)) continue;
    if (name) Fail(Code{181}, "several indexes have that key: give the name");
    name = index.spec.name;
  }
  if (!name) Fail(Code::kIndexNotFound, "no index has the key {}", bson::ToJson(key));
  return *name;
}

void DropIndexes(Call& call) {
  const catalog::Collection& collection = call.Collection(call.request().Namespace()).definition();
  const bson::Element which = call.arguments()["index"];
  catalog::DropIndexes change{collection.ns};
  if (which.value.is(bson::Type::kArray)) {
    for (const bson::Element& name : which.value.AsView())
      change.names.emplace_back(ToString(name));
  } else if (std::string name = NameOf(collection, which); name != "*") {
    change.names.push_back(std::move(name));
  } else {
    for (const catalog::Index& index : collection.indexes) change.names.push_back(index.spec.name);
  }
  AddCount(call.reply(), "nIndexesWas", std::ssize(collection.indexes) + 1);
  ChangeCatalog(call, std::move(change));
}

void CollMod(Call& call) {
  const catalog::Collection& collection = call.Collection(call.request().Namespace()).definition();
  if (!call.arguments().Has("index")) return;
  const Arguments index("collMod.index", call.arguments().Document("index"),
                        {"name", "keyPattern", "hidden"});
  if (index.Has("name") == index.Has("keyPattern")) {
    Fail(Code::kInvalidOptions, "collMod.index needs either a name or a keyPattern");
  }
  const bool hidden = ToBool(index["hidden"]);
  const std::string name = NameOf(collection, index[index.Has("name") ? "name" : "keyPattern"]);
  ChangeCatalog(call, catalog::HideIndex{collection.ns, name, hidden},
                [hidden](Call& call, const catalog::Applied& applied) {
                  if (applied.changed)
                    call.reply().Add("hidden_old", !hidden).Add("hidden_new", hidden);
                });
}

void SetIndexCommitQuorum(Call& call) {
  CheckCommitQuorum(call);
  const catalog::Collection& collection = call.Collection(call.request().Namespace()).definition();
  for (const bson::Element& name : ToArray(call.arguments()["indexNames"])) {
    const catalog::Index* index = collection.FindIndex(ToString(name));
    if (index == nullptr || index->state == catalog::IndexState::kCommitted) {
      Fail(Code::kIndexNotFound, "no index named '{}' is being built", ToString(name));
    }
  }
}

}  // namespace

bool IsReady(const store::CollectionView& collection, const catalog::Index& index) {
  return std::ranges::any_of(collection.ReadyIndexes(), [&](const store::IndexView& ready) {
    return ready.definition->id == index.id;
  });
}

bson::View IdIndexDefinition() {
  static const bson::Document definition =
      bson::FromJson(R"({"v": 2, "key": {"_id": 1}, "name": "_id_"})");
  return definition;
}

std::vector<bson::Document> IndexStatistics(Call& call, const store::CollectionView& collection) {
  const auto describe = [&call](bson::View spec, uint64_t id, int64_t changed_ms, bool ready) {
    bson::Builder out;
    out.Add("name", spec["name"]).Add("key", spec["key"]).Add("host", call.member().options().self);
    out.Open("accesses").Add("ops", query::IndexUses(id, changed_ms));
    out.Add("since", bson::Date{std::max(call.service().started_ms(), changed_ms)})
        .Close()
        .Add("spec", spec);
    if (!ready) out.Add("building", true);
    return out.Finish();
  };
  std::vector<bson::Document> statistics{describe(IdIndexDefinition(), collection.definition().id,
                                                  collection.definition().created_ms, true)};
  for (const catalog::Index& index : collection.definition().indexes) {
    statistics.push_back(describe(index::Describe(index.spec), index.id, index.changed_ms,
                                  IsReady(collection, index)));
  }
  return statistics;
}

std::vector<Command> IndexCommands() {
  return {
      {"createIndexes",
       CreateIndexes,
       Kind::kChange,
       Need::kWrite,
       {"indexes", "commitQuorum", "docsPerSecond", "wait", "ignoreUnknownIndexOptions"}},
      {"listIndexes", ListIndexes, Kind::kInspect, Need::kRead, {"cursor"}},
      {"dropIndexes", DropIndexes, Kind::kChange, Need::kWrite, {"index"}},
      {"collMod", CollMod, Kind::kChange, Need::kAdmin, {"index"}},
      {"setIndexCommitQuorum",
       SetIndexCommitQuorum,
       Kind::kChange,
       Need::kWrite,
       {"indexNames", "commitQuorum"}},
  };
}

}  // namespace underway::command
