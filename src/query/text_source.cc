#include "query/text_source.h"

#include <algorithm>

#include "bson/builder.h"
#include "catalog/change.h"
#include "filter/path.h"
#include "index/spec.h"
#include "index/text_keys.h"
#include "index/text_spec.h"
#include "query/usage.h"

namespace underway::query {
namespace {

using filter::Node;
using filter::Op;

constexpr Code kNoPlan{291};

bool MatchesNothing(const filter::Filter& filter) {
  return filter.root().op == Op::kOr && filter.root().children.empty();
}

bool ReadsOnlySuffix(const Node& node, bson::View key) {
  if (node.has_path()) return index::IsInSuffix(key, filter::SplitPath(node.path).head);
  return node.op != Op::kExpr && std::ranges::all_of(node.children, [key](const Node& child) {
           return ReadsOnlySuffix(child, key);
         });
}

}  // namespace

TextSource::TextSource(std::shared_ptr<const store::Snapshot> snapshot, std::string_view ns,
                       const Query& query, Stats& stats)
    : snapshot_(std::move(snapshot)),
      collection_(snapshot_->Find(ns)),
      query_(query),
      stats_(stats),
      index_(TextMatch::IndexOf(snapshot_->catalog().Find(ns))),
      place_(query.filter->FindText()),
      match_(*query.filter, snapshot_->catalog().Find(ns)),
      without_text_(query.filter->WithText({.op = Op::kOr})) {
  CheckIndexHasAllMatches();
  BindPrefix();
  PlaceConditions();
  // It may be the one that a rebuild has retired.
  for (const store::IndexView& index : collection_->ReadyIndexes()) {
    if (SameDefinitionAndExpiry(index.definition->spec, index_.spec)) ready_ = &index;
  }
  if (ready_ != nullptr) {
    CountIndexUse(*ready_->definition);
    postings_.emplace(*collection_, *ready_, prefixes_, match_.search(), stats_);
    return;
  }
  OpenScan(&match_.filter());
}

void TextSource::OpenScan(const filter::Filter* filter) {
  static const bson::Document natural = bson::Builder().Add("$natural", 1).Finish();
  scan_.emplace(snapshot_, collection_->definition().ns, Query{.filter = filter, .sort = natural});
}

void TextSource::YieldFailures() {
  yields_failures_ = HasExpression(query_.filter->root());
  if (yields_failures_ && scan_) OpenScan(nullptr);
}

void TextSource::CheckIndexHasAllMatches() const {
  const catalog::IndexSpec& spec = index_.spec;
  if (spec.hidden) Fail(kNoPlan, "$text needs the index {}, which is hidden", spec.name);
  if (!spec.partial_filter) return;
  const auto partial = filter::Filter::Parse(*spec.partial_filter);
  for (const Node& wanted : partial.root().conjuncts()) {
    if (std::ranges::none_of(place_.beside.children,
                             [&](const Node& c) { return Implies(c, wanted); })) {
      Fail(kNoPlan, "the text index {} is partial: add its condition to the filter", spec.name);
    }
  }
}

void TextSource::BindPrefix() {
  const text::Search& search = match_.search();
  const size_t terms =
      std::max<size_t>(search.index_terms().size() + search.excluding_terms().size(), 1);
  prefixes_ = {""};
  Room room;
  for (const auto& [path, direction] : index_.spec.key.view()) {
    if (path == index::kTermField) return;
    Intervals values = {Interval::All()};
    for (const Node& node : place_.beside.children) {
      const std::optional<Bounds> bounds =
          BoundsOf(node, {path, filter::SplitPath(path).head}, false, room);
      if (!bounds) continue;
      values = Intersect(values, bounds->intervals);
      if (bounds->exact) settled_.push_back(&node);
    }
    if (!AllPoints(values)) {
      Fail(kNoPlan,
           "$text needs an equality on '{}' in the simple collation, since that field "
           "comes first in the index {}",
           path, index_.spec.name);
    }
    if (prefixes_.size() * values.size() * terms > kMaxTextScans) {
      Fail(Code::kBadValue, "the words of $search times the values of '{}' may be {}", path,
           kMaxTextScans);
    }
    for (const std::string& prefix : std::exchange(prefixes_, {})) {
      for (const Interval& value : values) {
        memory_.Add(prefix.size() + value.begin.key.size());
        std::string& longer = prefixes_.emplace_back(prefix + value.begin.key);
        if (index::IsDescending(direction)) bson::Invert(longer, prefix.size());
      }
    }
  }
}

// With the text, the conditions beside it are enough for the whole filter.
void TextSource::PlaceConditions() {
  needs_document_ = !match_.search().IndexDecides();
  std::ranges::sort(settled_);
  for (const Node& node : place_.beside.children) {
    if (std::ranges::binary_search(settled_, &node)) continue;
    if (ReadsOnlySuffix(node, index_.spec.key)) {
      on_suffix_.push_back(&node);
    } else {
      needs_document_ = true;
    }
  }
}

Query TextSource::OtherBranches() const {
  return {.filter = &without_text_,
          .sort_options = query_.sort_options,
          .any_order = query_.any_order,
          .collator = query_.collator};
}

bool TextSource::Advance(Operation& op, absl::FunctionRef<bool(double)> is_too_low) {
  if (!past_text_) {
    while (postings_ && postings_->Advance(op)) {
      document_.reset();
      score_ = postings_->score();
      if (!is_too_low(score_) && IsYielded([&] { return Passes(op); })) return true;
    }
    while (Scan(op)) {
      score_ = match_.Score(*document_);
      const bool is_tested = !yields_failures_ && MatchesNothing(without_text_);
      if (score_ != 0 && (is_tested || PassesBesideText())) return true;
    }
    past_text_ = true;
    postings_.reset();
    score_ = 0;
    if (MatchesNothing(without_text_)) return false;
    if (yields_failures_) {
      OpenScan(nullptr);
    } else {
      scan_.emplace(snapshot_, collection_->definition().ns, OtherBranches());
    }
  }
  while (Scan(op)) {
    if (match_.search().Matches(*document_) && PassesBesideText()) continue;
    if (!yields_failures_ || IsYielded([&] { return without_text_.Matches(*document_); }))
      return true;
  }
  return false;
}

bool TextSource::IsYielded(absl::FunctionRef<bool()> matches) try {
  failure_.reset();
  return matches();
} catch (const filter::Undecided& error) {
  if (!yields_failures_) throw;
  failure_ = error;
  return true;
}

bool TextSource::PassesBesideText() {
  return IsYielded([&] { return Matches(place_.beside, *document_); });
}

bool TextSource::Passes(Operation& op) {
  const std::string_view suffix = postings_->suffix();
  const auto holds = [&](const Node* node) { return Matches(*node, bson::View(suffix)); };
  if (!suffix.empty() && !std::ranges::all_of(on_suffix_, holds)) return false;
  if (!needs_document_ && (on_suffix_.empty() || !suffix.empty())) return true;
  const bson::View document = Current(op);
  return match_.search().Confirms(document) && Matches(place_.beside, document);
}

bool TextSource::Scan(Operation& op) {
  if (!scan_) return false;
  const Stats before = scan_->stats();
  document_ = scan_->Next(op);
  stats_.keys_examined += scan_->stats().keys_examined - before.keys_examined;
  stats_.documents_examined += scan_->stats().documents_examined - before.documents_examined;
  if (!document_) scan_.reset();
  return document_.has_value();
}

bson::View TextSource::Current(Operation& op) {
  if (!document_) {
    if (!record_) record_.emplace();
    FetchIndexed(*collection_, postings_->doc_key(), *record_, stats_, op);
    document_ = record_->document();
    op.Tick(TicksFor(*document_));
  }
  return *document_;
}

size_t TextSource::Park() {
  document_.reset();
  record_.reset();
  if (postings_) postings_->Park();
  return memory_.bytes() + (scan_ ? scan_->Park() : 0);
}

std::string TextSource::Summary() const {
  return ready_ != nullptr ? "IXSCAN " + index_.spec.name : "COLLSCAN";
}

bson::Document TextSource::Describe(Operation& op) const {
  const catalog::IndexSpec& spec = index_.spec;
  bson::Builder text;
  text.Add("stage", "TEXT_MATCH").Add("indexName", spec.name);
  text.Add("parsedTextQuery", match_.search().Describe().view()).Open("inputStage");
  text.Add("stage", ready_ != nullptr ? "IXSCAN" : "COLLSCAN");
  if (ready_ != nullptr) text.Add("keyPattern", spec.key.view()).Add("indexName", spec.name);
  bson::Document own = text.Close().Finish();
  if (MatchesNothing(without_text_)) return own;
  const bson::Document others = Execution(snapshot_, collection_->definition().ns, OtherBranches())
                                    .Explain(op, Verbosity::kQueryPlanner);
  bson::Builder both;
  both.Add("stage", "OR").OpenArray("inputStages").Push(own.view());
  return both.Push(others.view()["queryPlanner"].AsView()["winningPlan"]).Close().Finish();
}

}  // namespace underway::query
