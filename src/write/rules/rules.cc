#include "write/rules/rules.h"

#include <algorithm>
#include <ranges>

#include "bson/builder.h"
#include "bson/shell_text.h"
#include "collation/work.h"
#include "text/definition.h"
#include "write/rules/long_keys.h"
#include "write/sequencer.h"

namespace underway::write {
namespace {

constexpr size_t kMaxKeyFieldsBytes = 1024;
// Of finding entries without their keys. It bounds how many scans one statement leaves behind.
constexpr size_t kIndexScanCost = 256 << 10;
constexpr size_t kMostListedNames = 16;  // More are searched in their set.

std::optional<size_t> Find(const index::Keys& keys, std::string_view key) {
  const size_t found = *std::ranges::lower_bound(std::views::iota(size_t{0}, keys.size()), key, {},
                                                 [&](size_t i) { return keys[i]; });
  return found < keys.size() && keys[found] == key ? std::optional(found) : std::nullopt;
}

// Of each entry, besides its key.
size_t Overhead(const index::Keys& keys, size_t doc_key_bytes) {
  return doc_key_bytes + keys.hint_bytes() + store::kEntryOverheadBytes;
}

size_t Cost(const index::Keys& keys, size_t doc_key_bytes, size_t collation_work) {
  return std::max(keys.bytes(), collation_work) + keys.size() * Overhead(keys, doc_key_bytes) +
         (std::max(keys.combinations(), keys.size()) - keys.size()) * store::kRepeatBytes;
}

[[noreturn]] void FailTooCostly(bool stored) {
  Fail(Code::kBadValue,
       "the index entries of a document may take at most {} MiB in all, and each repeats its _id. "
       "Each condition of a partial filter counts as a quarter of the array or subdocument that it "
       "searches{}",
       store::kMaxEntryBytes >> 20,
       stored ? ". The stored document is past that, so its indexed fields cannot change: delete "
                "it instead"
              : "");
}

// Makes the keys of a stored document, unless that alone is too costly, and returns their Cost.
size_t CostOfStored(const Rule& rule, bson::View stored, bool deletes, size_t doc_key_bytes,
                    index::Keys& keys) {
  const size_t work = rule.generator.CollationWork(stored);
  Operation* const op = Operation::Current();
  if (work > index::kMaxCollationWork) {
    if (rule.index->state != catalog::IndexState::kCommitted) {
      throw Wait{0, "the document is too costly for an index build, which is about to fail"};
    }
    if (op != nullptr) op->RequirePool();  // A transaction still makes the keys.
    return deletes ? stored.bytes().size() + kIndexScanCost : store::kMaxEntryBytes + 1;
  }
  if (op != nullptr) op->Tick(static_cast<int64_t>(work / collation::kWorkPerTick));
  const collation::Unlimited never_refused;
  rule.generator.Generate(stored, keys, {.op = op});
  return Cost(keys, doc_key_bytes, work);
}

}  // namespace

bool Rule::Holds(bson::View document, std::string_view key) const {
  index::Keys keys;
  generator.Generate(document, keys);
  return Find(keys, key).has_value();
}

Rules::Rules(const catalog::Catalog& catalog, std::shared_ptr<const catalog::Collection> collection,
             const catalog::Format* earlier, std::function<bool()> unbounded)
    : collection_(std::move(collection)),
      blocks_(catalog, collection_->ns),
      copy_{.format = collection_->format, .max_cluster_bytes = store::kMaxClusterBytes},
      unbounded_(std::move(unbounded)) {
  if (earlier != nullptr) {
    earlier_ = {.format = *earlier, .max_cluster_bytes = store::kMaxClusterBytes};
  }
  const auto add = [this](const catalog::Index& index) {
    rules_.push_back({&index, index::KeyGenerator(index.spec)});
    for (const bson::Element& field : index.spec.key.view()) keyed_.AddPath(field.name);
    if (const auto* partial = rules_.back().generator.partial()) keyed_.Add(partial->fields());
    if (const auto* text = rules_.back().generator.text()) text->AddFields(keyed_);
  };
  std::ranges::for_each(collection_->indexes, add);
  std::ranges::for_each(collection_->retired, add);  // Some member may still maintain them.
  if (collection_->format.version == 2) keyed_.AddPath(collection_->format.cluster_by);
  if (!keyed_.names.empty()) keyed_.AddPath("_id");
  keyed_names_.assign(keyed_.names.begin(), keyed_.names.end());
  const catalog::Job* migration = catalog.FindJob(collection_->migration);
  migrates_ = migration != nullptr && migration->running();
  settled_ =
      !earlier_ && std::ranges::all_of(collection_->indexes, [](const catalog::Index& index) {
        return index.state == catalog::IndexState::kCommitted;
      });
}

const Rule* Rules::IdRule() const {
  const auto is_id = [](const Rule& rule) { return rule.index->spec.name == "_id_"; };
  const auto found = std::ranges::find_if(rules_, is_id);
  return found != rules_.end() ? &*found : nullptr;
}

std::optional<bson::Document> Rules::KeyFields(bson::View document) const {
  if (keyed_.names.empty() || keyed_.whole_document) return std::nullopt;
  char fields[kMaxKeyFieldsBytes + 1];
  char* end = fields + sizeof(uint32_t);
  for (const auto& [name, value] : document) {
    const auto is_named = [&](std::string_view keyed) { return SameBytes(keyed, name); };
    if (keyed_names_.size() <= kMostListedNames ? std::ranges::none_of(keyed_names_, is_named)
                                                : !keyed_.names.contains(name)) {
      continue;
    }
    const std::string_view field(name.data() - 1, value.bytes().data() + value.bytes().size());
    if (end - fields + field.size() > kMaxKeyFieldsBytes) return std::nullopt;
    end = CopyBytes(end, field);
  }
  *end++ = '\0';
  StoreAt(fields, static_cast<uint32_t>(end - fields));
  return bson::Document(std::string(fields, end));
}

bool Rules::KeysOutlast(const bson::Overlay& overlay) const {
  const auto touched = [&](const std::string& name) { return overlay.Touches({&name, 1}); };
  return !keyed_.whole_document && std::ranges::none_of(keyed_.names, touched);
}

Rules::Place Rules::PlaceOf(std::optional<bson::View> old,
                            std::optional<bson::View> document) const {
  thread_local store::DocumentKey key, old_key;
  Place place;
  const auto assign = [this](store::DocumentKey& out, const store::Copy& copy, bson::View of) {
    out.Assign(copy, of);
    if (out.cluster_is_too_long() && unbounded_()) out.Assign({.format = copy.format}, of);
  };
  const auto add = [&](const store::Copy& copy) {
    if (document) {
      assign(key, copy, *document);
      place.new_bytes = std::max(place.new_bytes, key.bytes().size());
    }
    if (old) {
      assign(old_key, copy, *old);
      place.old_bytes = std::max(place.old_bytes, old_key.bytes().size());
    }
    place.stays = place.stays && old && document && key.bytes() == old_key.bytes();
  };
  add(copy_);
  if (earlier_) add(*earlier_);
  return place;
}

Rules::Checked Rules::Check(std::optional<bson::View> old,
                            std::optional<bson::View> document) const {
  if (rules_.empty()) return {};
  thread_local index::Keys keys, old_keys;
  const Place place = PlaceOf(old, document);
  const index::Limits limits{.op = Operation::Current()};
  Checked checked;
  size_t new_bytes = 0;
  size_t old_bytes = 0;
  size_t spared_bytes = 0;
  const index::PartialFilter::Together together(
      old, rules_, [](const Rule& rule) { return rule.generator.partial(); });
  for (const Rule& rule : rules_) {
    if (place.stays && rule.generator.KeepsKeys(*old, *document)) continue;
    if (const index::PartialFilter* partial = rule.generator.partial()) {
      if (old) old_bytes += partial->CostOf(*old);
      if (document) new_bytes += partial->CostOf(*document);
      if (document && std::max(old_bytes, new_bytes) > store::kMaxEntryBytes) {
        FailTooCostly(new_bytes < old_bytes);
      }
    }
    if (old) old_bytes += CostOfStored(rule, *old, !document, place.old_bytes, old_keys);
    if (!document) continue;
    if (old_bytes > store::kMaxEntryBytes) FailTooCostly(/*stored=*/true);
    const size_t work = rule.generator.CollationWork(*document);
    if (work > index::kMaxCollationWork)
      throw index::CollationWorkError(work, rule.index->spec.name);
    rule.generator.Generate(*document, keys, limits);
    if (keys.unindexable() != index::Unindexable::kNo) {
      throw index::UnindexableError(keys.unindexable(), rule.index->spec.name);
    }
    new_bytes += Cost(keys, place.new_bytes, work);
    if (new_bytes > store::kMaxEntryBytes) FailTooCostly(/*stored=*/false);
    for (size_t i = 0; i < keys.size(); ++i) {
      const std::optional<size_t> kept = old ? Find(old_keys, keys[i]) : std::nullopt;
      if (kept && place.stays) {
        // The old entry is not removed, but a new value overwrites it.
        spared_bytes += keys[i].size() + Overhead(old_keys, place.old_bytes);
        if (keys.hint() == old_keys.hint() && keys.own_hint(i) == old_keys.own_hint(*kept)) {
          spared_bytes += keys[i].size() + Overhead(keys, place.new_bytes);
        }
      }
      checked.adds_long_key |= !kept && keys[i].size() > kLongKeyBytes;
      if (!kept && rule.index->RefusesDuplicates())
        checked.claims.push_back({&rule, std::string(keys[i])});
    }
  }
  checked.entry_bytes = old_bytes + new_bytes - spared_bytes;
  return checked;
}

void FailDuplicate(std::string_view ns, std::string_view index_name, bson::View pattern,
                   bson::View values) {
  constexpr size_t kMaxQuotedBytes = 4096;
  const bool quote = values.bytes().size() <= kMaxQuotedBytes;
  bson::Builder details;
  details.Add("keyPattern", pattern);
  if (quote) details.Add("keyValue", values);
  throw Error(
      Code::kDuplicateKey,
      fmt::format("E11000 duplicate key error collection: {} index: {} dup key: {}", ns, index_name,
                  quote ? bson::ToShellText(values.AsDocument()) : "(too long to show)"),
      details.FinishBytes());
}

void FailDuplicateId(std::string_view ns, bson::View document) {
  FailDuplicate(ns, "_id_", bson::Builder().Add("_id", 1).Finish(),
                bson::Builder().Add(document.front()).Finish());
}

}  // namespace underway::write
