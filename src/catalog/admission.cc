#include "catalog/admission.h"

#include <algorithm>
#include <span>

#include "bson/compare.h"

namespace underway::catalog {
namespace {

template <class... Kinds>
bool IsOneOf(const Change& change) {
  return (std::holds_alternative<Kinds>(change) || ...);
}

// The commit of a successor would undo it.
void Check(const Collection& collection, const SetUniqueness& change) {
  if (const Index* index = collection.FindIndex(change.index)) {
    RefuseWhileReplaced(collection, index->spec.name);
  }
}

// Apply does nothing if the first index of the name is already as asked.
void Check(const Collection& collection, const HideIndex& change) {
  const Index* successor = collection.FindSuccessor(change.name);
  if (successor != nullptr && successor->spec.hidden != change.hidden &&
      collection.FindIndex(change.name)->spec.hidden == change.hidden) {
    RefuseWhileReplaced(collection, change.name);
  }
}

void Check(const Collection& collection, const ReplaceIndex& change) {
  const std::string& name = change.spec.name;
  const Index* successor = collection.FindSuccessor(name);
  const Index* newest = successor != nullptr ? successor : collection.FindIndex(name);
  if (newest == nullptr) return;
  if (newest->preparation != 0 && !change.spec.unique) {
    Fail(Code::kIllegalOperation,
         "{} is prepared to become unique: finish or undo that with collMod first", name);
  }
  // Apply would join the build, and ignore the difference.
  if (newest->state != IndexState::kCommitted && newest->spec.hidden != change.spec.hidden) {
    Fail(Code::kConflictingOperationInProgress,
         "job {} is building '{}' as {}: wait for it or abort it", newest->job, name,
         newest->spec.hidden ? "hidden" : "not hidden");
  }
}

// $text names no index, so a collection has one text index at most, and perhaps its successor.
void CheckOnlyText(const IndexSpec& spec, const IndexSpec& other, bool replaces) {
  if (spec.text.empty() || other.text.empty()) return;
  const bool same_key = bson::Compare(spec.key, other.key) == 0;
  if (spec.name == other.name && (replaces || !same_key || spec.text == other.text)) return;
  Fail(same_key ? Code::kIndexOptionsConflict : Code::kCannotCreateIndex,
       "a collection may have only one text index, and has '{}'", other.name);
}

void CheckOnlyText(const Collection* collection, std::span<const IndexSpec> specs, bool replaces) {
  for (size_t i = 0; i < specs.size(); ++i) {
    for (const IndexSpec& earlier : specs.first(i)) CheckOnlyText(specs[i], earlier, replaces);
    if (collection == nullptr) continue;
    for (const Index& index : collection->indexes) CheckOnlyText(specs[i], index.spec, replaces);
  }
}

void CheckName(const Catalog& catalog, const std::string& ns) {
  if (IsReserved(ns) && catalog.Find(ns) == nullptr && !catalog.kept_names.contains(ns)) {
    Fail(Code::kInvalidNamespace,
         "cannot create {}: the databases config and local are reserved, and dumps leave them out",
         ns);
  }
}

// Every member keeps these, and the leader keeps validators parsed, at up to 30 times their size.
void CheckRoomForDefinition(const Catalog& catalog, std::string_view ns, bson::View definition) {
  constexpr size_t kMaxBytes = 16 << 20;
  size_t bytes = definition.bytes().size();
  for (const auto& [name, collection] : catalog.collections) {
    if (name != ns) bytes += collection->validation["validator"].bytes().size();
  }
  for (const auto& [name, view] : catalog.views) bytes += name != ns ? view.bytes().size() : 0;
  if (bytes <= kMaxBytes) return;
  Fail(Code::kIllegalOperation, "the validators and views of a set may take {} MiB in all",
       kMaxBytes >> 20);
}

}  // namespace

void Admit(const Catalog& catalog, const Change& change) {
  std::visit(
      [&]<class Kind>(const Kind& kind) {
        if constexpr (std::is_same_v<Kind, CreateCollection> || std::is_same_v<Kind, StartBuild> ||
                      std::is_same_v<Kind, ReplaceIndex>) {
          CheckName(catalog, kind.ns);
        }
        if constexpr (std::is_same_v<Kind, StartBuild>) {
          CheckOnlyText(catalog.Find(kind.ns), kind.specs, /*replaces=*/false);
        }
        if constexpr (std::is_same_v<Kind, RenameCollection>) CheckName(catalog, kind.to);
        if constexpr (std::is_same_v<Kind, ReplaceIndex>) {
          CheckOnlyText(catalog.Find(kind.ns), {&kind.spec, 1}, /*replaces=*/true);
        }
        if constexpr (std::is_same_v<Kind, SetView>) {
          CheckName(catalog, kind.ns);
          CheckRoomForDefinition(catalog, kind.ns, kind.definition);
        }
        if constexpr (requires { kind.validation; }) {
          const bson::Value validator =
              kind.validation ? (*kind.validation)["validator"] : bson::Value();
          if (!validator.missing()) CheckRoomForDefinition(catalog, kind.ns, validator.AsView());
        }
        if constexpr (requires(const Collection& c) { Check(c, kind); }) {
          if (const Collection* collection = catalog.Find(kind.ns)) Check(*collection, kind);
        }
      },
      change);
}

int64_t TimeOf(const Catalog& catalog, const Change& change, int64_t now_ms) {
  if (!IsOneOf<CommitJob, AbortJob, DropIndexes, DropCollection, DropDatabase>(change))
    return now_ms;
  for (const auto& [id, job] : catalog.jobs) now_ms = std::max(now_ms, job.finished_ms + 1);
  return now_ms;
}

void RefuseWhileReplaced(const Collection& collection, std::string_view name) {
  if (const Index* successor = collection.FindSuccessor(name)) {
    Fail(Code::kConflictingOperationInProgress,
         "job {} is replacing the index '{}': wait for it or abort it", successor->job, name);
  }
}

}  // namespace underway::catalog
