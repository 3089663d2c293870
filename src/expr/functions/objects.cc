// Expressions over documents.
#include "expr/field_list.h"
#include "expr/function.h"
#include "expr/path.h"

namespace underway::expr {
namespace {

using bson::Element;
using bson::Type;
using bson::Value;

std::string_view ToFieldName(const Call& call, Value name, int code) {
  const std::string_view text = call.ToString(name, code);
  if (text.find('\0') != text.npos) call.Reject(4940400, "a name without a zero byte", name);
  return text;
}

Value MergeObjects(const Call& call) {
  FieldList merged(call.arena());
  const auto merge = [&](Value value) {
    if (!value.IsNullish()) merged.SetAll(call.ToDocument(value, 40400));
  };
  for (size_t i = 0; i < call.size(); ++i) {
    const Value operand = call[i];
    if (call.size() == 1 && operand.is(Type::kArray)) {
      for (const Element& element : operand.AsView()) merge(element.value);
    } else {
      merge(operand);
    }
  }
  return merged.Finish();
}

Value ObjectToArray(const Call& call) {
  const Value document = call[0];
  if (document.IsNullish()) return Value::Null();
  Writer pairs(call.arena());
  for (const auto& [name, value] : call.ToDocument(document, 40390)) {
    pairs.Push(bson::Builder().Add("k", name).Add("v", value).Finish().view().AsDocument());
  }
  return pairs.FinishArray();
}

// Every element is [name, value], or every element is {k: name, v: value}.
Value ArrayToObject(const Call& call) {
  const Value array = call[0];
  if (array.IsNullish()) return Value::Null();
  const bson::View pairs = call.ToArray(array, 40386);
  const Type form = pairs.front().value.type();
  FieldList fields(call.arena());
  for (const auto& [index, pair] : pairs) {
    if (form == Type::kArray) {
      const bson::View parts = call.ToArray(pair, 40396);
      if (parts.Count() != 2) call.Reject(40397, "arrays of a name and a value", pair);
      fields.Set(ToFieldName(call, ElementAt(parts, 0), 40395), ElementAt(parts, 1));
      continue;
    }
    const bson::View parts = call.ToDocument(pair, form == Type::kDocument ? 40391 : 40398);
    if (parts.Count() != 2 || parts["k"].missing() || parts["v"].missing()) {
      call.Reject(parts.Count() != 2 ? 40392 : 40393, "documents of 'k' and 'v'", pair);
    }
    fields.Set(ToFieldName(call, parts["k"], 40394), parts["v"]);
  }
  return fields.Finish();
}

Value GetField(const Call& call) {
  const std::string_view name = call.ToString(call[0], 5654602);
  const Value input = call[1];
  if (input.is(Type::kDocument)) return input.AsView()[name];
  return input.IsNullish() && !input.missing() ? Value::Null() : Value();
}

// Also $unsetField, whose value is missing.
Value SetField(const Call& call) {
  const std::string_view name = ToFieldName(call, call[0], 4161107);
  const Value input = call[1];
  if (input.IsNullish()) return Value::Null();
  FieldList fields(call.arena());
  fields.SetAll(call.ToDocument(input, 4161105));
  fields.Set(name, call[2]);
  return fields.Finish();
}

Value BsonSize(const Call& call) {
  const Value document = call[0];
  if (document.IsNullish()) return Value::Null();
  return call.MakeCount(call.ToDocument(document, 31393).bytes().size());
}

constexpr Function kFunctions[] = {
    {"$mergeObjects", MergeObjects, 0, kAnyNumber},
    {"$objectToArray", ObjectToArray},
    {"$arrayToObject", ArrayToObject},
    {"$bsonSize", BsonSize},
    Named("$getField", GetField, 2, "field input"),
    Named("$setField", SetField, 3, "field input value"),
    Named("$unsetField", SetField, 2, "field input"),
};

}  // namespace

std::span<const Function> ObjectFunctions() { return kFunctions; }

}  // namespace underway::expr
