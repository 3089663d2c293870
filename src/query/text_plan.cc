#include "query/text_plan.h"

#include "bson/builder.h"
#include "bson/record.h"
#include "expr/field_picker.h"
#include "expr/text_score.h"
#include "query/explain.h"
#include "query/planner.h"
#include "query/profiled.h"
#include "query/text_source.h"

namespace underway::query {
namespace {

// A sort that keeps no more than this holds only the documents' keys, and reads those again.
constexpr int64_t kMaxRefetched = 1000;

class TextPlan : public Plan {
 public:
  TextPlan(std::shared_ptr<const store::Snapshot> snapshot, std::string_view ns, const Query& query)
      : snapshot_(std::move(snapshot)),
        ns_(ns),
        query_(query),
        order_(expr::ResolveScoreOrder(query.sort)) {
    if (query.skip < 0 || query.limit < 0)
      Fail(Code::kBadValue, "skip and limit cannot be negative");
    if (HasHint(query.hint) || !query.sort["$natural"].missing()) {
      Fail(Code::kBadValue, "a query with $text can have no hint and no $natural sort");
    }
    CheckSortOrder(order_);
    if (query.fields != nullptr) fields_ = *query.fields;
    fields_.names.erase(std::string(expr::kScoreField));
  }

  std::optional<bson::View> Next(Operation& op) override {
    if (!Advance(op)) return std::nullopt;
    const bool read = fields_.whole_document || !fields_.names.empty();
    const bson::View document = !read     ? bson::View()
                                : sorter_ ? ReadSorted(op)
                                          : source_->Current(op);
    if (!query_.with_scores) return document;
    return expr::AddScore(document, sorter_ ? sorted_["s"].AsDouble() : source_->score(), scored_);
  }

  int64_t Count(Operation& op) override {
    int64_t count = 0;
    while (Advance(op)) ++count;
    return count;
  }

  size_t Park() override {
    fetched_.reset();
    std::string().swap(scored_);
    return (source_ ? source_->Park() : 0) + (sorter_ ? sorter_->Park() : 0);
  }

  bson::Document Explain(Operation& op, Verbosity verbosity) override {
    const Deadline start = Clock::now();
    const bool runs = verbosity == Verbosity::kExecutionStats;
    while (runs && Next(op)) {
    }
    const Clock::duration elapsed = Clock::now() - start;
    if (!source_) source_.emplace(snapshot_, ns_, query_, stats_);
    return Describe(Explanation{.ns = ns_,
                                .filter = query_.filter->spec(),
                                .sort = query_.sort,
                                .skip = query_.skip,
                                .limit = query_.limit,
                                .source = source_->Describe(op),
                                .stats = runs ? &stats_ : nullptr,
                                .elapsed = elapsed});
  }

  const Stats& stats() const override { return stats_; }
  std::string Summary() const override { return source_ ? source_->Summary() : ""; }

 private:
  bool Advance(Operation& op) {
    if (!source_) source_.emplace(snapshot_, ns_, query_, stats_).YieldFailures();
    if (!order_.empty() && !sorter_) Sort(op);
    if (query_.limit != 0 && stats_.returned == query_.limit) return false;
    for (;; ++skipped_) {
      if (sorter_) {
        const std::optional<bson::View> next = sorter_->Next(op);
        if (!next) return false;
        sorted_ = *next;
        if (const bson::Element failure = Field(sorted_, "f"); !failure.value.missing())
          throw filter::Undecided(bson::record::Get<Error>(failure));
      } else if (!AdvanceUnsorted(op)) {
        return false;
      }
      if (skipped_ == query_.skip) break;
    }
    ++stats_.returned;
    return true;
  }

  // As in failures.h, a failure comes after all matches, unless they are all to be read anyway.
  bool AdvanceUnsorted(Operation& op) {
    const bool defers = query_.limit != 0 || query_.may_stop_early || query_.any_order;
    while (source_->Advance(op, [](double) { return false; })) {
      if (!source_->failure()) return true;
      if (!failure_) failure_ = source_->failure();
      if (!defers) break;
    }
    if (failure_) throw filter::Undecided(*failure_);
    return false;
  }

  // The sorter holds {s: score, d: document or its key}. The best few by score are found in the
  // index alone: no document is read once its score is too low. One on which the filter fails
  // has the error in `f`, which counts only if the reader gets that far.
  void Sort(Operation& op) {
    const int64_t wanted = WantedBy(query_);
    const auto [first, direction] = order_.view().front();
    const bool best_first = first == expr::kScoreField && bson::ExactInteger(direction) == -1;
    const bool score_only = best_first && order_.view().Count() == 1;
    const bool has_score = !order_.view()[expr::kScoreField].missing();
    const bool refetches = score_only || (wanted != 0 && wanted <= kMaxRefetched);
    Sorter& sorter = sorter_.emplace(wanted, query_.sort_options);
    SortKey sort_key(order_, query_.collator);
    const expr::FieldPicker picker(fields_);
    std::string key, item, picked;
    // The bits of a positive double order as it does.
    const auto begin_key = [&](double score) -> std::string& {
      key.clear();
      if (best_first) PutFixed(key, __builtin_bswap64(~std::bit_cast<uint64_t>(score)));
      return key;
    };
    const auto is_too_low = [&](double score) {
      return best_first && sorter.Excludes(begin_key(score));
    };
    while (source_->Advance(op, is_too_low)) {
      const double score = source_->score();
      begin_key(score);
      if (!score_only) {
        const bson::View document = source_->Current(op);
        key += sort_key.Of(has_score ? expr::AddScore(document, score, scored_) : document);
      }
      if (source_->failure()) key += '\0';  // After those that tie with it.
      if (sorter.Excludes(key)) continue;
      item.clear();
      picked.clear();
      bson::Builder builder(std::move(item));
      builder.Add("s", score);
      bson::record::Put(builder, "f", source_->failure());
      refetches && !source_->doc_key().empty()
          ? builder.Add("d", bson::Binary{source_->doc_key()})
          : builder.Add("d", picker.Append(source_->Current(op), picked));
      item = builder.FinishBytes();
      sorter.Add(key, bson::View(item));
    }
  }

  bson::View ReadSorted(Operation& op) {
    const bson::Value held = sorted_["d"];
    if (held.is(bson::Type::kDocument)) return held.AsView();
    if (!fetched_) fetched_.emplace();
    FetchIndexed(*snapshot_->Find(ns_), held.AsBinary(), *fetched_, stats_, op);
    op.Tick(TicksFor(fetched_->document()));
    return fetched_->document();
  }

  // First, so that all that reads it is destroyed before it.
  const std::shared_ptr<const store::Snapshot> snapshot_;
  const std::string ns_;
  const Query query_;
  const bson::Document order_;
  expr::FieldSet fields_{.whole_document = true};  // that are read, besides the score
  Stats stats_;
  int64_t skipped_ = 0;
  std::optional<TextSource> source_;
  std::optional<Sorter> sorter_;
  bson::View sorted_;
  std::optional<Error> failure_;
  std::optional<store::Record> fetched_;
  std::string scored_;
};

}  // namespace

std::unique_ptr<Plan> OpenTextPlan(std::shared_ptr<const store::Snapshot> snapshot,
                                   std::string_view ns, const Query& query) {
  return std::make_unique<Profiled<TextPlan>>(ns, ShapeOf(query), std::move(snapshot), ns, query);
}

}  // namespace underway::query
