#include "write/rules.h"

#include <algorithm>
#include <ranges>

#include "bson/builder.h"
#include "bson/json.h"

namespace underway::write {
namespace {

constexpr size_t kMaxKeyFieldsBytes = 1024;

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
  for (const catalog::Index& index : collection_->indexes) {
    rules_.push_back({&index, index::KeyGenerator(index.spec)});
    for (const bson::Element& field : index.spec.key.view()) keyed_.AddPath(field.name);
    if (const filter::Filter* partial = rules_.back().generator.partial())
      partial->AddFields(keyed_);
  }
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

std::vector<Claim> Rules::Check(std::optional<bson::View> old, bson::View document) const {
  thread_local index::Keys keys, old_keys;
  std::vector<Claim> claims;
  for (const Rule& rule : rules_) {
    rule.generator.Generate(document, keys);
    if (keys.unindexable() != index::Unindexable::kNo) {
      throw index::UnindexableError(keys.unindexable(), rule.index->spec.name);
    }
    if (!rule.index->RefusesDuplicates()) continue;
    if (old) rule.generator.Generate(*old, old_keys);
    for (size_t i = 0; i < keys.size(); ++i) {
      if (!old || !Contains(old_keys, keys[i])) claims.push_back({&rule, std::string(keys[i])});
    }
  }
  return claims;
}

size_t Rules::EntryBytes(bson::View old, std::optional<bson::View> document) const {
  constexpr size_t kOverheadBytes = 48;
  const size_t besides_key = old.front().value.bytes().size() + kOverheadBytes;
  thread_local index::Keys keys, old_keys;
  size_t bytes = 0;
  const auto add = [&](const index::Keys& these, const index::Keys& unless_among) {
    for (size_t i = 0; i < these.size(); ++i) {
      if (!document || !Contains(unless_among, these[i])) bytes += these[i].size() + besides_key;
    }
  };
  for (const Rule& rule : rules_) {
    rule.generator.Generate(old, old_keys);
    if (document) {
      rule.generator.Generate(*document, keys);
      add(keys, old_keys);
    }
    add(old_keys, keys);
  }
  return bytes;
}

void FailDuplicate(std::string_view ns, std::string_view index_name, bson::View pattern,
                   bson::View values) {
  constexpr size_t kMaxQuotedBytes = 4096;
  const bool quote = values.bytes().size() <= kMaxQuotedBytes;
  bson::Builder details;
  details.Add("keyPattern", pattern);
  if (quote) details.Add("keyValue", values);
  throw Error(Code::kDuplicateKey,
              fmt::format("E11000 duplicate key error collection: {} index: {} dup key: {}", ns,
                          index_name, quote ? bson::ToJson(values) : "(too long to show)"),
              details.FinishBytes());
}

}  // namespace underway::write
