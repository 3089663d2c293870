// $graphLookup: a breadth-first search. A $lookup finds the documents for each value, and so brings
// its indexes, its hash table and its cache. What is found comes in order of _id.
#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <string>
#include <vector>

#include "aggregate/join_table.h"
#include "aggregate/options.h"
#include "aggregate/stage.h"
#include "base/error.h"
#include "bson/fields.h"
#include "bson/key.h"
#include "expr/arena.h"
#include "expr/expression.h"

namespace underway::aggregate {
namespace {

using bson::Field;
using bson::Value;
using bson::View;

constexpr size_t kEntryBytes = 80;

// Gives whatever it holds, again and again.
struct Question : query::Stream {
  std::optional<View> Next(Operation&) override { return document.view(); }

  bson::Document document;
};

bson::Document JoinOf(View options) {
  bson::Builder join;
  join.Add("from", options["from"]).Add("localField", "value").Add("as", "found");
  join.Add("foreignField", options["connectToField"]);
  // Here null does not match a missing field.
  join.OpenArray("pipeline")
      .PushOpen()
      .Open("$match")
      .Open(ToString(Field(options, "connectToField")));
  join.Add("$exists", true).Close().Close().Close();
  if (const Value filter = options["restrictSearchWithMatch"]; !filter.missing()) {
    join.PushOpen().Add("$match", filter).Close();
  }
  return join.Close().Finish();
}

class GraphLookup : public Stage {
 public:
  GraphLookup(View options, const Environment& environment)
      : start_(expr::Expression::Parse(options["startWith"], environment.variables)),
        from_field_(expr::ParseFieldPath(ToString(Field(options, "connectFromField")))),
        as_(expr::ParseFieldPath(ToString(Field(options, "as")))),
        max_depth_(bson::Optional(options, "maxDepth", bson::ToInteger).value_or(INT64_MAX)),
        most_bytes_(environment.sort_options.memory_bytes),
        join_spec_(JoinOf(options)),
        join_(MakeLookup(join_spec_.view().AsDocument(), environment)) {
    if (max_depth_ < 0) Fail(Code{40101}, "maxDepth must not be negative");
    if (const auto path = bson::Optional(options, "depthField", bson::ToString))
      depth_field_ = expr::ParseFieldPath(*path);
    join_->Connect(question_);
  }

  std::optional<View> Next(Operation& op) override {
    Release();
    const std::optional<View> document = input().Next(op);
    if (!document) {
      join_.reset();
      return std::nullopt;
    }
    Search(*document, op);
    bson::Builder found;
    for (const auto& [id, each] : std::exchange(found_, {})) found.Push(each.view());
    asked_.clear();
    result_ = expr::WithNested(*document, as_, found.Finish().view().AsArray());
    expr::CheckSize(result_.bytes().size(), expr::kMaxValueBytes);
    expr::CheckDepth(result_, bson::kMaxDocumentDepth);
    memory_.Set(result_.bytes().size());
    Copied(document->bytes().size());
    return result_.view();
  }

  void Release() override {
    std::exchange(result_, {});
    memory_.Set(0);
  }

  bool AddFields(expr::FieldSet& fields) const override {
    start_.AddFields(fields);
    return true;
  }

  bool CopiesDocuments() const override { return true; }
  size_t Park() override { return memory_.bytes() + (join_ ? join_->Park() : 0); }

 private:
  void Search(View document, Operation& op) {
    expr::Arena arena(&op);
    const Value start = start_.Evaluate(document, arena);
    for (const Value value :
         start.is(bson::Type::kArray) ? expr::ElementsOf(start.AsView()) : std::vector{start}) {
      AskLater(value);
    }
    for (int64_t depth = 0; !frontier_.empty(); ++depth) {
      for (bson::Document& question : std::exchange(frontier_, {})) {
        question_.document = std::move(question);
        const View answer = *join_->Next(op);
        for (const bson::Element& match : answer["found"].AsView()) {
          op.Tick();
          Visit(match.value.AsView(), depth);
        }
      }
    }
  }

  void Visit(View match, int64_t depth) {
    if (match["_id"].missing()) {
      Fail(Code{40271},
           "$graphLookup tells documents apart by _id, so its view must keep that field");
    }
    const auto [entry, added] = found_.try_emplace(bson::Key(match["_id"]));
    if (!added) return;
    Charge(entry->first.size() + match.bytes().size());
    entry->second = depth_field_.empty()
                        ? bson::Document(match)
                        : expr::WithNested(match, depth_field_, expr::Number(depth).value());
    if (depth == max_depth_) return;
    for (const Value value : ValuesAt(match, from_field_)) AskLater(value);
  }

  void AskLater(Value value) {
    if (value.missing() || !asked_.insert(bson::Key(value)).second) return;
    Charge(2 * value.bytes().size());
    frontier_.push_back(bson::Builder().OpenArray("value").Push(value).Close().Finish());
  }

  void Charge(size_t bytes) {
    memory_.Add(kEntryBytes + bytes);
    if (memory_.bytes() > most_bytes_) {
      Fail(Code{40099}, "$graphLookup needs more than {} bytes for one document", most_bytes_);
    }
  }

  const expr::Expression start_;
  const expr::Path from_field_;
  const expr::Path as_;
  expr::Path depth_field_;
  const int64_t max_depth_;
  const size_t most_bytes_;
  const bson::Document join_spec_;
  Question question_;
  StagePtr join_;

  // Of the current document.
  absl::flat_hash_set<std::string> asked_;  // the keys of values
  std::vector<bson::Document> frontier_;
  absl::btree_map<std::string, bson::Document> found_;  // by the key of _id
  bson::Document result_;
};

}  // namespace

StagePtr MakeGraphLookup(const bson::Element& stage, const Environment& environment) {
  const View options =
      OptionsOf(stage, {"from", "startWith", "connectFromField", "connectToField", "as"},
                {"maxDepth", "depthField", "restrictSearchWithMatch"});
  return std::make_unique<GraphLookup>(options, environment);
}

}  // namespace underway::aggregate
