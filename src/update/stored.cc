#include "update/stored.h"

#include <optional>

#include "base/error.h"
#include "bson/builder.h"
#include "bson/compare.h"
#include "expr/arena.h"
#include "expr/path.h"

namespace underway::update {
namespace {

using bson::Document;
using bson::Type;
using bson::Value;
using bson::View;

Value OnlyId(View document) {
  Value id;
  for (const auto& [name, value] : document) {
    if (name != "_id") continue;
    if (!id.missing()) Fail(Code::kBadValue, "a document may have only one _id");
    id = value;
  }
  return id;
}

void CheckNewId(Value id) {
  if (id.is(Type::kArray) || id.is(Type::kRegex) || id.is(Type::kUndefined)) {
    Fail(Code::kInvalidIdField, "the type of _id cannot be {}", bson::TypeName(id.type()));
  }
  if (id.bytes().size() > kMaxIdBytes) {
    Fail(Code::kInvalidIdField, "_id may take at most {} bytes", kMaxIdBytes);
  }
  for (const auto& [name, value] : id.is(Type::kDocument) ? id.AsView() : View()) {
    if (name.starts_with('$') && !expr::IsReferenceField(name)) {
      Fail(Code::kDollarPrefixedFieldName, "_id may not have the field '{}'", name);
    }
  }
}

void CheckSameId(Value id, Value old_id) {
  if (!id.Identical(old_id) && (id.missing() || bson::Compare(id, old_id) != 0)) {
    Fail(Code::kImmutableField, "the update would change the immutable field '_id'");
  }
}

bool StartsWithId(View document) { return document.front().name == "_id"; }

Document WithIdFirst(View document, Value id) {
  bson::Builder out;
  out.Reserve(document.bytes().size() + id.bytes().size() + 5);
  out.Add("_id", id);
  for (const bson::Element& field : document) {
    if (field.name != "_id") out.Add(field);
  }
  return out.Finish();
}

// Without its large fields that `old` has too: a walk through those can be most of an update's
// work.
std::optional<Document> ChangedPart(View document, View old) {
  constexpr size_t kLargeBytes = 64 << 10;
  if (old.bytes().size() < kLargeBytes) return std::nullopt;
  bson::Builder changed;
  for (const bson::Element& field : document) {
    const Value value = field.value;
    if (value.is(Type::kString) || value.is(Type::kBinary)) continue;  // They have no depth.
    if (value.bytes().size() < kLargeBytes || !value.Identical(old[field.name])) {
      changed.Add(field);
    }
  }
  return changed.Finish();
}

Document WithinLimits(Document document, View old = {}) {
  expr::CheckSize(document.bytes().size(), bson::kMaxDocumentBytes);
  const std::optional<Document> changed = ChangedPart(document, old);
  expr::CheckDepth(changed ? *changed : document, bson::kMaxDocumentDepth);
  return document;
}

}  // namespace

Document ForInsert(View document) {
  const Value id = OnlyId(document);
  if (id.missing()) return WithinLimits(WithIdFirst(document, bson::OwnedValue::NewObjectId()));
  CheckNewId(id);
  return WithinLimits(StartsWithId(document) ? Document(document) : WithIdFirst(document, id));
}

Document ForReplacement(Document document, View old) {
  if (OnlyId(document).missing()) document = WithIdFirst(document, old["_id"]);
  return ForEdit(std::move(document), old);
}

Document ForEdit(Document document, View old) {
  const Value id = document["_id"];
  CheckSameId(id, old["_id"]);
  return WithinLimits(StartsWithId(document) ? std::move(document) : WithIdFirst(document, id),
                      old);
}

}  // namespace underway::update
