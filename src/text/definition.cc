#include "text/definition.h"

#include "base/check.h"
#include "expr/path.h"

namespace underway::text {

using bson::Type;

Definition::Definition(bson::View options)
    : default_language_(Language::Find(options["default_language"].AsString())),
      language_field_(options["language_override"].AsString()) {
  CHECK(default_language_ != nullptr);
  for (const auto& [path, weight] : options["weights"].AsView()) {
    if (path == kWildcard) {
      wildcard_ = true;  // Its weight counts for nothing, as on MongoDB.
      continue;
    }
    Field* field = &root_;
    for (const std::string_view part : expr::SplitPath(path)) {
      field = &field->children[std::string(part)];
    }
    field->weight = weight.AsInt32();
  }
}

Passages Definition::PassagesOf(bson::View document) const {
  Passages passages;
  AddDocument(document, &root_, default_language_, passages);
  if (passages.fault != LanguageFault::kNone) passages.all.clear();
  return passages;
}

void Definition::AddFields(expr::FieldSet& fields) const {
  fields.whole_document = fields.whole_document || wildcard_;
  fields.AddPath(language_field_);
  for (const auto& [name, field] : root_.children) fields.AddPath(name);
}

void Definition::AddDocument(bson::View document, const Field* field, const Language* language,
                             Passages& out) const {
  if (const bson::Value name = document[language_field_]; !name.missing()) {
    if (!name.is(Type::kString)) return void(out.fault = LanguageFault::kNotString);
    language = Language::Find(name.AsString());
    if (language == nullptr) return void(out.fault = LanguageFault::kUnknown);
  }
  for (const auto& [name, value] : document) {
    const Field* child = nullptr;
    if (field != nullptr) {
      const auto found = field->children.find(name);
      if (found != field->children.end()) child = &found->second;
    }
    if (wildcard_ ? name != language_field_ : child != nullptr)
      AddValue(value, child, language, out);
  }
}

void Definition::AddValue(bson::Value value, const Field* field, const Language* language,
                          Passages& out) const {
  if (value.is(Type::kString)) {
    const int32_t weight = field != nullptr ? field->weight : 0;
    if ((weight != 0 || wildcard_) && !value.AsString().empty()) {
      out.all.push_back({value.AsString(), language, std::max(weight, 1)});
    }
  } else if (value.is(Type::kDocument)) {
    if (wildcard_ || !field->children.empty()) AddDocument(value.AsView(), field, language, out);
  } else if (value.is(Type::kArray)) {
    for (const auto& [position, element] : value.AsView()) {
      if (wildcard_ || !element.is(Type::kArray)) AddValue(element, field, language, out);
    }
  }
}

}  // namespace underway::text
