#include "column/paths.h"

#include <absl/strings/str_split.h>

#include "base/short_bytes.h"

namespace underway::column {
namespace {

// A zero byte follows the name.
uint32_t TagOf(std::string_view name) {
  return static_cast<uint32_t>(name.size()) * 11 + static_cast<uint8_t>(*name.data());
}

}  // namespace

Paths::Paths(std::span<const std::string> paths) {
  for (const std::string& path : paths) {
    const Parts& parts = paths_.emplace_back(absl::StrSplit(path, '.'));
    tag_bits_ |= uint64_t{1} << tags_.emplace_back(TagOf(parts[0])) % 64;
    dotted_ |= parts.size() > 1;
  }
}

Paths Paths::Whole() {
  Paths paths(std::span<const std::string>{});
  paths.whole_ = true;
  return paths;
}

Paths Paths::Checksums(std::span<const std::string> paths) {
  Paths wanted(paths);
  wanted.checksums_ = true;
  return wanted;
}

bool Paths::Plain(bson::View document, std::span<PlainValue> out) const {
  const size_t count = paths_.size();
  std::fill_n(out.begin(), count, PlainValue());
  size_t found = 0;
  uint32_t rank = 0;
  bool nested = false;
  for (auto field = document.begin(); found < count && field != document.end(); ++field, ++rank) {
    const uint32_t tag = TagOf(field->name);
    if ((tag_bits_ >> tag % 64 & 1) == 0) continue;
    for (size_t i = 0; i < count; ++i) {
      if (tags_[i] != tag || !SameBytes(field->name, paths_[i][0]) || !out[i].value.missing()) {
        continue;
      }
      out[i] = {field->value, rank};
      nested |= field->value.is(bson::Type::kArray) || field->value.is(bson::Type::kDocument);
      ++found;
    }
  }
  if (!dotted_) return !nested;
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
