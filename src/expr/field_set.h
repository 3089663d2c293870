// The parts of a document that something reads, so that a plan may leave out the rest.
#pragma once

#include <set>
#include <string>
#include <string_view>

namespace underway::expr {

struct FieldSet {
  bool whole_document = false;
  std::set<std::string, std::less<>> names;  // top-level

  void AddPath(std::string_view path) { names.emplace(path.substr(0, path.find('.'))); }
};

}  // namespace underway::expr
