// $lookup. It plans one query for each distinct input, so it uses whatever indexes are ready.
// If those queries keep scanning the collection, it hashes the collection instead.
//
// Invariant: an input's matches have one order, whatever was joined before it. So the hash table,
// which has the stored order, serves only the inputs that no index does.
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <string>
#include <vector>

#include "aggregate/join_table.h"
#include "aggregate/stage.h"
#include "aggregate/views.h"
#include "base/error.h"
#include "bson/builder.h"
#include "expr/arena.h"
#include "expr/expression.h"
#include "expr/path.h"
#include "expr/text_score.h"
#include "filter/filter.h"

namespace underway::aggregate {
namespace {

using bson::Element;
using bson::Type;
using bson::Value;
using bson::View;

// Of remembered results. The cache starts afresh when it is full.
constexpr size_t kCacheBytes = 16 << 20;

// Before an $unwind, matches are handed on in parts of about this size.
constexpr size_t kPartBytes = 1 << 20;

// A path that a pipeline's first stage holds to one value.
struct Probe {
  std::string path;
  bson::OwnedValue value;
};

std::vector<Probe> EqualitiesOf(View stages, const expr::Variables& variables) {
  std::vector<Probe> probes;
  const Value match = stages.empty() ? Value() : stages.front().value.AsView()["$match"];
  if (match.missing()) return probes;
  const filter::Filter filter = filter::Filter::ParseQuery(match.AsView(), variables);
  for (const filter::Node& node : filter.root().conjuncts()) {
    if (node.op != filter::Op::kExpr) continue;
    for (auto& [path, value, below, equal, above] : node.compiled->expression->Comparisons()) {
      if (!below && !above) probes.push_back({std::move(path), bson::OwnedValue(value)});
    }
  }
  return probes;
}

// An expression reads arrays and missing fields otherwise than a filter does.
std::vector<Probe> ProbesOf(View stages, const expr::Variables& variables) {
  std::vector<Probe> probes = EqualitiesOf(stages, variables);
  std::erase_if(probes, [](const Probe& probe) {
    const Value value = probe.value;
    return value.is(Type::kArray) || value.missing() || value.is(Type::kUndefined);
  });
  return probes;
}

void AddEqualsAny(bson::Builder& filter, std::string_view path, const std::vector<Value>& values) {
  // In $in, a regular expression would match strings, and a value such as {$gt: 1} is refused.
  const auto needs_eq = [](Value value) {
    return value.is(Type::kRegex) || filter::IsOperatorDocument(value);
  };
  if (std::ranges::any_of(values, needs_eq)) {
    MemoryCharge memory;
    memory.Set(values.size() * 4 * path.size());  // As the filter will be, once it is parsed.
    filter.OpenArray("$or");
    for (const Value value : values) filter.PushOpen().Open(path).Add("$eq", value).Close().Close();
    filter.Close();
  } else if (values.size() > 1) {
    filter.Open(path).OpenArray("$in");
    for (const Value value : values) filter.Push(value);
    filter.Close().Close();
  } else {
    filter.Open(path).Add("$eq", values.empty() ? Value::Null() : values[0]).Close();
  }
}

bool IsRepeatable(View stages) {
  return stages.bytes().find("$rand") == std::string_view::npos &&
         stages.bytes().find("$sample") == std::string_view::npos;
}

class Lookup : public Stage {
 public:
  Lookup(View spec, Environment environment) : environment_(std::move(environment)) {
    for (const Element& option : spec) ParseOption(option);
    if ((from_.empty() && !BeginsWithDocuments(stages_)) || as_.empty())
      Fail(Code::kFailedToParse, "$lookup needs 'from' and 'as'");
    if (local_.empty() != foreign_.empty() || (local_.empty() && spec["pipeline"].missing())) {
      Fail(Code::kFailedToParse, "$lookup needs 'pipeline', or 'localField' and 'foreignField'");
    }
    if (!spec["let"].missing() && spec["pipeline"].missing()) {
      Fail(Code::kFailedToParse, "'let' of $lookup needs 'pipeline'");
    }
    repeatable_ = IsRepeatable(stages_);
    if (environment_.snapshot) NoteIfView(*environment_.snapshot);
    OpenNested(from_, StagesFor({}), Inner());  // Checks the stages.
    if (!foreign_.empty()) join_paths_.emplace_back(foreign_);
    // The variables have no values yet.
    for (Probe& probe : EqualitiesOf(stages_, Inner().variables)) {
      if (probe.value.value().missing()) join_paths_.push_back(std::move(probe.path));
    }
    // If a view's own filter has an index on such a path, that says nothing of the join.
    if (view_budget_ && OpenNested(from_, {}, environment_, {}, join_paths_)->HasJoinIndex()) {
      join_paths_ = {query::kNoJoinPath[0]};
    }
  }

  std::optional<View> Next(Operation& op) override {
    if (join_) {
      parts_->elements_before = joined_;
      ReadMatches(op);
      if (!matches_.empty()) return Result(result_, matches_);
    }
    if (parts_ != nullptr) parts_->elements_before = 0;
    const std::optional<View> document = input().Next(op);
    if (!document) return End();
    const View result = Result(*document, StartJoin(*document, op));
    Copied(document->bytes().size());
    return result;
  }

  void Release() override {
    if (join_) return;
    std::exchange(result_, {});
    memory_.Set(Held());
  }

  bool CopiesDocuments() const override { return true; }
  void Precede(Stage& next) override { parts_ = next.TakeInParts(as_); }

  bool AddFields(expr::FieldSet& fields) const override {
    if (!local_.empty()) fields.AddPath(fmt::format("{}", fmt::join(local_, ".")));
    for (const expr::Expression& expression : let_) expression.AddFields(fields);
    return true;
  }

  size_t Park() override {
    return Held() + (table_ ? table_->bytes() : 0) + (join_ ? join_->Park() : 0);
  }

 private:
  size_t Held() const { return cached_bytes_ + matches_.bytes().size() + result_.bytes().size(); }

  void ForgetResults() {
    cache_.clear();
    cached_bytes_ = 0;
  }

  std::nullopt_t End() {
    ForgetResults();
    table_.reset();
    Release();
    return std::nullopt;
  }

  void ParseOption(const Element& option) {
    const auto& [name, value] = option;
    const Type type = name == "pipeline" ? Type::kArray
                      : name == "let"    ? Type::kDocument
                                         : Type::kString;
    if (!value.is(type)) {
      Fail(Code::kFailedToParse, "the type of '{}' of $lookup must be {}", name,
           bson::TypeName(type));
    }
    if (name == "from") {
      from_ = value.AsString();
    } else if (name == "as") {
      as_ = expr::ParseFieldPath(value.AsString());
    } else if (name == "localField") {
      local_ = expr::ParseFieldPath(value.AsString());
    } else if (name == "foreignField") {
      foreign_ = value.AsString();
      expr::ParseFieldPath(foreign_);
    } else if (name == "pipeline") {
      stages_ = value.AsView();
    } else if (name == "let") {
      for (const auto& [variable, spec] : value.AsView()) {
        expr::CheckVariableName(variable);
        parsed_.Add(MemoryCharge::kStepBytes);
        variables_.push_back({variable, {}});
        let_.push_back(expr::Expression::Parse(spec, environment_.variables));
      }
    } else {
      Fail(Code::kFailedToParse, "$lookup has no option '{}'", name);
    }
  }

  void NoteIfView(const store::Snapshot& snapshot) {
    const std::string ns = fmt::format("{}.{}", environment_.database, from_);
    if (snapshot.catalog().views.Find(ns) == nullptr) return;
    const Resolved view = ResolveView(snapshot.catalog(), ns, {});
    const store::CollectionView* collection = snapshot.Find(view.ns);
    environment_.joins_view = true;
    view_budget_ = collection != nullptr ? collection->count() : 0;
    if (stages_.bytes().find("$text") != std::string_view::npos) view_budget_ = INT64_MAX;
    if (IsRepeatable(view.stages)) return;
    repeatable_ = false;
    view_budget_ = INT64_MAX;
  }

  // An index may serve only a view's own filter, so there the work of all joins is added up.
  bool EndsScan(const Nested& join) {
    if (join.HasJoinIndex()) return false;
    if (!view_budget_) return join.IsNaturalScan();
    *view_budget_ -= std::max(join.stats().keys_examined, join.stats().documents_examined);
    return *view_budget_ <= 0;
  }

  bson::Document StagesFor(const std::vector<Value>& values) const {
    bson::Builder stages;
    auto stage = stages_.begin();
    if (BeginsWithDocuments(stages_)) {
      stages.Push(stage->value);
      ++stage;
    }
    if (!local_.empty()) {
      AddEqualsAny(stages.PushOpen().Open("$match"), foreign_, values);
      stages.Close().Close();
    }
    for (; stage != stages_.end(); ++stage) stages.Push(stage->value);
    return stages.Finish();
  }

  Environment Inner() const {
    Environment inner = environment_;
    inner.variables = expr::WithScores(inner.variables, false);
    if (!variables_.empty()) inner.variables = inner.variables.With(variables_);
    return inner;
  }

  std::unique_ptr<Nested> OpenJoin(std::vector<Value> values, View stages, Operation& op) {
    const Environment inner = Inner();
    hashed_stages_.reset();
    const auto plan = [&] { return OpenNested(from_, stages, inner, {}, join_paths_); };
    // Matches by chance that were handed on could not be found again: see Replan.
    if (scans_ == 0 || (parts_ != nullptr && !repeatable_)) return plan();
    // Only a plan refuses a firm that has moved, so with write blocks one is always made.
    if (MayHaveJoinIndex() || !environment_.snapshot->catalog().write_blocks.empty()) {
      if (auto planned = plan(); planned->HasJoinIndex()) return planned;
    }
    const std::vector<Probe> probes =
        local_.empty() ? ProbesOf(stages, inner.variables) : std::vector<Probe>();
    if (hashed_path_.empty()) HashIfItHelps(probes, op);
    if (const auto probe = std::ranges::find(probes, hashed_path_, &Probe::path);
        probe != probes.end()) {
      values = {probe->value};
    } else if (values.empty() && !local_.empty()) {
      values = {Value::Null()};
    }
    if (!table_ || values.empty()) return plan();
    hashed_stages_.emplace(std::string(stages.bytes()));
    hashed_environment_ = inner;
    return OverNested(table_->Candidates(values), stages, inner);
  }

  // A sparse or partial index, or one of another collation, serves some inputs and not others.
  bool MayHaveJoinIndex() {
    if (may_have_join_index_) return *may_have_join_index_;
    const catalog::Catalog& catalog = environment_.snapshot->catalog();
    const std::string ns = fmt::format("{}.{}", environment_.database, from_);
    const catalog::Collection* collection = catalog.Find(ResolveView(catalog, ns, {}).ns);
    const auto serves = [&](const std::string& path) {
      const auto has_path = [&](const catalog::Index& index) {
        return !index.spec.key.view()[path].missing();
      };
      return path == "_id" || path == collection->format.cluster_by ||
             std::ranges::any_of(collection->indexes, has_path);
    };
    may_have_join_index_ = collection != nullptr && std::ranges::any_of(join_paths_, serves);
    return *may_have_join_index_;
  }

  // By the foreign field, or by a path whose value is seen to differ from one input to the next.
  void HashIfItHelps(const std::vector<Probe>& probes, Operation& op) {
    hashed_path_ = foreign_;
    for (const Probe& probe : probes) {
      const auto first = std::ranges::find(first_probes_, probe.path, &Probe::path);
      if (first != first_probes_.end() && !first->value.value().Identical(probe.value))
        hashed_path_ = probe.path;
    }
    if (first_probes_.empty()) first_probes_ = probes;
    if (hashed_path_.empty()) return;
    if (view_budget_) {
      const bson::Document natural = bson::Builder().Add("$natural", 1).Finish();
      const auto view = OpenNested(from_, {}, environment_, natural.view().AsDocument());
      try {
        table_ = JoinTable::OfView(*view, hashed_path_, environment_.variables.collator(),
                                   environment_.sort_options, op);
      } catch (const Error&) {
        op.Check();  // The view may fail only on documents that no join needs.
      }
      return;
    }
    table_ = JoinTable::Build(environment_.snapshot,
                              fmt::format("{}.{}", environment_.database, from_), hashed_path_,
                              environment_.variables.collator(), environment_.sort_options, op);
  }

  // The document's matches, or the first part of them. Valid until the next call.
  View StartJoin(View document, Operation& op) {
    expr::Arena arena(&op);
    for (size_t i = 0; i < let_.size(); ++i) {
      variables_[i].value = let_[i].Evaluate(document, arena);
    }
    const std::vector<Value> values =
        local_.empty() ? std::vector<Value>() : ValuesAt(document, local_);
    const bson::Document stages = StagesFor(values);
    std::string key(stages.bytes());
    for (const Element& variable : variables_) {
      PutFixed(key, variable.value.type());
      key += variable.value.bytes();
    }
    if (const auto found = cache_.find(key); found != cache_.end() && repeatable_) {
      op.Tick(1 + static_cast<int64_t>(found->second.bytes().size() / 4096));
      return found->second;
    }
    op.Tick();
    join_ = OpenJoin(values, stages, op);
    joined_ = 0;
    handed_on_sum_ = 0;
    ReadMatches(op);
    return join_ ? matches_.view() : Remember(key);
  }

  // Fills matches_. Leaves join_ open only if they are a part.
  void ReadMatches(Operation& op) {
    const int64_t handed_on = joined_;
    try {
      Fill(op);
    } catch (const filter::Undecided& error) {
      // As a plain error, so that no enclosing join tries again.
      if (!hashed_stages_ || !Replan(handed_on, op)) throw Error(error);
      return ReadMatches(op);
    }
    if (!join_ || !hashed_stages_) return;
    for (const Element& match : matches_) {
      handed_on_sum_ = Checksum(match.value.AsView().bytes(), handed_on_sum_);
    }
  }

  // Only a plan can tell whether a failing document is needed, and a scan has the table's order.
  // False unless the plan begins with the very matches that were handed on.
  bool Replan(int64_t handed_on, Operation& op) {
    const bson::Document natural = bson::Builder().Add("$natural", 1).Finish();
    join_ = OpenNested(from_, *hashed_stages_, hashed_environment_, natural.view().AsDocument());
    hashed_stages_.reset();
    uint64_t sum = 0;
    for (joined_ = 0; joined_ < handed_on; ++joined_) {
      const std::optional<View> match = join_->Next(op);
      if (!match) return false;
      sum = Checksum(match->bytes(), sum);
    }
    return sum == handed_on_sum_;
  }

  void Fill(Operation& op) {
    bson::Builder matches;
    while (parts_ == nullptr || matches.size() < kPartBytes) {
      const std::optional<View> match = join_->Next(op);
      if (!match) {
        scans_ += EndsScan(*join_) ? 1 : 0;
        join_.reset();
        break;
      }
      ++joined_;
      if (matches.Push(*match).size() > expr::kMaxValueBytes) {
        Fail(Code{4568}, "$lookup found more than {} bytes for one document", expr::kMaxValueBytes);
      }
      memory_.Set(Held() + matches.size());
    }
    matches_ = matches.Finish();
  }

  View Remember(const std::string& key) {
    constexpr size_t kEntryBytes = 128;
    if (cached_bytes_ > kCacheBytes || memory_.ShouldShrink()) ForgetResults();
    cached_bytes_ += kEntryBytes + key.size() + matches_.bytes().size();
    return cache_[key] = std::exchange(matches_, {});
  }

  View Result(View document, View matches) {
    result_ = expr::WithNested(document, as_, matches.AsArray());
    expr::CheckSize(result_.bytes().size(), expr::kMaxValueBytes);
    memory_.Set(Held());
    expr::CheckDepth(result_, bson::kMaxDocumentDepth);
    return result_;
  }

  Environment environment_;
  std::string_view from_;
  expr::Path as_;
  expr::Path local_;
  std::string_view foreign_;
  std::vector<std::string> join_paths_;  // that are compared with the input
  View stages_;
  std::vector<expr::Expression> let_;
  std::vector<Element> variables_;  // the values of let_ for the current document
  bool repeatable_ = true;
  MemoryCharge parsed_;

  absl::flat_hash_map<std::string, bson::Document> cache_;
  size_t cached_bytes_ = 0;
  int64_t scans_ = 0;
  std::optional<bool> may_have_join_index_;
  std::optional<int64_t> view_budget_;  // What joins may yet examine before a view is hashed.
  std::vector<Probe> first_probes_;     // of an early input
  std::string hashed_path_;             // set once, even if the table then does not fit
  std::unique_ptr<JoinTable> table_;

  ArrayParts* parts_ = nullptr;                  // null if the next stage needs all matches at once
  std::unique_ptr<Nested> join_;                 // while the current document has further parts
  std::optional<bson::Document> hashed_stages_;  // of join_, if it reads table_
  Environment hashed_environment_;
  int64_t joined_ = 0;
  uint64_t handed_on_sum_ = 0;  // of the earlier parts of a hashed join
  bson::Document matches_;
  bson::Document result_;
};

}  // namespace

StagePtr MakeLookup(Value spec, const Environment& environment) {
  if (!spec.is(Type::kDocument)) Fail(Code::kFailedToParse, "$lookup takes a document");
  return std::make_unique<Lookup>(spec.AsView(), environment);
}

}  // namespace underway::aggregate
