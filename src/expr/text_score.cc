#include "expr/text_score.h"

#include <utility>

#include "base/error.h"
#include "bson/builder.h"

namespace underway::expr {
namespace {

using bson::Type;

bson::View Seal(std::string& document) {
  StoreAt(document.data(), static_cast<uint32_t>(document.size()));
  return bson::View(document);
}

}  // namespace

Variables WithScores(const Variables& variables, bool scored) {
  if (HasScores(variables) == scored) return variables;
  const bson::Element mark{"$meta", scored ? bson::Value::Null() : bson::Value()};
  return variables.With({&mark, 1});
}

bool HasScores(const Variables& variables) {
  return !variables.Find("$meta").value_or(bson::Value()).missing();
}

void FailWithoutScores() {
  Fail(Code{40218}, "query requires text score metadata, but it is not available: it needs $text");
}

bool IsScore(bson::Value spec) {
  if (!spec.is(Type::kDocument) || spec.AsView().front().name != "$meta") return false;
  const bson::Value kind = spec.AsView().front().value;
  if (!kind.is(Type::kString)) Fail(Code{17307}, "$meta takes a string");
  if (kind.AsString() != "textScore") {
    Fail(Code{17308}, "$meta: '{}' is unknown or not supported", kind.AsString());
  }
  return spec.AsView().Count() == 1;
}

bson::Document ResolveScoreOrder(bson::View order, bool scored) {
  bson::Builder out;
  bool added = false;
  for (const bson::Element& key : order) {
    if (!IsScore(key.value)) {
      out.Add(key);
    } else if (!scored) {
      FailWithoutScores();
    } else if (!std::exchange(added, true)) {
      out.Add(kScoreField, -1);
    }
  }
  return out.Finish();
}

bson::View AddScore(bson::View document, double score, std::string& buffer) {
  if (!document[kScoreField].missing()) {
    Fail(Code::kBadValue,
         "a document with a field named U+FFFF 'textScore' can have no text score");
  }
  if (score == 0) return document;
  buffer.assign(document.bytes()).back() = static_cast<char>(Type::kDouble);
  buffer.append(kScoreField).push_back('\0');
  PutFixed(buffer, score);
  buffer.push_back('\0');
  return Seal(buffer);
}

bson::View DropScore(bson::View document, std::string& buffer) {
  for (const auto& [name, value] : document) {
    if (name != kScoreField) continue;
    buffer.assign(document.bytes().begin(), name.begin() - 1);
    return Seal(buffer.append(value.bytes().end(), document.bytes().end()));
  }
  return document;
}

}  // namespace underway::expr
