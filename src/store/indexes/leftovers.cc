#include "store/indexes/leftovers.h"

#include <algorithm>
#include <ranges>

#include "base/coding.h"
#include "base/operation.h"
#include "store/batch.h"
#include "store/database.h"
#include "store/rocks.h"
#include "store/schema.h"
#include "store/step.h"
#include "store/store.h"

namespace underway::store {
namespace {

constexpr size_t kSliceBytes = 1 << 20;
constexpr size_t kScannedBytes = 256 << 10;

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

// Empty if there is none.
std::string PresentDocument(const Snapshot& snapshot, const Leftover& leftover) {
  Record record;
  const bool found =
      snapshot.FindCollection(leftover.collection)->FindById(leftover.id_key, record);
  return std::string(found ? record.bytes() : "");
}

}  // namespace

Leftover NewLeftover(const CollectionView& collection, std::string_view id_key,
                     std::vector<Leftover::Place> places) {
  const catalog::CollectionId id = collection.definition().id;
  std::string key = fmt::format("{}{}/{}", records::kLeftoverBase, id, id_key);
  while (std::ranges::count(LeftoversOf(collection.snapshot()), key, &Leftover::key) > 0)
    key += '+';
  return {id, std::string(id_key), std::move(places), std::move(key)};
}

LiveEntries::LiveEntries(const Snapshot& snapshot, const Leftover& leftover, Prefix index)
    : document_(PresentDocument(snapshot, leftover)) {
  const CollectionView* collection = snapshot.FindOwner(index);
  if (collection == nullptr || document_.empty()) return;
  if (Operation* const op = Operation::Current()) op->Tick(std::ssize(document_) / 64);
  const BoundTarget& bound = *collection->FindTarget(index);
  const Layout& layout = collection->layout();
  DocumentKey key;
  key.Assign(bound.live ? layout.live : *layout.next, bson::View(document_));
  bound.function->Generate(bson::View(document_), key, entries_);
}

bool LiveEntries::Contains(std::string_view entry_key) const {
  return std::ranges::binary_search(std::views::iota(size_t{0}, entries_.size()), entry_key, {},
                                    [this](size_t i) { return entries_[i].key; });
}

bool LiveEntries::HoldIn(const Snapshot& snapshot, const Leftover& leftover) const {
  return PresentDocument(snapshot, leftover) == document_;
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
    const auto known = std::ranges::find(earlier, record->key().ToStringView(), &Leftover::key);
    Reader reader(record->value().ToStringView());
    Leftover leftover = Decode(reader);
    leftover.key = record->key().ToString();
    leftovers.push_back(known != earlier.end() ? *known
                                               : std::make_shared<Leftover>(std::move(leftover)));
  }
  Require(record->status(), "read the store's records");
  return leftovers;
}

const Leftovers& LeftoversOf(const Snapshot& snapshot) {
  return Batch::SchemaOf(snapshot).leftovers;
}

uint64_t LeftoversChanges(const Snapshot& snapshot) {
  return Batch::SchemaOf(snapshot).leftovers_changes;
}

bool LeftoverRemover::RemoveSome(Step& step) {
  const Leftovers& all = LeftoversOf(step.before());
  if (all.empty()) return false;
  if (std::ranges::find(all, leftover_) == all.end()) {
    leftover_ = all.front();
    const Cursor record(step.before(), Family::kMeta, leftover_->key, {}, Direction::kForward,
                        Access::kBulk);
    Reader reader(record.value());
    Decode(reader);
    document_ = reader.rest();
    place_ = removed_ = 0;
    scanned_.clear();
    live_.reset();
  }
  const CollectionView* collection = step.before().FindCollection(leftover_->collection);
  if (collection == nullptr || place_ == leftover_->places.size()) {
    step.batch().SetLeftover(*leftover_, std::nullopt);
    *this = {};
    return true;
  }
  const Leftover::Place& place = leftover_->places[place_];
  const BoundTarget* index = collection->FindTarget(place.index);
  if (index != nullptr) {
    if (!live_ || !live_->HoldIn(step.before(), *leftover_)) {
      live_ = std::make_unique<LiveEntries>(step.before(), *leftover_, place.index);
    }
    const bool scans =
        !scanned_.empty() || (removed_ == 0 && index->function->IsTooCostly(bson::View(document_)));
    if (scans ? RemoveByScan(step, *index) : RemoveByKeys(step, *index)) return true;
  }
  ++place_;
  removed_ = 0;
  scanned_.clear();
  live_.reset();
  return true;
}

bool LeftoverRemover::RemoveByKeys(Step& step, const BoundTarget& index) {
  if (removed_ == 0) {
    DocumentKey key;
    key.Assign(leftover_->places[place_].doc_key, 0);
    index.function->Generate(bson::View(document_), key, entries_);
  }
  for (size_t bytes = 0; removed_ < entries_.size(); ++removed_) {
    if (bytes >= kSliceBytes) return true;
    const std::string_view key = entries_[removed_].key;
    if (!live_->Contains(key)) step.batch().Route(index, key, std::nullopt);
    bytes += key.size() + kEntryOverheadBytes;
  }
  return false;
}

// A cursor would hide just these entries. No layer that is settling can hold one.
bool LeftoverRemover::RemoveByScan(Step& step, const BoundTarget& index) {
  const std::string& doc_key = leftover_->places[place_].doc_key;
  const std::string base = PrefixBytes(index.target.prefix);
  const std::string end = base + static_cast<char>(static_cast<char>(Section::kData) + 1);
  if (scanned_.empty()) scanned_ = base + static_cast<char>(Section::kData);
  const rocksdb::Slice upper(end);
  rocksdb::ReadOptions options = BaseReadOptions();
  options.iterate_upper_bound = &upper;
  options.fill_cache = false;
  const Database& database = step.batch().database_;
  const std::unique_ptr<rocksdb::Iterator> entry(
      database.db().NewIterator(options, database.handle(Family::kIndexes)));
  size_t bytes = 0;
  for (entry->Seek(scanned_); entry->Valid() && bytes < kScannedBytes; entry->Next()) {
    const std::string_view key = entry->key().ToStringView().substr(base.size());
    if (key.ends_with(doc_key) &&
        Reader(entry->value().ToStringView()).Varint() == doc_key.size() && !live_->Contains(key)) {
      step.batch().Route(index, key, std::nullopt);
    }
    bytes += key.size() + kEntryOverheadBytes;
  }
  database.RequireRead(entry->status(), Family::kIndexes);
  if (entry->Valid()) scanned_ = entry->key().ToString();
  return entry->Valid();
}

}  // namespace underway::store
