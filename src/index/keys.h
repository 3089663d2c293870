// The keys of a document in one index. A key is the bson keys of the indexed fields, joined.
//
// Invariants, on which the planner relies. Every value that a filter can reach at an indexed path
// appears in some key, except that an array at the end of the path appears as its elements, or as
// undefined if it has none. A missing field appears as null. A field that is not marked multikey
// met no array, so it has the same value in every key.
//
// The output depends only on the definition and the document, and is stored on disk.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/operation.h"
#include "base/short_bytes.h"
#include "bson/value.h"
#include "catalog/catalog.h"
#include "index/partial_filter.h"

namespace underway::text {
class Definition;
}

namespace underway::index {

// A document past either limit cannot be indexed. Equal keys count once.
inline constexpr size_t kMaxKeysPerDocument = 100'000;
inline constexpr size_t kMaxKeyBytesPerDocument = size_t{64} << 20;
// Of KeyGenerator::CollationWork. A write or a new index is refused past this, but the keys exist.
inline constexpr size_t kMaxCollationWork = size_t{64} << 20;

enum class Unindexable : uint8_t {
  kNo,
  kParallelArrays,
  kTooManyKeys,
  kAmbiguousPosition,
  kLanguageNotString,
  kUnknownLanguage,
  kArrayBesideText
};

// The error for a write or a build that meets such a document.
Error UnindexableError(Unindexable why, std::string_view index_name);
Error CollationWorkError(size_t work, std::string_view index_name);

// How far the path of one field has been followed into a document.
struct Slot {
  bson::Value value;
  std::optional<std::string_view> rest;  // of the path
  bool settled = false;                  // if `value` is an array, it is not entered
  uint8_t order = 0;                     // among the indexed fields that the document has
};

class ArrayExpansion;
class FieldKeys;

// What a caller puts up with, short of the limits that hold for every document.
struct Limits {
  Operation* op = nullptr;      // Is charged for long work, and so may throw.
  size_t key_bytes = SIZE_MAX;  // Of keys made from arrays.
};

// Reuse one object: it allocates only to grow.
class Keys {
 public:
  // Sorted and distinct. There are none for a document that a sparse or partial index leaves
  // out, or that is unindexable.
  size_t size() const { return spans_.size(); }
  bool empty() const { return spans_.empty(); }
  std::string_view operator[](size_t i) const { return At(spans_[i]); }
  size_t bytes() const;  // Of them all.
  // How many were made from arrays, equal ones included.
  size_t combinations() const { return combinations_; }

  // To be stored as the value of each of the document's entries (see index/hint.h). It is usually
  // empty, and can change while the keys stay the same.
  std::string_view hint() const { return hint_; }
  // What follows that in the entry of key `i` alone. Its size is the same for every key.
  std::string_view own_hint(size_t i) const {
    return At({spans_[i].offset + spans_[i].size, own_hint_bytes_});
  }

  size_t hint_bytes() const { return hint_.size() + own_hint_bytes_; }  // Of each entry.

  // Bit i is set if the path of field i met an array. The bits past those are in index/marks.h.
  uint32_t multikey() const { return multikey_; }
  Unindexable unindexable() const { return unindexable_; }

 private:
  friend class KeyGenerator;

  struct Span {
    uint32_t offset;
    uint32_t size;
  };

  std::string_view At(Span span) const { return {bytes_.view().data() + span.offset, span.size}; }

  ByteBuffer bytes_;
  std::vector<Span> spans_;
  std::string hint_;
  std::vector<Slot> slots_;  // scratch
  size_t combinations_ = 0;
  uint32_t multikey_ = 0;
  uint32_t own_hint_bytes_ = 0;  // After each key in `bytes_`.
  Unindexable unindexable_ = Unindexable::kNo;
};

struct KeyField {
  std::string_view path;
  std::string_view head;  // the path up to its first dot
  bool descending = false;
  bool positional = false;  // a later part of the path could name an array position

  bool dotted() const { return head.size() != path.size(); }
};

// Immutable, owns a copy of its definition, and may be copied and shared between threads.
class KeyGenerator {
 public:
  explicit KeyGenerator(const catalog::IndexSpec& spec);
  // For a sort order, such as {a: 1, b: -1}: keeps only the least key.
  explicit KeyGenerator(bson::View pattern, const collation::Collator* collator = nullptr);

  // Replaces the contents of `out`. Only `limits` can make it throw, or give up and return false.
  bool Generate(bson::View document, Keys& out, const Limits& limits = {}) const;

  // Bounds what Generate passes through ICU, without doing that. See collation/work.h.
  size_t CollationWork(bson::View document) const;

  // True only if the keys and the hint of both are the same. Small documents are compared only
  // under a collation: otherwise making their keys costs as little.
  bool KeepsKeys(bson::View before, bson::View after) const;

  // The values behind one of the document's keys, such as {a: 1, "b.c": null}, for messages.
  bson::Document KeyValues(bson::View document, std::string_view key) const;
  // The same from a key alone, so that numbers may come back in another type, and a collated string
  // as its sort key in hexadecimal.
  bson::Document KeyValues(std::string_view key) const;

  // The size of the key at the start of `bytes`, such as an entry that goes on with a document key.
  size_t KeySize(std::string_view bytes) const;

  bson::View pattern() const { return *pattern_; }
  const std::vector<KeyField>& fields() const { return fields_; }
  bool dotted() const { return dotted_; }
  // Whether its entries can stand for the indexed fields: see index/hint.h.
  bool decodable() const { return !dotted_ && collator_ == nullptr; }
  const collation::Collator* collator() const { return collator_; }
  // Null unless it is a text index, whose fields() end with the term: see index/text_keys.h.
  const text::Definition* text() const { return text_.get(); }
  bool sparse() const { return sparse_; }
  bool keeps_marks() const { return keeps_marks_; }
  // Null unless the index is partial.
  const PartialFilter* partial() const { return partial_.get(); }

 private:
  bool FindHeads(bson::View document, std::vector<Slot>& slots) const;
  bool GenerateText(bson::View document, Keys& out, const Limits& limits) const;
  bool Expand(Keys& out, const Limits& limits) const;
  void Emit(std::span<const Slot> slots, Keys& out) const;
  void Emit(const FieldKeys& fields, Keys& out) const;
  Unindexable EmitAll(ArrayExpansion& expansion, size_t most_bytes, Keys& out) const;
  Unindexable EmitDistinct(ArrayExpansion& expansion, size_t most_bytes, Keys& out) const;
  Unindexable EmitLeast(ArrayExpansion& expansion, Keys& out) const;

  std::shared_ptr<const bson::Document> pattern_;
  std::vector<KeyField> fields_;
  std::shared_ptr<const PartialFilter> partial_;
  std::shared_ptr<const text::Definition> text_;
  const collation::Collator* collator_;
  expr::FieldSet read_;  // By the fields of the key pattern.
  bool sparse_ = false;
  bool keeps_marks_ = false;
  bool dotted_ = false;
  bool least_only_ = true;
};

}  // namespace underway::index
