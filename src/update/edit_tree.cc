#include "update/edit_tree.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <string>
#include <utility>

#include "base/error.h"
#include "base/short_bytes.h"
#include "bson/builder.h"
#include "expr/path.h"
#include "filter/path.h"

namespace underway::update {
namespace {

using bson::Element;
using bson::Type;
using bson::Value;
using bson::View;

// How many nulls one modifier may add to reach an index past an array's end.
constexpr size_t kMaxPaddingElements = 1'500'000;

std::string_view Head(std::string_view dotted) { return filter::SplitPath(dotted).head; }
std::string_view Tail(std::string_view dotted) {
  return filter::SplitPath(dotted).rest.value_or("");
}

// A node, with the parts of its `through` that are still to be passed.
struct Step {
  explicit Step(const EditNode& node) : node(&node), ahead(node.through) {}

  bool modifies() const { return ahead.empty() && node->modifier; }
  bool edits_elements() const { return ahead.empty() && node->edits_elements; }
  Step Next() const {
    Step next = *this;
    next.ahead = Tail(ahead);
    return next;
  }

  const EditNode* node;
  std::string_view ahead;
};

// Several nodes meet at one place when positional operators select the same element.
using Nodes = absl::InlinedVector<Step, 1>;

struct Edit {
  std::string_view name;
  Nodes nodes;
  bool done = false;
};
using Edits = absl::InlinedVector<Edit, 8>;

bool SelectsElements(std::string_view part) {
  return part.starts_with("$[") && part.ends_with(']');
}

Edit* FindEdit(Edits& edits, std::string_view name) {
  constexpr size_t kMaxLinearSearch = 8;
  const auto found = edits.size() <= kMaxLinearSearch
                         ? std::ranges::find_if(
                               edits, [&](const Edit& each) { return SameBytes(each.name, name); })
                         : std::ranges::lower_bound(edits, name, NameOrder(), &Edit::name);
  return found != edits.end() && SameBytes(found->name, name) && !found->done ? found : nullptr;
}

const char* StartOf(const Element& element) { return element.name.data() - 1; }
const char* EndOf(Value value) { return value.bytes().data() + value.bytes().size(); }

// Writes the edited copy of one document.
class Rewriter {
 public:
  Rewriter(View root, std::optional<size_t> position, bool inserting,
           std::span<const Value> operands)
      : root_(root), operands_(operands), inserting_(inserting) {
    if (position) position_ = std::to_string(*position);
    out_.reserve(root.bytes().size() + 64);
  }

  bson::Document Run(const EditNode& root) {
    WriteContainer({Step(root)}, root_.AsDocument());
    return bson::Document(std::move(out_));
  }

 private:
  void WriteName(Type type, std::string_view name) {
    out_.push_back(static_cast<char>(type));
    out_.append(name).push_back('\0');
  }

  void Write(std::string_view name, Value value) {
    WriteName(value.type(), name);
    out_.append(value.bytes());
  }

  // Writes what `nodes` make of `old`, and returns whether that is anything.
  bool WriteEdited(const Nodes& nodes, std::string_view name, Value old) {
    const Step& first = nodes[0];
    for (const Step& other : std::span(nodes).subspan(1)) {
      if (first.modifies() || other.modifies() ||
          first.edits_elements() != other.edits_elements()) {
        Fail(Code::kConflictingUpdateOperators, "the paths '{}' and '{}' update the same value",
             first.node->path, other.node->path);
      }
    }
    if (first.modifies()) return WriteModified(*first.node, name, old);
    if (first.edits_elements() && !old.is(Type::kArray)) {
      Fail(Code::kBadValue, "the path '{}' needs an array at '{}'", first.node->path, name);
    }
    if (old.missing()) return WriteCreated(nodes, name);
    if (old.is(Type::kDocument) || old.is(Type::kArray)) {
      WriteName(old.type(), name);
      WriteContainer(nodes, old);
    } else {
      ExpectNothing(nodes, name);
      Write(name, old);
    }
    return true;
  }

  bool WriteModified(const EditNode& node, std::string_view name, Value old) {
    if (blocked_ && node.modifier->needs_viable_path) NotViable(node);
    const expr::Arena::Mark mark = arena_.mark();
    const Modifier& modifier = *node.modifier;
    const Value operand = operands_.empty() ? modifier.operand : operands_[modifier.number];
    const Value value =
        modifier.apply({old, operand, node.path, root_, inserting_, array_depth_ > 0, arena_});
    if (value.missing()) return false;
    if (blocked_) NotViable(node);
    if (!inserting_ && node.path.starts_with('$') && !value.Identical(old)) {
      Fail(Code::kDollarPrefixedFieldName, "the update path '{}' may not start with '$'",
           node.path);
    }
    Write(name, value);
    arena_.Rewind(mark);
    // An update may grow one field and shrink a later one, so the true limit applies at the end.
    expr::CheckSize(out_.size(), 2 * bson::kMaxDocumentBytes);
    return true;
  }

  // A document on the way to a new field exists only if that field does.
  bool WriteCreated(const Nodes& nodes, std::string_view name) {
    const size_t start = out_.size();
    WriteName(Type::kDocument, name);
    const size_t empty_end = out_.size() + View().bytes().size();
    WriteContainer(nodes, View().AsDocument());
    if (out_.size() > empty_end) return true;
    out_.resize(start);
    return false;
  }

  // For a place where no field can be: inside a scalar, or by name in an array.
  void ExpectNothing(const Nodes& nodes, std::string_view name) {
    const bool was_blocked = std::exchange(blocked_, true);
    WriteEdited(nodes, name, {});
    blocked_ = was_blocked;
  }

  [[noreturn]] static void NotViable(const EditNode& node) {
    Fail(Code::kPathNotViable, "the path '{}' leads through a value that cannot hold it",
         node.path);
  }

  void WriteContainer(const Nodes& nodes, Value old) {
    const size_t start = out_.size();
    PutFixed<uint32_t>(out_, 0);
    const int arrays = old.is(Type::kArray) ? 1 : 0;
    array_depth_ += arrays;
    if (nodes[0].edits_elements()) {
      WriteSelectedElements(nodes, old.AsView());
    } else if (old.is(Type::kArray)) {
      WriteIndexedElements(Gather(nodes), old.AsView());
    } else {
      WriteFields(Gather(nodes), old.AsView());
    }
    array_depth_ -= arrays;
    out_.push_back('\0');
    StoreAt(&out_[start], static_cast<uint32_t>(out_.size() - start));
  }

  // The children of `nodes` in the order of their names, with "$" resolved.
  Edits Gather(const Nodes& nodes) const {
    Edits edits;
    bool ordered = nodes.size() == 1;
    for (const Step& step : nodes) {
      if (!step.ahead.empty()) {
        edits.push_back({Head(step.ahead), {step.Next()}});
        continue;
      }
      for (const auto& [name, child] : step.node->children) {
        if (name == "$" && position_.empty()) {
          Fail(Code::kBadValue, "the filter matched no array element for '{}'", child.path);
        }
        ordered &= name != "$";
        edits.push_back({name == "$" ? position_ : name, {Step(child)}});
      }
    }
    if (ordered) return edits;
    std::ranges::stable_sort(edits, NameOrder(), &Edit::name);
    Edits merged;
    for (const Edit& edit : edits) {
      if (merged.empty() || merged.back().name != edit.name) merged.push_back({edit.name, {}});
      merged.back().nodes.push_back(edit.nodes[0]);
    }
    return merged;
  }

  void WriteFields(Edits edits, View old) {
    const char* copied = old.bytes().data() + 4;
    size_t left = edits.size();
    for (auto field = old.begin(); left > 0 && field != old.end(); ++field) {
      Edit* edit = FindEdit(edits, field->name);
      if (edit == nullptr) continue;
      out_.append(copied, StartOf(*field));
      WriteEdited(edit->nodes, field->name, field->value);
      copied = EndOf(field->value);
      edit->done = true;
      --left;
    }
    out_.append(copied, EndOf(old.AsDocument()) - 1);
    for (const Edit& edit : edits) {
      if (!edit.done) WriteEdited(edit.nodes, edit.name, {});
    }
  }

  // Removing an element leaves null, so that the others keep their indexes.
  void WriteElement(const Nodes& nodes, const Element& element) {
    if (nodes.empty()) {
      Write(element.name, element.value);
    } else if (!WriteEdited(nodes, element.name, element.value)) {
      Write(element.name, Value::Null());
    }
  }

  void WriteIndexedElements(const Edits& edits, View old) {
    auto element = old.begin();
    size_t size = 0;
    for (const Edit& edit : edits) {
      const std::optional<size_t> index = expr::ParseIndex(edit.name);
      if (!index) {
        ExpectNothing(edit.nodes, edit.name);
        continue;
      }
      for (; size < *index && element != old.end(); ++element, ++size) WriteElement({}, *element);
      if (element != old.end()) {
        WriteElement(edit.nodes, *element);
        ++element;
        ++size;
      } else if (WritePastEnd(edit, size, *index)) {
        size = *index + 1;
      }
    }
    for (; element != old.end(); ++element) WriteElement({}, *element);
  }

  bool WritePastEnd(const Edit& edit, size_t size, size_t index) {
    const size_t start = out_.size();
    if (!WriteEdited(edit.nodes, edit.name, {})) return false;
    if (index - size > kMaxPaddingElements) {
      Fail(Code{34}, "'{}' would pad an array with more than {} nulls", edit.nodes[0].node->path,
           kMaxPaddingElements);
    }
    const std::string element = out_.substr(start);
    out_.resize(start);
    for (; size < index; ++size) Write(std::to_string(size), Value::Null());
    out_ += element;
    return true;
  }

  void WriteSelectedElements(const Nodes& nodes, View old) {
    for (const Element& element : old) {
      Nodes selected;
      for (const Step& step : nodes) {
        for (const auto& [name, child] : step.node->children) {
          arena_.Work(1);
          if (Selects(name, child, element.value)) selected.emplace_back(child);
        }
      }
      WriteElement(selected, element);
    }
  }

  static bool Selects(std::string_view name, const EditNode& node, Value element) {
    if (node.test == nullptr) return true;
    return node.test->Matches(
        bson::Builder().Add(name.substr(2, name.size() - 3), element).Finish());
  }

  View root_;
  std::span<const Value> operands_;
  std::string position_;  // empty if there is none
  bool inserting_;
  bool blocked_ = false;
  int array_depth_ = 0;
  expr::Arena arena_;
  std::string out_;
};

void CheckPath(std::string_view path, const expr::Path& parts) {
  if (std::ranges::count(parts, "") != 0) {
    Fail(Code::kEmptyFieldName, "the update path '{}' has an empty field name", path);
  }
  if (parts[0] == "$" || SelectsElements(parts[0]) || std::ranges::count(parts, "$") > 1) {
    Fail(Code::kBadValue, "the update path '{}' has a misplaced positional operator", path);
  }
}

}  // namespace

bool NameOrder::operator()(std::string_view a, std::string_view b) const {
  if (!a.empty() && !b.empty() && a[0] > '9' && b[0] > '9')
    return a[0] != b[0] ? a[0] < b[0] : a < b;
  const std::optional<size_t> left = expr::ParseIndex(a);
  const std::optional<size_t> right = expr::ParseIndex(b);
  if (left && right) return *left < *right;
  return (left ? "0" : a) < (right ? "0" : b);
}

void EditTree::Insert(std::string_view path, Modifier modifier, const ArrayFilters& filters,
                      Code conflict) {
  const expr::Path parts = expr::SplitPath(path);
  CheckPath(path, parts);
  const auto refuse = [&](const EditNode& other) {
    Fail(conflict, "the paths '{}' and '{}' conflict", other.path, path);
  };
  EditNode* node = &root_;
  for (auto next = parts.begin(); next != parts.end();) {
    const std::string_view part = *next++;
    const bool selects = SelectsElements(part);
    if (node->modifier || (!node->children.empty() && node->edits_elements != selects))
      refuse(*node);
    node->edits_elements = selects;
    if (const auto found = node->children.find(part); found != node->children.end()) {
      node = &found->second;
      std::string_view left = node->through;
      for (; next != parts.end() && Head(left) == *next; ++next) left = Tail(left);
      if (!left.empty()) Split(*node, left);
    } else {
      const auto end = std::find_if(next, parts.end(), [](auto name) { return name[0] == '$'; });
      node = &AddChild(*node, part, {.path = path});
      if (next != end) node->through = {next->data(), (end - 1)->data() + (end - 1)->size()};
      next = end;
    }
    has_positional_ |= part == "$";
    if (!selects || part == "$[]") continue;
    const auto found = filters.find(part.substr(2, part.size() - 3));
    if (found == filters.end()) Fail(Code::kBadValue, "no array filter for {} in '{}'", part, path);
    node->test = *used_.insert(&found->second).first;
  }
  if (node->modifier || !node->children.empty()) refuse(*node);
  node->modifier = std::move(modifier);
}

EditNode& EditTree::AddChild(EditNode& parent, std::string_view name, EditNode child) {
  constexpr size_t kOverheadBytes = 128;  // The map's node, and what a modifier captures.
  memory_.Add(sizeof child + kOverheadBytes);
  return parent.children.emplace(name, std::move(child)).first->second;
}

// Makes a branch possible before `left`, which is the end of the node's `through`.
void EditTree::Split(EditNode& node, std::string_view left) {
  const size_t kept = node.through.size() - std::min(node.through.size(), left.size() + 1);
  EditNode lower = std::exchange(
      node, {.path = node.path, .test = node.test, .through = node.through.substr(0, kept)});
  lower.test = nullptr;
  lower.through = Tail(left);
  AddChild(node, Head(left), std::move(lower));
}

bson::Document EditTree::Apply(View old, std::optional<size_t> position, bool inserting,
                               std::span<const Value> operands) const {
  return Rewriter(old, position, inserting, operands).Run(root_);
}

}  // namespace underway::update
