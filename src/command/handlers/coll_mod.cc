// collMod: changing a collection's options, hiding an index, changing its expiry, and making one
// unique without building it again.
#include "catalog/admission.h"
#include "command/handlers/collection_options.h"
#include "command/handlers/prepare_unique.h"
#include "command/handlers/sources.h"
#include "command/handlers/views.h"
#include "command/handlers/writes.h"
#include "command/service.h"
#include "index/spec.h"
#include "job/offenders.h"
#include "job/scan.h"
#include "member/member.h"
#include "store/indexes/duplicate_scan.h"

namespace underway::command {
namespace {

using catalog::Uniqueness;

constexpr size_t kMaxViolationBytes = 256 << 10;

// Lists the first documents that share a key, as MongoDB's `violations`.
void RefuseDuplicates(const store::CollectionView& collection, const store::IndexView& index,
                      Operation& op) {
  bson::Builder details;
  details.OpenArray("violations");
  size_t violations = 0;
  store::Record record;
  const Range all = job::AllKeys();
  store::DuplicateScan scan(collection, index, {all.begin, all.end},
                            store::DuplicateScan::Visit::kEveryKey);
  while (violations < job::kMaxOffenders && details.size() < kMaxViolationBytes && scan.Next()) {
    op.Tick();
    if (!scan.duplicated()) continue;
    ++violations;
    details.PushOpen().OpenArray("ids");
    for (auto entry = collection.ScanIndex(index, store::KeyRange::Within(scan.index_key()));
         entry.Valid() && details.size() < kMaxViolationBytes; entry.Next()) {
      if (collection.Fetch(entry.doc_key(), record)) details.Push(record.document()["_id"]);
    }
    details.Close().Close();
  }
  if (violations == 0) return;
  throw Error(Code::kCannotConvertIndexToUnique,
              "the index cannot become unique: change the documents that share a key first",
              details.Close().FinishBytes());
}

// `fields` are added to the reply if it changes anything.
void Change(Call& call, catalog::Change change, bson::Document fields,
            write::Precondition precondition = nullptr) {
  const auto reply = [fields = std::move(fields)](Call& call, const catalog::Applied& applied) {
    if (applied.changed) call.reply().AddAll(fields);
  };
  ChangeCatalog(call, std::move(change), reply, std::move(precondition));
}

bson::Document Switched(const std::string& option, bool to) {
  return bson::Builder().Add(option + "_old", !to).Add(option + "_new", to).Finish();
}

// No duplicate has been added since the preparation began, so one clean snapshot proves it for
// good.
void MakeUnique(Call& call, const store::CollectionView& collection, const catalog::Index& index) {
  if (index.spec.unique) return;
  // createIndexes refuses that, so no dump of it could be restored.
  if (!index.spec.text.empty()) Fail(Code::kCannotCreateIndex, "a text index cannot be unique");
  if (index.preparation == 0) {
    Fail(Code::kInvalidOptions, "set prepareUnique on the index first");
  }
  const catalog::SetUniqueness change{collection.definition().ns, index.id, Uniqueness::kUnique,
                                      index.preparation};
  const Done done = call.AwaitSuccess([change](Call& call) {
    if (call.arguments().Flag("dryRun")) return;
    Change(call, change, bson::Builder().Add("unique_new", true).Finish());
  });
  call.op().SetInline(false);
  // `done` keeps the call, and the snapshot keeps the collection.
  call.service().check_pool().Post(
      [snapshot = call.snapshot(), &collection, id = index.id, &op = call.op(), done] {
        try {
          RefuseDuplicates(collection, *collection.CompleteIndex(id), op);
          done(std::nullopt);
        } catch (const Error& error) {
          done(error);
        }
      });
}

void ChangeUniqueness(Call& call, const store::CollectionView& collection, const std::string& name,
                      const Arguments& options) {
  const catalog::Index* index = collection.definition().FindIndex(name);
  if (name == "_id_") Fail(Code::kInvalidOptions, "the _id index is always unique");
  // A leader that refuses duplicates by an index that it lacks would hold every write.
  if (index == nullptr || !IsReady(collection, *index)) {
    Fail(Code::kIndexNotFound, "the leader has no ready index named '{}'", name);
  }
  const auto relax = [&](bson::Document fields) {
    Change(call, catalog::SetUniqueness{collection.definition().ns, index->id, Uniqueness::kNone},
           std::move(fields));
  };
  if (options.Flag("unique")) return MakeUnique(call, collection, *index);
  if (options.Has("prepareUnique")) {
    const bool on = options.Flag("prepareUnique");
    if (index->spec.unique) return;
    if (!on) return relax(Switched("prepareUnique", false));
    return PrepareUnique(call, collection.definition(), *index, NotPrimaryError(),
                         [](Call& call, const catalog::Applied& applied) {
                           if (applied.changed)
                             call.reply().AddAll(Switched("prepareUnique", true));
                           AwaitWriteConcern(call);
                         });
  }
  if (!options.Flag("forceNonUnique")) {
    Fail(Code::kBadValue, "unique and forceNonUnique can only be true");
  }
  if (!index->spec.unique) return;
  relax(bson::Builder().Add("forceNonUnique_new", true).Finish());
}

// With `hidden` too, it is one entry, so that a change of leader cannot come between the two.
void ChangeExpiry(Call& call, const catalog::Collection& collection, const std::string& name,
                  bson::Value value, std::optional<bool> hidden) {
  if (name == "_id_") Fail(Code::kInvalidOptions, "the _id index cannot expire documents");
  const catalog::Index* index = collection.FindIndex(name);
  if (index == nullptr) Fail(Code::kIndexNotFound, "index not found with name [{}]", name);
  const int64_t seconds = index::ParseExpiry(value, index->spec.key, Code::kInvalidOptions);
  bson::Builder fields;
  const std::optional<int64_t> old = index->spec.expire_after_seconds;
  if (!hidden || old != seconds) {
    if (old) fields.Add("expireAfterSeconds_old", *old);
    fields.Add("expireAfterSeconds_new", seconds);
  }
  if (hidden && *hidden != index->spec.hidden) fields.AddAll(Switched("hidden", *hidden));
  Change(call, catalog::SetExpiry{collection.ns, index->id, seconds, hidden}, fields.Finish());
}

void ChangeIndex(Call& call, const store::CollectionView& collection) {
  const Arguments index("collMod.index", call.arguments().Document("index"),
                        {"name", "keyPattern", "hidden", "prepareUnique", "unique",
                         "forceNonUnique", "expireAfterSeconds"});
  const int changes = int{index.Has("hidden") || index.Has("expireAfterSeconds")} +
                      int{index.Has("prepareUnique")} + int{index.Has("unique")} +
                      int{index.Has("forceNonUnique")};
  if (index.Has("name") == index.Has("keyPattern") || changes != 1) {
    Fail(Code::kInvalidOptions,
         "collMod.index needs a name or a keyPattern. It changes hidden and expireAfterSeconds, or "
         "one of prepareUnique, unique and forceNonUnique");
  }
  if (call.arguments().Flag("dryRun") && !index.Has("unique")) {
    Fail(Code::kInvalidOptions, "dryRun goes only with unique");
  }
  const catalog::Collection& definition = collection.definition();
  const ChosenIndex chosen =
      ChooseIndex(definition, index[index.Has("name") ? "name" : "keyPattern"]);
  std::optional<bool> hidden;
  if (index.Has("hidden")) hidden = index.Flag("hidden");
  const bool only_hidden = hidden && !index.Has("expireAfterSeconds");
  // Even a request that changes nothing now would not hold once the successor commits.
  if (chosen.successor != nullptr || !only_hidden) RefuseWhileReplaced(definition, chosen.name);
  if (only_hidden) {
    return Change(call, catalog::HideIndex{definition.ns, chosen.name, *hidden},
                  Switched("hidden", *hidden), chosen.precondition);
  }
  if (index.Has("expireAfterSeconds")) {
    return ChangeExpiry(call, definition, chosen.name, index["expireAfterSeconds"].value, hidden);
  }
  ChangeUniqueness(call, collection, chosen.name, index);
}

void ModifyChecked(Call& call) {
  const std::string ns = call.request().Namespace();
  if (const auto* view = call.snapshot()->catalog().views.Find(ns)) return ModifyView(call, *view);
  const store::CollectionView& collection = call.Collection(ns);
  const Arguments& arguments = call.arguments();
  if (arguments.Has("viewOn") || arguments.Has("pipeline")) {
    Fail(Code::kInvalidOptions, "{} is not a view", ns);
  }
  catalog::SetOptions options{ns, ParseKeepsImages(call), ParseValidation(call),
                              ParseTenantField(call)};
  if (options.keeps_images || options.validation || options.tenant_field) {
    if (arguments.Has("index") || arguments.Flag("dryRun")) {
      Fail(Code::kInvalidOptions, "a collMod of a collection's options takes no index or dryRun");
    }
    return ChangeCatalog(call, std::move(options));
  }
  if (arguments.Has("index")) ChangeIndex(call, collection);
}

void CollMod(Call& call) { call.CheckThen(CheckValidator, ModifyChecked); }

}  // namespace

std::vector<Command> CollModCommands() {
  return {{"collMod",
           CollMod,
           Kind::kChange,
           Need::kAdmin,
           {"index", "dryRun", "validator", "validationLevel", "validationAction", "viewOn",
            "pipeline", "changeStreamPreAndPostImages", "tenantField"}}};
}

}  // namespace underway::command
