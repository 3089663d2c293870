#include "update/update.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>
#include <variant>
#include <vector>

#include "base/error.h"
#include "base/memory_account.h"
#include "base/operation.h"
#include "base/short_bytes.h"
#include "base/types.h"
#include "bson/compare.h"
#include "collation/collator.h"
#include "filter/filter.h"
#include "project/projection.h"
#include "update/description.h"
#include "update/edit_tree.h"
#include "update/stored.h"

namespace underway::update {

using bson::Document;
using bson::Type;
using bson::Value;
using bson::View;
using Stages = std::vector<project::Projection>;

class Program {
 public:
  MemoryCharge memory;  // A step for each filter and stage, whose own charge starts above that.
  Document shape;       // What a shared one was parsed from.
  ArrayFilters array_filters;
  std::variant<EditTree, View, Stages> form;  // operators, a replacement or a pipeline
};

namespace {

constexpr size_t kMostShapeBytes = 512;
constexpr size_t kMostSharedOperands = 32;
constexpr size_t kShapesPerThread = 128;

bool IsIdentifier(std::string_view name) {
  return !name.empty() && std::islower(static_cast<unsigned char>(name[0])) != 0 &&
         std::ranges::all_of(name, [](unsigned char c) { return std::isalnum(c) != 0; });
}

void AddIdentifiers(const filter::Node& node, std::set<std::string_view>& names) {
  if (node.op == filter::Op::kExpr) Fail(Code{224}, "an array filter cannot use $expr");
  if (node.has_path()) {
    names.insert(node.path.substr(0, node.path.find('.')));
    return;
  }
  for (const filter::Node& child : node.children) AddIdentifiers(child, names);
}

ArrayFilters ParseArrayFilters(View specs, const expr::Variables& variables) {
  ArrayFilters filters;
  for (const auto& [index, spec] : specs) {
    if (!spec.is(Type::kDocument)) Fail(Code::kTypeMismatch, "an array filter must be a document");
    filter::Filter test = filter::Filter::Parse(spec.AsView(), variables);
    std::set<std::string_view> names;
    AddIdentifiers(test.root(), names);
    if (names.size() != 1) Fail(Code::kFailedToParse, "an array filter must use one identifier");
    const std::string_view name = *names.begin();
    if (!IsIdentifier(name)) {
      Fail(Code::kBadValue, "the identifier '{}' must be alphanumeric and start in lowercase",
           name);
    }
    if (!filters.emplace(name, std::move(test)).second) {
      Fail(Code::kFailedToParse, "two array filters use the identifier '{}'", name);
    }
  }
  return filters;
}

size_t FilterCount(View operators, View array_filters) {
  size_t count = array_filters.Count();
  for (const auto& [name, fields] : operators) {
    if (name == "$pull" && fields.is(Type::kDocument)) count += fields.AsView().Count();
  }
  return count;
}

void ParseOperators(View spec, const ArrayFilters& filters, const expr::Variables& variables,
                    EditTree& tree) {
  uint32_t count = 0;
  for (const auto& [name, fields] : spec) {
    const ModifierParser parse = FindModifier(name);
    if (!fields.is(Type::kDocument)) Fail(Code::kFailedToParse, "{} takes a document", name);
    for (const bson::Element& field : fields.AsView()) {
      Modifier modifier = parse(field, variables);
      modifier.number = count++;
      if (name == "$rename") {
        tree.Insert(field.value.AsString(), std::move(modifier));
        modifier = RenameSource();
      }
      tree.Insert(field.name, std::move(modifier), filters);
    }
  }
  for (const auto& [name, test] : filters) {
    if (!tree.Uses(test)) Fail(Code::kFailedToParse, "the array filter '{}' is not used", name);
  }
}

Stages ParseStages(View specs, const expr::Variables& variables) {
  Stages stages;
  for (const auto& [index, spec] : specs) {
    if (!spec.is(Type::kDocument)) Fail(Code::kTypeMismatch, "a stage must be a document");
    if (spec.AsView().Count() != 1) Fail(Code{40323}, "a stage must have exactly one field");
    const auto [name, argument] = spec.AsView().front();
    auto stage = project::Projection::ForStage(name, argument, variables);
    if (!stage) Fail(Code::kInvalidOptions, "an update cannot use the stage '{}'", name);
    stages.push_back(std::move(*stage));
  }
  return stages;
}

Document Replace(View replacement, bool inserting) {
  for (const auto& [name, value] : replacement) {
    if (!inserting && name.starts_with('$')) {
      Fail(Code::kDollarPrefixedFieldName, "a replacement may not have the field '{}'", name);
    }
  }
  return Document(replacement);
}

Document RunStages(const Stages& stages, View old) {
  Document result(old);
  for (const project::Projection& stage : stages) result = stage.Apply(result);
  return result;
}

Document Run(const Program& program, std::span<const Value> operands, View old,
             std::optional<size_t> position, bool inserting) {
  Document result = std::visit(
      Overloaded{
          [&](const EditTree& tree) { return tree.Apply(old, position, inserting, operands); },
          [&](View replacement) { return Replace(replacement, inserting); },
          [&](const Stages& stages) { return RunStages(stages, old); }},
      program.form);
  if (old["_id"].missing()) return result;
  return std::holds_alternative<EditTree>(program.form) ? ForEdit(std::move(result), old)
                                                        : ForReplacement(std::move(result), old);
}

// The equality that a $or amounts to if it lists one value of one path, or null.
const filter::Node* SoleEquality(const filter::Node& node) {
  if (node.op != filter::Op::kOr) return nullptr;
  const filter::Node* sole = nullptr;
  for (const filter::Node& each : node.children) {
    if (each.op == filter::Op::kIn && each.compiled->values.empty() &&
        each.compiled->patterns.empty()) {
      continue;
    }
    if (each.op != filter::Op::kEq) return nullptr;
    if (sole == nullptr) sole = &each;
    if (each.path != sole->path ||
        collation::Compare(each.operand, sole->operand, each.collator) != 0)
      return nullptr;
  }
  return sole;
}

// The fields that `filter` fixes by equality, or of those only `_id`.
Document Seed(const filter::Filter& filter, bool only_id) {
  EditTree tree;
  const auto copy = [&](const filter::Node& node) {
    if (only_id && node.path.starts_with("_id.")) {
      Fail(Code{111}, "an upserted replacement needs the whole _id, not '{}'", node.path);
    }
    if (only_id && node.path != "_id") return;
    tree.Insert(node.path, SetTo(node.operand), {}, Code::kNotSingleValueField);
  };
  std::map<std::string_view, const filter::Node*> listed;
  for (const filter::Node& node : filter.root().conjuncts()) {
    if (const filter::Node* sole = SoleEquality(node)) listed.emplace(sole->path, sole);
  }
  for (const filter::Node& node : filter.root().conjuncts()) {
    if (node.op != filter::Op::kEq) continue;
    copy(node);
    listed.erase(node.path);
  }
  for (const auto& [path, node] : listed) copy(*node);
  return tree.Apply({}, std::nullopt, true);
}

}  // namespace

// Each thread parses a shape of plain operators once. The shape is the update with placeholders.
bool Update::ShareProgram(View operators) {
  thread_local ByteBuffer shape;
  thread_local absl::flat_hash_map<std::string_view, std::shared_ptr<const Program>> met;
  const auto add = [](Value value, std::string_view name) {
    if (value.missing() || shape.size() + name.size() > kMostShapeBytes) return false;
    PutFixed(shape, value.type());
    shape.append({name.data(), name.size() + 1});
    shape.append(value.bytes());
    return true;
  };
  const auto close = [](size_t start) {
    shape.push_back('\0');
    StoreAt(shape.data() + start, static_cast<uint32_t>(shape.size() - start));
  };
  const Value opening(Type::kDocument, View().bytes().substr(0, sizeof(uint32_t)));
  shape.assign(opening.bytes());
  for (const auto& [name, fields] : operators) {
    if (!fields.is(Type::kDocument) || !name.starts_with('$') || !add(opening, name)) return false;
    const size_t start = shape.size() - opening.bytes().size();
    for (const auto& [path, argument] : fields.AsView()) {
      if (operands_.size() == kMostSharedOperands || !add(PlaceholderFor(name, argument), path)) {
        return false;
      }
      operands_.push_back(argument);
    }
    close(start);
  }
  if (operands_.empty()) return false;
  close(0);
  auto found = met.find(shape.view());
  if (found == met.end()) {
    Operation own;  // The program outlasts this request, so it has its own account.
    const Operation::Scope scope(own);
    const auto program = std::make_shared<Program>();
    program->shape = Document(View(shape.view()));
    ParseOperators(program->shape, {}, {}, std::get<EditTree>(program->form));
    if (met.size() == kShapesPerThread) met.clear();
    found = met.emplace(program->shape.bytes(), program).first;
  }
  program_ = found->second;
  return true;
}

Update Update::Parse(Value spec, View array_filters, const expr::Variables& variables) {
  Update update;
  if (spec.is(Type::kDocument) && array_filters.empty() && variables.collator() == nullptr &&
      update.ShareProgram(spec.AsView())) {
    return update;
  }
  update.operands_.clear();
  auto program = std::make_shared<Program>();
  if (!spec.is(Type::kDocument) && !spec.is(Type::kArray)) {
    Fail(Code::kFailedToParse, "an update must be a document or an array of stages");
  }
  if (spec.is(Type::kDocument) && spec.AsView().front().name.starts_with('$')) {
    program->memory.Add(MemoryCharge::kStepBytes * FilterCount(spec.AsView(), array_filters));
    program->array_filters = ParseArrayFilters(array_filters, variables);
    ParseOperators(spec.AsView(), program->array_filters, variables,
                   std::get<EditTree>(program->form));
  } else if (!array_filters.empty()) {
    Fail(Code::kFailedToParse, "arrayFilters need an update that is made of operators");
  } else if (spec.is(Type::kArray)) {
    program->memory.Add(MemoryCharge::kStepBytes * spec.AsView().Count());
    program->form = ParseStages(spec.AsView(), variables);
  } else {
    program->form = spec.AsView();
  }
  update.program_ = std::move(program);
  return update;
}

bool Update::IsReplacement() const { return std::holds_alternative<View>(program_->form); }

bool Update::MayChange(std::span<const std::string_view> names) const {
  const auto* tree = std::get_if<EditTree>(&program_->form);
  return tree == nullptr || std::ranges::any_of(names, [&](std::string_view name) {
           return tree->root().children.contains(name);
         });
}

bool Update::NeedsMatchDetails() const {
  const auto* tree = std::get_if<EditTree>(&program_->form);
  return tree != nullptr && tree->has_positional();
}

Document Update::Apply(View old, const filter::MatchDetails& details) const {
  return Run(*program_, operands_, old, details.array_position, false);
}

std::optional<std::string> Update::Describe(View old, View now) const {
  if (IsReplacement()) return std::nullopt;
  const auto* tree = std::get_if<EditTree>(&program_->form);
  return update::Describe(old, now, tree != nullptr ? &tree->root() : nullptr);
}

Document Update::Upsert(const filter::Filter& filter) const {
  return ForInsert(Run(*program_, operands_, Seed(filter, IsReplacement()), std::nullopt, true));
}

}  // namespace underway::update
