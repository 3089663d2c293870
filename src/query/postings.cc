#include "query/postings.h"

#include <algorithm>

#include "index/text_keys.h"

namespace underway::query {
namespace {

constexpr size_t kScanBytes = 16 << 10;  // With the blocks that it pins.
constexpr int64_t kSeekTicks = 4;
constexpr int kStepsBeforeSeek = 16;

}  // namespace

bool Postings::Later(const Head& a, const Head& b) {
  const size_t shared = SharedPrefix(a.doc_key, b.doc_key);
  return shared == a.doc_key.size() ? a.scan > b.scan : IsBefore(b.doc_key, a.doc_key, shared);
}

// Each scan begins after the current document.
void Postings::Open(std::span<const std::string> terms, std::vector<store::Cursor>& scans,
                    Operation& op) {
  for (const std::string& term : terms) {
    for (const std::string& prefix : prefixes_) {
      op.Tick(kSeekTicks);
      memory_.Add(kScanBytes + 4 * (prefix.size() + term.size() + doc_key_.size()));
      auto range = store::KeyRange::Within(prefix + bson::Key(bson::OwnedValue::String(term)));
      range.begin.append(doc_key()).push_back('\0');
      store::Cursor scan = collection_.ScanIndex(index_, range);
      if (scan.Valid()) scans.push_back(std::move(scan));
    }
  }
}

bool Postings::Advance(Operation& op) {
  if (!std::exchange(open_, true)) {
    Open(search_.index_terms(), wanted_, op);
    if (!wanted_.empty()) Open(search_.excluding_terms(), excluding_, op);
    for (size_t i = 0; i < wanted_.size(); ++i) heap_.push_back({wanted_[i].doc_key(), i});
    std::ranges::make_heap(heap_, Later);
  }
  while (!heap_.empty()) {
    TakeDocument(op);
    if (!IsExcluded(op)) return true;
  }
  return false;
}

void Postings::TakeDocument(Operation& op) {
  doc_key_.assign(heap_.front().doc_key);
  score_ = 0;
  do {
    op.Tick();
    ++stats_.keys_examined;
    std::ranges::pop_heap(heap_, Later);
    store::Cursor& scan = wanted_[heap_.back().scan];
    const auto hint = index::TextHint::Decode(scan.hint());
    score_ += hint.score;
    suffix_.assign(hint.suffix);
    scan.Next();
    if (scan.Valid()) {
      heap_.back().doc_key = scan.doc_key();
      std::ranges::push_heap(heap_, Later);
    } else {
      heap_.pop_back();
    }
  } while (!heap_.empty() && SameBytes(heap_.front().doc_key, doc_key()));
}

bool Postings::IsExcluded(Operation& op) {
  for (store::Cursor& scan : excluding_) {
    op.Tick();
    for (int steps = 0; scan.Valid() && scan.doc_key() < doc_key(); ++steps) {
      ++stats_.keys_examined;
      steps < kStepsBeforeSeek ? scan.Next()
                               : scan.Seek(std::string(scan.index_key()).append(doc_key()));
    }
    if (scan.Valid() && SameBytes(scan.doc_key(), doc_key())) return true;
  }
  return false;
}

void Postings::Park() {
  open_ = false;
  heap_.clear();
  wanted_.clear();
  excluding_.clear();
  memory_.Set(0);
}

}  // namespace underway::query
