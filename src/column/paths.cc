#include "column/paths.h"

#include <absl/strings/str_split.h>

#include "base/short_bytes.h"

namespace underway::column {

Paths::Paths(std::span<const std::string> paths) {
  for (const std::string& path : paths) paths_.emplace_back(absl::StrSplit(path, '.'));
}

Paths Paths::Whole() {
  Paths paths(std::span<const std::string>{});
  paths.whole_ = true;
  return paths;
}

Paths Paths::Checksums() {
  Paths paths(std::span<const std::string>{});
  paths.checksums_ = true;
  return paths;
}

bool Paths::Plain(bson::View document, std::span<PlainValue> out) const {
  const size_t count = paths_.size();
  std::fill_n(out.begin(), count, PlainValue());
  size_t found = 0;
  uint32_t rank = 0;
  for (auto field = document.begin(); found < count && field != document.end(); ++field, ++rank) {
    for (size_t i = 0; i < count; ++i) {
      if (!SameBytes(field->name, paths_[i][0]) || !out[i].value.missing()) continue;
      out[i] = {field->value, rank};
      ++found;
    }
  }
  for (size_t i = 0; i < count; ++i) {
    bson::Value& value = out[i].value;
    for (size_t part = 1; part < paths_[i].size() && !value.is(bson::Type::kArray); ++part) {
      value = value.is(bson::Type::kDocument) ? value.AsView()[paths_[i][part]] : bson::Value();
    }
    if (value.is(bson::Type::kArray) || value.is(bson::Type::kDocument)) return false;
  }
  return true;
}

}  // namespace underway::column
