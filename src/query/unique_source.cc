#include "query/unique_source.h"

#include <algorithm>

#include "bson/key.h"
#include "store/indexes/unique_keys.h"

namespace underway::query {
namespace {

// Fewer keys are not worth a try at stepping from one to the next.
constexpr size_t kLeastKeysToStep = 8;
constexpr int kStepsPerLookup = 6;

class UniqueKeys : public Source {
 public:
  UniqueKeys(const Candidate& candidate, SharedState& shared)
      : candidate_(candidate),
        shared_(shared),
        listed_(std::ranges::max_element(candidate.bounds, {}, &Intervals::size) -
                candidate.bounds.begin()),
        count_(candidate.bounds[listed_].size()) {}

  bool Advance(Operation& op) override {
    while (done_ < count_ && !shared_.Pauses()) {
      op.Tick();
      MakeKey();
      const bool found = Find(op);
      ++done_;
      if (!found) continue;
      ++shared_.stats.keys_examined;
      op.Tick(TicksFor(record_.document()));
      if (candidate_.exact || shared_.Matches(record_.document())) return true;
    }
    return false;
  }

  bson::View Current(Operation&) override { return record_.document(); }
  Entry CurrentEntry(Operation&) override { return {record_.document(), doc_key_}; }

  size_t Park() override {
    cursor_.reset();
    return 0;
  }

 private:
  bool forward() const { return candidate_.direction == store::Direction::kForward; }

  // The next in the index's order.
  void MakeKey() {
    key_.clear();
    for (size_t i = 0; i < candidate_.bounds.size(); ++i) {
      const bool descending = candidate_.table.fields()[i].descending;
      const size_t point = i != listed_ ? 0 : descending != forward() ? done_ : count_ - 1 - done_;
      std::string part = candidate_.bounds[i][point].begin.key;
      if (descending) bson::Invert(part);
      key_ += part;
    }
  }

  // A cursor goes along for as long as each key is a few steps from the last.
  bool Find(Operation& op) {
    const store::CollectionView& collection = *shared_.collection;
    const store::IndexView& index = *candidate_.table.index();
    if (done_ == 0 && forward() && count_ >= kLeastKeysToStep) {
      cursor_ = collection.ScanIndex(index, {.begin = key_});
    }
    for (int steps = 0; cursor_ && cursor_->Valid() && cursor_->key() < key_; ++steps) {
      steps < kStepsPerLookup ? cursor_->Next() : cursor_.reset();
    }
    if (!cursor_) {
      const bool found = (!missed_ || store::MayHoldKey(collection.snapshot(), index, key_)) &&
                         store::FindByUniqueKey(collection, index, key_, record_, doc_key_);
      missed_ = !found;
      shared_.stats.documents_examined += int{found};
      return found;
    }
    if (!cursor_->Valid() || cursor_->index_key() != key_) return false;
    FetchIndexed(collection, doc_key_.assign(cursor_->doc_key()), record_, shared_.stats, op);
    return true;
  }

  const Candidate& candidate_;
  SharedState& shared_;
  const size_t listed_;  // The one field that may have several values.
  const size_t count_;
  size_t done_ = 0;
  bool missed_ = false;  // The last lookup.
  std::string key_;
  std::string doc_key_;
  std::optional<store::Cursor> cursor_;
  store::Record record_;
};

}  // namespace

// It reads every document, so it is no gain where the entries would spare that.
bool ListsUniqueKeys(const Candidate& candidate, const store::CollectionView& collection) {
  const store::IndexView* const index = candidate.table.index();
  return index != nullptr && store::CanFindByUniqueKey(collection, *index) &&
         !candidate.table.any_multikey() && candidate.only_points() &&
         std::ranges::none_of(candidate.bounds, &Intervals::empty) &&
         std::ranges::count_if(candidate.bounds, OnePoint) + 1 >= std::ssize(candidate.bounds) &&
         candidate.merged_fields == 0 && candidate.distinct_fields == 0 &&
         !candidate.covers_output && (candidate.exact || !candidate.covers_filter);
}

std::unique_ptr<Source> OpenUniqueKeys(const Candidate& candidate, SharedState& shared) {
  return std::make_unique<UniqueKeys>(candidate, shared);
}

}  // namespace underway::query
