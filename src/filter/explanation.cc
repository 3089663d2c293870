// Parsing reorders and merges a filter's conditions, so this walks the filter as it was written,
// and has each condition judged as a filter of its own.
#include "filter/explanation.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "bson/fields.h"
#include "filter/filter.h"
#include "filter/json_schema.h"
#include "filter/path.h"

namespace underway::filter {
namespace {

using bson::Document;
using bson::Element;
using bson::Type;
using bson::Value;
using bson::View;

constexpr size_t kMaxQuotedBytes = 16 << 10;
constexpr size_t kMaxExplanationBytes = 256 << 10;
constexpr int kMaxExplanationDepth = 150;

struct Wording {
  std::string_view names;  // Each of these lists ends every word with a space.
  std::string_view failed;
  std::string_view held;
  std::string_view expected_types;
  bool whole_arrays = false;
};

constexpr Wording kWordings[] = {
    {"$eq $gt $gte $lt $lte ", "comparison failed", "comparison succeeded"},
    {"$ne ", "comparison succeeded", "comparison failed"},
    {"$in ", "no matching value found in array", "matching value found in array"},
    {"$nin ", "matching value found in array", "no matching value found in array"},
    {"$type ", "type did not match", "type did match"},
    {"$regex ", "regular expression did not match", "regular expression did match",
     "regex string symbol "},
    {"$mod ", "$mod did not evaluate to expected remainder",
     "$mod did evaluate to expected remainder", "decimal double int long "},
    {"$bitsAllSet $bitsAllClear $bitsAnySet $bitsAnyClear ", "bitwise operator failed to match",
     "bitwise operator matched successfully", "binData decimal double int long "},
    {"$size ", "array length was not equal to given size", "array length was equal to given size",
     "array ", true},
    {"$elemMatch ", "array did not satisfy the child predicate",
     "array did satisfy the child predicate", "array ", true},
    {"$all ", "array did not contain all specified values",
     "array did contain all specified values", "", true},
};

std::set<std::string_view> Words(std::string_view list) {
  std::set<std::string_view> words;
  for (; !list.empty(); list.remove_prefix(list.find(' ') + 1)) {
    words.insert(list.substr(0, list.find(' ')));
  }
  return words;
}

// One item under `name`, or any other number of them under its plural.
void QuoteEach(Explanation& out, const std::string& name, const auto& items) {
  bson::Builder builder;
  for (const auto& item : items) builder.Push(item);
  const Document list = builder.Finish();
  items.size() == 1 ? out.Quote(name, list.view().front().value)
                    : out.Quote(name + "s", list.view().AsArray());
}

// Filters of one condition each, which together say the same.
std::vector<Document> Conditions(View filter) {
  std::vector<Document> conditions;
  for (const auto& [name, value] : filter) {
    if (name == "$comment") continue;
    if (name == "$expr" || !IsOperatorDocument(value)) {
      conditions.push_back(bson::Builder().Add(name, value).Finish());
      continue;
    }
    for (const Element& test : value.AsView()) {
      if (test.name == "$options") continue;
      bson::Builder condition;
      condition.Open(name).Add(test);
      if (test.name == "$regex") condition.Add("$options", value.AsView()["$options"]);
      conditions.push_back(condition.Close().Finish());
    }
  }
  return conditions;
}

// Under a negation, `matched` is set, and it says why a filter has matched.
class Explainer {
 public:
  Explainer(View document, const expr::Variables& variables, Explanation& out)
      : document_(document), variables_(variables), out_(out) {}

  void Explain(View filter, bool matched) {
    const std::vector<Document> conditions = Conditions(filter);
    if (conditions.size() != 1) return Clauses("$and", conditions, matched);
    const View condition = conditions.front();
    const auto [name, operand] = condition.front();
    if (name == "$and" || name == "$or" || name == "$nor") {
      std::vector<Document> clauses;
      for (const Element& clause : operand.AsView()) clauses.emplace_back(clause.value.AsView());
      return Clauses(name, clauses, matched != (name == "$nor"));
    }
    if (name == "$jsonSchema") return Schema(condition, matched);
    if (name == "$expr") return Expression(condition, matched);
    if (name == "$alwaysTrue" || name == "$alwaysFalse") return Constant(name, condition, matched);
    Path(condition, matched);
  }

 private:
  bool Matches(View filter) const try {
    return Filter::Parse(filter, variables_).Matches(document_);
  } catch (const Undecided&) {
    return false;
  }

  Explanation& Specify(std::string_view name, View condition) {
    return out_.Operator(name).Quote("specifiedAs", condition.AsDocument());
  }

  void Clauses(std::string_view name, const std::vector<Document>& clauses, bool matched) {
    out_.Operator(name).OpenArray(matched ? "clausesSatisfied" : "clausesNotSatisfied");
    for (int32_t i = 0; i < std::ssize(clauses); ++i) {
      if (Matches(clauses[i]) != matched) continue;
      out_.PushOpen().Add("index", i).Open("details");
      Explain(clauses[i], matched);
      out_.Close().Close();
    }
    out_.Close();
  }

  void Constant(std::string_view name, View condition, bool matched) {
    Specify(name, condition).Reason(fmt::format("expression always evaluates to {}", matched));
  }

  void Schema(View condition, bool matched) {
    MemoryCharge memory;
    const JsonSchema schema(condition.front(), memory);
    schema.Describe(out_.Operator("$jsonSchema"));
    if (!matched) return schema.Explain(document_.AsDocument(), out_, "schemaRulesNotSatisfied");
    out_.Reason("schema matched");
  }

  void Expression(View condition, bool matched) try {
    Specify("$expr", condition);
    Filter::Parse(condition, variables_).Matches(document_);
    out_.Reason(matched ? "expression did match" : "expression did not match");
    out_.Add("expressionResult", matched);
  } catch (const Undecided& error) {
    out_.Reason("failed to evaluate aggregation expression").Open("details");
    out_.Add("code", static_cast<int32_t>(error.code())).Add("codeName", CodeName(error.code()));
    out_.Quote("errmsg", bson::OwnedValue::String(error.what())).Close();
  }

  void Path(View condition, bool matched) {
    const auto [path, given] = condition.front();
    const Element test = IsOperatorDocument(given)
                             ? given.AsView().front()
                             : Element{given.is(Type::kRegex) ? "$regex" : "$eq", given};
    if (test.name == "$not") {
      out_.Operator(test.name).Open("details");
      Explain(bson::Builder().Add(path, test.value).Finish(), !matched);
      out_.Close();
    } else if (test.name == "$exists") {
      const bool exists = matched == bson::IsTruthy(test.value);
      Specify(test.name, condition).Reason(exists ? "path does exist" : "path does not exist");
    } else if (test.name == "$all" && test.value.AsView().empty()) {
      Constant(test.name, condition, false);
    } else {
      Specify(test.name, condition);
      for (const Wording& wording : kWordings) {
        if (Words(wording.names).contains(test.name)) Values(path, wording, matched);
      }
    }
  }

  void Values(std::string_view path, const Wording& wording, bool matched) {
    bool found = false;
    std::vector<Value> values;
    std::set<std::string_view> types;
    const auto add = [&](Value value) {
      if (values.size() < kMaxQuotedBytes) values.push_back(value);
      types.insert(TypeName(value.type()));
    };
    const auto collect = [&](Value value) {
      found = found || !value.missing();
      if (value.is(Type::kArray) && !wording.whole_arrays) {
        for (const Element& item : value.AsView()) add(item.value);
      } else if (!value.missing()) {
        add(value);
      }
      return false;
    };
    PathWalk(Leaf::kWhole, collect, Charge).Any(document_, path);
    if (!found) {
      out_.Reason("field was missing");
      return;
    }
    const auto expected = Words(wording.expected_types);
    const bool mistyped = !expected.empty() && std::ranges::none_of(types, [&](const auto& type) {
      return expected.contains(type);
    });
    out_.Reason(mistyped ? "type did not match" : matched ? wording.held : wording.failed);
    if (mistyped) {
      QuoteEach(out_, "consideredType", types);
      QuoteEach(out_, "expectedType", expected);
    }
    QuoteEach(out_, "consideredValue", values);
    if (wording.names == "$type ") QuoteEach(out_, "consideredType", types);
  }

  View document_;
  const expr::Variables& variables_;
  Explanation& out_;
};

}  // namespace

Document ExplainMismatch(View filter, View document, const expr::Variables& variables) {
  try {
    Explanation out;
    Explainer(document, variables, out).Explain(filter, false);
    Document explanation = out.Finish();
    bson::Validate(explanation.bytes(), kMaxExplanationDepth);
    return explanation;
  } catch (const Error& error) {
    if (error.code() != Code::kOverflow) throw;
    return bson::Builder().Add("note", "detailed error was truncated").Finish();
  }
}

void Explanation::CheckSize() const {
  if (size() > kMaxExplanationBytes) Fail(Code::kOverflow, "the explanation is too long");
}

Explanation& Explanation::Quote(std::string_view name, Value value) {
  CheckSize();
  if (value.bytes().size() <= kMaxQuotedBytes) Add(name, value);
  return *this;
}

Explanation& Explanation::Reason(std::string_view text) {
  Add("reason", text);
  return *this;
}

Explanation& Explanation::Operator(std::string_view name) {
  CheckSize();
  Add("operatorName", name);
  return *this;
}

}  // namespace underway::filter
