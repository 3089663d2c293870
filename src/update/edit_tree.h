// The modifiers of an update, arranged by path so that one pass over a document applies them all.
//
// Invariant: no path is a prefix of another, so every modifier sees the document as it was. Fields
// that exist keep their places and new ones follow in the order of their names. Whatever lies
// between the edited fields is copied in runs.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string_view>

#include "base/memory_account.h"
#include "bson/value.h"
#include "filter/filter.h"
#include "update/modifier.h"

namespace underway::update {

// By identifier. Each tests an element as the field of that name.
using ArrayFilters = std::map<std::string_view, filter::Filter>;

// As text, except that array indexes are in the order of their numbers.
struct NameOrder {
  bool operator()(std::string_view a, std::string_view b) const;
};

struct EditNode {
  std::string_view path;                 // of some modifier at or below this node
  const filter::Filter* test = nullptr;  // of "$[identifier]"
  // Plain dotted parts that follow its name without a branch, so that a long path is one node. The
  // members below describe the place after them.
  std::string_view through;
  std::optional<Modifier> modifier;  // of a leaf
  bool edits_elements = false;       // the children are "$[]" and "$[identifier]"
  std::map<std::string_view, EditNode, NameOrder> children;
};

class EditTree {
 public:
  // Throws kBadValue or kEmptyFieldName for a bad path, and `conflict` if it overlaps another.
  // Borrows `path` and `filters`.
  void Insert(std::string_view path, Modifier modifier, const ArrayFilters& filters = {},
              Code conflict = Code::kConflictingUpdateOperators);

  const EditNode& root() const { return root_; }
  bool has_positional() const { return has_positional_; }
  bool Uses(const filter::Filter& array_filter) const { return used_.contains(&array_filter); }

  // `position` is the index that "$" stands for. See Modifier for `operands`.
  bson::Document Apply(bson::View old, std::optional<size_t> position, bool inserting,
                       std::span<const bson::Value> operands = {}) const;

 private:
  EditNode& AddChild(EditNode& parent, std::string_view name, EditNode child);
  void Split(EditNode& node, std::string_view left);

  MemoryCharge memory_;
  EditNode root_;
  std::set<const filter::Filter*> used_;
  bool has_positional_ = false;
};

}  // namespace underway::update
