#include "write/overlay.h"

#include <algorithm>

#include "base/coding.h"

namespace underway::write {
namespace {

std::string Slot(char tag, uint64_t id, std::string_view key) {
  std::string slot(1, tag);
  PutVarint(slot, id);
  return slot.append(key);
}

}  // namespace

std::string DocumentSlot(catalog::CollectionId collection, std::string_view id_key) {
  return Slot('d', collection, id_key);
}

std::string_view IdKeyOfSlot(std::string_view slot) {
  Reader reader(slot.substr(1));
  reader.Varint();
  return reader.rest();
}

std::string ClaimSlot(catalog::IndexId index, std::string_view key) {
  return Slot('u', index, key);
}

std::string SessionSlot(std::string_view key) { return Slot('s', 0, key); }

void Overlay::Add(const std::shared_ptr<const Batch>& batch) {
  for (const Item& item : batch->items) {
    slots_.erase(item.slot);
    slots_.emplace(item.slot, Latest{batch, item.value});
  }
  bytes_ += batch->bytes;
  batches_.push_back(batch);
}

void Overlay::Trim(Position position) {
  for (; !batches_.empty() && batches_.front()->position <= position; batches_.pop_front()) {
    const auto& batch = batches_.front();
    for (const Item& item : batch->items) {
      const auto found = slots_.find(item.slot);
      if (found != slots_.end() && found->second.batch == batch) slots_.erase(found);
    }
    bytes_ -= batch->bytes;
  }
}

const Latest* Overlay::FindAfter(std::string_view slot, Position position) const {
  const auto found = slots_.find(slot);
  return found != slots_.end() && found->second.batch->position > position ? &found->second
                                                                           : nullptr;
}

Batches Overlay::After(catalog::CollectionId collection, Position position) const {
  Batches after;
  std::copy_if(std::ranges::upper_bound(batches_, position, {}, &Batch::position), batches_.end(),
               std::back_inserter(after),
               [&](const auto& b) { return b->collection == collection; });
  return after;
}

}  // namespace underway::write
