// A shorter way to an index's entries, from the plain values of its fields.
//
// Invariant: it makes exactly what TargetFunction::Generate does. One thread.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/last_key.h"
#include "base/short_bytes.h"
#include "bson/compare.h"
#include "bson/key_writer.h"
#include "column/paths.h"
#include "index/hint.h"
#include "index/marks.h"
#include "store/columns/expansion.h"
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
      : generator_(generator), slots_(generator.fields().size()) {
    static constexpr std::array<char, column::kMaxValueBytes> kBytes{};
    const column::PlainValue longest{{bson::Type::kBinary, {kBytes.data(), kBytes.size()}}};
    most_row_bytes_ = MostBytes(std::vector(slots_.size(), longest), {});
  }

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
    return WriteRest(begin, at, document_key, hint);
  }

  // Of a document whose paths meet no array. See index/marks.h.
  uint32_t Marks(Values values) {
    for (size_t i = 0; i < values.size(); ++i) NoteMarks(values[i].value, i);
    return TakeMarks();
  }
  // Those that WriteRow has met since the last call.
  uint32_t TakeMarks() { return std::exchange(marks_, 0); }

  size_t MostRowBytes(std::string_view document_key) const {
    return most_row_bytes_ + document_key.size();
  }

  // As Write, straight from a row of columns. `roots` and `values` have one for each field. Gives
  // nothing unless all are plain, and sizes of 0 if the index leaves the document out.
  [[gnu::always_inline]] std::optional<Sizes> WriteRow(const column::Group::Step* const* roots,
                                                       column::Slot top,
                                                       std::span<column::PlainValue> values,
                                                       std::string_view document_key,
                                                       char* const begin, auto ended) {
    if (top.type != bson::Type::kDocument) return std::nullopt;
    char* at = begin;
    *at++ = static_cast<char>(Section::kData);
    const index::KeyField* const fields = generator_.fields().data();
    bool survive = true, in_order = true;
    uint64_t ranks = 0;
    for (uint32_t i = 0, least_rank = 0; i < values.size(); ++i) {
      uint32_t rank = 0;
      const column::Group::Place place = column::Group::Reach(*roots[i], top, rank);
      if (!place.plain()) return std::nullopt;
      const bson::Value value = place.step->value(place.slot);
      place.PrefetchLaterRows();
      NoteMarks(value, i);
      survive &= SurvivesKey(value);
      in_order &= std::exchange(least_rank, rank + 1) <= rank;
      ranks = ranks << kRankBits | rank;
      at = WriteColumnKey(at, value, fields[i].descending);
      ended(i, at - begin);
    }
    if (survive && in_order) return WriteRest(begin, at, document_key, {});
    // Then the hint says only how the fields are ordered, which is alike in most documents.
    const bool by_ranks = survive && values.size() * kRankBits <= 64;
    if (by_ranks && ranks == last_ranks_) return WriteRest(begin, at, document_key, hint_of_ranks_);
    for (size_t i = 0; i < values.size(); ++i) {
      const column::Group::Place place = column::Group::Reach(*roots[i], top, values[i].rank);
      values[i].value = place.step->value(place.slot);
    }
    if (by_ranks) {
      last_ranks_ = ranks;
      hint_of_ranks_ = Hint(values);
    }
    return LeavesOut(values) ? Sizes() : WriteRest(begin, at, document_key, Hint(values));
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

  // A column's bytes are padded. So a short string needs no branch on its length, which changes
  // from row to row.
  [[gnu::always_inline]] static char* WriteColumnKey(char* at, bson::Value value, bool descending) {
    if (value.is(bson::Type::kString) && !descending) {
      using Bytes = uint8_t __attribute__((vector_size(kVectorBytes)));
      static_assert(bson::tag::kEscape == 1 && bson::tag::kEnd == 0);
      const std::string_view text = value.AsString();
      const Bytes bytes = Load<Bytes>(text.data()), high_bits = bytes & 0xfe, zeros{};
      const unsigned special = EqualBytes(reinterpret_cast<const char*>(&high_bits),
                                          reinterpret_cast<const char*>(&zeros));
      if (special != 0 &&
          std::cmp_equal(std::countr_zero(special), text.size())) {  // Its own zero.
        *at = bson::tag::kString;
        StoreAt(at + 1, bytes);
        return at + text.size() + 2;
      }
    }
    return bson::WriteKey(at, value, descending);
  }

 private:
  static constexpr size_t kRankBits = 8 * sizeof(column::Slot::rank);

  [[gnu::always_inline]] void NoteMarks(bson::Value value, size_t field) {
    if (value.is(bson::Type::kNull) || value.is(bson::Type::kUndefined)) [[unlikely]] {
      if (generator_.keeps_marks()) marks_ |= index::MarksOf(value, field);
    }
  }

  [[gnu::always_inline]] static Sizes WriteRest(const char* begin, char* at,
                                                std::string_view document_key,
                                                std::string_view hint) {
    char* const value = CopyBytes(at, document_key);
    at = CopyBytes(WriteVarint(value, document_key.size()), hint);
    return {static_cast<size_t>(value - begin), static_cast<size_t>(at - value)};
  }

  // Whether its key surely decodes to the same value.
  static bool SurvivesKey(bson::Value value) {
    using enum bson::Type;
    constexpr auto kTypes = [](auto... types) { return ((1U << static_cast<int>(types)) | ...); }(
                                kInt32, kString, kDate, kObjectId, kBinary, kBool, kNull);
    // The two types past 31 fall on a bit that is not set.
    return (kTypes >> (static_cast<int>(value.type()) & 31) & 1) != 0;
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
  size_t most_row_bytes_;
  std::string hint_;
  uint32_t marks_ = 0;
  std::optional<uint64_t> last_ranks_;
  std::string hint_of_ranks_;
};

}  // namespace underway::store
