#include "expr/path.h"

#include "base/error.h"
#include "bson/builder.h"

namespace underway::expr {
namespace {

using bson::Type;
using bson::Value;
using bson::View;

void CopyWith(bson::Builder& out, View document, std::span<const std::string_view> path,
              Value value) {
  const auto write = [&](Value old) {
    if (path.size() == 1) {
      out.Add(path[0], value);
      return;
    }
    out.Open(path[0]);
    CopyWith(out, old.is(Type::kDocument) ? old.AsView() : View(), path.subspan(1), value);
    out.Close();
  };
  bool written = false;
  for (const bson::Element& field : document) {
    if (!written && field.name == path[0]) {
      write(field.value);
      written = true;
    } else {
      out.Add(field);
    }
  }
  if (!written) write({});
}

}  // namespace

Path SplitPath(std::string_view dotted) {
  Path parts;
  for (size_t dot = 0; dot != std::string_view::npos; dotted.remove_prefix(dot + 1)) {
    if (parts.size() == bson::kMaxDocumentDepth) {
      Fail(Code::kOverflow, "a path may have at most {} parts", bson::kMaxDocumentDepth);
    }
    dot = dotted.find('.');
    parts.push_back(dotted.substr(0, dot));
  }
  return parts;
}

void CheckFieldName(std::string_view name) {
  if (name.empty()) Fail(Code{15998}, "a field name may not be empty");
  if (name[0] == '$' && !IsReferenceField(name)) {
    Fail(Code{16410}, "the field name '{}' may not start with '$'", name);
  }
  if (name.find('\0') != name.npos) Fail(Code{16411}, "a field name may not hold a zero byte");
  if (name.find('.') != name.npos) Fail(Code{16412}, "the field name '{}' may not hold '.'", name);
}

Path ParseFieldPath(std::string_view dotted) {
  if (dotted.empty()) Fail(Code{40352}, "a field path may not be empty");
  if (dotted.back() == '.') Fail(Code{40353}, "the field path '{}' may not end with '.'", dotted);
  Path parts = SplitPath(dotted);
  for (const std::string_view part : parts) CheckFieldName(part);
  return parts;
}

Value ElementAt(View array, size_t index) {
  for (const bson::Element& element : array) {
    if (index-- == 0) return element.value;
  }
  return {};
}

Value FindNested(View document, std::span<const std::string_view> path) {
  Value value = document.AsDocument();
  for (const std::string_view part : path) {
    if (!value.is(Type::kDocument)) return {};
    value = value.AsView()[part];
  }
  return value;
}

bson::Document WithNested(View document, std::span<const std::string_view> path, Value value) {
  bson::Builder out;
  out.Reserve(document.bytes().size() + value.bytes().size() + 32);
  CopyWith(out, document, path, value);
  return out.Finish();
}

}  // namespace underway::expr
