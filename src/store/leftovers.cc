#include "store/leftovers.h"

#include <algorithm>

#include "base/coding.h"
#include "store/batch.h"
#include "store/database.h"
#include "store/rocks.h"
#include "store/schema.h"
#include "store/step.h"

namespace underway::store {
namespace {

constexpr size_t kSliceBytes = 1 << 20;

// Leaves the reader at the document.
Leftover Decode(Reader& reader) {
  Leftover leftover{.collection = static_cast<catalog::CollectionId>(reader.Varint())};
  leftover.id_key = reader.Bytes();
  leftover.places.resize(reader.Varint());
  for (Leftover::Place& place : leftover.places) {
    place.index = {Family::kIndexes, static_cast<uint32_t>(reader.Varint())};
    place.doc_key = reader.Bytes();
  }
  return leftover;
}

}  // namespace

std::string Leftover::Key() const {
  return fmt::format("{}{}/{}", records::kLeftoverBase, collection, id_key);
}

std::string Leftover::Value(bson::View document) const {
  std::string value;
  PutVarint(value, collection);
  PutBytes(value, id_key);
  PutVarint(value, places.size());
  for (const Place& place : places) {
    PutVarint(value, place.index.id);
    PutBytes(value, place.doc_key);
  }
  return value.append(document.bytes());
}

Leftovers LoadLeftovers(const Database& database, const Leftovers& earlier) {
  const std::unique_ptr<rocksdb::Iterator> record(
      database.db().NewIterator(BaseReadOptions(), database.handle(Family::kMeta)));
  Leftovers leftovers;
  for (record->Seek(records::kLeftoverBase);
       record->Valid() && record->key().starts_with(records::kLeftoverBase); record->Next()) {
    const auto known = std::ranges::find(earlier, record->key().ToStringView(), &Leftover::Key);
    Reader reader(record->value().ToStringView());
    leftovers.push_back(known != earlier.end() ? *known
                                               : std::make_shared<Leftover>(Decode(reader)));
  }
  Require(record->status(), "read the store's records");
  return leftovers;
}

const Leftovers& LeftoversOf(const Snapshot& snapshot) {
  return Batch::SchemaOf(snapshot).leftovers;
}

bool LeftoverRemover::RemoveSome(Step& step) {
  const Leftovers& all = LeftoversOf(step.before());
  if (all.empty()) return false;
  if (std::ranges::find(all, leftover_) == all.end()) {
    leftover_ = all.front();
    const Cursor record(step.before(), Family::kMeta, leftover_->Key(), {}, Direction::kForward,
                        Access::kBulk);
    Reader reader(record.value());
    Decode(reader);
    document_ = reader.rest();
    place_ = removed_ = 0;
  }
  const CollectionView* collection = step.before().FindCollection(leftover_->collection);
  if (collection == nullptr || place_ == leftover_->places.size()) {
    step.batch().SetLeftover(*leftover_, std::nullopt);
    *this = {};
    return true;
  }
  const Leftover::Place& place = leftover_->places[place_];
  const BoundTarget* index = collection->FindTarget(place.index);
  if (index != nullptr && removed_ == 0) {
    DocumentKey key;
    key.Assign(place.doc_key, 0);
    index->function->Generate(bson::View(document_), key, entries_);
  }
  for (size_t bytes = 0; index != nullptr && removed_ < entries_.size(); ++removed_) {
    if (bytes >= kSliceBytes) return true;
    const std::string_view key = entries_[removed_].key;
    step.batch().Route(*index, key, std::nullopt);
    bytes += key.size() + kEntryOverheadBytes;
  }
  ++place_;
  removed_ = 0;
  return true;
}

}  // namespace underway::store
