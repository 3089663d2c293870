#include "support/rebuild.h"

#include <algorithm>
#include <functional>
#include <vector>

#include "bson/builder.h"

namespace underway::test {
namespace {

using bson::OwnedValue;
using bson::Type;
using bson::Value;
using Fields = std::vector<std::pair<std::string, OwnedValue>>;
using Change = std::function<OwnedValue(Value)>;

Fields FieldsOf(Value container) {
  CHECK(container.is(Type::kDocument) || container.is(Type::kArray));
  Fields fields;
  for (const auto& [name, value] : container.AsView()) fields.emplace_back(name, value);
  return fields;
}

OwnedValue Join(Type type, const Fields& fields) {
  bson::Builder out;
  for (const auto& [name, value] : fields) out.Add(name, value.value());
  return {type, out.FinishBytes()};
}

OwnedValue Changed(Value container, std::string_view path, const Change& change) {
  const size_t dot = path.find('.');
  const std::string name(path.substr(0, dot));
  Fields fields = FieldsOf(container);
  while (container.is(Type::kArray) && fields.size() <= std::stoul(name)) {
    fields.emplace_back(std::to_string(fields.size()), OwnedValue::Null());
  }
  auto field = std::ranges::find(fields, name, &Fields::value_type::first);
  if (field == fields.end()) field = fields.emplace(field, name, OwnedValue());
  field->second = dot == std::string_view::npos
                      ? change(field->second)
                      : Changed(field->second, path.substr(dot + 1), change);
  return Join(container.type(), fields);
}

}  // namespace

bson::Document Rebuild(bson::View old, bson::View description) {
  OwnedValue document(old.AsDocument());
  for (const bson::Element& each : description["truncatedArrays"].AsView()) {
    const bson::View cut = each.value.AsView();
    document = Changed(document, cut["field"].AsString(), [&](Value array) {
      Fields elements = FieldsOf(array);
      elements.resize(cut["newSize"].AsInt32());
      return Join(Type::kArray, elements);
    });
  }
  for (const bson::Element& path : description["removedFields"].AsView()) {
    document = Changed(document, path.value.AsString(), [](Value) { return OwnedValue(); });
  }
  for (const bson::Element& set : description["updatedFields"].AsView()) {
    document = Changed(document, set.name, [&](Value) { return OwnedValue(set.value); });
  }
  return bson::Document(document.value().AsView());
}

}  // namespace underway::test
