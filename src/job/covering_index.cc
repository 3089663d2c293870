#include "job/covering_index.h"

namespace underway::job {

std::optional<CoveringIndex> CoveringIndex::Find(const store::CollectionView& collection,
                                                 const Targets& targets) {
  if (targets.new_copy || targets.functions.size() != 1 || !targets.functions[0]) return {};
  const auto is_plain = [](const index::KeyGenerator& index) {
    return !index.sparse() && !index.dotted() && index.partial() == nullptr;
  };
  const index::KeyGenerator& wanted = *targets.functions[0]->generator();
  for (const store::IndexView& index : collection.ReadyIndexes()) {
    if (!is_plain(wanted) || !is_plain(*index.generator) || index.multikey != 0 ||
        collection.ScanUnindexable(index).Valid()) {
      continue;
    }
    CoveringIndex cover;
    cover.collection_ = &collection;
    cover.prefix_ = index.prefix;
    cover.held_ = index.generator->fields();
    cover.ends_.resize(cover.held_.size() + 1);
    for (const index::KeyField& field : wanted.fields()) {
      const auto held = std::ranges::find(cover.held_, field.path, &index::KeyField::path);
      if (held == cover.held_.end()) break;
      cover.picks_.emplace_back(held - cover.held_.begin(), held->descending != field.descending);
    }
    if (cover.picks_.size() < wanted.fields().size()) continue;
    cover.TakeHint({});
    return cover;
  }
  return {};
}

bool CoveringIndex::TakeHint(std::string_view held) {
  constexpr int kKindBits = 3, kKindMask = 7, kMissing = 4;  // As in index/hint.h.
  if (!held.empty() && (held.size() != held_.size() || (held[0] & kKindMask) > kMissing))
    return false;
  const auto byte = [&](const Pick& pick) -> size_t {
    return held.empty() ? pick.from << kKindBits : static_cast<uint8_t>(held[pick.from]);
  };
  held_hint_ = held;
  hint_.clear();
  bool needless = true;
  for (const Pick& pick : picks_) {
    const size_t kind = byte(pick) & kKindMask;
    const size_t order = std::ranges::count_if(picks_, [&](const Pick& other) {
      return kind != kMissing && (byte(other) & kKindMask) != kMissing && byte(other) < byte(pick);
    });
    needless = needless && kind == 0 && order == hint_.size();
    hint_.push_back(static_cast<char>(order << kKindBits | kind));
  }
  if (needless) hint_.clear();
  return true;
}

bson::View CoveringIndex::Rebuild(std::string_view key, std::string_view hint,
                                  std::string_view document_key) {
  if (!index::Rebuild(held_, key, hint, document_)) {
    store::Record record;
    CHECK(collection_->Fetch(document_key, record, store::Access::kBulk));
    document_ = record.bytes();
  }
  return bson::View(document_);
}

}  // namespace underway::job
