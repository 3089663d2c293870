#include "expr/field_picker.h"

#include <algorithm>
#include <cstdint>

#include "base/coding.h"

namespace underway::expr {
namespace {

constexpr size_t kMaxFewNames = 16;

// The type, the name and the value, as the document holds them.
std::string_view BytesOf(const bson::Element& field) {
  return {field.name.data() - 1, field.name.size() + 2 + field.value.bytes().size()};
}

}  // namespace

FieldPicker::FieldPicker(const FieldSet& fields) : fields_(fields) {
  if (fields.names.size() <= kMaxFewNames) few_.assign(fields.names.begin(), fields.names.end());
}

bson::View FieldPicker::Append(bson::View document, std::string& out) const {
  const size_t start = out.size();
  if (fields_.whole_document) {
    return bson::View(std::string_view(out.append(document.bytes())).substr(start));
  }
  PutFixed(out, uint32_t{0});
  if (fields_.names.size() > kMaxFewNames) {
    for (const bson::Element& field : document) {
      if (fields_.names.contains(field.name)) out.append(BytesOf(field));
    }
  } else {
    uint32_t unseen = (uint32_t{1} << few_.size()) - 1;
    for (auto field = document.begin(); unseen != 0 && field != document.end(); ++field) {
      const auto name = std::ranges::find(few_, field->name);
      if (name == few_.end()) continue;
      out.append(BytesOf(*field));
      unseen &= ~(uint32_t{1} << (name - few_.begin()));
    }
  }
  out.push_back('\0');
  StoreAt(&out[start], static_cast<uint32_t>(out.size() - start));
  return bson::View(std::string_view(out).substr(start));
}

}  // namespace underway::expr
