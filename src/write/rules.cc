#include "write/rules.h"

#include <algorithm>
#include <ranges>

#include "bson/builder.h"
#include "bson/shell_text.h"

namespace underway::write {
namespace {

constexpr size_t kMaxKeyFieldsBytes = 1024;
// A compound index repeats a long field for each element of an array, so a document's entries can
// grow with the square of its size. Up to this size they weigh at most about 100 times as much.
constexpr size_t kMaxUnmeasuredBytes = 2560;

bool Contains(const index::Keys& keys, std::string_view key) {
  return std::ranges::binary_search(std::views::iota(size_t{0}, keys.size()), key, {},
                                    [&](size_t i) { return keys[i]; });
}

}  // namespace

bool Rule::Holds(bson::View document, std::string_view key) const {
  index::Keys keys;
  generator.Generate(document, keys);
  return Contains(keys, key);
}

Rules::Rules(std::shared_ptr<const catalog::Collection> collection)
    : collection_(std::move(collection)) {
  const auto add = [this](const catalog::Index& index) {
    rules_.push_back({&index, index::KeyGenerator(index.spec)});
    for (const bson::Element& field : index.spec.key.view()) keyed_.AddPath(field.name);
    if (const filter::Filter* partial = rules_.back().generator.partial())
      partial->AddFields(keyed_);
  };
  std::ranges::for_each(collection_->indexes, add);
  std::ranges::for_each(collection_->retired, add);  // Some member may still maintain them.
  if (collection_->format.version == 2) keyed_.AddPath(collection_->format.cluster_by);
  if (!keyed_.names.empty()) keyed_.AddPath("_id");
}

std::optional<bson::Document> Rules::KeyFields(bson::View document) const {
  if (keyed_.names.empty() || keyed_.whole_document) return std::nullopt;
  bson::Builder fields;
  for (const bson::Element& field : document) {
    if (!keyed_.names.contains(field.name)) continue;
    if (fields.size() + field.name.size() + field.value.bytes().size() > kMaxKeyFieldsBytes) {
      return std::nullopt;
    }
    fields.Add(field);
  }
  return fields.Finish();
}

Rules::Checked Rules::Check(std::optional<bson::View> old, std::optional<bson::View> document,
                            bool measure) const {
  constexpr size_t kOverheadBytes = 48;
  thread_local index::Keys keys, old_keys;
  const bson::View either = old ? *old : *document;
  const size_t besides_key = either.front().value.bytes().size() + kOverheadBytes;
  measure = measure || either.bytes().size() > kMaxUnmeasuredBytes ||
            (document && document->bytes().size() > kMaxUnmeasuredBytes);
  Checked checked;
  for (const Rule& rule : rules_) {
    if (document) rule.generator.Generate(*document, keys);
    if (document && keys.unindexable() != index::Unindexable::kNo) {
      throw index::UnindexableError(keys.unindexable(), rule.index->spec.name);
    }
    const bool unique = rule.index->RefusesDuplicates();
    if (!measure && !(unique && document)) continue;
    if (old) rule.generator.Generate(*old, old_keys);
    for (size_t i = 0; document && i < keys.size(); ++i) {
      if (old && Contains(old_keys, keys[i])) continue;
      if (unique) checked.claims.push_back({&rule, std::string(keys[i])});
      if (measure) checked.entry_bytes += keys[i].size() + besides_key;
    }
    for (size_t i = 0; measure && old && i < old_keys.size(); ++i) {
      if (document && Contains(keys, old_keys[i])) continue;
      checked.entry_bytes += old_keys[i].size() + besides_key;
    }
  }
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

}  // namespace underway::write
