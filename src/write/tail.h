// What the leader has logged that some evaluator's snapshot does not show yet. Not thread-safe,
// but for MayHoldAfter and Prefetch.
//
// Documents, claims on unique keys and session records share one key space, so one comparison of
// positions finds any conflict.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog.h"
#include "write/transactions/history.h"

namespace underway::write {

// The value is the document, or empty once it is deleted.
std::string DocumentSlot(catalog::CollectionId collection, std::string_view id_key);
bool IsDocumentSlot(std::string_view slot);
// The value is the _id key of the last document to take this key. It may have given it up since.
std::string ClaimSlot(catalog::IndexId index, std::string_view key);
// The value is the session record, or empty once it is deleted.
std::string SessionSlot(std::string_view key);
// Nothing for a slot of another kind.
std::optional<std::string_view> SessionKeyOf(std::string_view slot);

struct Item {
  // Leads to an item only while the tail holds the entry at `position`.
  struct Link {
    Position position = 0;
    const Item* item = nullptr;
  };

  std::string slot;
  std::string value;
  mutable Link older;  // The tail's own.
};

// About what an item takes besides its value.
inline constexpr size_t kItemOverheadBytes = 160;

// What went ahead of an entry: from slot to value, and a document's number among the pieces'
// writes.
using PieceItems = absl::flat_hash_map<std::string, std::pair<std::string, uint64_t>>;

// One log entry.
struct Batch {
  using Visit = std::function<bool(std::string_view id_key, std::optional<bson::View> document)>;
  // Whether `visit` returns true for any document that it changes. One that is deleted is absent.
  bool AnyDocument(const Visit& visit) const;
  bool AnySlot(const std::function<bool(std::string_view slot)>& visit) const;
  size_t piece_item_count() const { return piece_items ? piece_items->size() : 0; }

  Position position = 0;
  catalog::CollectionId collection = 0;
  std::vector<Item> items;
  std::shared_ptr<const PieceItems>
      piece_items;  // More items, in slots of their own. Usually null.
  size_t bytes = 0;
};

using Batches = std::vector<std::shared_ptr<const Batch>>;

// The newest value of a slot, which lasts as long as `batch`.
struct Latest {
  std::shared_ptr<const Batch> batch;
  std::string_view value;
};

class Tail {
 public:
  // In order of position.
  void Add(const std::shared_ptr<const Batch>& batch);
  // Moves the oldest entries up to `position` to `forgotten`, but no more than `most`.
  void Trim(Position position, size_t most, Batches& forgotten);
  void Clear();

  // False if FindAfter would find nothing, as it mostly does. It may run beside any other call.
  bool MayHoldAfter(std::string_view slot, Position position) const;
  void Prefetch(std::string_view slot) const { __builtin_prefetch(&cells_[CellOf(slot)], 1); }
  // Without a batch unless the slot was written after `position`.
  Latest FindAfter(std::string_view slot, Position position) const;
  // The collection's entries after `position`, oldest first.
  Batches After(catalog::CollectionId collection, Position position) const;

  size_t bytes() const { return bytes_; }
  // It outlasts Trim, and may be used beside any other call.
  History& history() { return history_; }

 private:
  // Chains the newest item of each slot that hashes to it, newest first. A chain ends at the first
  // forgotten position, so forgetting an entry touches none of its items.
  struct Cell {
    std::atomic<Position> position;
    const Item* item = nullptr;
  };

  static constexpr size_t kCells = 1 << 16;
  static size_t CellOf(std::string_view slot);

  std::vector<Cell> cells_{kCells};
  alignas(64) std::deque<std::shared_ptr<const Batch>> batches_;
  Batches with_pieces_;  // Searched where they are: indexing them would hold up other writers.
  History history_;
  Position forgotten_ = 0;
  size_t bytes_ = 0;
  alignas(64) std::atomic<Position> last_with_pieces_;  // The last entry that had any.
};

}  // namespace underway::write
