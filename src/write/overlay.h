// What the leader has logged that some evaluator's snapshot does not show yet. Not thread-safe.
//
// Documents, claims on unique keys and session records share one key space, so one comparison of
// positions finds any conflict.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog.h"

namespace underway::write {

// The value is the document, or empty once it is deleted.
std::string DocumentSlot(catalog::CollectionId collection, std::string_view id_key);
std::string_view IdKeyOfSlot(std::string_view slot);
// The value is the _id key of the last document to take this key. It may have given it up since.
std::string ClaimSlot(catalog::IndexId index, std::string_view key);
// The value is the session record, or empty once it is deleted.
std::string SessionSlot(std::string_view key);

struct Item {
  std::string slot;
  std::string value;
};

// One log entry.
struct Batch {
  Position position = 0;
  catalog::CollectionId collection = 0;
  std::vector<Item> items;
  size_t documents = 0;  // The first items.
  size_t bytes = 0;
};

using Batches = std::vector<std::shared_ptr<const Batch>>;

// The newest value of a slot, which lasts as long as `batch`.
struct Latest {
  std::shared_ptr<const Batch> batch;
  std::string_view value;
};

class Overlay {
 public:
  // In order of position.
  void Add(const std::shared_ptr<const Batch>& batch);
  // Forgets the entries up to `position`.
  void Trim(Position position);

  // Null unless the slot was written after `position`.
  const Latest* FindAfter(std::string_view slot, Position position) const;
  // The collection's entries after `position`, oldest first.
  Batches After(catalog::CollectionId collection, Position position) const;

  size_t bytes() const { return bytes_; }

 private:
  std::deque<std::shared_ptr<const Batch>> batches_;
  absl::flat_hash_map<std::string_view, Latest> slots_;  // Each key borrows from its own batch.
  size_t bytes_ = 0;
};

}  // namespace underway::write
