#include "store/cursor.h"

#include <algorithm>

#include "engine/table_reads.h"
#include "store/database.h"
#include "store/documents/moved_documents.h"
#include "store/layers/layer_iterator.h"
#include "store/rocks.h"
#include "store/schema.h"
#include "store/snapshot.h"
#include "store/upkeep/gap_iterator.h"

namespace underway::store {
namespace {

constexpr size_t kBulkReadaheadBytes = 512 << 10;
// A side buffer lies in many tables, of which each piece of a merge needs a little.
constexpr size_t kSideReadaheadBytes = 32 << 10;
// One move steps over any number of deleted keys, unseen by Operation::Tick.
constexpr uint64_t kMaxInlineSkips = 1024;

// Stepping over fewer tombstones costs less than reporting them as a gap.
constexpr uint64_t kLeastGapTombstones = 64;
// A scan that passes many small gaps must not crowd out those that short reads rely on.
constexpr uint64_t kLeastScannedGapTombstones = 256;

// Records reuse them, with their buffers.
constexpr size_t kMostSpareSlices = 8;
thread_local std::vector<std::unique_ptr<rocksdb::PinnableSlice>> spare_slices;

bool IsInline() { return Operation::Current() != nullptr && Operation::Current()->is_inline(); }

std::string_view DocKeyOf(std::string_view key, std::string_view value) {
  return key.substr(key.size() - Reader(value).Varint());
}

}  // namespace

KeyRange KeyRange::Within(std::string_view prefix) {
  return {std::string(prefix), PrefixEnd(prefix)};
}

Record::Record() {
  if (spare_slices.empty()) spare_slices.push_back(std::make_unique<rocksdb::PinnableSlice>());
  slice_ = std::move(spare_slices.back());
  spare_slices.pop_back();
}

Record::~Record() {
  if (!slice_ || spare_slices.size() == kMostSpareSlices ||
      slice_->GetSelf()->capacity() > engine::ValueCache::kMaxItemBytes) {
    return;
  }
  slice_->Reset();
  spare_slices.push_back(std::move(slice_));
}

Record::Record(Record&&) noexcept = default;
Record& Record::operator=(Record&&) noexcept = default;

std::string_view Record::bytes() const { return slice_->ToStringView(); }

struct Cursor::State {
  struct Hidden {
    const Leftover* leftover;
    const Leftover::Place* place;
    std::unique_ptr<LiveEntries> live;  // Made at its first entry.
  };

  rocksdb::Iterator& Iterator() {
    if (!iterator || OutgrewLimit()) {
      options.max_skippable_internal_keys = IsInline() ? kMaxInlineSkips : 0;
      const auto open = [this](const rocksdb::ReadOptions& bounded) { return Stored(bounded); };
      const Direction direction = forward ? Direction::kForward : Direction::kBackward;
      iterator =
          moved != nullptr ? moved->Over(open, *snapshot, options, direction) : open(options);
      iterator = Over(std::move(iterator), changes, options);
    }
    return *iterator;
  }
  std::unique_ptr<rocksdb::Iterator> Stored(const rocksdb::ReadOptions& bounds) const {
    const auto open = [this](const rocksdb::ReadOptions& bounded) {
      std::unique_ptr<rocksdb::Iterator> stored(
          database->db().NewIterator(bounded, database->handle(family)));
      return Over(std::move(stored), settling, bounded);
    };
    const uint64_t least = bounds.fill_cache ? kLeastGapTombstones : kLeastScannedGapTombstones;
    return uses_gaps ? OverGaps(open, database->gaps(), family, epoch, bounds, least)
                     : open(bounds);
  }
  std::unique_ptr<rocksdb::Iterator> Over(std::unique_ptr<rocksdb::Iterator> base,
                                          const Layer* layer,
                                          const rocksdb::ReadOptions& bounded) const {
    return layer ? OverLayer(std::move(base), *layer, family, epoch, bounded, layer == changes)
                 : std::move(base);
  }
  bool OutgrewLimit() const { return options.max_skippable_internal_keys != 0 && !IsInline(); }
  bool AtLeftover() {
    const std::string_view key = iterator->key().ToStringView().substr(sizeof(Prefix::id));
    if (static_cast<Section>(key.front()) != Section::kData) return false;
    for (Hidden& each : hidden) {
      const std::string& doc_key = each.place->doc_key;
      if (!key.ends_with(doc_key) ||
          Reader(iterator->value().ToStringView()).Varint() != doc_key.size()) {
        continue;
      }
      if (!each.live)
        each.live = std::make_unique<LiveEntries>(*snapshot, *each.leftover, each.place->index);
      return !each.live->Contains(key);
    }
    return false;
  }
  bool Empty() const { return begin >= end; }

  // Forward, to the first key at or after `edge`. Backward, to the last key before it.
  void SeekTo(std::string_view edge) {
    rocksdb::Iterator& opened = Iterator();
    if (forward) return opened.Seek(edge);
    opened.SeekForPrev(edge);
    if (opened.Valid() && opened.key() == edge) opened.Prev();
  }
  void SeekToStart() { SeekTo(forward ? begin : end); }
  void Step() const { forward ? iterator->Next() : iterator->Prev(); }

  const Snapshot* snapshot;
  const Database* database;
  const Layer* settling;
  const Layer* changes;  // A transaction's, of which gaps know nothing.
  Epoch epoch;
  Family family;
  bool forward;
  size_t base_size;
  std::string begin, end;  // With the base.
  rocksdb::Slice lower, upper;
  rocksdb::ReadOptions options = BaseReadOptions();
  std::vector<Hidden> hidden;  // An index's leftovers.
  bool uses_gaps = false;
  const MovedDocuments* moved = nullptr;
  std::string parked_at;
  Head head;
  // Set while the cursor is in `head`: the entries after its own. Any iterator is at the last.
  std::optional<Reader> ahead;
  std::unique_ptr<rocksdb::Iterator> iterator;  // Null while parked.
};

Cursor::Cursor(const Snapshot& snapshot, Family family, std::string_view base, Direction direction,
               Access access, TableFilter filter)
    : state_(new State{.snapshot = &snapshot,
                       .database = snapshot.database_.get(),
                       .settling = snapshot.layer_.get(),
                       .changes = snapshot.changes_.get(),
                       .epoch = snapshot.epoch_,
                       .family = family,
                       .forward = direction == Direction::kForward,
                       .base_size = base.size(),
                       .begin = std::string(base)}) {
  rocksdb::ReadOptions& options = state_->options;
  options.snapshot = snapshot.version_;
  options.iterate_lower_bound = &state_->lower;
  options.iterate_upper_bound = &state_->upper;
  // Only over a section of a complete target, which no ingest can fill unnoticed.
  state_->uses_gaps =
      HasPrefixes(family) && family != Family::kSide && base.size() > sizeof(Prefix::id) && !filter;
  if (HoldsDocuments(family)) {
    state_->moved = MovedDocuments::Of(snapshot, {family, LoadBigEndian32(base.data())});
  }
  options.table_filter = std::move(filter);
  options.fill_cache = access == Access::kCached;
  if (access == Access::kBulk && state_->forward) {
    options.readahead_size = family == Family::kSide ? kSideReadaheadBytes : kBulkReadaheadBytes;
  }
  for (const auto& leftover : snapshot.schema_->leftovers) {
    for (const Leftover::Place& place : leftover->places) {
      if (family == place.index.family && base.starts_with(PrefixBytes(place.index)))
        state_->hidden.push_back({leftover.get(), &place});
    }
  }
}

Cursor::Cursor(const Snapshot& snapshot, Family family, std::string_view base,
               const KeyRange& range, Direction direction, Access access, TableFilter filter)
    : Cursor(snapshot, family, base, direction, access, std::move(filter)) {
  Reset(range);
}

Cursor::Cursor(const Snapshot& snapshot, Prefix index, const IndexGroup& group, Direction direction)
    : Cursor(snapshot, index.family, PrefixBytes(index) + static_cast<char>(Section::kData),
             direction, Access::kCached, {}) {
  State& s = *state_;
  SetRange(KeyRange::Within(group.key));
  // Heads hold what RocksDB does.
  if (s.settling != nullptr || s.changes != nullptr || !s.hidden.empty()) {
    s.SeekToStart();
    Load();
    return;
  }
  GroupHeads& heads = s.database->group_heads();
  const GroupHeads::Group whose{s.begin, group.fields, s.forward};
  const size_t wanted = group.wanted == 0 ? SIZE_MAX : static_cast<size_t>(group.wanted);
  if (!heads.Get(whose, s.epoch, s.head) || !s.head.Holds(wanted)) {
    ReadHead(wanted);
    if (s.head.Holds(wanted)) heads.Offer(whose, s.epoch, s.head);
  }
  s.ahead.emplace(s.head.entries());
  TakeFromHead();
}

void Cursor::ReadHead(size_t wanted) {
  State& s = *state_;
  s.head.Start(s.epoch, wanted);
  for (s.SeekToStart();; s.Step()) {
    Load();
    if (!valid_) return s.head.MarkWhole();
    s.head.Add(key_, value_);
    if (s.head.count() == wanted || s.head.IsFull()) return;
  }
}

// False if the store must tell what comes next.
bool Cursor::TakeFromHead() {
  Reader& ahead = *state_->ahead;
  if (ahead.done() && !state_->head.whole()) return false;
  valid_ = !ahead.done();
  if (valid_) {
    key_ = ahead.Bytes();
    value_ = ahead.Bytes();
  }
  return true;
}

Cursor::DocKeys Cursor::DocKeysAtHand() const {
  if (!state_->ahead) return {};
  DocKeys keys{doc_key()};
  for (Reader ahead = *state_->ahead; !ahead.done();) {
    const std::string_view key = ahead.Bytes();
    keys.push_back(DocKeyOf(key, ahead.Bytes()));
  }
  return keys;
}

Cursor::~Cursor() = default;
Cursor::Cursor(Cursor&&) noexcept = default;
Cursor& Cursor::operator=(Cursor&&) noexcept = default;

void Cursor::SetRange(const KeyRange& range) {
  State& s = *state_;
  s.begin.resize(s.base_size);
  if (range.end.empty()) {
    s.end = PrefixEnd(s.begin);
  } else {
    s.end.assign(s.begin).append(range.end);
  }
  s.begin.append(range.begin);
  s.lower = s.begin;
  s.upper = s.end;
}

void Cursor::Reset(const KeyRange& range) {
  SetRange(range);
  valid_ = false;
  state_->ahead.reset();
  if (state_->Empty()) return;
  state_->SeekToStart();
  Load();
}

void Cursor::Seek(std::string_view key) {
  State& s = *state_;
  const std::string full = s.begin.substr(0, s.base_size).append(key);
  valid_ = false;
  s.ahead.reset();
  if (s.Empty() || (s.forward ? full >= s.end : full <= s.begin)) return;
  s.SeekTo(std::clamp(full, s.begin, s.end));
  Load();
}

void Cursor::Next() {
  CHECK(valid_);
  State& s = *state_;
  if (s.ahead) {
    if (TakeFromHead()) return;
    s.ahead.reset();
    s.parked_at = key_;
  }
  if (s.OutgrewLimit()) Park();
  if (!s.iterator) {
    // Backward, Seek already excludes its key.
    Seek(s.forward ? s.parked_at + '\0' : s.parked_at);
    return;
  }
  s.Step();
  Load();
}

void Cursor::Park() {
  if (!state_->iterator) return;
  if (valid_) state_->parked_at = key_;
  if (!state_->ahead) key_ = value_ = {};
  state_->iterator.reset();
}

void Cursor::Load() {
  engine::ThrowIfDiskAvoided();
  rocksdb::Iterator& iterator = *state_->iterator;
  while (!state_->hidden.empty() && iterator.Valid() && state_->AtLeftover()) {
    if (Operation* const op = Operation::Current()) op->Tick();
    state_->Step();
    engine::ThrowIfDiskAvoided();
  }
  valid_ = iterator.Valid();
  if (!valid_) {
    if (iterator.status().IsIncomplete()) throw TooLongForInline{};
    state_->database->RequireRead(iterator.status(), state_->family);
    return;
  }
  key_ = iterator.key().ToStringView().substr(state_->base_size);
  value_ = iterator.value().ToStringView();
}

std::string_view Cursor::doc_key() const { return DocKeyOf(key_, value_); }

std::string_view Cursor::hint() const {
  Reader reader(value_);
  reader.Varint();
  return reader.rest();
}

}  // namespace underway::store
