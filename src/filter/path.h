// What a dotted path reaches in a document, by the rules of filters.
//
// A path passes through documents by name. At an array it goes on in each element that is a
// document, and also at the position that its next part names, if any. A field that is absent, or
// lies below a scalar, is reached as a missing value; a scalar in an array along the way gives
// nothing.
#pragma once

#include <cstddef>
#include <optional>
#include <set>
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

// Offers each value reached to `test`, until it returns true.
template <class Test>
class PathWalk {
 public:
  PathWalk(Leaf leaf, Test test) : leaf_(leaf), test_(test) {}

  bool Any(bson::View document, std::string_view path) {
    const auto [head, rest] = SplitPath(path);
    const bson::Value value = document[head];
    if (!rest) return AnyAtLeaf(value);
    if (value.is(bson::Type::kDocument)) return Any(value.AsView(), *rest);
    if (value.is(bson::Type::kArray)) return AnyInArray(value.AsView(), *rest);
    return test_(bson::Value());
  }

  // After a success, the position taken in the outermost array, if the way led through one.
  std::optional<size_t> position() const { return position_; }

 private:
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

  bool AnyInArray(bson::View array, std::string_view path) {
    if (visited_ && !visited_->emplace(array.bytes().data(), path.size()).second) return false;
    const auto [head, rest] = SplitPath(path);
    const std::optional<size_t> named = expr::ParseIndex(head);
    size_t index = 0;
    for (const auto& [name, value] : array) {
      if (value.is(bson::Type::kDocument) && Any(value.AsView(), path)) return Took(index);
      if (named == index && AnyAtPosition(value, head, rest)) return true;
      ++index;
    }
    return false;
  }

  bool AnyAtPosition(bson::Value value, std::string_view head,
                     std::optional<std::string_view> rest) {
    if (!rest) return test_(value);
    if (value.is(bson::Type::kArray)) return AnyInArray(value.AsView(), *rest);
    if (!value.is(bson::Type::kDocument)) return false;
    if (!visited_ && rest->starts_with(head)) visited_.emplace();
    return Any(value.AsView(), *rest);
  }

  bool Took(size_t index) {
    position_ = index;
    return true;
  }

  Leaf leaf_;
  Test test_;
  std::optional<size_t> position_;
  // Each array entered, with how much of the path was left. Kept only once a path such as "0.0"
  // has met a document: both readings then lead to one field, and the routes double at each level.
  std::optional<std::set<std::pair<const char*, size_t>>> visited_;
};

}  // namespace underway::filter
