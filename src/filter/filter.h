// A query filter, with MongoDB's rules for types, null and missing, dotted paths and arrays.
//
// A filter is immutable and may be shared between threads. It borrows the bytes that it was
// parsed from, which must outlive it and every copy of it.
#pragma once

#include <cstddef>
#include <memory>
#include <optional>

#include "base/error.h"
#include "base/memory_account.h"
#include "bson/value.h"
#include "expr/field_set.h"
#include "expr/variables.h"
#include "filter/node.h"

namespace underway::filter {

struct MatchDetails {
  // Where in its array the element that satisfied the filter is: the meaning of `$` in an update.
  std::optional<size_t> array_position;
};

// A condition has failed on this document. It is neither true nor false.
class Undecided : public Error {
 public:
  explicit Undecided(const Error& error) : Error(error) {}
};

struct TextPlace {
  bson::View operand;
  // Its children hold wherever $text is the reason for a match, and with $text they make one.
  Node beside;
};

class Filter {
 public:
  Filter() = default;  // matches every document

  // Throws on a malformed filter, and names any operator that is not supported.
  static Filter Parse(bson::View spec, const expr::Variables& variables = {});
  // The same, and it may have $text. It can then test no document until WithText has replaced that.
  static Filter ParseQuery(bson::View spec, const expr::Variables& variables = {});
  // A query with a further condition, in the simple collation, which is tried before any $expr of
  // `spec`.
  static Filter ParseGuarded(bson::View guard, bson::View spec, const expr::Variables& variables);

  // This, for the documents that `unwanted` does not match. That narrows no plan, and `unwanted`
  // must outlive the result.
  Filter Except(const Filter& unwanted) const;

  // Throws only if a $expr fails, a regular expression exceeds its bound on work, or the current
  // Operation reaches a limit. The first two are ignored if the other conditions decide, since an
  // index might then have passed over the document.
  bool Matches(bson::View document, MatchDetails* details = nullptr) const;

  // The equalities that an upsert copies are the kEq nodes among root().conjuncts().
  const Node& root() const { return root_; }
  bson::View spec() const { return spec_; }

  void AddFields(expr::FieldSet& fields) const;

  bool has_text() const { return has_text_; }
  TextPlace FindText() const;
  Filter WithText(const Node& text) const;

 private:
  bool has_text_ = false;
  bson::View spec_;
  Node root_;
  std::shared_ptr<const MemoryCharge> memory_;
};

bool Matches(const Node& node, bson::View document, MatchDetails* details = nullptr);

bool HasExpression(const Node& node);

// $text is a kExpr with an operand.
Node TextNode(bson::View operand);
inline bool IsText(const Node& node) { return node.op == Op::kExpr && !node.operand.missing(); }
bool HasText(const Node& node);

// The position of the first child of a kOr that matches without failing.
std::optional<size_t> FirstMatch(const Node& disjunction, bson::View document);

// Whether `node` would accept `value` at its path. An array's elements are not tried in its place.
bool Accepts(const Node& node, bson::Value value);

// Whether a field's condition is made of operators, like {$gt: 1}, and not a literal.
bool IsOperatorDocument(bson::Value condition);

// Whether a condition of $elemMatch or $pull tests an element itself, and not the element's fields.
bool TestsElement(bson::View condition);

}  // namespace underway::filter
