#include "query/id_read_ahead.h"

#include <algorithm>
#include <atomic>

#include "base/pool.h"
#include "base/ranges.h"
#include "store/documents/cached_documents.h"

namespace underway::query {
namespace {

constexpr size_t kLeastDocuments = 1024;
constexpr size_t kDocumentsPerSample = 32;
constexpr size_t kMostBytes = 32 << 20;
constexpr size_t kBudgetBytes = 4 * kMostBytes;
constexpr size_t kReaders = 8;
constexpr size_t kPieces = 4 * kReaders;

std::atomic<size_t> all_held_bytes = 0;

Pool& Readers() {
  static Pool pool("read-ahead", kReaders - 1);
  return pool;
}

}  // namespace

std::optional<bson::View> IdReadAhead::Find(const store::Cursor& ids, Operation& op) {
  const bool forward = direction_ == store::Direction::kForward;
  const auto is_passed = [&](const Item& item) {
    return forward ? item.id() < ids.key() : item.id() > ids.key();
  };
  while (next_ < window_.size() && is_passed(window_[next_])) ++next_;
  if (next_ == window_.size() && asked_ >= kLeastDocuments) Fill(ids.key(), op);
  if (++asked_ % kDocumentsPerSample == 0 &&
      !store::CachedDocuments(collection_).Has(std::string(ids.value()).append(ids.key()))) {
    uncached_ += kDocumentsPerSample;
  }
  if (next_ == window_.size() || window_[next_].id() != ids.key() ||
      window_[next_].document.empty()) {
    return std::nullopt;
  }
  return bson::View(window_[next_].document);
}

void IdReadAhead::Clear() {
  window_ = std::vector<Item>();
  buffers_.clear();
  next_ = 0;
  all_held_bytes -= std::exchange(held_bytes_, 0);
}

void IdReadAhead::Fill(std::string_view first_id, Operation& op) {
  const size_t wanted = 2 * std::exchange(asked_, 0);
  const bool cached = 4 * std::exchange(uncached_, 0) < wanted;
  Clear();
  if (cached || op.is_inline()) return;

  // With some to spare for pieces whose documents are larger than most.
  const auto document_bytes =
      static_cast<size_t>(collection_.bytes() / collection_.count() * 5 / 4);
  const size_t most_bytes = std::min(kMostBytes, wanted * (document_bytes + 2 * sizeof(Item)));
  held_bytes_ = most_bytes;
  all_held_bytes += held_bytes_;
  if (all_held_bytes > kBudgetBytes) return Clear();
  const store::KeyRange ahead = direction_ == store::Direction::kForward
                                    ? store::KeyRange{std::string(first_id), ""}
                                    : store::KeyRange{"", Successor(first_id)};
  size_t bytes = 0;
  for (store::Cursor ids = collection_.ScanIds(ahead, direction_); ids.Valid(); ids.Next()) {
    bytes += document_bytes + sizeof(Item) + ids.key().size() + ids.value().size();
    if (bytes > most_bytes) break;
    window_.push_back({std::string(ids.value()).append(ids.key()), ids.value().size()});
  }

  std::vector<Item*> sorted;
  sorted.reserve(window_.size());
  for (Item& item : window_) sorted.push_back(&item);
  std::ranges::sort(sorted, {}, [](const Item* item) { return std::string_view(item->key); });
  buffers_.resize(kPieces);
  Readers().ParallelFor(kPieces, [&](size_t piece) {
    const size_t first = sorted.size() * piece / kPieces,
                 end = sorted.size() * (piece + 1) / kPieces;
    if (first == end) return;
    buffers_[piece].reserve((end - first) * document_bytes);
    Read(std::span(sorted).subspan(first, end - first), buffers_[piece]);
  });
  op.Check();
}

void IdReadAhead::Read(std::span<Item* const> items, std::string& buffer) const {
  store::Cursor documents =
      collection_.ScanDocuments({items.front()->key, Successor(items.back()->key)},
                                store::Direction::kForward, store::Access::kSparse);
  for (Item* item : items) {
    if (documents.Valid() && documents.key() < item->key) documents.Next();
    if (documents.Valid() && documents.key() < item->key) documents.Seek(item->key);
    if (!documents.Valid()) return;
    const std::string_view value = documents.value();
    if (documents.key() != item->key || value.size() > buffer.capacity() - buffer.size()) continue;
    item->document = {buffer.data() + buffer.size(), value.size()};
    buffer.append(value);
  }
}

}  // namespace underway::query
