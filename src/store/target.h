// A target is a pure function from a document to entries. Apply, jobs and validate all call this
// one function, so they cannot disagree.
//
// An entry's key is relative to its target's prefix, and begins with a Section:
//
//   section        rest of the key             value
//   kMultikey      field number                (empty)
//   kUnindexable   document key                one byte: index::Unindexable
//   kData          documents: document key     the BSON
//                  ids: _id key                cluster key
//                  locator: live document key cluster key
//                  index: key, document key    varint size of the document key, hint
//
// Multikey entries are sticky: they are put and never deleted.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/short_bytes.h"
#include "bson/value.h"
#include "catalog/catalog.h"
#include "index/keys.h"
#include "store/layout.h"

namespace underway::store {

enum class Section : char { kMultikey = 1, kUnindexable = 2, kData = 3 };

struct Entry {
  std::string_view key;
  std::string_view value;
};

// About the memory that applying an entry takes besides its key.
inline constexpr size_t kEntryOverheadBytes = 48;
// Making an index key that turns out equal to another takes about as long as writing this much.
inline constexpr size_t kRepeatBytes = 8;
// What the index entries of one document may take in all, in one copy. The leader refuses to write
// a document past this, and apply removes the entries of a stored one gradually (leftovers.h).
inline constexpr size_t kMaxEntryBytes = size_t{64} << 20;
// Tables hold hundreds of shorter keys. The first and last key of each table stay in memory, and
// longer keys are held back while those take more than the second figure. A member holds each three
// times, and six times as it starts. The figure has room for one index over the longest value.
inline constexpr size_t kLongKeyBytes = 256 << 10;
inline constexpr uint64_t kMaxTableBoundsBytes = uint64_t{36} << 20;

// The entries of one document for one target, in key order, apart from its multikey entries.
// Reusable, and free of allocation once warm. Values may borrow the document's bytes.
//
// Every entry of an index repeats the document key, so only one entry is put together at a time:
// its key lasts until the next is read.
class Entries {
 public:
  class Iterator {
   public:
    Iterator(const Entries& entries, size_t index) : entries_(&entries), index_(index) {}
    Entry operator*() const { return (*entries_)[index_]; }
    void operator++() { ++index_; }
    bool operator==(const Iterator&) const = default;

   private:
    const Entries* entries_;
    size_t index_;
  };

  Iterator begin() const { return {*this, 0}; }
  Iterator end() const { return {*this, size_}; }
  Entry operator[](size_t i) const {
    if (size_ > 1) Select(i);
    return {key_.view(), value_};
  }
  size_t size() const { return size_; }
  // Of all their keys, with kEntryOverheadBytes for each.
  size_t bytes() const;
  size_t value_bytes() const { return size_ * value_.size(); }
  // Bit i asks for the entry MultikeyKey(i). Once for each run or side buffer is enough.
  uint32_t multikey() const { return multikey_; }

  // See index::Keys. Of an index's entries only.
  size_t repeats() const {
    return size_ > 0 && keys_.combinations() > size_ ? keys_.combinations() - size_ : 0;
  }

  void Clear() { size_ = multikey_ = 0; }

 private:
  friend class TargetFunction;

  void Compose(Section section, std::string_view first, std::string_view second = {}) const;
  void Select(size_t i) const;

  size_t size_ = 0;
  mutable ByteBuffer key_;
  std::string_view value_;  // All entries share one, but for the end that Select sets.
  mutable ByteBuffer own_value_;
  ByteBuffer doc_key_;  // If there are several entries.
  uint32_t multikey_ = 0;
  index::Keys keys_;
};

std::string MultikeyKey(int field);

// Format 1: the key of `_id`. Format 2: the cluster key, then that. Reusable.
//
// The cluster key is bson::Key of the cluster field's value, of null if the field is missing, and
// ArrayClusterKey() if its path meets an array or the value is too long.
class DocumentKey {
 public:
  void Assign(const Copy& copy, bson::View document);
  // From a stored key, whose first `cluster_size` bytes are the cluster key.
  void Assign(std::string_view key, size_t cluster_size);

  std::string_view bytes() const { return bytes_.view(); }
  std::string_view cluster() const { return bytes().substr(0, cluster_size_); }
  std::string_view id() const { return bytes().substr(cluster_size_); }
  // Whether the document's cluster value is past the copy's limit.
  bool cluster_is_too_long() const { return too_long_; }

 private:
  ByteBuffer bytes_;
  size_t cluster_size_ = 0;
  bool too_long_ = false;
};

// Copy::max_cluster_bytes of a new copy.
inline constexpr uint32_t kMaxClusterBytes = 1024;

// The key of an empty array.
std::string_view ArrayClusterKey();

// Immutable and thread-safe.
class TargetFunction {
 public:
  // `spec` is given for an index only.
  TargetFunction(TargetKind kind, const catalog::IndexSpec* spec);
  // Of a locator.
  explicit TargetFunction(const Copy& live);

  // `key` is the document's key in the format of the copy that the target belongs to.
  // Gives up, and returns false, once index keys made from arrays pass `most_key_bytes`.
  bool Generate(bson::View document, const DocumentKey& key, Entries& out,
                size_t most_key_bytes = SIZE_MAX) const;
  // See index::KeyGenerator.
  size_t CollationWork(bson::View document) const {
    return generator_ ? generator_->CollationWork(document) : 0;
  }
  // Whether a leader would refuse the document for that. Its keys may take days to make.
  bool IsTooCostly(bson::View document) const {
    return CollationWork(document) > index::kMaxCollationWork;
  }
  TargetKind kind() const { return kind_; }
  // Null unless it is an index.
  const index::KeyGenerator* generator() const { return generator_.get(); }

 private:
  static void FillIndex(const DocumentKey& key, Entries& out);

  TargetKind kind_;
  Copy live_;  // A locator's, without targets.
  std::unique_ptr<const index::KeyGenerator> generator_;
};

// A side buffer maps an entry's key to its latest change: one byte, then a put's value.
struct SideRecord {
  static constexpr char kDelete = 0;
  static constexpr char kPut = 1;

  static SideRecord Decode(std::string_view stored);

  bool put = false;
  std::string_view value;
};

}  // namespace underway::store
