#include "project/shape.h"

#include <algorithm>
#include <string>

#include "base/types.h"
#include "bson/builder.h"

namespace underway::project {

using bson::Type;
using bson::Value;
using bson::View;

// Writes the projection of one document.
class Shape::Run {
 public:
  Run(View root, bool keep_others, expr::Arena& arena)
      : root_(root), keep_others_(keep_others), arena_(arena) {
    out_.Reserve(keep_others ? root.bytes().size() + 64 : 128);
  }

  bson::Document Finish() { return out_.Finish(); }

  void WriteFields(const Shape& shape, View input) {
    absl::InlinedVector<bool, 32> done(shape.children_.size());
    size_t left = done.size();
    for (const bson::Element& field : input) {
      if (left == 0 && !keep_others_) break;
      // A name that comes again is dropped, as a plan that reads an index or columns drops it.
      const std::optional<size_t> place = shape.Find(field.name);
      if (!place) {
        if (keep_others_) out_.Add(field);
      } else if (!done[*place] && (keep_others_ || !ComesLast(shape.children_[*place]))) {
        Write(shape.children_[*place], field.value);
        done[*place] = true;
        --left;
      }
    }
    for (size_t i = 0; left > 0 && i < done.size(); ++i) {
      const Shape& child = shape.children_[i];
      if (!done[i] && child.computes_) Write(child, {});
    }
  }

 private:
  static bool ComesLast(const Shape& shape) { return shape.computes_ && shape.children_.empty(); }

  void Write(const Shape& shape, Value old) {
    const std::string_view name = shape.name_;
    std::visit(Overloaded{
                   [&](Nested) { WriteNested(shape, name, old); },
                   [&](Keep) { out_.Add(name, old); },
                   [&](Drop) {},
                   [&](const Slice& slice) { WriteSlice(slice, name, old); },
                   [&](const ElemMatch& match) { WriteElemMatch(match, name); },
                   [&](const expr::Expression& expression) {
                     const expr::Arena::Mark mark = arena_.mark();
                     out_.Add(name, expression.Evaluate(root_, arena_));
                     arena_.Rewind(mark);
                   },
               },
               shape.action_);
    expr::CheckSize(out_.size(), expr::kMaxValueBytes);
  }

  // Returns whether it wrote anything.
  bool WriteNested(const Shape& shape, std::string_view name, Value old) {
    if (old.is(Type::kArray)) {
      out_.OpenArray(name);
      size_t written = 0;
      for (const bson::Element& element : old.AsView()) {
        arena_.Work(1);
        written += WriteNested(shape, std::to_string(written), element.value) ? 1 : 0;
      }
      out_.Close();
    } else if (old.is(Type::kDocument) || shape.computes_) {
      out_.Open(name);
      WriteFields(shape, old.is(Type::kDocument) ? old.AsView() : View());
      out_.Close();
    } else if (keep_others_) {
      out_.Add(name, old);
    } else {
      return false;
    }
    return true;
  }

  void WriteSlice(const Slice& slice, std::string_view name, Value old) {
    if (!old.is(Type::kArray)) {
      out_.Add(name, old);
      return;
    }
    const auto size = static_cast<int64_t>(old.AsView().Count());
    int64_t skip = slice.skip < 0 ? std::max<int64_t>(size + slice.skip, 0) : slice.skip;
    int64_t count = slice.count;
    out_.OpenArray(name);
    for (const bson::Element& element : old.AsView()) {
      if (skip-- > 0) continue;
      if (count-- <= 0) break;
      out_.Push(element.value);
    }
    out_.Close();
  }

  void WriteElemMatch(const ElemMatch& match, std::string_view name) {
    filter::MatchDetails details;
    if (!match.filter.Matches(root_, &details) || !details.array_position) return;
    out_.OpenArray(name)
        .Push(expr::ElementAt(root_[name].AsView(), *details.array_position))
        .Close();
  }

  View root_;
  bool keep_others_;
  expr::Arena& arena_;
  bson::Builder out_;
};

bool Shape::Insert(std::span<const std::string_view> path, Action action) {
  computes_ |=
      std::holds_alternative<expr::Expression>(action) || std::holds_alternative<ElemMatch>(action);
  if (path.empty()) {
    action_ = std::move(action);
    return true;
  }
  if (const std::optional<size_t> place = Find(path[0])) {
    Shape& child = children_[*place];
    return path.size() > 1 && !child.children_.empty() &&
           child.Insert(path.subspan(1), std::move(action));
  }
  children_.emplace_back().name_ = path[0];
  if (children_.size() > kMaxUnindexedChildren) {
    for (size_t i = index_.size(); i < children_.size(); ++i) index_.emplace(children_[i].name_, i);
  }
  return children_.back().Insert(path.subspan(1), std::move(action));
}

std::optional<size_t> Shape::Find(std::string_view name) const {
  if (!index_.empty()) {
    const auto found = index_.find(name);
    return found == index_.end() ? std::nullopt : std::optional(found->second);
  }
  const auto found = std::ranges::find(children_, name, &Shape::name_);
  if (found == children_.end()) return std::nullopt;
  return found - children_.begin();
}

bson::Document Shape::Apply(View document, View root, bool keep_others, expr::Arena& arena) const {
  Run run(root, keep_others, arena);
  run.WriteFields(*this, document);
  bson::Document result = run.Finish();
  if (computes_) expr::CheckDepth(result, bson::kMaxDocumentDepth);
  return result;
}

void Shape::AddFields(expr::FieldSet& fields, bool keep_others) const {
  AddComputedFields(fields);
  for (const Shape& child : children_) {
    if (std::holds_alternative<Drop>(child.action_)) continue;
    if (!keep_others && !child.computes_) {
      child.AddKeptPaths(fields, std::string(child.name_));
    } else if (keep_others || !std::holds_alternative<expr::Expression>(child.action_)) {
      fields.AddPath(child.name_);
    }
  }
}

void Shape::AddKeptPaths(expr::FieldSet& fields, const std::string& path) const {
  if (children_.empty()) fields.AddPath(path);
  for (const Shape& child : children_)
    child.AddKeptPaths(fields, path + "." + std::string(child.name_));
}

bool Shape::Preserves(std::string_view name, bool keep_others) const {
  const std::optional<size_t> place = Find(name);
  return place ? std::holds_alternative<Keep>(children_[*place].action_) : keep_others;
}

void Shape::AddComputedFields(expr::FieldSet& fields) const {
  if (const auto* expression = std::get_if<expr::Expression>(&action_)) {
    expression->AddFields(fields);
  }
  for (const Shape& child : children_) child.AddComputedFields(fields);
}

}  // namespace underway::project
