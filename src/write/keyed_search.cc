#include "write/keyed_search.h"

#include <algorithm>

#include "base/coding.h"
#include "base/sort_distinct.h"
#include "bson/key.h"
#include "collation/collator.h"
#include "filter/path.h"
#include "query/bounds.h"
#include "query/find.h"
#include "query/usage.h"
#include "store/indexes/unique_keys.h"
#include "write/statements/pacer.h"

namespace underway::write {
namespace {

using bson::Type;
using filter::Node;

constexpr size_t kMostPaths = 8;
constexpr size_t kMostCandidates =
    32;  // Of one statement, from the plan and from the changes each.
// Of an entry that is looked at while other writers wait, and of one that is looked at at all.
constexpr size_t kMostJudgedDocuments = 256;
constexpr size_t kMostFollowedDocuments = 4096;

bool NamesItsMatches(const Action& action) {
  const Statement& statement = action.statement();
  // A hint or a sort goes through the planner, which checks it.
  return statement.hint.missing() && statement.sort.empty() && !action.filter().has_text();
}

const Node* EqualityOn(const filter::Filter& filter, std::string_view path) {
  const std::span<const Node> conjuncts = filter.root().conjuncts();
  const auto found = std::ranges::find_if(conjuncts, [path](const Node& node) {
    return node.path == path && query::IsPlainEquality(node);
  });
  return found != conjuncts.end() ? &*found : nullptr;
}

// Fields under one array are keyed element by element, but may match in different elements.
bool AreIndependent(std::span<const index::KeyField> fields) {
  return std::ranges::all_of(fields, [&](const index::KeyField& field) {
    return !field.positional && std::ranges::count(fields, field.head, &index::KeyField::head) == 1;
  });
}

bool HasEveryMatch(const index::KeyGenerator& index, const filter::Filter& filter) {
  if (index.partial() == nullptr) return true;
  const auto partial = index.partial()->Parsed();
  return std::ranges::all_of(partial->root().conjuncts(), [&](const Node& wanted) {
    return std::ranges::any_of(filter.root().conjuncts(),
                               [&](const Node& given) { return query::Implies(given, wanted); });
  });
}

std::optional<std::string> KeyIn(const index::KeyGenerator& index, const filter::Filter& filter) {
  std::string key;
  for (const index::KeyField& field : index.fields()) {
    const Node* const node = EqualityOn(filter, field.path);
    if (node == nullptr ||
        (node->operand.is(Type::kString) && node->collator != index.collator())) {
      return std::nullopt;
    }
    collation::AppendKey(key, node->operand, index.collator(), field.descending);
  }
  if (!AreIndependent(index.fields()) || !HasEveryMatch(index, filter)) return std::nullopt;
  return key;
}

bool IsHashable(const Node& node) {
  return query::IsPlainEquality(node) && node.collator == nullptr;
}

uint64_t Mix(uint64_t hash, bson::Value value) { return Checksum(bson::Key(value), hash) | 1; }

}  // namespace

std::optional<Claim> UniqueKeyOf(const Action& action, const Draft& draft) {
  if (!draft.basis().rules || !NamesItsMatches(action)) return std::nullopt;
  for (const Rule& rule : draft.basis().rules->all()) {
    const catalog::Index& index = *rule.index;
    if (!store::HoldsNoDuplicates(index) || index.spec.hidden) continue;
    std::optional<std::string> key = KeyIn(rule.generator, action.filter());
    if (!key || !draft.HasComplete(index)) continue;
    query::CountIndexUse(index);
    return Claim{&rule, std::move(*key)};
  }
  return std::nullopt;
}

// An expression may fail on a version that is gone, or give another answer when it is asked again.
bool KeyedSearch::Suits(const Action& action) {
  const Node& root = action.filter().root();
  return NamesItsMatches(action) && !filter::HasExpression(root) &&
         std::ranges::any_of(root.conjuncts(), IsHashable);
}

KeyedSearch::KeyedSearch(Draft& draft, Sequencer& sequencer, const Action& first)
    : draft_(draft),
      feed_(sequencer, draft.basis(), [this](const Batch& batch) { return Disturbs(batch); }) {
  for (const Node& node : first.filter().root().conjuncts()) {
    if (IsHashable(node) && paths_.size() < kMostPaths) paths_.emplace_back(node.path);
  }
  size_t followed = 0;
  for (const auto& batch : feed_.Take()) {
    follows_ = follows_ && !batch->AnyDocument([&](std::string_view id_key, auto document) {
      if (document) NoteChange(id_key, *document);
      return ++followed > kMostFollowedDocuments;
    });
  }
}

std::optional<uint64_t> KeyedSearch::HashOf(const Action& action) const {
  uint64_t hash = 0;
  for (const std::string& path : paths_) {
    const Node* const node = EqualityOn(action.filter(), path);
    if (node == nullptr || !IsHashable(*node)) return std::nullopt;
    hash = Mix(hash, node->operand);
  }
  return hash;
}

// Nothing if no statement can match it.
std::optional<uint64_t> KeyedSearch::HashOf(bson::View document) const {
  uint64_t hash = 0;
  for (const std::string& path : paths_) {
    bson::Value value = document.AsDocument();
    std::optional<std::string_view> rest = path;
    for (; rest && value.is(Type::kDocument); rest = filter::SplitPath(*rest).rest) {
      value = value.AsView()[filter::SplitPath(*rest).head];
    }
    if (value.is(Type::kArray)) return kAnyValues;
    if (rest || value.missing() || value.is(Type::kDocument)) return std::nullopt;
    hash = Mix(hash, value);
  }
  return hash;
}

void KeyedSearch::NoteChange(std::string_view id_key, bson::View document) {
  const std::optional<uint64_t> hash = HashOf(document);
  if (!hash) return;
  std::vector<std::string>& id_keys = changed_[*hash];
  if (id_keys.size() <= kMostCandidates && std::ranges::count(id_keys, id_key) == 0) {
    id_keys.emplace_back(id_key);
  }
}

// Statements by _id may come between its own.
void KeyedSearch::NoteOwnEdits() {
  for (; own_edits_ < draft_.edits_staged(); ++own_edits_) {
    const Edit& edit = draft_.StagedEdit(own_edits_);
    if (edit.kind != effect::Kind::kDelete) NoteChange(edit.id_key, edit.document);
  }
}

bool KeyedSearch::Disturbs(const Batch& batch) const {
  if (asked_.empty()) return false;
  if (batch.piece_item_count() > kMostJudgedDocuments) return true;
  return batch.AnyDocument([this](std::string_view /*id_key*/, std::optional<bson::View> document) {
    const std::optional<uint64_t> hash = document ? HashOf(*document) : std::nullopt;
    return hash && (*hash == kAnyValues || asked_.contains(*hash));
  });
}

// Adds up to `most` of the snapshot's matches. False if that takes long, or fails.
bool KeyedSearch::AddPlanned(const Action& action, size_t most, Operation& operation,
                             std::vector<std::string>& id_keys) const {
  Operation brief;
  brief.SetInline(true);
  brief.set_tenant(operation.tenant());
  if (operation.avoids_disk()) brief.AvoidDisk();
  int64_t examined = 0;
  try {
    const Operation::Scope scope(brief);
    const auto plan = query::Open(draft_.basis().snapshot, draft_.basis().ns,
                                  {.filter = &action.filter(),
                                   .limit = static_cast<int64_t>(most),
                                   .any_order = true,
                                   .collator = action.collator(),
                                   .with_departed = true});
    while (const auto document = plan->Next(brief))
      id_keys.push_back(bson::Key(document->front().value));
    examined = plan->stats().keys_examined + plan->stats().documents_examined;
  } catch (const NeedsDisk&) {
    throw;
  } catch (const TooLongForInline&) {
    return false;
  } catch (const Error&) {
    return false;  // A Selection tells whether that is the statement's.
  }
  operation.Tick(examined);
  return true;
}

std::optional<StatementResult> KeyedSearch::Run(const Action& action, Operation& operation) {
  const std::optional<uint64_t> hash = follows_ && Suits(action) ? HashOf(action) : std::nullopt;
  if (!hash) return std::nullopt;
  NoteOwnEdits();
  std::vector<std::string> id_keys;
  for (const uint64_t each : {*hash, kAnyValues}) {
    const auto found = changed_.find(each);
    if (found != changed_.end()) std::ranges::copy(found->second, std::back_inserter(id_keys));
  }
  const size_t changed = id_keys.size();
  if (changed > kMostCandidates) return std::nullopt;
  const bool multi = action.statement().multi;
  const auto run_on_one = [&](size_t first) -> std::optional<StatementResult> {
    for (size_t i = first; i < id_keys.size(); ++i) {
      if (auto result = RunOn(draft_, action, id_keys[i])) return result;
    }
    return std::nullopt;
  };
  if (!multi) {  // Any match will do, and the first is nearly always still one.
    if (!AddPlanned(action, 1, operation, id_keys)) return std::nullopt;
    if (auto result = run_on_one(changed)) return result;
  }
  if (multi || id_keys.size() > changed) {
    id_keys.resize(changed);
    if (!AddPlanned(action, kMostCandidates + 1, operation, id_keys)) return std::nullopt;
  }
  if (!multi) {
    if (auto result = run_on_one(0)) return result;
  }
  if (id_keys.size() - changed > kMostCandidates) return std::nullopt;
  asked_.insert(*hash);
  return multi ? RunOnAll(action, std::move(id_keys)) : RunUnmatched(draft_, action);
}

std::optional<StatementResult> KeyedSearch::RunOnAll(const Action& action,
                                                     std::vector<std::string> id_keys) {
  SortDistinct(id_keys);
  StatementResult result;
  std::vector<Edit> edits;
  size_t weight = 0;
  for (const std::string& id_key : id_keys) {
    const std::optional<bson::View> old = draft_.Get(id_key);
    std::optional<Proposal> proposal =
        old ? action.Evaluate(*old, *draft_.basis().rules) : std::nullopt;
    if (!proposal) continue;
    result.matched += proposal->result.matched;
    result.modified += proposal->result.modified;
    if (!proposal->edit) continue;
    weight += edits.emplace_back(std::move(*proposal->edit)).weight();
    if (weight > Pacer::kShortEntry) return std::nullopt;
  }
  if (result.matched == 0) return RunUnmatched(draft_, action);
  draft_.Stage(edits);
  return result;
}

}  // namespace underway::write
