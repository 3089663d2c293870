// Ordered reading of one snapshot. A damaged table throws Code::kDataCorruptionDetected: it never
// looks like the end of a range or a missing record.
//
// Cursors and records must not outlive their snapshot. They may move between threads.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "bson/key.h"
#include "bson/value.h"
#include "store/layout.h"

namespace rocksdb {
class PinnableSlice;
struct TableProperties;
}  // namespace rocksdb

namespace underway::store {

class Snapshot;

// From `begin` up to but not including `end`. An empty `end` means no limit.
struct KeyRange {
  std::string begin;
  std::string end;

  // All keys that begin with `prefix`.
  static KeyRange Within(std::string_view prefix);
  bool operator==(const KeyRange&) const = default;
};

using bson::PrefixEnd;

enum class Direction : uint8_t { kForward, kBackward };

// A bulk scan reads ahead and leaves the block cache as it is. So does a sparse one, which mostly
// seeks, but it reads ahead only once its reads follow each other.
enum class Access : uint8_t { kCached, kBulk, kSparse };

// The entries of an index whose first `fields` fields have this key.
struct IndexGroup {
  std::string_view key;
  size_t fields = 0;
  int64_t wanted = 0;  // How many of them will be read, or 0 for all.
};

// One fetched value, uncopied. Reusable; each fetch ends the last one's views.
class Record {
 public:
  Record();
  ~Record();
  Record(Record&&) noexcept;
  Record& operator=(Record&&) noexcept;

  std::string_view bytes() const;
  bson::View document() const { return bson::View(bytes()); }

 private:
  friend class MovedDocuments;
  friend class Snapshot;

  std::unique_ptr<rocksdb::PinnableSlice> slice_;
};

// for (Cursor cursor = ...; cursor.Valid(); cursor.Next()). Views last until it moves.
class Cursor {
 public:
  using TableFilter = std::function<bool(const rocksdb::TableProperties&)>;

  // Over the keys that begin with `base`, which `range` and key() leave out. It ignores the tables
  // that `filter`, if given, rejects.
  Cursor(const Snapshot& snapshot, Family family, std::string_view base, const KeyRange& range,
         Direction direction, Access access, TableFilter filter = {});
  // Over a group of an index that is complete. See GroupHeads.
  Cursor(const Snapshot& snapshot, Prefix index, const IndexGroup& group, Direction direction);
  ~Cursor();
  Cursor(Cursor&&) noexcept;
  Cursor& operator=(Cursor&&) noexcept;

  bool Valid() const { return valid_; }
  void Next();
  // Forward: to the first key at or after `key`. Backward: to the last key before `key`.
  void Seek(std::string_view key);
  // Starts on another range. Much cheaper than a new cursor.
  void Reset(const KeyRange& range);
  // Lets go of the memory and files that the cursor pins, for a long wait. Only Next, Seek or
  // Reset may follow.
  void Park();

  std::string_view key() const { return key_; }
  std::string_view value() const { return value_; }

  // Over documents, whose key() is the document key.
  bson::View document() const { return bson::View(value_); }

  // Over an index, whose key() is index_key() followed by doc_key().
  std::string_view index_key() const { return key_.substr(0, key_.size() - doc_key().size()); }
  std::string_view doc_key() const;
  std::string_view hint() const;
  // Of this entry and the next ones, as far as the cursor has read ahead. Often none.
  using DocKeys = absl::InlinedVector<std::string_view, 16>;
  DocKeys DocKeysAtHand() const;

 private:
  struct State;

  Cursor(const Snapshot& snapshot, Family family, std::string_view base, Direction direction,
         Access access, TableFilter filter);

  void SetRange(const KeyRange& range);
  void ReadHead(size_t wanted);
  bool TakeFromHead();
  void Load();

  std::unique_ptr<State> state_;
  bool valid_ = false;
  std::string_view key_;
  std::string_view value_;
};

}  // namespace underway::store
