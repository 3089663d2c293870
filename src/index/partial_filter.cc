#include "index/partial_filter.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <atomic>
#include <mutex>

#include "base/coding.h"
#include "base/operation.h"
#include "collation/collator.h"
#include "collation/work.h"
#include "index/budget.h"
#include "index/one_pass.h"

namespace underway::index {
namespace {

constexpr size_t kVisitedPerEntryByte = 4;
constexpr size_t kBytesPerField = 8;
// Less is not worth weighing against the limits of a statement.
constexpr size_t kFreeVisitedBytes = 16 << 10;
// With less of either, trying each condition in turn is as quick as one pass for all.
constexpr size_t kOnePassConditions = 4;
constexpr size_t kOnePassVisitedBytes = 4 << 20;
// Parsed, it takes about as much as the rest of its index.
constexpr size_t kAlwaysKeptBytes = 256;
constexpr size_t kLongOperandWork = 256;

std::atomic<size_t> kept_bytes = 0;
thread_local PartialFilter::Together* together = nullptr;

// The sum of `of` over the strings within `value`.
size_t SumStrings(bson::Value value, size_t (*of)(bson::Value)) {
  if (!value.is(bson::Type::kDocument) && !value.is(bson::Type::kArray)) {
    return collation::HasString(value) ? of(value) : 0;
  }
  size_t sum = 0;
  for (const bson::Element& field : value.AsView()) sum += SumStrings(field.value, of);
  return sum;
}

}  // namespace

void PartialFilter::Together::Add(const PartialFilter* filter) {
  // One pass knows only the simple collation.
  if (filter != nullptr && filter->kept_ && filter->collator_ == nullptr)
    roots_.push_back(&filter->kept_->root());
}

void PartialFilter::Together::Begin(bson::View document) {
  if (roots_.size() < kOnePassConditions) return;
  document_ = document.bytes();
  begun_ = true;
  together = this;
}

void PartialFilter::Together::End() { together = nullptr; }

std::optional<bool> PartialFilter::Together::Matches(const filter::Node& root,
                                                     bson::View document) {
  const auto found = std::ranges::find(roots_, &root);
  if (found == roots_.end() || document.bytes().data() != document_.data()) return std::nullopt;
  if (answers_.empty()) {
    Operation unlimited;
    const Operation::Scope scope(unlimited);
    answers_ = MatchesInOnePass(roots_, document);
  }
  return static_cast<bool>(answers_[found - roots_.begin()]);
}

std::shared_ptr<const PartialFilter> PartialFilter::For(bson::View spec,
                                                        const collation::Collator* collator) {
  static std::mutex mutex;
  static absl::flat_hash_map<std::pair<uint64_t, const void*>, std::weak_ptr<const PartialFilter>>
      known;
  static size_t swept_at = 0;
  const std::lock_guard lock(mutex);
  if (known.size() > 2 * swept_at) {
    absl::erase_if(known, [](const auto& item) { return item.second.expired(); });
    swept_at = known.size();
  }
  std::weak_ptr<const PartialFilter>& place = known[{Checksum(spec.bytes()), collator}];
  std::shared_ptr<const PartialFilter> filter = place.lock();
  if (!filter || filter->spec_.bytes() != spec.bytes()) {
    place = filter = std::make_shared<const PartialFilter>(spec, collator);
  }
  return filter;
}

PartialFilter::PartialFilter(bson::View spec, const collation::Collator* collator)
    : spec_(spec), collator_(collator) {
  std::shared_ptr<const filter::Filter> parsed = Parsed();
  conditions_ = CountConditions(parsed->root());
  operands_work_ = SumStrings(spec.AsDocument(), [](bson::Value operand) {
    const size_t work = collation::Work(operand);
    return work > kLongOperandWork ? std::min<size_t>(work, UINT32_MAX) : 0;
  });
  const size_t bytes = spec.bytes().size();
  if (bytes > kAlwaysKeptBytes && (kept_bytes + bytes) * kFilterGrowth > kMaxDefinitionsBytes) {
    fields_.whole_document = true;
    return;
  }
  kept_bytes += bytes;
  kept_ = std::move(parsed);
  kept_->AddFields(fields_);
}

PartialFilter::~PartialFilter() {
  if (kept_) kept_bytes -= spec_.bytes().size();
}

std::shared_ptr<const filter::Filter> PartialFilter::Parsed() const {
  if (kept_) return kept_;
  const collation::Unlimited any_string;
  Operation unlimited;
  const Operation::Scope scope(unlimited);
  return std::make_shared<const filter::Filter>(
      filter::Filter::Parse(spec_, expr::Variables().Collated(collator_)));
}

bool PartialFilter::Matches(bson::View document) const {
  if (together != nullptr && kept_) {
    if (const std::optional<bool> answer = together->Matches(kept_->root(), document))
      return *answer;
  }
  const std::shared_ptr<const filter::Filter> parsed = kept_ ? nullptr : Parsed();
  const filter::Filter& filter = kept_ ? *kept_ : *parsed;
  if (collator_ == nullptr && conditions_ >= kOnePassConditions &&
      conditions_ * document.bytes().size() > kOnePassVisitedBytes &&
      BytesVisited(document) > kOnePassVisitedBytes) {
    return MatchesInOnePass(filter.root(), document);
  }
  Operation unlimited;
  const Operation::Scope scope(unlimited);
  const collation::Unlimited any_string;
  return filter.Matches(document);
}

// Each condition may compare each string of the filter's fields with its operands.
size_t PartialFilter::CollationWork(bson::View document) const {
  if (collator_ == nullptr || !collation::HasString(spec_.view().AsDocument())) return 0;
  size_t work = 0;
  for (const auto& [name, value] : document) {
    if (!fields_.whole_document && !fields_.names.contains(name)) continue;
    const size_t strings = SumStrings(value, [](bson::Value) { return size_t{1}; });
    work += conditions_ * collation::Work(value) + strings * operands_work_;
  }
  return work;
}

size_t PartialFilter::CostOf(bson::View document) const {
  if (conditions_ * document.bytes().size() <= kFreeVisitedBytes) return 0;
  const size_t visited = BytesVisited(document);
  return visited <= kFreeVisitedBytes ? 0 : visited / kVisitedPerEntryByte;
}

// By conditions tried in turn: each looks for its field, and may then visit all that is nested in
// it.
size_t PartialFilter::BytesVisited(bson::View document) const {
  size_t visited = 0;
  for (const auto& [name, value] : document) {
    visited += kBytesPerField + name.size();
    const bool nested = value.is(bson::Type::kArray) || value.is(bson::Type::kDocument);
    if (nested && (fields_.whole_document || fields_.names.contains(name))) {
      visited += value.bytes().size();
    }
  }
  return visited * conditions_;
}

}  // namespace underway::index
