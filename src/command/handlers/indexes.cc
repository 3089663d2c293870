// Building, replacing, listing and dropping indexes.
#include <algorithm>

#include "aggregate/views.h"
#include "base/set_time.h"
#include "bson/json.h"
#include "command/client.h"
#include "command/cursors/batches.h"
#include "command/handlers/collection_options.h"
#include "command/handlers/prepare_unique.h"
#include "command/handlers/sources.h"
#include "command/handlers/writes.h"
#include "command/service.h"
#include "index/spec.h"
#include "job/engine.h"
#include "member/member.h"
#include "query/find.h"
#include "store/store.h"

namespace underway::command {
namespace {

// Longer than a late leader takes to hand over, so that the driver's retry finds the next one.
constexpr std::chrono::seconds kListingPatience{12};
constexpr std::chrono::milliseconds kListingPoll{100};
// So long after its end, a replacement whose caller gave up no longer stands in for a rebuild.
constexpr int64_t kRepeatMillis = 3'600'000;

// An index and its successor count as one, and that of _id does not count.
std::vector<std::string> IndexNames(const catalog::Collection& collection) {
  std::vector<std::string> names;
  for (const catalog::Index& index : collection.indexes) {
    if (collection.FindIndex(index.spec.name) == &index && index.spec.name != "_id_")
      names.push_back(index.spec.name);
  }
  return names;
}

std::vector<catalog::IndexSpec> ParseSpecs(const Call& call, const collation::Collator* inherited) {
  std::vector<catalog::IndexSpec> specs;
  for (const bson::Element& definition : ToArray(call.arguments()["indexes"])) {
    if (specs.size() > catalog::kMaxIndexesPerCollection) {
      Fail(Code::kCannotCreateIndex, "too many indexes in one request");
    }
    specs.push_back(index::ParseSpec(
        ToDocument(definition), call.arguments().Flag("ignoreUnknownIndexOptions"), inherited));
    catalog::IndexSpec& spec = specs.back();
    spec.keeps_marks = true;
    // The catalog takes any index with this key for the one that every collection has.
    if (!index::SameKeyPattern(spec.key, IdIndexDefinition()["key"].AsView())) continue;
    if (spec.collator != inherited) {
      Fail(Code::kBadValue, "the _id index must have the collection's collation");
    }
    if (spec.partial_filter || spec.sparse || spec.hidden) {
      Fail(Code::kInvalidIndexSpecificationOption,
           "an index of _id alone cannot be partial, sparse or hidden");
    }
  }
  if (specs.empty()) Fail(Code::kBadValue, "createIndexes needs at least one index");
  return specs;
}

// Those of the request's indexes that are to refuse new duplicates once they are built.
std::vector<std::string> NamesToPrepare(const Call& call) {
  std::vector<std::string> names;
  for (const bson::Element& element : ToArray(call.arguments()["indexes"])) {
    const bson::View definition = ToDocument(element);
    if (!IsTruthy(definition["prepareUnique"])) continue;
    const catalog::IndexSpec spec = index::ParseSpec(definition, true);
    if (index::SameKeyPattern(spec.key, IdIndexDefinition()["key"].AsView())) {
      Fail(Code::kInvalidIndexSpecificationOption, "the _id index is always unique");
    }
    if (spec.unique) Fail(Code::kCannotCreateIndex, "give either unique or prepareUnique");
    names.push_back(spec.name);
  }
  return names;
}

// Of indexes that one of `jobs` built.
void PrepareAll(Call& call, catalog::CollectionId id, std::vector<std::string> names,
                const std::vector<catalog::JobId>& jobs, const Call::Step& next) {
  if (names.empty()) return next(call);
  call.set_snapshot(call.member().store().Current());
  const store::CollectionView* renamed = call.snapshot()->FindCollection(id);
  if (renamed == nullptr) Fail(Code::kIndexBuildAborted, "the collection was dropped");
  const store::CollectionView& collection = call.Collection(renamed->definition().ns);
  const catalog::Index* index = collection.definition().FindIndex(names.back());
  if (index == nullptr || std::ranges::count(jobs, index->job) == 0) {
    Fail(Code::kIndexBuildAborted, "the index '{}' was dropped or replaced", names.back());
  }
  names.pop_back();
  // The build has taken effect, so the error must not say that nothing was done.
  const Error deposed(Code::kInterruptedDueToReplStateChange,
                      "this member no longer leads; send the request again to set prepareUnique");
  if (!IsReady(collection, *index)) throw Error(deposed);
  PrepareUnique(
      call, collection.definition(), *index, deposed,
      [=](Call& call, const catalog::Applied&) { PrepareAll(call, id, names, jobs, next); });
}

// For a request to build an index again as its caller last read it.
write::Precondition HasDefinition(std::string ns, catalog::IndexSpec spec) {
  return [ns = std::move(ns), spec = std::move(spec)](const catalog::Catalog& catalog) {
    const catalog::Collection* collection = catalog.Find(ns);
    const catalog::Index* index = collection ? collection->FindIndex(spec.name) : nullptr;
    if (index != nullptr &&
        !(SameDefinitionAndExpiry(index->spec, spec) && index->spec.hidden == spec.hidden)) {
      Fail(Code::kConflictingOperationInProgress,
           "the index '{}' has just been changed: look at it, and ask again", spec.name);
    }
  };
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

void AwaitJobs(Call& call, std::vector<catalog::JobId> jobs, catalog::Applied applied,
               const Call::Step& next) {
  if (jobs.empty()) {
    call.set_position(call.member().store().Current()->position());
    return next(call);
  }
  const catalog::JobId job = jobs.back();
  jobs.pop_back();
  const std::vector<std::string>& names = applied.index_names[job];
  call.member().jobs().AwaitLive(
      job, call.request().Namespace(), names,
      call.AwaitSuccess([=](Call& call) { AwaitJobs(call, jobs, applied, next); }));
}

void AfterStartMarker(Call& call, const catalog::Applied& applied, int64_t indexes_before,
                      int64_t quorum, bool replaces) {
  const store::CollectionView* collection = call.snapshot()->Find(call.request().Namespace());
  if (collection == nullptr) Fail(Code::kIndexBuildAborted, "the collection was dropped");
  bson::Builder& reply = call.reply();
  AddCount(reply, "numIndexesBefore", indexes_before);
  AddCount(reply, "numIndexesAfter", std::ssize(IndexNames(collection->definition())) + 1);
  reply.Add("createdCollectionAutomatically", applied.created_collection);
  const bson::Value asked = call.arguments()["commitQuorum"].value;
  asked.IsNullish() ? reply.Add("commitQuorum", "majority") : reply.Add("commitQuorum", asked);
  std::vector<catalog::JobId> unfinished = applied.jobs;
  std::vector<catalog::JobId> all = applied.jobs;
  // An index may have committed while this member's copy, or another's, is unfinished.
  for (const catalog::IndexSpec& spec : ParseSpecs(call, collection->definition().collator)) {
    const catalog::Index* index = collection->definition().FindIndex(spec.name);
    if (replaces || index == nullptr || std::ranges::count(all, index->job) != 0) continue;
    all.push_back(index->job);
    if (!IsReady(*collection, *index)) unfinished.insert(unfinished.begin(), index->job);
  }
  if (unfinished.empty() && call.arguments().Flag("replace")) unfinished = all;  // It has joined.
  unfinished.empty() ? reply.Add("note", "all indexes already exist")
                     : reply.Add("jobId", unfinished.back());
  if (!call.arguments().Flag("wait", true)) return AnswerBuilds(call, all, [](Call&) {});
  if (replaces) {
    for (const catalog::JobId job : all) call.member().jobs().open_builds().NoteAwaited(job);
  }
  const Call::Step await_quorum = [all, quorum](Call& call) {
    AwaitCommitQuorum(call, all, quorum);
  };
  AwaitJobs(call, std::move(unfinished), applied,
            [id = collection->definition().id, all, await_quorum](Call& call) {
              PrepareAll(call, id, NamesToPrepare(call), all, await_quorum);
            });
}

// Whether a request to replace an index by its own definition repeats one that has not succeeded.
// Otherwise it asks for a rebuild.
bool RepeatsReplacement(Call& call, const catalog::Collection* collection,
                        const catalog::IndexSpec& spec, int64_t quorum) {
  const catalog::Index* index = collection ? collection->FindIndex(spec.name) : nullptr;
  if (index == nullptr || collection->FindSuccessor(spec.name) != nullptr ||
      !SameDefinitionAndExpiry(index->spec, spec) || index->spec.hidden != spec.hidden) {
    return false;
  }
  const auto named = [&](const catalog::Index& retired) { return retired.spec.name == spec.name; };
  job::Engine& jobs = call.member().jobs();
  const catalog::Job* job = call.snapshot()->catalog().FindJob(index->job);
  return jobs.open_builds().IsUnansweredReplacement(index->job) ||
         (job != nullptr && job->unanswered && SetMillis() - job->finished_ms < kRepeatMillis) ||
         (std::ranges::any_of(collection->retired, named) &&
          jobs.CountReady(index->job, {}) < quorum);
}

void CreateIndexes(Call& call) {
  const int64_t quorum = ParseCommitQuorum(call);
  const std::string ns = call.request().Namespace();
  const collation::Collator* const inherited =
      aggregate::DefaultCollator(call.snapshot()->catalog(), ns);
  std::vector<catalog::IndexSpec> specs = ParseSpecs(call, inherited);
  const int64_t rate = call.arguments().Count("docsPerSecond").value_or(0);
  CheckText(call.arguments()["indexes"]);
  const catalog::Collection* existing = call.snapshot()->catalog().Find(ns);
  SpellFiltersAlike(specs, existing);
  if (!NamesToPrepare(call).empty()) {
    if (!call.arguments().Flag("wait", true)) {
      Fail(Code::kInvalidOptions, "prepareUnique is set when the build ends, so it needs wait");
    }
  }
  const int64_t before = existing == nullptr ? 1 : std::ssize(IndexNames(*existing)) + 1;
  catalog::Change change = catalog::StartBuild{ns, specs, rate};
  write::Precondition precondition;
  bool replaces = false;
  if (call.arguments().Flag("replace")) {
    if (specs.size() != 1) Fail(Code::kBadValue, "replace takes one index");
    replaces = !RepeatsReplacement(call, existing, specs.front(), quorum);
    const bool awaited = call.arguments().Flag("wait", true);
    if (replaces) change = catalog::ReplaceIndex{ns, specs.front(), rate, awaited};
    if (call.arguments().Flag("asIs")) precondition = HasDefinition(ns, specs.front());
  } else if (call.arguments().Flag("asIs")) {
    Fail(Code::kInvalidOptions, "asIs goes only with replace");
  }
  ChangeCatalog(
      call, std::move(change),
      [=](Call& call, const catalog::Applied& applied) {
        AfterStartMarker(call, applied, before, quorum, replaces);
      },
      [=](const catalog::Catalog& catalog) {
        if (aggregate::DefaultCollator(catalog, ns) != inherited) {
          Fail(Code::kConflictingOperationInProgress,
               "{} has just been created or dropped: ask again", ns);
        }
        if (precondition) precondition(catalog);
      });
}

bson::Document Describe(const catalog::Index& index) {
  bson::Builder out;
  out.AddAll(index::Describe(index.spec));
  if (index.preparation != 0) out.Add("prepareUnique", true);
  return out.Finish();
}

// A leader read must show every index that was acknowledged before it, and so must a dump.
bool NeedsCommittedIndexes(const Call& call) {
  const Request& request = call.request();
  return request.at_position == 0 && (request.read_preference != ReadPreference::kAnyMember ||
                                      request.linearizable || call.client().dumps);
}

// A committed index that is not ready here, and that a client may have been told is live.
const catalog::Index* FirstOwed(Call& call, const store::CollectionView& collection) {
  const Term term = call.member().replica().WritableTerm();
  for (const catalog::Index& index : collection.definition().indexes) {
    if (index.state == catalog::IndexState::kCommitted && !IsReady(collection, index) &&
        !call.member().jobs().open_builds().RanIn(term, index.job)) {
      return &index;
    }
  }
  return nullptr;
}

// Ready here or not. So unlike the usual list, it changes only with an event of a change stream.
void ListCommittedIndexes(Call& call, const std::string& ns) {
  const catalog::Collection& collection = call.Collection(ns).definition();
  std::vector<bson::Document> definitions{index::DescribeIdIndex(collection)};
  for (const catalog::Index& index : collection.indexes) {
    if (index.state == catalog::IndexState::kCommitted && index.spec.name != "_id_")
      definitions.push_back(Describe(index));
  }
  ReplyWithList(call, ns, std::move(definitions));
}

void ListIndexes(Call& call) {
  const std::string ns = call.request().Namespace();
  if (call.arguments().Flag("committed")) return ListCommittedIndexes(call, ns);
  if (const catalog::Index* lacking =
          NeedsCommittedIndexes(call) ? FirstOwed(call, call.Collection(ns)) : nullptr) {
    if (Clock::now() > call.started() + kListingPatience) {
      Fail(Code::kExceededTimeLimit,
           "this member is still building the index '{}' of {}, which the list would lack: try "
           "again later, or ask another member",
           lacking->spec.name, ns);
    }
    return call.WakeAt(Clock::now() + kListingPoll, [](Call& call) {
      call.set_snapshot(call.member().store().Current());
      ListIndexes(call);
    });
  }
  std::vector<bson::Document> definitions{index::DescribeIdIndex(call.Collection(ns).definition())};
  for (const store::IndexView& ready : call.Collection(ns).ReadyIndexes()) {
    if (ready.definition->spec.name != "_id_") definitions.push_back(Describe(*ready.definition));
  }
  ReplyWithList(call, ns, std::move(definitions));
}

void DropIndexes(Call& call) {
  const catalog::Collection& collection = call.Collection(call.request().Namespace()).definition();
  const bson::Element which = call.arguments()["index"];
  AddCount(call.reply(), "nIndexesWas", std::ssize(IndexNames(collection)) + 1);
  catalog::DropIndexes change{collection.ns};
  if (which.value.is(bson::Type::kArray)) {
    for (const bson::Element& name : which.value.AsView())
      change.names.emplace_back(ToString(name));
    return ChangeCatalog(call, std::move(change));
  }
  const ChosenIndex chosen = ChooseIndex(collection, which);
  if (chosen.successor != nullptr) {  // Its job has no other index, and the old one stays.
    const Error reason(Code::kIndexBuildAborted, "the index was dropped");
    return ChangeCatalog(call, catalog::AbortJob{chosen.successor->job, reason});
  }
  change.names = chosen.name == "*" ? IndexNames(collection) : std::vector{chosen.name};
  ChangeCatalog(call, std::move(change), nullptr, chosen.precondition);
}

// An index that has committed may still have a caller who waits for more members.
void SetIndexCommitQuorum(Call& call) {
  const int64_t quorum = ParseCommitQuorum(call);
  const catalog::Collection& collection = call.Collection(call.request().Namespace()).definition();
  for (const bson::Element& element : ToArray(call.arguments()["indexNames"])) {
    const std::string_view name = ToString(element);
    const catalog::Index* index = collection.FindSuccessor(name);
    if (index == nullptr) index = collection.FindIndex(name);
    if (index == nullptr) Fail(Code::kIndexNotFound, "no index named '{}' is being built", name);
    call.service().commit_quorums().Set(index->job, quorum);
  }
}

}  // namespace

ChosenIndex ChooseIndex(const catalog::Collection& collection, const bson::Element& which) {
  if (which.value.is(bson::Type::kString)) return {std::string(which.value.AsString())};
  const bson::View key = ToDocument(which);
  if (index::SameKeyPattern(key, IdIndexDefinition()["key"].AsView())) return {"_id_"};
  const catalog::Index* found = nullptr;
  for (const catalog::Index& index : collection.indexes) {
    if (!index::SameKeyPattern(index.spec.key, key)) continue;
    if (found == nullptr) found = &index;
    if (found->spec.name != index.spec.name)
      Fail(Code{181}, "several indexes have that key: give the name");
  }
  if (found == nullptr) Fail(Code::kIndexNotFound, "no index has the key {}", bson::ToJson(key));
  const auto keeps_key = [ns = collection.ns, spec = found->spec](const catalog::Catalog& catalog) {
    const catalog::Collection* now = catalog.Find(ns);
    const catalog::Index* named = now != nullptr ? now->FindIndex(spec.name) : nullptr;
    if (named != nullptr && !index::SameKeyPattern(named->spec.key, spec.key)) {
      Fail(Code::kIndexNotFound, "no index has the key {}", bson::ToJson(spec.key.view()));
    }
  };
  const bool succeeds = found == collection.FindSuccessor(found->spec.name);
  return {found->spec.name, succeeds ? found : nullptr, keeps_key};
}

const catalog::Index* FirstLacking(const store::CollectionView& collection) {
  for (const catalog::Index& index : collection.definition().indexes) {
    if (index.state == catalog::IndexState::kCommitted && !IsReady(collection, index))
      return &index;
  }
  return nullptr;
}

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
  const auto describe = [&call](bson::View spec, uint64_t id, int64_t changed_ms, bool ready,
                                catalog::JobId job = 0) {
    bson::Builder out;
    out.Add("name", spec["name"]).Add("key", spec["key"]).Add("host", call.member().options().self);
    out.Open("accesses").Add("ops", query::IndexUses(id, changed_ms));
    out.Add("since", bson::Date{std::max(call.service().started_ms(), changed_ms)})
        .Close()
        .Add("spec", spec);
    if (!ready) out.Add("building", true);
    if (job != 0) out.Add("jobId", job);
    return out.Finish();
  };
  std::vector<bson::Document> statistics;
  if (const catalog::Collection& definition = collection.definition();
      !definition.lists_id_index()) {
    statistics.push_back(describe(IdIndexDefinition(), definition.id, definition.created_ms, true));
  }
  for (const catalog::Index& index : collection.definition().indexes) {
    statistics.push_back(describe(Describe(index), index.id, index.changed_ms,
                                  IsReady(collection, index), index.job));
  }
  return statistics;
}

std::vector<Command> IndexCommands() {
  return {
      {"createIndexes",
       CreateIndexes,
       Kind::kChange,
       Need::kWrite,
       {"indexes", "commitQuorum", "docsPerSecond", "wait", "replace", "asIs",
        "ignoreUnknownIndexOptions"}},
      {"listIndexes", ListIndexes, Kind::kInspect, Need::kRead, {"cursor", "committed"}},
      {"dropIndexes", DropIndexes, Kind::kChange, Need::kWrite, {"index"}},
      {"setIndexCommitQuorum",
       SetIndexCommitQuorum,
       Kind::kChange,
       Need::kWrite,
       {"indexNames", "commitQuorum"}},
  };
}

}  // namespace underway::command
