#include "job/row_buffer.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

#include "base/metrics.h"
#include "sort/records.h"
#include "store/indexes/plain_entry.h"

namespace underway::job {
namespace {

using bson::Type;
using column::Slot;

constexpr int kWordBits = 64;
constexpr size_t kWordBytes = sizeof(uint64_t);
constexpr size_t kMostPacked = 4;
constexpr uint32_t kSampledBatches = 8;
constexpr size_t kPatternsTried = 3;
constexpr int64_t kRowsBetweenPlans = 1024;  // After one that failed.
constexpr int kSpareBits = 4;                // For values that the sample did not show.
constexpr size_t kFittingPercent = 97;       // Of the rests. A few long ones do not widen all.
// A rest ends in its size and that of its document key. No comparison gets that far, or to the
// stray bytes before them, since keys differ and none is a prefix of another.
constexpr size_t kSizesBytes = 2;
constexpr size_t kMostRestBytes = (sort::kMostRecordWords - 1) * kWordBytes - kSizesBytes;
// Writing a key may change bytes far past its end.
constexpr size_t kMostKeyRoom = 3 * column::kMaxValueBytes + 32 + kPaddingBytes;
constexpr size_t kSlackWords = (kMostRestBytes + kMostKeyRoom) / kWordBytes + 1;
constexpr size_t kMostIntegerKeyBytes = 16;
constexpr size_t kRunHeaderBytes = 4;
constexpr size_t kRowsPerYield = 4096;

metrics::Counter packed_rows("underway_build_packed_rows_total",
                             "Rows that builds sorted as numbers, which is the fastest way.");

constexpr uint64_t kSignBit = uint64_t{1} << 63;
constexpr uint64_t kOdd = UINT64_MAX;  // The variant of a value that is never taken.

// Each kind of number has its bytes, a variant, and an integer that orders the values of one
// variant and from which they can be made again.
struct Int32s {
  static int64_t Number(const char* bytes) { return Load<int32_t>(bytes); }
  static uint64_t Variant(const char* /*bytes*/) { return 0; }
  static int32_t Bytes(int64_t number, uint64_t /*variant*/) {
    return static_cast<int32_t>(number);
  }
};

struct Dates {
  static int64_t Number(const char* bytes) { return Load<int64_t>(bytes); }
  static uint64_t Variant(const char* /*bytes*/) { return 0; }
  static int64_t Bytes(int64_t number, uint64_t /*variant*/) { return number; }
};

struct Int64s : Dates {
  static uint64_t Variant(const char* bytes) {
    return std::in_range<int32_t>(Number(bytes)) ? 1 : 0;
  }
};

struct Doubles {
  static int64_t Number(const char* bytes) { return Bytes(Load<int64_t>(bytes), 0); }
  // Whether it is whole.
  static uint64_t Variant(const char* bytes) {
    const auto value = Load<double>(bytes);
    if (std::isnan(value) || Load<uint64_t>(bytes) == kSignBit) return kOdd;
    return std::trunc(value) == value ? 1 : 0;
  }
  static int64_t Bytes(int64_t number, uint64_t /*variant*/) {
    return number < 0 ? number ^ INT64_MAX : number;
  }
};

struct Decimals {
  static int64_t Number(const char* bytes) {
    return Load<int64_t>(bytes + kWordBytes) < 0 ? -Load<int64_t>(bytes) : Load<int64_t>(bytes);
  }
  // Its exponent, in place, if it is finite and its coefficient is a positive int64_t.
  static uint64_t Variant(const char* bytes) {
    constexpr uint64_t kCoefficientBits = (uint64_t{1} << 49) - 1;
    const uint64_t high = Load<uint64_t>(bytes + kWordBytes) & ~kSignBit;
    const bool usual =
        high >> 61 != 3 && (high & kCoefficientBits) == 0 && Load<int64_t>(bytes) > 0;
    return usual ? high : kOdd;
  }
  static std::array<uint64_t, 2> Bytes(int64_t number, uint64_t variant) {
    return {static_cast<uint64_t>(std::abs(number)), number < 0 ? variant | kSignBit : variant};
  }
};

// Calls `use(kind, type)`, unless the type is no number or date.
[[gnu::always_inline]] inline bool AsNumbers(Type type, const auto& use) {
  const auto as = [&]<Type kType>(auto kind) __attribute__((always_inline)) {
    if (type == kType) use(kind, std::integral_constant<Type, kType>());
    return type == kType;
  };
  return as.template operator()<Type::kInt32>(Int32s()) ||
         as.template operator()<Type::kDate>(Dates()) ||
         as.template operator()<Type::kInt64>(Int64s()) ||
         as.template operator()<Type::kDouble>(Doubles()) ||
         as.template operator()<Type::kDecimal>(Decimals());
}

bool IsNumber(Type type) {
  return AsNumbers(type, [](auto /*kind*/, Type /*type*/) {});
}

// The hint of such a value depends on no more than Field says, and it marks nothing.
bool IsRegular(Type type) {
  return IsNumber(type) || type == Type::kString || type == Type::kObjectId ||
         type == Type::kBinary || type == Type::kBool;
}

int BitsOf(int64_t least, int64_t most) {
  return static_cast<int>(std::bit_width(static_cast<uint64_t>(most) - least));
}

}  // namespace

RowBuffer::RowBuffer(Room& room, uint8_t slot, const index::KeyGenerator& generator,
                     size_t first_path, std::optional<RowFilter> filter)
    : room_(room),
      part_(room.parts++),
      slot_(slot),
      generator_(generator),
      filter_(std::move(filter)),
      most_packed_(kMostPacked) {
  for (const index::KeyField& field : generator.fields()) {
    fields_.push_back({first_path + fields_.size(), field.descending});
  }
}

RowMask RowBuffer::Take(const Rows& rows, RowMask documents) {
  RowMask left_out = 0, wanted = documents;
  if (filter_) {
    const RowFilter::Verdicts verdicts = filter_->Judge(rows, documents);
    left_out = verdicts.no;
    wanted = verdicts.yes;
    if (wanted == 0) return left_out;
  }
  Gather(rows);
  if (generator_.sparse()) {
    RowMask missing = wanted;
    for (const Field& field : fields_) missing &= field.values.OfType(rows, Type::kMissing);
    left_out |= missing;
    wanted &= ~missing;
  }
  if (capacity_ == 0) {
    rows_until_plan_ -= std::popcount(wanted);
    if (rows_until_plan_ >= 0) return left_out;
    rows_until_plan_ = Plan(rows) ? 0 : kRowsBetweenPlans;
    if (capacity_ == 0) return left_out;
    Gather(rows);
  }
  CHECK(!full());
  const RowMask taken = PutRests(rows, wanted & Alike(rows));
  if (taken == 0 || !PutNumbers(taken)) return left_out;
  count_ += std::popcount(taken);
  return left_out | taken;
}

void RowBuffer::Gather(const Rows& rows) {
  for (Field& field : fields_) field.values.Gather(rows, field.path);
}

// Those of the gathered rows that follow the pattern.
RowMask RowBuffer::Alike(const Rows& rows) const {
  RowMask alike = rows.all();
  for (const Field& field : fields_) {
    alike &= field.values.OfType(rows, field.type);
    if (field.type == Type::kInt32 || field.type == Type::kDate) continue;
    AsNumbers(field.type, [&](auto kind, Type /*type*/) {
      RowMask others = 0;
      ForEachRow(alike, [&](uint32_t r) {
        others |= RowMask{kind.Variant(field.values[r].bytes().data()) != field.variant} << r;
      });
      alike &= ~others;
    });
  }
  for (size_t i = 1; i < order_.size(); ++i) {
    const RowValues &before = fields_[order_[i - 1]].values, &after = fields_[order_[i]].values;
    const auto in_order = [&](uint32_t r) {
      return before.slots()[r].rank < after.slots()[r].rank;
    };
    if (!before.uniform() || !after.uniform()) {
      alike &= rows.Where(in_order);
    } else if (!in_order(0)) {
      return 0;
    }
  }
  return alike;
}

// A sample of the rows' group gives the pattern, and says which fields are worth packing.
bool RowBuffer::Plan(const Rows& rows) {
  std::vector<Rows> sample;
  const uint32_t size = rows.group.keys().size();
  const uint32_t gap = std::max(size / kSampledBatches, Rows::kMost);
  for (uint32_t first = 0; first < size; first += gap) {
    sample.push_back({rows.group, first, std::min(size - first, Rows::kMost), rows.base_bytes});
  }
  sample.push_back(rows);
  if (!PlanFields(sample)) return false;
  PlanPacking(sample);
  const size_t rest_bytes = UsualRestBytes(sample);
  if (rest_bytes > kMostRestBytes) return false;
  rest_words_ = (rest_bytes + kSizesBytes + kWordBytes - 1) / kWordBytes;
  entry_bytes_ = kRunHeaderBytes + sort::kHeadBytes + packed_.size() * kMostIntegerKeyBytes / 2 +
                 rest_words_ * kWordBytes + hint_.size();
  if (room_.words == 0) room_.words = std::max<size_t>(room_.others.Lend() / room_.parts, 1);
  // The sort needs room for each record twice.
  const size_t capacity = (room_.words - std::min(room_.words, kSlackWords)) /
                          std::max(row_words(), 2 * (1 + rest_words_));
  capacity_ = capacity >= 2 * kBatch ? capacity : 0;
  return capacity_ != 0;
}

// Of the patterns of a few rows, it takes the one that most follow.
bool RowBuffer::PlanFields(std::span<const Rows> sample) {
  const Rows* best = nullptr;
  size_t most = 0, tried = 0;
  for (const Rows& rows : sample) {
    if (!TakePattern(rows)) continue;
    size_t count = 0;
    ForEachAlike(sample, [&](const Rows& /*rows*/, uint32_t /*r*/) { ++count; });
    if (count > most) best = &rows;
    most = std::max(most, count);
    if (++tried == kPatternsTried) break;
  }
  return best != nullptr && TakePattern(*best);
}

// From the first of these rows that can be one.
bool RowBuffer::TakePattern(const Rows& rows) {
  Gather(rows);
  std::vector<column::PlainValue> values(fields_.size());
  const auto take = [&](uint32_t r) {
    for (size_t i = 0; i < fields_.size(); ++i) {
      Field& field = fields_[i];
      field.type = field.values.slots()[r].type;
      if (!IsRegular(field.type)) return false;
      values[i] = {field.values[r], field.values.slots()[r].rank};
      field.variant = 0;
      AsNumbers(field.type, [&](auto kind, Type /*type*/) {
        field.variant = kind.Variant(values[i].value.bytes().data());
      });
      if (field.variant == kOdd) return false;
    }
    return true;
  };
  for (uint32_t r = 0; r < rows.count; ++r) {
    if (!take(r)) continue;
    order_.resize(generator_.dotted() ? 0 : values.size());
    std::iota(order_.begin(), order_.end(), 0);
    std::ranges::sort(order_, {}, [&](size_t i) { return values[i].rank; });
    hint_ = store::PlainEntry(generator_).Hint(values);
    return true;
  }
  return false;
}

void RowBuffer::ForEachAlike(std::span<const Rows> sample, const auto& visit) {
  for (const Rows& rows : sample) {
    Gather(rows);
    ForEachRow(Alike(rows), [&](uint32_t r) { visit(rows, r); });
  }
}

void RowBuffer::PlanPacking(std::span<const Rows> sample) {
  packed_.clear();
  int bits = 0;
  for (size_t i = 0; i < std::min(fields_.size(), most_packed_); ++i) {
    const Field& field = fields_[i];
    Packed packed;
    const bool sized = field.type == Type::kString || field.type == Type::kBinary;
    if (!IsNumber(field.type)) packed.numbers.emplace(sized ? sizeof(uint32_t) : 0);
    size_t count = 0;
    ForEachAlike(sample, [&](const Rows& /*rows*/, uint32_t r) {
      const std::string_view bytes = field.values[r].bytes();
      int64_t number = packed.numbers ? static_cast<int64_t>(packed.numbers->Number(bytes)) : 0;
      AsNumbers(field.type, [&](auto kind, Type /*type*/) { number = kind.Number(bytes.data()); });
      packed.least = std::min(packed.least, number);
      packed.most = std::max(packed.most, number);
      ++count;
    });
    bits += BitsOf(packed.least, packed.most);
    const bool distinct = packed.numbers && packed.numbers->size() > count * 3 / 4;
    if (distinct || (i > 0 && bits + kSpareBits > kWordBits)) return;
    packed_.push_back(std::move(packed));
  }
}

size_t RowBuffer::UsualRestBytes(std::span<const Rows> sample) {
  std::array<char, kMostKeyRoom> room;
  std::vector<size_t> sizes;
  ForEachAlike(sample, [&](const Rows& rows, uint32_t r) {
    size_t& bytes = sizes.emplace_back(rows.DocumentKey(r).size());
    for (const Field& field : std::span(fields_).subspan(packed_.size())) {
      bytes += bson::WriteKey(room.data(), field.values[r], field.descending) - room.data();
    }
  });
  std::ranges::sort(sizes);
  return sizes[sizes.size() * kFittingPercent / 100];
}

// Returns those that fit. A group's keys are padded.
RowMask RowBuffer::PutRests(const Rows& rows, RowMask alike) {
  const std::span<const Field> unpacked = std::span(fields_).subspan(packed_.size());
  const size_t row_bytes = row_words() * kWordBytes;
  const size_t room = rest_words_ * kWordBytes - kSizesBytes;
  char* to = reinterpret_cast<char*>(row(count_ + 1) - rest_words_);
  RowMask fitting = alike;
  ForEachRow(alike, [&, batch = rows](uint32_t r) __attribute__((always_inline)) {
    sort::PrefetchLater(to);
    const std::string_view key = batch.DocumentKey(r);
    size_t size = 0;
    // Each may overshoot into later rows, or into the slack.
    for (const Field& field : unpacked) {
      size = store::PlainEntry::WriteColumnKey(to + size, field.values[r], field.descending) - to;
      if (size > room) break;
    }
    if (size + key.size() > room) [[unlikely]] {
      fitting &= ~(RowMask{1} << r);
      return;
    }
    CopyPadded(to + size, key.data(), key.size());
    to[room] = static_cast<char>(size + key.size());
    to[room + 1] = static_cast<char>(key.size());
    to += row_bytes;
  });
  return fitting;
}

// False if one word would no longer hold them.
bool RowBuffer::PutNumbers(RowMask rows) {
  const size_t words = row_words();
  std::array<std::pair<int64_t, int64_t>, kMostPacked> ranges;
  int bits = 0;
  for (size_t i = 0; i < packed_.size(); ++i) {
    Packed& packed = packed_[i];
    const auto put = [&](auto number_of) __attribute__((always_inline)) {
      const Slot* const slots = fields_[i].values.slots();
      const char* const bytes = fields_[i].values.bytes();
      int64_t least = packed.least, most = packed.most;
      uint64_t* to = row(count_) + i;
      ForEachRow(rows, [&](uint32_t r) __attribute__((always_inline)) {
        const int64_t number = number_of(std::string_view(bytes + slots[r].at, slots[r].size));
        least = std::min(least, number);
        most = std::max(most, number);
        *std::exchange(to, to + words) = number;
      });
      ranges[i] = {least, most};
      bits += BitsOf(least, most);
    };
    if (!packed.numbers) {
      AsNumbers(fields_[i].type, [&](auto kind, Type /*type*/) {
        put([kind](std::string_view bytes) { return kind.Number(bytes.data()); });
      });
    } else if (packed.numbers->size() + kBatch <= sort::Dictionary::kMostValues) {
      put([&](auto bytes) { return static_cast<int64_t>(packed.numbers->Number(bytes)); });
    } else {
      bits = kWordBits + 1;
    }
    outgrown_ = bits > kWordBits;
    if (!outgrown_) continue;
    most_packed_ = i;
    return false;
  }
  for (size_t i = 0; i < packed_.size(); ++i)
    std::tie(packed_[i].least, packed_[i].most) = ranges[i];
  return true;
}

// Returns the ranks by number. Values past `most` came from rows that were not taken.
std::vector<uint16_t> RowBuffer::Rank(const Field& field, Packed& packed) {
  std::vector<std::string_view> keys(packed.most + 1);
  const auto value = [&](size_t number) {
    return bson::Value(field.type, (*packed.numbers)[number]);
  };
  size_t room = kPaddingBytes;
  for (size_t number = 0; number < keys.size(); ++number) room += bson::MostKeyBytes(value(number));
  packed.key_bytes.reserve(room);
  char* at = packed.key_bytes.data();
  for (size_t number = 0; number < keys.size(); ++number) {
    char* const end = bson::WriteKey(at, value(number), field.descending);
    keys[number] = {std::exchange(at, end), end};
  }
  std::vector<uint16_t> ranks = sort::Ranks(keys);
  packed.keys.resize(keys.size());
  for (size_t number = 0; number < keys.size(); ++number) packed.keys[ranks[number]] = keys[number];
  return ranks;
}

void RowBuffer::Sort() {
  packed_rows.Add(static_cast<int64_t>(count_));
  std::array<std::vector<uint16_t>, kMostPacked> ranks;
  entry_room_ = sort::kHeadBytes + rest_words_ * kWordBytes + hint_.size() + 3 * kPaddingBytes;
  for (size_t i = packed_.size(), shift = 0; i-- > 0;) {
    Packed& packed = packed_[i];
    packed.bits = BitsOf(packed.least, packed.most);
    packed.shift = static_cast<int>(std::exchange(shift, shift + packed.bits) % kWordBits);
    size_t most_bytes = kMostIntegerKeyBytes;
    if (packed.numbers) {
      ranks[i] = Rank(fields_[i], packed);
      most_bytes = std::ranges::max(packed.keys, {}, &std::string_view::size).size();
    } else if (fields_[i].type == Type::kDouble || fields_[i].type == Type::kDecimal) {
      static constexpr std::array<char, 2 * kWordBytes> kBytes{};
      most_bytes = bson::MostKeyBytes({Type::kDecimal, {kBytes.data(), kBytes.size()}});
    }
    entry_room_ += most_bytes;
  }
  entries_.reserve(kBatch * entry_room_);

  // A record is no longer than a row, so each takes only the room of rows that are done.
  const size_t words = row_words();
  uint64_t* const records = row(0);
  for (size_t first = 0; first < count_; first += kBatch) {
    if (first % kRowsPerYield == 0) runtime::Yield();
    const size_t rows = std::min(kBatch, count_ - first);
    const uint64_t* const from = records + first * words;
    std::array<uint64_t, kBatch> numbers{};
    for (size_t i = 0; i < packed_.size(); ++i) {
      const auto add = [&, shift = packed_[i].shift](auto code_of) {
        for (size_t r = 0; r < rows; ++r) numbers[r] |= code_of(from[r * words + i]) << shift;
      };
      if (packed_[i].numbers) {
        add([of = ranks[i].data()](uint64_t number) -> uint64_t { return of[number]; });
      } else if (fields_[i].descending) {
        add([most = static_cast<uint64_t>(packed_[i].most)](uint64_t n) { return most - n; });
      } else {
        add([least = static_cast<uint64_t>(packed_[i].least)](uint64_t n) { return n - least; });
      }
    }
    uint64_t* to = records + first * (1 + rest_words_);
    const uint64_t* rest = from + words - rest_words_;
    for (size_t r = 0, rest_words = rest_words_; r < rows; ++r, rest += words) {
      sort::PrefetchLater(rest);
      *to++ = numbers[r];
      for (size_t word = 0; word < rest_words; ++word) *to++ = Opaque(rest[word]);
    }
  }
  sort::SortRecords(records, count_, 1 + rest_words_, /*by_bytes=*/packed_.size() < fields_.size(),
                    records + count_ * (1 + rest_words_));
}

// Appends one packed field to the key of each record.
void RowBuffer::WriteFields(size_t field, std::span<char*> ends, const uint64_t* records) const {
  const Packed& packed = packed_[field];
  const uint64_t mask = packed.bits == 0 ? 0 : UINT64_MAX >> (kWordBits - packed.bits);
  const auto write = [&, shift = packed.shift, words = 1 + rest_words_](auto write_key) {
    for (size_t r = 0; r < ends.size(); ++r)
      ends[r] = write_key(ends[r], records[r * words] >> shift & mask);
  };
  if (packed.numbers) {
    return write([keys = packed.keys.data()](char* at, uint64_t rank) {
      return CopyPadded(at, keys[rank].data(), keys[rank].size());
    });
  }
  AsNumbers(fields_[field].type, [&](auto kind, auto type) {
    write([kind, type, descending = fields_[field].descending, variant = fields_[field].variant,
           least = static_cast<uint64_t>(packed.least),
           most = static_cast<uint64_t>(packed.most)](char* at, uint64_t code) {
      const auto bytes =
          kind.Bytes(static_cast<int64_t>(descending ? most - code : least + code), variant);
      return bson::WriteKey(at, {type(), {reinterpret_cast<const char*>(&bytes), sizeof bytes}},
                            descending);
    });
  });
}

std::span<const RowBuffer::Entry> RowBuffer::NextEntries() {
  if (drained_ == count_) {
    packed_.clear();
    outgrown_ = false;
    capacity_ = count_ = drained_ = 0;
    return {};
  }
  if (drained_ == 0) Sort();
  runtime::Yield();
  const size_t words = 1 + rest_words_;
  const size_t count = std::min(kBatch, count_ - drained_);
  const uint64_t* const records = row(0) + drained_ * words;
  std::array<char*, kBatch> ends;
  char* const entries = entries_.data();
  const size_t step = entry_room_;
  const auto slot = static_cast<char>(slot_);
  for (size_t r = 0; r < count; ++r) {
    sort::PrefetchLater(records + r * words);
    char* const entry = entries + r * step;
    entry[0] = slot;
    entry[1] = static_cast<char>(store::Section::kData);
    ends[r] = entry + sort::kHeadBytes;
  }
  for (size_t i = 0; i < packed_.size(); ++i) WriteFields(i, {ends.data(), count}, records);
  const size_t room = rest_words_ * kWordBytes - kSizesBytes;
  const std::string_view hint = hint_;
  for (size_t r = 0; r < count; ++r) {
    const char* const rest = reinterpret_cast<const char*>(records + r * words + 1);
    char* const value = CopyPadded(ends[r], rest, rest[room]);
    *value = rest[room + 1];
    CopyBytes(value + 1, hint);
    made_[r] = {entries + r * step, value};
  }
  drained_ += count;
  return {made_.data(), count};
}

}  // namespace underway::job
