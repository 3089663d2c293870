// A shorter way to an index's entries, from the plain values of its fields.
//
// Invariant: it makes exactly what TargetFunction::Generate does. One thread.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/short_bytes.h"
#include "bson/compare.h"
#include "bson/key_writer.h"
#include "column/paths.h"
#include "index/hint.h"
#include "store/column_expansion.h"
#include "store/target.h"

namespace underway::store {

class PlainEntry {
 public:
  using Values = std::span<const column::PlainValue>;  // One for each of the index's fields.

  struct Sizes {
    size_t key = 0;
    size_t value = 0;
  };

  // It must outlive this. A partial index's filter is left to the caller.
  explicit PlainEntry(const index::KeyGenerator& generator)
      : generator_(generator), slots_(generator.fields().size()) {}

  // The room that Write needs. It serves only up to index::kMaxKeyBytesPerDocument.
  static size_t MostBytes(Values values, std::string_view document_key) {
    constexpr size_t kHintBytesPerField = 3;
    size_t bytes = 1 + document_key.size() + kMaxVarintBytes;
    for (const column::PlainValue& plain : values) {
      bytes += bson::MostKeyBytes(plain.value) + kHintBytesPerField;
    }
    return bytes;
  }

  bool LeavesOut(Values values) const {
    return generator_.sparse() &&
           std::ranges::all_of(values, [](const auto& plain) { return plain.value.missing(); });
  }

  // Writes the key and then the value, and calls `ended(i, size)` after field i of the key.
  [[gnu::always_inline]] Sizes Write(Values values, std::string_view document_key,
                                     std::string_view hint, char* const begin, auto ended) const {
    char* at = begin;
    *at++ = static_cast<char>(Section::kData);
    const index::KeyField* const fields = generator_.fields().data();
    for (size_t i = 0; i < values.size(); ++i) {
      at = bson::WriteKey(at, values[i].value, fields[i].descending);
      ended(i, at - begin);
    }
    char* const value = CopyBytes(at, document_key);
    at = WriteVarint(value, document_key.size());
    at = CopyBytes(at, hint);
    return {static_cast<size_t>(value - begin), static_cast<size_t>(at - value)};
  }

  // Of a document whose paths meet no array. It lasts until the next.
  [[gnu::always_inline]] std::string_view Hint(Values values) {
    if (generator_.dotted()) return {};
    bool needless = SurvivesKey(values[0].value);
    for (size_t i = 1; i < values.size(); ++i) {
      needless = needless && SurvivesKey(values[i].value) && values[i - 1].rank < values[i].rank;
    }
    return needless ? std::string_view() : MakeHint(values);
  }

  std::string_view Hint(const ColumnExpansion& combinations) const {
    const auto same_key = [](const column::PlainValue& a, const column::PlainValue& b) {
      const auto keyed = [](bson::Value v) { return v.missing() ? bson::Value::Null() : v; };
      return bson::Compare(keyed(a.value), keyed(b.value)) == 0;
    };
    Values first;
    for (size_t i = 0; i < combinations.size(); ++i) {
      if (LeavesOut(combinations[i])) continue;
      if (first.empty()) {
        first = combinations[i];
      } else if (!std::ranges::equal(first, combinations[i], same_key)) {
        return index::kSeveralKeys;
      }
    }
    return index::kReadDocument;
  }

 private:
  // Whether its key surely decodes to the same value.
  static bool SurvivesKey(bson::Value value) {
    using enum bson::Type;
    return value.is(kInt32) || value.is(kString) || value.is(kDate) || value.is(kObjectId) ||
           value.is(kBinary) || value.is(kBool) || value.is(kNull);
  }

  std::string_view MakeHint(Values values) {
    for (size_t i = 0; i < values.size(); ++i) {
      uint8_t order = 0;
      for (const column::PlainValue& other : values) {
        order += static_cast<int>(!other.value.missing()) &
                 static_cast<int>(other.rank < values[i].rank);
      }
      slots_[i].value = values[i].value;
      slots_[i].order = values[i].value.missing() ? 0 : order;
    }
    hint_.clear();
    index::WriteHint(slots_, hint_);
    return hint_;
  }

  const index::KeyGenerator& generator_;
  std::vector<index::Slot> slots_;
  std::string hint_;
};

}  // namespace underway::store
