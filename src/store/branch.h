// A snapshot with changes on top that only its owner sees: a transaction's own writes.
//
// Invariant: it writes nothing to the store, and a view never changes once it is handed out.
// Not thread-safe, though its views are.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "store/snapshot.h"

namespace underway::store {

class Branch {
 public:
  // It needs one of the two. `before` is the document as view() shows it.
  struct Change {
    std::string_view id_key;
    std::optional<bson::View> before;
    std::optional<bson::View> after;
  };

  explicit Branch(std::shared_ptr<const Snapshot> base);

  const std::shared_ptr<const Snapshot>& view() const { return view_; }
  // The memory of its changes.
  size_t bytes() const;

  // Shows a collection that got its name after the base, as empty. view() must not have `id` yet.
  void AddCollection(const CollectionView& later, catalog::CollectionId id);
  // At most one change for each document. If it throws, the branch is of no further use.
  void Write(catalog::CollectionId collection, std::span<const Change> changes);

 private:
  void Unshare();
  void Publish(std::shared_ptr<const Schema> schema, TotalsMap totals);

  std::shared_ptr<const Snapshot> base_;
  std::shared_ptr<Layer> layer_;
  std::shared_ptr<const Snapshot> view_;
  uint32_t unused_prefix_ = uint32_t{1} << 31;  // No store holds anything from here on.
};

}  // namespace underway::store
