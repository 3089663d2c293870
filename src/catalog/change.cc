#include "catalog/change.h"

#include <algorithm>

#include "bson/builder.h"
#include "bson/compare.h"
#include "bson/json.h"

namespace underway::catalog {
namespace {

bool Equal(bson::View a, bson::View b) { return bson::Compare(a, b) == 0; }

// Whether the two would hold the same entries and refuse the same writes.
bool SameDefinition(const IndexSpec& a, const IndexSpec& b) {
  return Equal(a.key, b.key) && a.unique == b.unique && a.sparse == b.sparse &&
         a.collator == b.collator && Equal(a.text, b.text) &&
         a.partial_filter.has_value() == b.partial_filter.has_value() &&
         (!a.partial_filter || Equal(*a.partial_filter, *b.partial_filter));
}

const bson::Document& IdKey() {
  static const bson::Document kKey = bson::FromJson(R"({"_id": 1})");
  return kKey;
}

bool IsIdIndex(const IndexSpec& spec) { return Equal(spec.key, IdKey()); }

void RefuseSecondName(const Collection& collection, const IndexSpec& spec) {
  for (const Index& index : collection.indexes) {
    if (index.spec.name != spec.name && SameDefinition(index.spec, spec)) {
      Fail(Code::kIndexOptionsConflict, "Index already exists with a different name: {}",
           index.spec.name);
    }
  }
}

// The index that already serves `spec`, if any. Throws if one conflicts with it.
const Index* Existing(const Collection& collection, const IndexSpec& spec) {
  const Index* named = collection.FindIndex(spec.name);
  for (const Index* index : {named, collection.FindSuccessor(spec.name)}) {
    if (index != nullptr && SameDefinitionAndExpiry(index->spec, spec)) return index;
  }
  if (named != nullptr && SameDefinition(named->spec, spec)) {
    Fail(Code::kIndexOptionsConflict,
         "the index '{}' exists with another expireAfterSeconds: change that with collMod",
         spec.name);
  }
  if (named != nullptr || spec.name == "_id_") {
    Fail(Code::kIndexKeySpecsConflict, "an index named '{}' exists with another definition",
         spec.name);
  }
  RefuseSecondName(collection, spec);
  return nullptr;
}

size_t EraseNamed(std::vector<Index>& indexes, const std::string& name) {
  return std::erase_if(indexes, [&](const Index& index) { return index.spec.name == name; });
}

// Retires each index whose successor has committed.
void RetireReplaced(Collection& collection) {
  for (size_t i = collection.indexes.size(); i-- > 0;) {
    Index& index = collection.indexes[i];
    const Index* successor = collection.FindSuccessor(index.spec.name);
    if (successor == nullptr || successor == &index) continue;
    if (successor->state != IndexState::kCommitted) continue;
    index.spec.unique = false;
    index.preparation = 0;
    collection.retired.push_back(std::move(index));
    collection.indexes.erase(collection.indexes.begin() + static_cast<ptrdiff_t>(i));
  }
  // They pile up only while a member stays away, and it can do without the oldest.
  if (collection.retired.size() > kMaxIndexesPerCollection) {
    collection.retired.erase(collection.retired.begin());
  }
}

// Takes each option from the first source that has it. An empty validator stands for none.
bson::Document Validation(std::initializer_list<bson::View> sources) {
  bson::Builder options;
  for (const std::string_view name : {"validator", "validationLevel", "validationAction"}) {
    const auto* source =
        std::ranges::find_if(sources, [name](bson::View each) { return !each[name].missing(); });
    if (source != sources.end() && !(*source)[name].Identical(bson::View().AsDocument())) {
      options.Add(name, (*source)[name]);
    }
  }
  return options.Finish();
}

int64_t CheckRate(int64_t docs_per_second) {
  if (docs_per_second < 0) Fail(Code::kBadValue, "docsPerSecond cannot be negative");
  return docs_per_second;
}

// Applies one change to a scratch copy of the catalog.
class Editor {
 public:
  Editor(Catalog& catalog, int64_t wall_ms) : catalog_(catalog), wall_ms_(wall_ms) {}

  Applied result;
  bool finished_job = false;

  void operator()(const CreateCollection& change) {
    const Collection* existing = catalog_.Find(change.ns);
    const bson::Document validation = Validation({change.validation.value_or(bson::Document())});
    if (existing == nullptr) {
      Create({.ns = change.ns,
              .format = change.format.value_or(catalog_.default_format),
              .keeps_images = change.keeps_images.value_or(false),
              .validation = validation,
              .collator = change.collator,
              .output_owner = change.output_owner,
              .tenant_field = change.tenant_field});
    } else if (change.format && *change.format != existing->format) {
      Fail(Code::kNamespaceExists, "{} exists in another storage format", change.ns);
    } else if ((change.keeps_images && *change.keeps_images != existing->keeps_images) ||
               (change.validation && validation != existing->validation) ||
               (!change.tenant_field.empty() && change.tenant_field != existing->tenant_field) ||
               (change.collator != nullptr && change.collator != existing->collator)) {
      Fail(Code::kNamespaceExists, "{} exists with other options", change.ns);
    }
  }

  void operator()(const SetOptions& change) {
    static const bson::Document kDefaults =
        bson::FromJson(R"({"validationLevel": "strict", "validationAction": "error"})");
    const Collection& old = Get(change.ns);
    Collection collection = old;
    collection.keeps_images = change.keeps_images.value_or(old.keeps_images);
    collection.tenant_field = change.tenant_field.value_or(old.tenant_field);
    if (change.validation) {
      collection.validation = Validation({*change.validation, old.validation, kDefaults});
    }
    if (collection.keeps_images != old.keeps_images || collection.validation != old.validation ||
        collection.tenant_field != old.tenant_field) {
      Put(std::move(collection));
    }
  }

  void operator()(const SetView& change) {
    const bson::Document* old = catalog_.views.Find(change.ns);
    if (old != nullptr && *old == change.definition) return;
    if (!change.expected) {
      CheckUnused(change.ns);
      if (catalog_.views.size() == kMaxViews) {
        Fail(Code::kIllegalOperation, "a set holds at most {} views", kMaxViews);
      }
    } else if (old == nullptr || *old != *change.expected) {
      Fail(Code::kConflictingOperationInProgress, "the view {} has just been changed", change.ns);
    }
    catalog_.views.Put(change.ns, change.definition);
    result.changed = true;
  }

  void operator()(const RenameCollection& change) {
    Collection collection = Get(change.ns);
    if (change.to == change.ns)
      Fail(Code::kIllegalOperation, "Can't rename a collection to itself");
    if (change.drop_target && catalog_.Find(change.to)) (*this)(DropCollection{change.to});
    CheckUnused(change.to);
    const std::string database = change.to.substr(0, change.to.find('.') + 1);
    for (const auto& [id, job] : PersistentMap(catalog_.jobs)) {
      const bool stays = change.leaves_errors && job.error && !job.ns.starts_with(database);
      if (job.collection == collection.id && !stays) GetJob(id).ns = change.to;
    }
    catalog_.Erase(std::exchange(collection.ns, change.to));
    collection.output_owner = 0;
    Put(std::move(collection));
  }

  void operator()(const AddMarks& change) {
    for (const auto& [ns, added] : change.by_ns) {
      const Collection* collection = catalog_.Find(ns);
      if (collection == nullptr || collection->id != added.collection) continue;
      const Marks* old = catalog_.marks.Find(collection->id);
      Marks marks = old != nullptr ? *old : Marks{collection->id};
      bool grows = false;
      for (const auto& [index, bits] : added.indexes) {
        if (collection->FindIndex(index) == nullptr || (bits & ~marks.Of(index)) == 0) continue;
        marks.indexes[index] |= bits;
        grows = true;
      }
      for (const std::string& path : added.cluster_paths) {
        grows |= marks.cluster_paths.insert(path).second;
      }
      if (!grows) continue;
      // No id is used again, so those of dropped indexes do no harm until then.
      std::erase_if(marks.indexes, [&](auto& each) { return !collection->FindIndex(each.first); });
      catalog_.marks.Put(collection->id, std::move(marks));
      result.changed = true;
    }
  }

  void operator()(const SetWriteBlock& change) {
    const auto before = catalog_.write_blocks;
    const WriteBlock* old = before.Find(change.name);
    if (old == nullptr && !change.block) return;
    if (!change.block) {
      catalog_.write_blocks.Erase(change.name);
    } else if (old != nullptr && old->epoch > change.block->epoch) {
      Fail(Code::kUserWritesBlocked, "the write block has been taken over");
    } else if (old == nullptr && before.size() == kMaxWriteBlocks) {
      Fail(Code::kIllegalOperation, "a set holds at most {} write blocks", kMaxWriteBlocks);
    } else {
      catalog_.write_blocks.Put(change.name, *change.block);
    }
    // Writers take a collection at a new address for redefined, and judge their work again.
    for (const auto& [ns, collection] : PersistentMap(catalog_.collections)) {
      if ((old != nullptr && old->scope.Covers(ns)) ||
          (change.block && change.block->scope.Covers(ns))) {
        Put(*collection);
      }
    }
    result.changed = true;
  }

  void operator()(const DropCollection& change) {
    if (change.keeps_name && IsReserved(change.ns) &&
        (catalog_.Find(change.ns) || catalog_.views.Find(change.ns))) {
      catalog_.kept_names.insert(change.ns);
    }
    if (catalog_.views.Find(change.ns)) {
      catalog_.views.Erase(change.ns);
      result.changed = true;
    }
    const Collection* collection = catalog_.Find(change.ns);
    if (collection == nullptr) return;
    std::set<JobId> jobs = {collection->migration};
    for (const Index& index : collection->indexes) jobs.insert(index.job);
    for (const JobId id : jobs) {
      const Job* job = catalog_.FindJob(id);
      if (job != nullptr && job->running()) Abort(GetJob(id), "the collection was dropped");
    }
    catalog_.marks.Erase(collection->id);
    catalog_.Erase(change.ns);
    result.changed = true;
  }

  void operator()(const DropDatabase& change) {
    const std::string prefix = change.name + ".";
    for (const std::string& view : catalog_.ViewNames(prefix)) {
      (*this)(DropCollection{view, change.keeps_names});
    }
    for (;;) {
      const auto next = catalog_.collections.lower_bound(prefix);
      if (next == catalog_.collections.end() || !next->first.starts_with(prefix)) return;
      (*this)(DropCollection{next->first, change.keeps_names});
    }
  }

  void operator()(const StartBuild& change) {
    catalog_.RefuseView(change.ns);
    (*this)(CreateCollection{change.ns});
    Collection collection = Get(change.ns);
    Job* started = nullptr;
    for (const IndexSpec& spec : change.specs) {
      if (IsIdIndex(spec)) continue;
      if (const Index* index = Existing(collection, spec)) {
        if (index->state != IndexState::kCommitted) Await(index->job, spec);
        continue;
      }
      if (started == nullptr) started = &Start(JobKind::kIndex, collection, change.docs_per_second);
      AddIndex(collection, spec, *started);
      Await(started->id, spec);
    }
    if (started != nullptr) Put(std::move(collection));
  }

  void operator()(const DropIndexes& change) {
    Collection collection = Get(change.ns);
    for (const std::string& name : change.names) {
      const Index* successor = collection.FindSuccessor(name);
      const Index dropped = successor != nullptr ? *successor : GetIndex(collection, name);
      EraseNamed(collection.indexes, name);
      EraseNamed(collection.retired, name);
      if (dropped.state == IndexState::kCommitted) continue;
      Job& job = Running(dropped.job);
      if (job.index_names.size() == 1) {
        Abort(job, "the index was dropped");
      } else {
        std::erase(job.index_names, name);
      }
    }
    if (!change.names.empty()) Put(std::move(collection));
  }

  void operator()(const HideIndex& change) {
    Collection collection = Get(change.ns);
    if (GetIndex(collection, change.name).spec.hidden == change.hidden) return;
    for (std::vector<Index>* list : {&collection.indexes, &collection.retired}) {
      for (Index& index : *list) {
        if (index.spec.name != change.name) continue;
        index.spec.hidden = change.hidden;
        index.changed_ms = wall_ms_;
      }
    }
    Put(std::move(collection));
  }

  void operator()(const ReplaceIndex& change) {
    Collection collection = Get(change.ns);
    const IndexSpec& spec = change.spec;
    const Index& old = GetIndex(collection, spec.name);
    const Index* successor = collection.FindSuccessor(spec.name);
    const Index& newest = successor != nullptr ? *successor : old;
    if (newest.state != IndexState::kCommitted) {
      if (!SameDefinitionAndExpiry(newest.spec, spec)) {
        Fail(Code::kConflictingOperationInProgress,
             "job {} is building '{}' with another definition: wait for it or abort it", newest.job,
             spec.name);
      }
      if (change.awaited) result.changed |= !std::exchange(GetJob(newest.job).unanswered, true);
      return Await(newest.job, spec);
    }
    if (IsIdIndex(spec)) Fail(Code::kIndexOptionsConflict, "that key is the _id index's");
    RefuseSecondName(collection, spec);
    Job& job = Start(JobKind::kIndex, collection, change.docs_per_second);
    job.unanswered = change.awaited;
    AddIndex(collection, spec, job);
    Put(std::move(collection));
    Await(job.id, spec);
  }

  void operator()(const ForgetRetired& change) {
    Collection collection = Get(change.ns);
    const auto successor = std::ranges::find(collection.indexes, change.successor, &Index::id);
    if (successor != collection.indexes.end() &&
        EraseNamed(collection.retired, successor->spec.name) != 0) {
      Put(std::move(collection));
    }
  }

  void operator()(const SetExpiry& change) {
    Collection collection = Get(change.ns);
    const auto index = std::ranges::find(collection.indexes, change.index, &Index::id);
    if (index == collection.indexes.end()) {
      Fail(Code::kIndexNotFound, "the index was dropped or replaced");
    }
    if (collection.FindSuccessor(index->spec.name) != nullptr) {
      Fail(Code::kConflictingOperationInProgress, "the index is being replaced: wait for that");
    }
    const std::string name = index->spec.name;
    if (std::exchange(index->spec.expire_after_seconds, change.seconds) != change.seconds) {
      Put(std::move(collection));
    }
    if (change.hidden) (*this)(HideIndex{change.ns, name, *change.hidden});
  }

  void operator()(const SetUniqueness& change) {
    Collection collection = Get(change.ns);
    const auto index = std::ranges::find(collection.indexes, change.index, &Index::id);
    if (index == collection.indexes.end() || index->state != IndexState::kCommitted) {
      Fail(Code::kIndexNotFound, "the index was dropped or replaced, or is still being built");
    }
    const Uniqueness from = index->spec.unique        ? Uniqueness::kUnique
                            : index->preparation != 0 ? Uniqueness::kPrepared
                                                      : Uniqueness::kNone;
    if (from == change.to || (index->spec.unique && change.to == Uniqueness::kPrepared)) return;
    index->spec.unique = change.to == Uniqueness::kUnique;
    if (index->spec.unique &&
        (from == Uniqueness::kNone || index->preparation != change.preparation)) {
      Fail(Code::kInvalidOptions, "prepareUnique was turned off during the search for duplicates");
    }
    RefuseSecondName(collection, index->spec);
    index->preparation = change.to == Uniqueness::kPrepared ? catalog_.next_id++ : 0;
    Put(std::move(collection));
  }

  void operator()(const StartMigration& change) {
    CheckFormat(change.to);
    Collection collection = Get(change.ns);
    if (const Job* last = catalog_.FindJob(collection.migration); last && last->running()) {
      if (last->to != change.to) {
        Fail(Code::kConflictingOperationInProgress,
             "job {} is migrating {} to another format: wait for it or abort it", last->id,
             change.ns);
      }
      result.jobs = {last->id};
    } else if (collection.format != change.to) {
      Job& job = Start(JobKind::kMigration, collection, change.docs_per_second);
      job.from = std::exchange(collection.format, change.to);
      job.to = change.to;
      collection.migration = job.id;
      Put(std::move(collection));
      result.jobs = {job.id};
    }
  }

  void operator()(const Vote& change) {
    Job& job = Running(change.job);
    if (change.verifications != catalog_.Verifications(change.member)) {
      Fail(Code::kOperationFailed, "{} has restarted since it voted", change.member);
    }
    result.changed = change.complete ? job.votes.insert(change.member).second
                                     : job.votes.erase(change.member) > 0;
    if (!result.changed) return;
    job.slots.erase(change.member);
    job.copiers.erase(change.member);
  }

  void operator()(const LapseVotes& change) {
    ++catalog_.verifications[change.member];
    for (const auto& [id, job] : PersistentMap(catalog_.jobs)) {
      if (job.running() && job.votes.contains(change.member)) GetJob(id).votes.erase(change.member);
    }
    result.changed = true;
  }

  void operator()(const AssignSlots& change) {
    Job& job = Running(change.job);
    result.changed = job.slots != change.members || job.copiers != change.copiers;
    job.slots = change.members;
    job.copiers = change.copiers;
  }

  void operator()(const SetAside& change) {
    result.changed = std::exchange(catalog_.aside, change.members) != change.members;
  }

  void operator()(const Enforce& change) {
    Job& job = Running(change.job);
    result.changed = change.verdict && std::exchange(job.verdict, change.verdict) != change.verdict;
    if (std::exchange(job.enforced, true)) return;
    Collection collection = Get(job.ns);
    for (Index& index : collection.indexes) {
      if (index.job == job.id && index.spec.unique) index.state = IndexState::kEnforced;
    }
    Put(std::move(collection));
  }

  void operator()(const CommitJob& change) {
    Job& job = Running(change.job);
    Collection collection = Get(job.ns);
    for (Index& index : collection.indexes) {
      if (index.job != job.id) continue;
      if (index.spec.unique && index.state != IndexState::kEnforced) {
        Fail(Code::kIllegalOperation, "unique index {} has had no verdict", index.spec.name);
      }
      index.state = IndexState::kCommitted;
    }
    RetireReplaced(collection);
    Put(std::move(collection));
    Finish(job, JobState::kCommitted);
    job.keep_controls = change.keep_controls;
  }

  void operator()(const AbortJob& change) {
    Job& job = Running(change.job);
    Finish(job, JobState::kAborted);
    job.error = change.reason;
    if (job.kind == JobKind::kMigration) {
      (*this)(StartMigration{job.ns, job.from, job.docs_per_second});
      return;
    }
    Collection collection = Get(job.ns);
    std::erase_if(collection.indexes, [&](const Index& index) { return index.job == job.id; });
    Put(std::move(collection));
  }

  void operator()(const ControlJob& change) {
    Job& job = GetJob(change.job);
    if (job.state == JobState::kAborted)
      Fail(Code::kIllegalOperation, "job {} was aborted", job.id);
    job.paused = change.paused.value_or(job.paused);
    if (change.answered) job.unanswered = false;
    job.docs_per_second = CheckRate(change.docs_per_second.value_or(job.docs_per_second));
    result.changed = true;
  }

  void operator()(const SetDefaultFormat& change) {
    CheckFormat(change.format);
    result.changed = std::exchange(catalog_.default_format, change.format) != change.format;
  }

  void operator()(const SetUser& change) {
    if (change.only_if_first && !catalog_.users.empty()) {
      Fail(Code::kUnauthorized, "the first user exists already: authenticate to add another");
    }
    const auto found = catalog_.users.find(change.id);
    if (found == catalog_.users.end()) {
      if (change.expected) Fail(Code::kUserNotFound, "user '{}' does not exist", change.id);
    } else if (!change.expected) {
      Fail(Code{51003}, "user '{}' already exists", change.id);
    } else if (found->second != *change.expected) {
      Fail(Code::kConflictingOperationInProgress, "user '{}' has just been changed", change.id);
    }
    if (change.record) {
      catalog_.users.Put(change.id, *change.record);
    } else {
      catalog_.users.Erase(change.id);
    }
    result.changed = true;
  }

  void operator()(const SetUsers& change) {
    for (const SetUser& each : change.changes) (*this)(each);
  }

 private:
  const Collection& Get(const std::string& ns) const {
    catalog_.RefuseView(ns);
    const Collection* collection = catalog_.Find(ns);
    if (collection == nullptr) Fail(Code::kNamespaceNotFound, "ns not found: {}", ns);
    return *collection;
  }

  static Index& GetIndex(Collection& collection, const std::string& name) {
    if (name == "_id_") Fail(Code::kInvalidOptions, "the _id index cannot be dropped or changed");
    const Index* index = collection.FindIndex(name);
    if (index == nullptr) Fail(Code::kIndexNotFound, "index not found with name [{}]", name);
    return collection.indexes[index - collection.indexes.data()];
  }

  // This catalog's own copy, to change. It lasts until the next call for the same job.
  Job& GetJob(JobId id) {
    const Job* job = catalog_.FindJob(id);
    if (job == nullptr) Fail(Code::kNoSuchKey, "there is no job {}", id);
    return catalog_.jobs.Put(id, *job);
  }

  Job& Running(JobId id) {
    Job& job = GetJob(id);
    if (!job.running()) Fail(Code::kIllegalOperation, "job {} has already ended", id);
    return job;
  }

  void Put(Collection collection) {
    catalog_.Put(std::make_shared<const Collection>(std::move(collection)));
    result.changed = true;
  }

  void Await(JobId job, const IndexSpec& spec) {
    if (!result.index_names.contains(job)) {
      result.jobs.insert(std::ranges::upper_bound(result.jobs, job), job);
    }
    result.index_names[job].push_back(spec.name);
  }

  void AddIndex(Collection& collection, const IndexSpec& spec, Job& job) {
    if (collection.indexes.size() == kMaxIndexesPerCollection) {
      Fail(Code::kCannotCreateIndex, "a collection has at most {} indexes besides _id",
           kMaxIndexesPerCollection);
    }
    job.index_names.push_back(spec.name);
    collection.indexes.push_back(
        {.id = catalog_.next_id++, .spec = spec, .job = job.id, .changed_ms = wall_ms_});
  }

  void CheckUnused(const std::string& ns) const {
    CheckNamespace(ns);
    if (catalog_.Find(ns) || catalog_.views.Find(ns)) {
      Fail(Code::kNamespaceExists, "target namespace exists: {}", ns);
    }
  }

  void Create(Collection collection) {
    CheckUnused(collection.ns);
    CheckFormat(collection.format);
    if (catalog_.collections.size() == kMaxCollections) {
      Fail(Code::kIllegalOperation, "a set holds at most {} collections", kMaxCollections);
    }
    collection.id = catalog_.next_id++;
    collection.created_ms = wall_ms_;
    if (collection.lists_id_index()) {
      // Its job has no record. The id serves a member that must build it again.
      collection.indexes.push_back({.id = catalog_.next_id++,
                                    .spec = {.name = "_id_",
                                             .key = IdKey(),
                                             .unique = true,
                                             .collator = collection.collator},
                                    .state = IndexState::kCommitted,
                                    .job = catalog_.next_id++,
                                    .changed_ms = wall_ms_});
    }
    Put(std::move(collection));
    result.created_collection = true;
  }

  Job& Start(JobKind kind, const Collection& collection, int64_t docs_per_second) {
    const JobId id = catalog_.next_id++;
    return catalog_.jobs.Put(id, {.id = id,
                                  .kind = kind,
                                  .collection = collection.id,
                                  .ns = collection.ns,
                                  .docs_per_second = CheckRate(docs_per_second),
                                  .started_ms = wall_ms_});
  }

  void Finish(Job& job, JobState state) {
    finished_job = true;
    job.state = state;
    job.finished_ms = wall_ms_;
    job.slots.clear();
    job.copiers.clear();
    job.verdict.reset();
    result.changed = true;
  }

  void Abort(Job& job, const char* why) {
    Finish(job, JobState::kAborted);
    job.error = Error(Code::kIndexBuildAborted, why);
  }

  Catalog& catalog_;
  int64_t wall_ms_;
};

// Those that ended first go first, so a long job's outcome is not lost to short ones begun after
// it. A late member may still obey an older job's pause or limit, so as many of each kind stay.
void ForgetOldJobs(Catalog& catalog) {
  std::vector<std::pair<int64_t, JobId>> finished;
  for (const auto& [id, job] : catalog.jobs) {
    if (!job.running()) finished.emplace_back(job.finished_ms, id);
  }
  std::ranges::sort(finished, std::greater());
  size_t paused = 0, limited = 0;
  for (size_t i = kFinishedJobsKept; i < finished.size(); ++i) {
    const Job& job = *catalog.FindJob(finished[i].second);
    const bool controlled = job.keep_controls && (job.paused || job.docs_per_second != 0);
    if (controlled && ++(job.paused ? paused : limited) <= kFinishedJobsKept) continue;
    catalog.jobs.Erase(finished[i].second);
  }
}

}  // namespace

bool SameDefinitionAndExpiry(const IndexSpec& a, const IndexSpec& b) {
  return SameDefinition(a, b) && a.expire_after_seconds == b.expire_after_seconds;
}

std::span<const SetUser> UserChangesIn(const Change& change) {
  if (const auto* one = std::get_if<SetUser>(&change)) return {one, 1};
  if (const auto* many = std::get_if<SetUsers>(&change)) return many->changes;
  return {};
}

Applied Apply(Catalog& catalog, const Change& change, int64_t wall_ms) {
  Catalog scratch = catalog;
  Editor editor(scratch, wall_ms);
  std::visit(editor, change);
  if (editor.result.changed) {
    if (editor.finished_job) ForgetOldJobs(scratch);
    catalog = std::move(scratch);
  }
  return editor.result;
}

}  // namespace underway::catalog
