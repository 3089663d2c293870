#include "project/projection.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"
#include "bson/builder.h"
#include "bson/compare.h"
#include "bson/fields.h"
#include "expr/text_score.h"
#include "project/shape.h"

namespace underway::project {

class Transform {
 public:
  Shape shape;
  bool keep_others = true;
  std::optional<expr::Expression> new_root;  // instead of the shape
  expr::Path positional;                     // the path before ".$", if any
  const filter::Filter* query = nullptr;
  std::optional<filter::Filter> past_text;  // what is left of a query with $text
  MemoryCharge memory;

  // As Shape::Insert. The fields that a plan reads hold copies of the whole path.
  bool Insert(const expr::Path& path, Action action) {
    size_t bytes = std::holds_alternative<Keep>(action) || std::holds_alternative<Drop>(action)
                       ? 0
                       : MemoryCharge::kStepBytes;
    for (const std::string_view part : path) bytes += 2 * sizeof(Shape) + 3 * part.size();
    memory.Add(bytes);
    return shape.Insert(path, std::move(action));
  }
};

namespace {

using bson::Type;
using bson::Value;
using bson::View;

enum class Dialect { kFind, kProject, kAddFields };

std::optional<int64_t> ToClampedInteger(Value value) {
  if (!value.IsNumber()) return std::nullopt;
  if (bson::IsNaN(value)) return 0;
  return static_cast<int64_t>(std::clamp(expr::Number(value).ToDouble(), -0x1p31, 0x1p31));
}

// Nothing if `argument` is for the expression $slice.
std::optional<Slice> ParseSlice(Value argument) {
  if (const auto count = ToClampedInteger(argument)) {
    return Slice{std::min<int64_t>(*count, 0), std::abs(*count)};
  }
  if (!argument.is(Type::kArray) || argument.AsView().Count() != 2) return std::nullopt;
  const auto skip = ToClampedInteger(expr::ElementAt(argument.AsView(), 0));
  const auto count = ToClampedInteger(expr::ElementAt(argument.AsView(), 1));
  if (!skip || !count || *count <= 0) return std::nullopt;
  return Slice{*skip, *count};
}

class Parser {
 public:
  Parser(Dialect dialect, const expr::Variables& variables, Transform& result)
      : dialect_(dialect), variables_(variables), result_(result) {}

  void Parse(View spec) {
    ParseFields(spec);
    if (dialect_ == Dialect::kAddFields) return;
    result_.keep_others = !inclusion_.value_or(id_kept_ || (has_elem_match_ && !has_slice_) ||
                                               (has_score_ && dialect_ == Dialect::kProject));
    if (dialect_ == Dialect::kFind && expr::HasScores(variables_))
      Insert({expr::kScoreField}, Drop());
    if (!result_.keep_others && !result_.shape.Has("_id")) Insert({"_id"}, Keep());
    if (has_elem_match_ && !result_.positional.empty()) {
      Fail(Code{31255}, "a projection cannot have both the positional operator and $elemMatch");
    }
  }

 private:
  void ParseFields(View spec) {
    const size_t depth = path_.size();
    for (auto [name, value] : spec) {
      const bool positional = dialect_ == Dialect::kFind && name.ends_with(".$");
      if (positional) name.remove_suffix(2);
      for (const std::string_view part : expr::ParseFieldPath(name)) path_.push_back(part);
      if (path_.size() > bson::kMaxDocumentDepth) Fail(Code::kOverflow, "a path is too deep");
      if (positional) {
        ParsePositional(value);
      } else {
        ParseValue(value);
      }
      path_.resize(depth);
    }
  }

  static bool IsFlag(Value value) { return value.is(Type::kBool) || value.IsNumber(); }

  void ParseValue(Value value) {
    const bool adding = dialect_ == Dialect::kAddFields;
    if (IsFlag(value) && !adding) return ParseFlag(bson::IsTruthy(value));
    if (value.is(Type::kDocument)) {
      const View spec = value.AsView();
      if (spec.empty() && !adding) {
        Fail(Code{51270}, "the projection of '{}' may not be empty", fmt::join(path_, "."));
      }
      const std::string_view first = spec.front().name;
      const bool is_field = !first.starts_with('$') || (!adding && expr::IsReferenceField(first));
      if (!spec.empty() && is_field) return ParseFields(spec);
      if (dialect_ == Dialect::kFind && spec.Count() == 1 && ParseFindOperator(spec)) return;
    }
    const bool score = expr::IsScore(value);  // It goes with fields that are kept or dropped.
    has_score_ = has_score_ || score;
    if (!adding && !score) Decide(true, value.is(Type::kDocument) ? 31252 : 31310);
    Insert(path_, expr::Expression::Parse(value, variables_));
  }

  void ParseFlag(bool keep) {
    if (path_.size() == 1 && path_[0] == "_id") {
      id_kept_ = keep;
    } else {
      Decide(keep, keep ? 31253 : 31254);
    }
    Insert(path_, keep ? Action(Keep()) : Action(Drop()));
  }

  void ParsePositional(Value value) {
    if (!result_.positional.empty()) {
      Fail(Code{31276}, "a projection may use the positional operator only once");
    }
    if (!IsFlag(value) || !bson::IsTruthy(value)) {
      Fail(Code{IsFlag(value) ? 31395 : 31308}, "the positional operator can only include a field");
    }
    result_.positional = path_;
    Decide(true, 31253);
    Insert(path_, Keep());
  }

  bool ParseFindOperator(View spec) {
    const auto [name, argument] = spec.front();
    if (name == "$slice") {
      const std::optional<Slice> slice = ParseSlice(argument);
      if (slice) Insert(path_, *slice);
      has_slice_ |= slice.has_value();
      return slice.has_value();
    }
    if (name != "$elemMatch") return false;
    if (!argument.is(Type::kDocument)) Fail(Code{31274}, "$elemMatch takes a document");
    if (path_.size() > 1) Fail(Code{31275}, "$elemMatch cannot project a nested field");
    ElemMatch match{bson::Builder().Add(path_[0], spec).Finish(), {}};
    match.filter = filter::Filter::Parse(match.spec, variables_);
    Insert(path_, std::move(match));
    has_elem_match_ = true;
    return true;
  }

  void Decide(bool inclusion, int code) {
    if (inclusion_.value_or(inclusion) != inclusion) {
      Fail(Code{code}, "a projection cannot both include and exclude fields, as at '{}'",
           fmt::join(path_, "."));
    }
    inclusion_ = inclusion;
  }

  void Insert(const expr::Path& path, Action action) {
    if (result_.Insert(path, std::move(action))) return;
    const int code = dialect_ == Dialect::kAddFields ? 40176 : path.size() > 1 ? 31249 : 31250;
    Fail(Code{code}, "the path '{}' collides with another", fmt::join(path, "."));
  }

  Dialect dialect_;
  const expr::Variables& variables_;
  Transform& result_;
  expr::Path path_;
  std::optional<bool> inclusion_;
  bool id_kept_ = false;
  bool has_elem_match_ = false;
  bool has_slice_ = false;
  bool has_score_ = false;
};

View StageDocument(std::string_view stage, Value spec, int code) {
  if (!spec.is(Type::kDocument)) Fail(Code{code}, "{} takes a document", stage);
  return spec.AsView();
}

void ParseUnset(Value spec, Transform& result) {
  const bool many = spec.is(Type::kArray);
  const std::vector<Value> paths = many ? expr::ElementsOf(spec.AsView()) : std::vector{spec};
  if (paths.empty()) Fail(Code{31119}, "$unset needs at least one path");
  for (const Value path : paths) {
    if (!path.is(Type::kString)) Fail(Code{many ? 31120 : 31002}, "$unset takes paths as strings");
    if (!result.Insert(expr::ParseFieldPath(path.AsString()), Drop())) {
      Fail(Code{31250}, "the path '{}' collides with another", path.AsString());
    }
  }
}

Value NewRootOf(View spec) {
  for (const auto& [name, value] : spec) {
    if (name != "newRoot") Fail(Code{40415}, "$replaceRoot has no option '{}'", name);
  }
  if (spec.empty()) Fail(Code{40414}, "$replaceRoot needs 'newRoot'");
  return spec.front().value;
}

// Cuts the first array on the positional path down to the element that the query matched.
bson::Document KeepMatchedElement(const Transform& transform, View document) {
  for (size_t depth = 1; depth <= transform.positional.size(); ++depth) {
    const auto path = std::span(transform.positional).first(depth);
    const Value array = expr::FindNested(document, path);
    if (!array.is(Type::kArray)) continue;
    filter::MatchDetails details;
    if (transform.query == nullptr || !transform.query->Matches(document, &details) ||
        !details.array_position) {
      Fail(Code{51246}, "the positional operator found no matching element in an array");
    }
    const Value element = expr::ElementAt(array.AsView(), *details.array_position);
    if (element.missing()) Fail(Code{51247}, "the positional operator matched in another array");
    return expr::WithNested(document, path,
                            bson::Builder().Push(element).Finish().view().AsArray());
  }
  return bson::Document(document);
}

}  // namespace

Projection Projection::ForFind(View spec, const filter::Filter* query,
                               const expr::Variables& variables) {
  auto result = std::make_shared<Transform>();
  result->query = query != nullptr && query->has_text()
                      ? &result->past_text.emplace(query->WithText({}))
                      : query;
  Parser(Dialect::kFind, variables, *result).Parse(spec);
  return Projection(std::move(result));
}

std::optional<Projection> Projection::ForStage(std::string_view name, Value spec,
                                               const expr::Variables& variables) {
  auto result = std::make_shared<Transform>();
  if (name == "$project") {
    const View fields = StageDocument(name, spec, 15969);
    if (fields.empty()) Fail(Code{51272}, "$project needs at least one field");
    Parser(Dialect::kProject, variables, *result).Parse(fields);
  } else if (name == "$addFields" || name == "$set") {
    Parser(Dialect::kAddFields, variables, *result).Parse(StageDocument(name, spec, 40272));
  } else if (name == "$unset") {
    ParseUnset(spec, *result);
  } else if (name == "$replaceRoot") {
    result->new_root =
        expr::Expression::Parse(NewRootOf(StageDocument(name, spec, 40229)), variables);
  } else if (name == "$replaceWith") {
    result->new_root = expr::Expression::Parse(spec, variables);
  } else {
    return std::nullopt;
  }
  return Projection(std::move(result));
}

bson::Document Projection::Apply(View document, Operation* op) const {
  const Transform& transform = *transform_;
  expr::Arena arena(op);
  if (transform.new_root) {
    const Value root = transform.new_root->Evaluate(document, arena);
    if (!root.is(Type::kDocument)) {
      Fail(Code{40228}, "the new root must be a document, not {}", bson::TypeName(root.type()));
    }
    return bson::Document(root.AsView());
  }
  if (transform.positional.empty()) {
    return transform.shape.Apply(document, document, transform.keep_others, arena);
  }
  return transform.shape.Apply(KeepMatchedElement(transform, document), document, false, arena);
}

bool Projection::KeepsOthers() const { return !transform_->new_root && transform_->keep_others; }

bool Projection::IsPositional() const { return !transform_->positional.empty(); }

bool Projection::Preserves(std::string_view name) const {
  const Transform& transform = *transform_;
  return !transform.new_root && transform.positional.empty() &&
         transform.shape.Preserves(name, transform.keep_others);
}

bool Projection::AddFields(expr::FieldSet& fields) const {
  const Transform& transform = *transform_;
  if (transform.new_root) {
    transform.new_root->AddFields(fields);
    return false;
  }
  if (!transform.positional.empty()) fields.whole_document = true;
  transform.shape.AddFields(fields, transform.keep_others);
  return transform.keep_others;
}

}  // namespace underway::project
