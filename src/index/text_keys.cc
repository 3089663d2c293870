#include "index/text_keys.h"

#include <algorithm>

#include "bson/builder.h"
#include "bson/key.h"
#include "expr/path.h"
#include "filter/path.h"
#include "index/keys.h"
#include "index/text_spec.h"
#include "text/scores.h"

namespace underway::index {
namespace {

using bson::Type;

constexpr size_t kMaxSuffixBytes = 128;  // Every entry of the document repeats them.

// An array, if the path meets one.
bson::Value ValueAt(bson::View document, std::string_view path) {
  const auto [head, rest] = filter::SplitPath(path);
  const bson::Value value = document[head];
  if (!rest || value.is(Type::kArray)) return value;
  return value.is(Type::kDocument) ? ValueAt(value.AsView(), *rest) : bson::Value();
}

Unindexable Check(bson::View key, bson::View document, const text::Passages& passages) {
  for (const auto& [path, direction] : key) {
    if (path != kTermField && path != kScoreField && ValueAt(document, path).is(Type::kArray)) {
      return Unindexable::kArrayBesideText;
    }
  }
  return passages.fault == text::LanguageFault::kNotString ? Unindexable::kLanguageNotString
         : passages.fault == text::LanguageFault::kUnknown ? Unindexable::kUnknownLanguage
                                                           : Unindexable::kNo;
}

std::string SuffixOf(bson::View key, bson::View document) {
  bson::Builder suffix;
  for (const bson::Element& field : document) {
    if (!IsInSuffix(key, field.name)) continue;
    if (suffix.size() + field.name.size() + field.value.bytes().size() > kMaxSuffixBytes) return "";
    suffix.Add(field);
  }
  return suffix.FinishBytes();
}

}  // namespace

bool IsInSuffix(bson::View key, std::string_view name) {
  bool after = false;
  for (const auto& [path, direction] : key) {
    if (after && filter::SplitPath(path).head == name) return true;
    after = after || path == kScoreField;
  }
  return false;
}

bool KeyGenerator::GenerateText(bson::View document, Keys& out, const Limits& limits) const {
  const text::Passages passages = text_->PassagesOf(document);
  out.unindexable_ = Check(pattern(), document, passages);
  if (out.unindexable_ != Unindexable::kNo) return true;

  std::string prefix;
  for (const KeyField& field : std::span(fields_).first(fields_.size() - 1)) {
    bson::AppendKey(prefix, ValueAt(document, field.path), field.descending);
  }
  const auto terms = text::ScoreTerms(passages.all, kMaxKeysPerDocument, limits.op);
  size_t bytes = 0;
  for (const auto& [term, score] : terms) bytes += prefix.size() + term.size();
  if (terms.size() > kMaxKeysPerDocument || bytes > kMaxKeyBytesPerDocument) {
    out.unindexable_ = Unindexable::kTooManyKeys;
    return true;
  }
  if (bytes > limits.key_bytes) return false;

  std::string value;
  for (const auto& [term, score] : terms) {
    const auto start = static_cast<uint32_t>(out.bytes_.size());
    out.bytes_.append(prefix);
    value.clear();
    PutFixed(value, static_cast<uint32_t>(term.size() + 1));
    bson::AppendKey(out.bytes_, {Type::kString, value.append(term.c_str(), term.size() + 1)});
    out.spans_.push_back({start, static_cast<uint32_t>(out.bytes_.size() - start)});
    out.bytes_.append({reinterpret_cast<const char*>(&score), sizeof score});
  }
  std::ranges::sort(out.spans_, [&](Keys::Span a, Keys::Span b) {
    return IsBefore(out.At(a), out.At(b), SharedPrefix(out.At(a), out.At(b), prefix.size()));
  });
  out.own_hint_bytes_ = sizeof(double);
  if (pattern().Count() > fields_.size() + 1) out.hint_ = SuffixOf(pattern(), document);
  return true;
}

}  // namespace underway::index
