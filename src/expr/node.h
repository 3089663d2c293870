// The tree of a parsed expression. Internal to this module.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "bson/value.h"
#include "expr/arena.h"
#include "expr/array_places.h"
#include "expr/field_set.h"
#include "expr/variables.h"

namespace underway::expr {

struct Function;
class Node;
using NodePtr = std::unique_ptr<const Node>;

struct Evaluation {
  Arena& arena;
  std::span<bson::Value> slots;  // the root document, then the variables that the tree binds
  ArrayPlaces places;
};

class Node {
 public:
  virtual ~Node() = default;
  virtual bson::Value Evaluate(Evaluation& evaluation) const = 0;
  virtual void AddFields(FieldSet& fields) const = 0;
  virtual std::optional<bson::Value> constant() const { return std::nullopt; }
};

class ConstantNode final : public Node {
 public:
  explicit ConstantNode(bson::Value value) : copy_(value), value_(copy_) {}
  // For a value that `owner` holds.
  ConstantNode(bson::Value value, Variables owner) : owner_(std::move(owner)), value_(value) {}

  bson::Value Evaluate(Evaluation&) const override { return value_; }
  void AddFields(FieldSet&) const override {}
  std::optional<bson::Value> constant() const override { return value_; }

 private:
  bson::OwnedValue copy_;
  std::optional<Variables> owner_;
  bson::Value value_;
};

// "$a.b" or "$$variable.a.b". Through an array it gives an array.
class PathNode final : public Node {
 public:
  // Starts from `start`, or if that is null from the value in `slot`.
  PathNode(NodePtr start, size_t slot, std::span<const std::string_view> path)
      : start_(std::move(start)), slot_(slot), path_(path.begin(), path.end()) {}

  bson::Value Evaluate(Evaluation& evaluation) const override;
  void AddFields(FieldSet& fields) const override;

  // The dotted path, if this names a field of the root document.
  std::optional<std::string> RootPath() const;

 private:
  bson::Value Follow(bson::Value value, size_t depth, Arena& arena) const;

  NodePtr start_;
  size_t slot_;
  std::vector<std::string> path_;
};

// An operator and its operands. An optional operand that was not given is null.
class CallNode final : public Node {
 public:
  explicit CallNode(const Function& called) : function(called) {}

  bson::Value Evaluate(Evaluation& evaluation) const override;
  void AddFields(FieldSet& fields) const override;

  const Function& function;
  std::vector<NodePtr> operands;
  size_t first_slot = 0;  // of the variables that it binds
  const collation::Collator* collator = nullptr;
};

struct Tree {
  NodePtr root;
  size_t slots;  // how many variables it binds at once
  MemoryCharge memory;
};

Tree ParseTree(bson::Value spec, const Variables& variables);

}  // namespace underway::expr
