// What a dotted path reaches in a document, by the rules of filters.
//
// A path passes through documents by name. At an array it goes on in each element that is a
// document, and also at the position that its next part names, if any. A field that is absent, or
// lies below a scalar, is reached as a missing value; a scalar in an array along the way gives
// nothing.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>
#include <utility>

#include "bson/value.h"
#include "expr/path.h"

namespace underway::filter {

struct PathSplit {
  std::string_view head;
  std::optional<std::string_view> rest;
};

inline PathSplit SplitPath(std::string_view path) {
  const size_t dot = path.find('.');
  if (dot == std::string_view::npos) return {path, std::nullopt};
  return {path.substr(0, dot), path.substr(dot + 1)};
}

// How to treat an array at the end of the path.
enum class Leaf { kElementsAndWhole, kWhole };

// Counts a pass over `document` against the current Operation, if any, which may throw.
void Charge(bson::View document);

// Offers each value reached to `test`, until it returns true. A path that repeats a position may
// pass over a document once for each of its parts: `on_repeat` hears of such passes.
template <class Test>
class PathWalk {
 public:
  PathWalk(Leaf leaf, Test test, void (*on_repeat)(bson::View) = nullptr)
      : leaf_(leaf), test_(test), on_repeat_(on_repeat) {}

  bool Any(bson::View document, std::string_view path) { return AnyInDocument(document, path, 0); }

  // After a success, the position taken in the outermost array, if the way led through one.
  std::optional<size_t> position() const { return position_; }

 private:
  // `taken` counts the parts that came before `path`.
  bool AnyInDocument(bson::View document, std::string_view path, size_t taken) {
    if (visited_ && on_repeat_ != nullptr) on_repeat_(document);
    const auto [head, rest] = SplitPath(path);
    const bson::Value value = document[head];
    if (!rest) return AnyAtLeaf(value);
    if (value.is(bson::Type::kDocument)) return AnyInDocument(value.AsView(), *rest, taken + 1);
    if (!value.is(bson::Type::kArray)) return test_(bson::Value());
    return IsFirstVisit(value.AsView(), taken) && AnyInArray(value.AsView(), *rest, taken + 1);
  }

  bool IsFirstVisit(bson::View array, size_t taken) {
    if (!visited_) return true;
    uint64_t& bits = (*visited_)[{array.bytes().data(), taken / 64}];
    const uint64_t bit = uint64_t{1} << taken % 64;
    return (std::exchange(bits, bits | bit) & bit) == 0;
  }

  bool AnyAtLeaf(bson::Value value) {
    if (leaf_ == Leaf::kElementsAndWhole && value.is(bson::Type::kArray)) {
      size_t index = 0;
      for (const bson::Element& element : value.AsView()) {
        if (test_(element.value)) return Took(index);
        ++index;
      }
    }
    return test_(value);
  }

  bool AnyInArray(bson::View array, std::string_view path, size_t taken) {
    const auto [head, rest] = SplitPath(path);
    const std::optional<size_t> named = expr::ParseIndex(head);
    size_t index = 0;
    for (const auto& [name, value] : array) {
      if (value.is(bson::Type::kDocument) && AnyInDocument(value.AsView(), path, taken)) {
        return Took(index);
      }
      if (named == index && AnyAtPosition(value, head, rest, taken + 1)) return true;
      ++index;
    }
    return false;
  }

  bool AnyAtPosition(bson::Value value, std::string_view head, std::optional<std::string_view> rest,
                     size_t taken) {
    if (!rest) return test_(value);
    if (value.is(bson::Type::kArray)) return AnyInArray(value.AsView(), *rest, taken);
    if (!value.is(bson::Type::kDocument)) return false;
    if (!visited_ && rest->starts_with(head)) visited_.emplace();
    return AnyInDocument(value.AsView(), *rest, taken);
  }

  bool Took(size_t index) {
    position_ = index;
    return true;
  }

  Leaf leaf_;
  Test test_;
  void (*on_repeat_)(bson::View);
  std::optional<size_t> position_;
  // For each field's array, a bit for each number of parts with which it was entered. Kept only
  // once a path such as "0.0" has met a document: both readings then lead to one field, and the
  // routes double at each level.
  std::optional<absl::flat_hash_map<std::pair<const char*, size_t>, uint64_t>> visited_;
};

}  // namespace underway::filter
