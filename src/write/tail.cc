#include "write/tail.h"

#include <algorithm>

#include "base/coding.h"
#include "base/joined.h"

namespace underway::write {
namespace {

constexpr char kDocumentTag = 'd';

std::string Slot(char tag, uint64_t id, std::string_view key) {
  char start[1 + kMaxVarintBytes] = {tag};
  const std::string_view head(start, WriteVarint(start + 1, id));
  return Joined(head, key);
}

bool VisitDocument(std::string_view slot, std::string_view value, const Batch::Visit& visit) {
  if (!IsDocumentSlot(slot)) return false;
  Reader reader(slot.substr(1));
  reader.Varint();
  return visit(reader.rest(), value.empty() ? std::nullopt : std::optional(bson::View(value)));
}

}  // namespace

std::string DocumentSlot(catalog::CollectionId collection, std::string_view id_key) {
  return Slot(kDocumentTag, collection, id_key);
}

bool IsDocumentSlot(std::string_view slot) { return slot.front() == kDocumentTag; }

std::string ClaimSlot(catalog::IndexId index, std::string_view key) {
  return Slot('u', index, key);
}

std::string SessionSlot(std::string_view key) { return Slot('s', 0, key); }

std::optional<std::string_view> SessionKeyOf(std::string_view slot) {
  const std::string prefix = SessionSlot("");
  return slot.starts_with(prefix) ? std::optional(slot.substr(prefix.size())) : std::nullopt;
}

bool Batch::AnySlot(const std::function<bool(std::string_view slot)>& visit) const {
  return std::ranges::any_of(items, visit, &Item::slot) ||
         (piece_items && std::ranges::any_of(*piece_items, visit, &PieceItems::value_type::first));
}

bool Batch::AnyDocument(const Visit& visit) const {
  const auto own = [&](const Item& item) { return VisitDocument(item.slot, item.value, visit); };
  const auto ahead = [&](const auto& item) {
    return VisitDocument(item.first, item.second.first, visit);
  };
  return std::ranges::any_of(items, own) ||
         (piece_items && std::ranges::any_of(*piece_items, ahead));
}

void Tail::Add(const std::shared_ptr<const Batch>& batch) {
  history_.Add(*batch);
  for (const Item& item : batch->items) {
    Cell& cell = cells_[CellOf(item.slot)];
    item.older = {cell.position, cell.item};
    for (Item::Link* link = &item.older; link->position > forgotten_; link = &link->item->older) {
      if (link->item->slot != item.slot) continue;
      *link = link->item->older;
      break;
    }
    cell.item = &item;
    cell.position.store(batch->position, std::memory_order_release);
  }
  if (batch->piece_items) {
    with_pieces_.push_back(batch);
    last_with_pieces_ = batch->position;
  }
  bytes_ += batch->bytes;
  batches_.push_back(batch);
}

void Tail::Trim(Position position, size_t most, Batches& forgotten) {
  for (; most > 0 && !batches_.empty() && batches_.front()->position <= position; --most) {
    const auto& batch = forgotten.emplace_back(std::move(batches_.front()));
    batches_.pop_front();
    forgotten_ = batch->position;
    if (batch->piece_items) with_pieces_.erase(with_pieces_.begin());
    bytes_ -= batch->bytes;
  }
}

void Tail::Clear() {
  history_.Clear();
  batches_ = {};
  with_pieces_ = {};
  bytes_ = 0;
  forgotten_ = 0;
  for (Cell& cell : cells_) cell.position.store(0, std::memory_order_relaxed);
  last_with_pieces_ = 0;
}

size_t Tail::CellOf(std::string_view slot) { return Checksum(slot) % kCells; }

bool Tail::MayHoldAfter(std::string_view slot, Position position) const {
  return cells_[CellOf(slot)].position > position || last_with_pieces_ > position;
}

Latest Tail::FindAfter(std::string_view slot, Position position) const {
  const Cell& cell = cells_[CellOf(slot)];
  const Position oldest = std::max(position, forgotten_);
  Item::Link link{cell.position, cell.item};
  while (link.position > oldest && link.item->slot != slot) link = link.item->older;
  const Position since = std::max(link.position, oldest);
  for (auto batch = with_pieces_.rbegin();
       batch != with_pieces_.rend() && (*batch)->position > since; ++batch) {
    const PieceItems& piece_items = *(*batch)->piece_items;
    const auto item = piece_items.find(absl::string_view(slot.data(), slot.size()));
    if (item != piece_items.end()) return {*batch, item->second.first};
  }
  if (link.position <= oldest) return {};
  return {*std::ranges::lower_bound(batches_, link.position, {}, &Batch::position),
          link.item->value};
}

Batches Tail::After(catalog::CollectionId collection, Position position) const {
  Batches after;
  std::copy_if(std::ranges::upper_bound(batches_, position, {}, &Batch::position), batches_.end(),
               std::back_inserter(after),
               [&](const auto& b) { return b->collection == collection; });
  return after;
}

}  // namespace underway::write
