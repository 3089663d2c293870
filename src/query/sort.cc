#include "query/sort.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/coding.h"
#include "base/error.h"
#include "bson/fields.h"
#include "expr/path.h"
#include "expr/text_score.h"
#include "filter/path.h"
#include "index/spec.h"
#include "query/spill.h"

namespace underway::query {
namespace {

// A top-k sort trims itself once it holds twice its limit and this many more.
constexpr size_t kTrimSlack = 16;
constexpr size_t kPrefetchedItems = 8;

bson::View Checked(bson::View order) {
  CheckSortOrder(order);
  return order;
}

}  // namespace

void CheckSortOrder(bson::View order) {
  size_t count = 0;
  for (const auto& [path, direction] : order) {
    if (++count > index::kMaxFields) {
      Fail(Code::kBadValue, "a sort may have at most {} fields", index::kMaxFields);
    }
    if (expr::IsScore(direction)) expr::FailWithoutScores();
    const int64_t sign = bson::ExactInteger(direction).value_or(0);
    if (sign != 1 && sign != -1) {
      Fail(Code{direction.IsNumber() ? 15975 : 15974},
           "$sort key ordering must be 1 (for ascending) or -1 (for descending)");
    }
    for (std::optional<std::string_view> rest = path; rest;) {
      const auto [part, more] = filter::SplitPath(*rest);
      if (part.empty() || (part.starts_with('$') && !expr::IsReferenceField(part))) {
        Fail(Code{part.empty() ? 15998 : 16410},
             "cannot sort by '{}': a field name must not be empty or begin with '$'", path);
      }
      rest = more;
    }
  }
}

SortKey::SortKey(bson::View order, const collation::Collator* collator)
    : generator_(Checked(order), collator) {}

std::string_view SortKey::Of(bson::View document) {
  generator_.Generate(document, keys_, {.op = Operation::Current()});
  if (keys_.unindexable() == index::Unindexable::kParallelArrays) {
    Fail(Code::kBadValue, "cannot sort with keys that are parallel arrays");
  }
  if (keys_.empty()) throw index::UnindexableError(keys_.unindexable(), "of the sort");
  return keys_[0];
}

Sorter::Sorter(int64_t limit, SortOptions options)
    : limit_(std::max<int64_t>(limit, 0)), options_(options) {}

Sorter::~Sorter() = default;

std::string_view Sorter::KeyOf(const Item& item) const {
  return {bytes_.data() + item.offset, item.key_size};
}

std::string_view Sorter::DocumentOf(const Item& item) const {
  const char* document = bytes_.data() + item.offset + item.key_size;
  return {document, Load<uint32_t>(document)};
}

size_t Sorter::MemoryBytes() const { return bytes_.size() + items_.size() * sizeof(Item); }

size_t Sorter::Park() { return MemoryBytes() + (spill_ != nullptr ? spill_->MemoryBytes() : 0); }

void Sorter::Add(std::string_view key, bson::View document) {
  CHECK(!reading_ && bytes_.size() <= UINT32_MAX);
  if (Excludes(key)) return;
  memory_.Set(MemoryBytes() + key.size() + document.bytes().size());
  items_.push_back({static_cast<uint32_t>(bytes_.size()), static_cast<uint32_t>(key.size())});
  bytes_.append(key).append(document.bytes());
  const bool full = MemoryBytes() > options_.memory_bytes;
  if (limit_ != 0 && items_.size() > limit_ &&
      (full || items_.size() - limit_ > limit_ + kTrimSlack)) {
    KeepLeast();
  }
  // Unless trimming freed a fair share, it would soon have to be done again.
  if ((full && MemoryBytes() > options_.memory_bytes / 8 * 7) ||
      (memory_.ShouldShrink() && !options_.spill_directory.empty())) {
    SpillItems();
  }
}

// Among equal keys, offsets keep the order of arrival. Heads decide most comparisons, since reading
// a key misses the processor's cache.
void Sorter::SortItems() {
  if (items_.empty()) return;
  std::string_view shared = KeyOf(items_.front());
  for (const Item& item : items_) {
    shared = {shared.begin(), std::ranges::mismatch(shared, KeyOf(item)).in1};
  }
  for (Item& item : items_) {
    char padded[sizeof item.head] = {};
    KeyOf(item).copy(padded, sizeof padded, shared.size());
    item.head = LoadBigEndian64(padded);
  }
  std::ranges::sort(items_, [&](const Item& a, const Item& b) {
    if (a.head != b.head) return a.head < b.head;
    if (std::max(a.key_size, b.key_size) <= shared.size() + sizeof a.head) {
      return std::pair(a.key_size, a.offset) < std::pair(b.key_size, b.offset);
    }
    const int order = KeyOf(a).compare(KeyOf(b));
    return order != 0 ? order < 0 : a.offset < b.offset;
  });
}

void Sorter::KeepLeast() {
  SortItems();
  items_.resize(limit_);
  cutoff_ = KeyOf(items_.back());
  std::ranges::sort(items_, {}, &Item::offset);
  size_t end = 0;
  for (Item& item : items_) {
    const size_t size = item.key_size + DocumentOf(item).size();
    std::memmove(bytes_.data() + end, bytes_.data() + item.offset, size);
    item.offset = static_cast<uint32_t>(std::exchange(end, end + size));
  }
  bytes_.resize(end);
}

void Sorter::SpillItems() {
  if (options_.spill_directory.empty()) {
    Fail(Code::kQueryExceededMemoryLimitNoDiskUseAllowed,
         "Sort exceeded memory limit of {} bytes, but did not opt in to external sorting",
         options_.memory_bytes);
  }
  if (spill_ == nullptr) spill_ = std::make_unique<Spill>(options_.spill_directory);
  SortItems();
  for (const Item& item : items_) spill_->Add(KeyOf(item), DocumentOf(item));
  spill_->EndRun();
  FreeItems();
}

void Sorter::FreeItems() {
  std::vector<Item>().swap(items_);
  std::string().swap(bytes_);
  memory_.Set(0);
}

std::optional<bson::View> Sorter::Next(Operation& op) {
  if (!std::exchange(reading_, true)) {
    spill_ == nullptr ? SortItems() : SpillItems();
  }
  std::optional<bson::View> next;
  if (limit_ != 0 && returned_ == limit_) return End();
  op.Tick();
  if (spill_ != nullptr) {
    next = spill_->Next();
  } else if (returned_ < items_.size()) {
    next = bson::View(DocumentOf(items_[returned_]));
    const Item& later = items_[std::min(returned_ + kPrefetchedItems, items_.size() - 1)];
    __builtin_prefetch(KeyOf(later).end());
  }
  if (!next) return End();
  ++returned_;
  return next;
}

std::nullopt_t Sorter::End() {
  FreeItems();
  spill_.reset();
  return std::nullopt;
}

}  // namespace underway::query
