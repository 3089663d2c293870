#include "filter/precedence.h"

#include <algorithm>
#include <string>
#include <utility>

namespace underway::filter {
namespace {

using enum Op;

std::pair<ptrdiff_t, std::string_view> KindAndPath(const Node& node) {
  static constexpr Op kOrder[] = {kAnd,
                                  kOr,
                                  kElemMatchObject,
                                  kElemMatchValue,
                                  kSize,
                                  kEq,
                                  kLte,
                                  kLt,
                                  kGt,
                                  kGte,
                                  kRegex,
                                  kMod,
                                  kExists,
                                  kIn,
                                  kBitsAllSet,
                                  kBitsAllClear,
                                  kBitsAnySet,
                                  kBitsAnyClear,
                                  kNor,
                                  kType};
  const bool list = ListsValuesOfOnePath(node);
  return {std::ranges::find(kOrder, list ? kIn : node.op) - std::begin(kOrder),
          list ? node.children.front().path : node.path};
}

// A node's kind and path, then its parts in order, as bytes that compare as the nodes do.
std::string Outline(const Node& node) {
  std::vector<std::string> parts;
  if (!ListsValuesOfOnePath(node)) {
    const std::span<const Node> children =
        node.op == kElemMatchValue ? node.children.front().conjuncts() : node.children;
    for (const Node& child : children) parts.push_back(Outline(child));
  }
  std::ranges::sort(parts);
  const auto [kind, path] = KindAndPath(node);
  std::string outline = static_cast<char>(1 + kind) + std::string(path) + '\0';
  for (const std::string& part : parts) outline += part;
  return outline + '\0';
}

}  // namespace

bool ListsValuesOfOnePath(const Node& node) {
  return node.op == kOr && !node.children.empty() &&
         std::ranges::all_of(node.children, [&](const Node& child) {
           return (child.op == kEq || child.op == kRegex) &&
                  child.path == node.children.front().path;
         });
}

bool Precedes(const Node& a, const Node& b) {
  const auto order = KindAndPath(a) <=> KindAndPath(b);
  return order != 0 ? order < 0 : Outline(a) < Outline(b);
}

}  // namespace underway::filter
