// The parts of a document that something reads, so that a plan may leave out the rest.
#pragma once

#include <set>
#include <string>
#include <string_view>

namespace underway::expr {

struct FieldSet {
  bool whole_document = false;
  std::set<std::string, std::less<>> names;  // top-level
  std::set<std::string, std::less<>> paths;  // Dotted: the parts of those fields that are read.

  // A stage can move an array's elements, so a path that names a position takes the whole array.
  void AddPath(std::string_view path) {
    names.emplace(path.substr(0, path.find('.')));
    size_t dot = path.find('.');
    while (dot < path.size() - 1 && (path[dot + 1] < '0' || path[dot + 1] > '9'))
      dot = path.find('.', dot + 1);
    paths.emplace(path.substr(0, dot < path.size() - 1 ? dot : path.npos));
  }

  void Add(const FieldSet& other) {
    whole_document = whole_document || other.whole_document;
    names.insert(other.names.begin(), other.names.end());
    paths.insert(other.paths.begin(), other.paths.end());
  }
};

}  // namespace underway::expr
