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
//                  index: key, document key    varint size of the document key, hint
//
// Multikey entries are sticky: they are put and never deleted.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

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

// The entries of one document for one target, in key order, apart from its multikey entries.
// Reusable, and free of allocation once warm. Values may borrow the document's bytes.
class Entries {
 public:
  const Entry* begin() const { return entries_.data(); }
  const Entry* end() const { return entries_.data() + entries_.size(); }
  size_t size() const { return entries_.size(); }
  // Bit i asks for the entry MultikeyKey(i). Once for each run or side buffer is enough.
  uint32_t multikey() const { return multikey_; }

  void Clear();

 private:
  friend class TargetFunction;

  std::vector<Entry> entries_;
  ByteBuffer bytes_;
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

 private:
  ByteBuffer bytes_;
  size_t cluster_size_ = 0;
};

// The key of an empty array.
std::string_view ArrayClusterKey();

// Immutable and thread-safe.
class TargetFunction {
 public:
  // `spec` is given for an index only.
  TargetFunction(TargetKind kind, const catalog::IndexSpec* spec);

  // `key` is the document's key in the format of the copy that the target belongs to.
  void Generate(bson::View document, const DocumentKey& key, Entries& out) const;
  // Null unless it is an index.
  const index::KeyGenerator* generator() const { return generator_.get(); }

 private:
  void GenerateIndex(bson::View document, const DocumentKey& key, Entries& out) const;

  TargetKind kind_;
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
