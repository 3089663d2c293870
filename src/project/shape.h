// A projection as a tree of field names, with what to do at each.
//
// Fields that are kept stay in the document's order. Computed fields follow in the projection's
// order, except that $addFields overwrites a field where it stands.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string_view>
#include <variant>
#include <vector>

#include "bson/value.h"
#include "expr/arena.h"
#include "expr/expression.h"
#include "expr/path.h"
#include "filter/filter.h"

namespace underway::project {

struct Nested {};  // The children say what to do.
struct Keep {};
struct Drop {};
struct Slice {
  int64_t skip;  // from the end, if negative
  int64_t count;
};
struct ElemMatch {
  bson::Document spec;
  filter::Filter filter;
};
using Action = std::variant<Nested, Keep, Drop, Slice, ElemMatch, expr::Expression>;

class Shape {
 public:
  // Returns false if the path is a prefix of an earlier one, or the other way round.
  [[nodiscard]] bool Insert(std::span<const std::string_view> path, Action action);

  bool Has(std::string_view name) const { return Find(name).has_value(); }

  // `keep_others` says what becomes of the fields that the shape does not name. Expressions read
  // `root`.
  bson::Document Apply(bson::View document, bson::View root, bool keep_others,
                       expr::Arena& arena) const;

  void AddFields(expr::FieldSet& fields, bool keep_others) const;
  bool Preserves(std::string_view name, bool keep_others) const;

 private:
  class Run;

  // Up to this many children, comparing names is quicker than hashing them.
  static constexpr size_t kMaxUnindexedChildren = 8;

  std::optional<size_t> Find(std::string_view name) const;
  void AddKeptPaths(expr::FieldSet& fields, const std::string& path) const;
  void AddComputedFields(expr::FieldSet& fields) const;

  std::string_view name_;
  Action action_;
  bool computes_ = false;  // here or below
  std::vector<Shape> children_;
  absl::flat_hash_map<std::string_view, size_t, std::hash<std::string_view>> index_;
};

}  // namespace underway::project
