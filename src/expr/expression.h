// An aggregation expression, such as {$multiply: ["$price", "$quantity"]}.
//
// A parsed expression is immutable, owns its constants and may be shared between threads.
// Copies are cheap.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "bson/value.h"
#include "expr/field_set.h"
#include "expr/variables.h"

namespace underway::expr {

class Arena;
struct Tree;

class Expression {
 public:
  // The value at the dotted `path` may be below, equal to or above `value`, in the order of all
  // types. `value` lives as long as the expression.
  struct Comparison {
    std::string path;
    bson::Value value;
    bool below;
    bool equal;
    bool above;
  };

  static Expression Parse(bson::Value spec, const Variables& variables = {});

  // For a test of the whole document that the language cannot spell. `test` must be thread-safe.
  static Expression OfPredicate(std::function<bool(bson::View)> test);

  // The result may be missing. It points into `root`, `arena` or this expression.
  bson::Value Evaluate(bson::View root, Arena& arena) const;

  // Whether the result counts as true, as for $expr.
  bool Test(bson::View root) const;

  void AddFields(FieldSet& fields) const;

  // Comparisons that hold in every document for which Test is true.
  std::vector<Comparison> Comparisons() const;
  // In each such document, all comparisons of at least one branch hold: as for $or and $in.
  using Disjunction = std::vector<std::vector<Comparison>>;
  std::vector<Disjunction> Disjunctions() const;
  // About the size of both, in which a variable counts each time that it is compared.
  size_t ComparedBytes() const;
  // Whether one of either fails, whatever the rest of the expression would make of the document.
  bool RulesOut(bson::View root) const;

 private:
  explicit Expression(std::shared_ptr<const Tree> tree) : tree_(std::move(tree)) {}

  std::shared_ptr<const Tree> tree_;
};

}  // namespace underway::expr
