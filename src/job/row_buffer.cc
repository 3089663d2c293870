#include "job/row_buffer.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "base/metrics.h"
#include "index/spec.h"
#include "sort/records.h"
#include "store/indexes/plain_entry.h"

namespace underway::job {
namespace {

using bson::Type;
using column::Slot;

constexpr int kWordBits = 64;
constexpr size_t kWordBytes = sizeof(uint64_t);
constexpr size_t kMostPacked = 4;
constexpr size_t kSampledRows = 512;
constexpr int kSpareBits = 4;  // For values that the sample did not show.
// A rest ends in its size and that of its document key. No comparison gets that far, or to the
// stray bytes before them, since keys differ and none is a prefix of another.
constexpr size_t kSizesBytes = 2;
constexpr size_t kMostRestBytes = (sort::kMostRecordWords - 1) * kWordBytes - kSizesBytes;
constexpr size_t kMostNumberKeyBytes = 16;
constexpr size_t kRunHeaderBytes = 4;
constexpr size_t kRowsPerYield = 4096;

metrics::Counter packed_rows("underway_build_packed_rows_total",
                             "Rows that builds sorted as numbers, which is the fastest way.");

bool IsNumber(Type type) {
  return type == Type::kInt32 || type == Type::kInt64 || type == Type::kDate;
}

// The hint of such a value depends on no more than Field says, and it marks nothing.
bool IsRegular(Type type) {
  return IsNumber(type) || type == Type::kString || type == Type::kObjectId ||
         type == Type::kBinary || type == Type::kBool;
}

int64_t NumberAt(const char* bytes, Type type) {
  return type == Type::kInt32 ? Load<int32_t>(bytes) : Load<int64_t>(bytes);
}

int BitsOf(int64_t least, int64_t most) {
  return static_cast<int>(std::bit_width(static_cast<uint64_t>(most) - least));
}

// Its rank and its type.
uint32_t ShapeOf(const Slot& slot) {
  static_assert(offsetof(Slot, rank) == 4 && offsetof(Slot, size) == 7);
  return std::bit_cast<uint64_t>(slot) >> 32 & 0xffffff;
}

// How many of the slots have the first one's type and rank.
uint32_t CountAlike(const Slot* slots, uint32_t count) {
  uint32_t alike = 1;
  const uint32_t shape = ShapeOf(slots[0]);
  while (alike < count && ShapeOf(slots[alike]) == shape) ++alike;
  return alike;
}

}  // namespace

RowBuffer::RowBuffer(sort::SortBuffer& others, uint8_t slot, const index::KeyGenerator& generator)
    : others_(others), slot_(slot), generator_(generator), most_packed_(kMostPacked) {}

uint32_t RowBuffer::Take(store::DocumentScan& scan, uint32_t most) {
  if (!useful_ || outgrown_ || most == 0 || scan.group() == nullptr) return 0;
  if (capacity_ == 0 && !Plan(scan)) return 0;
  const column::Group& group = *scan.group();
  const size_t skipped = group.keys()[scan.row()].size() - scan.key().size();
  uint32_t rows = std::min<size_t>({most, scan.rows_in_turn(), kBatch, capacity_ - count_});
  if (rows != 0) rows = Bind(group, scan.row(), rows);
  if (rows != 0) rows = PutRests(group.keys(), scan.row(), skipped, rows);
  if (rows == 0 || !PutNumbers(rows)) return 0;
  count_ += rows;
  if (rows > 1) scan.Skip(rows - 1);
  return rows;
}

// The scan's row is the pattern, and others of its group say which fields are worth packing.
bool RowBuffer::Plan(store::DocumentScan& scan) {
  if (!PlanFields(scan)) return false;
  const column::Group& group = *scan.group();
  std::vector<uint32_t> sample{scan.row()};
  const uint32_t gap = group.keys().size() / kSampledRows + 1;
  for (uint32_t row = 0; row < group.keys().size(); row += gap) {
    if (Bind(group, row, 1) != 0) sample.push_back(row);
  }
  PlanPacking(sample, group);
  const size_t rest_bytes =
      MostRestBytes(sample, group, group.keys()[scan.row()].size() - scan.key().size());
  useful_ = rest_bytes <= kMostRestBytes;
  if (!useful_) return false;
  rest_words_ = (rest_bytes + kSizesBytes + kWordBytes - 1) / kWordBytes;
  // The sort needs room for each record twice.
  const size_t words = std::max(row_words(), 2 * (1 + rest_words_));
  capacity_ = others_.Lend() / words;
  useful_ = capacity_ != 0;
  entry_bytes_ = kRunHeaderBytes + sort::kHeadBytes + packed_.size() * kMostNumberKeyBytes / 2 +
                 rest_words_ * kWordBytes + hint_.size();
  return useful_;
}

bool RowBuffer::PlanFields(store::DocumentScan& scan) {
  const std::vector<index::KeyField>& indexed = generator_.fields();
  std::array<column::PlainValue, index::kMaxFields> room;
  const std::span values(room.data(), indexed.size());
  if (scan.group()->Plain(scan.row(), values) != true ||
      !std::ranges::all_of(values, [](const auto& v) { return IsRegular(v.value.type()); })) {
    return false;
  }
  fields_.clear();
  for (size_t i = 0; i < values.size(); ++i) {
    const bson::Value value = values[i].value;
    fields_.push_back({value.type(), indexed[i].descending,
                       value.is(Type::kInt64) && std::in_range<int32_t>(value.AsInt64())});
  }
  order_.resize(generator_.dotted() ? 0 : values.size());
  std::iota(order_.begin(), order_.end(), 0);
  std::ranges::sort(order_, {}, [&](size_t i) { return values[i].rank; });
  hint_ = store::PlainEntry(generator_).Hint(values);
  return true;
}

void RowBuffer::PlanPacking(std::span<const uint32_t> rows, const column::Group& group) {
  packed_.clear();
  int bits = 0;
  for (size_t i = 0; i < std::min(fields_.size(), most_packed_); ++i) {
    const Field& field = fields_[i];
    Packed packed;
    const bool sized = field.type == Type::kString || field.type == Type::kBinary;
    if (!IsNumber(field.type)) packed.numbers.emplace(sized ? sizeof(uint32_t) : 0);
    for (const uint32_t row : rows) {
      CHECK(Bind(group, row, 1) == 1);
      const std::string_view bytes(field.bytes + field.slots->at, field.slots->size);
      const int64_t number = packed.numbers ? static_cast<int64_t>(packed.numbers->Number(bytes))
                                            : NumberAt(bytes.data(), field.type);
      packed.least = std::min(packed.least, number);
      packed.most = std::max(packed.most, number);
    }
    bits += BitsOf(packed.least, packed.most);
    const bool distinct = packed.numbers && packed.numbers->size() > rows.size() * 3 / 4;
    if (distinct || bits + kSpareBits > kWordBits) return;
    packed_.push_back(std::move(packed));
  }
}

size_t RowBuffer::MostRestBytes(std::span<const uint32_t> rows, const column::Group& group,
                                size_t skipped) {
  rest_.reserve(bson::MostKeyBytes({Type::kBinary, {nullptr, 0}}) + 3 * column::kMaxValueBytes +
                kMostRestBytes + kPaddingBytes);
  size_t most = 0;
  for (const uint32_t row : rows) {
    CHECK(Bind(group, row, 1) == 1);
    size_t bytes = group.keys()[row].size() - skipped;
    for (const Field& field : std::span(fields_).subspan(packed_.size())) {
      const bson::Value value(field.type, {field.bytes + field.slots->at, field.slots->size});
      bytes += bson::WriteKey(rest_.data(), value, field.descending) - rest_.data();
    }
    most = std::max(most, bytes);
  }
  return most;
}

// Returns how many of the rows follow the pattern, and points each field at their slots. Those lie
// side by side, since so do the documents on the way.
uint32_t RowBuffer::Bind(const column::Group& group, uint32_t first, uint32_t rows) {
  if (group.top(first).type != Type::kDocument) return 0;
  rows = CountAlike(group.roots()[0]->slots + first, rows);
  for (size_t i = 0; i < fields_.size(); ++i) {
    Field& field = fields_[i];
    const column::Group::Step* step = group.roots()[i];
    const Slot* slots = step->slots + first;
    while (!step->last) {
      if (slots->type != Type::kDocument) return 0;
      step = step->field;
      slots = step->slots + (slots->at & step->mask);
      if (slots->type == Type::kMissing) return 0;
      rows = CountAlike(slots, rows);
    }
    if (slots->type != field.type) return 0;
    field.slots = slots;
    field.bytes = step->bytes;
    field.rank = slots->rank;
    if (field.type != Type::kInt64) continue;
    rows = std::find_if(slots, slots + rows,
                        [&](Slot slot) {
                          return std::in_range<int32_t>(Load<int64_t>(field.bytes + slot.at)) !=
                                 field.narrow;
                        }) -
           slots;
    if (rows == 0) return 0;
  }
  return std::ranges::is_sorted(order_, {}, [&](size_t i) { return fields_[i].rank; }) ? rows : 0;
}

// Returns how many fit. A group's keys are padded.
uint32_t RowBuffer::PutRests(const column::Keys& keys, uint32_t first, size_t skipped,
                             uint32_t rows) {
  const std::span<const Field> unpacked = std::span(fields_).subspan(packed_.size());
  const size_t row_bytes = row_words() * kWordBytes;
  const size_t room = rest_words_ * kWordBytes - kSizesBytes;
  char* to = reinterpret_cast<char*>(row(count_ + 1) - rest_words_);
  for (uint32_t i = 0; i < rows; ++i, to += row_bytes) {
    sort::PrefetchLater(to);
    std::string_view key = keys[first + i];
    key.remove_prefix(skipped);
    size_t size = 0;
    // Each may overshoot into later rows, or into the sort's room.
    for (const Field& field : unpacked) {
      const Slot slot = field.slots[i];
      if (size + slot.size > room + sizeof(uint32_t)) return i;
      size = store::PlainEntry::WriteColumnKey(
                 to + size, {field.type, {field.bytes + slot.at, slot.size}}, field.descending) -
             to;
    }
    if (size + key.size() > room) return i;
    CopyPadded(to + size, key.data(), key.size());
    to[room] = static_cast<char>(size + key.size());
    to[room + 1] = static_cast<char>(key.size());
  }
  return rows;
}

// False if one word would no longer hold them.
bool RowBuffer::PutNumbers(uint32_t rows) {
  const size_t words = row_words();
  std::array<std::pair<int64_t, int64_t>, kMostPacked> ranges;
  int bits = 0;
  for (size_t i = 0; i < packed_.size(); ++i) {
    Packed& packed = packed_[i];
    int64_t least = packed.least, most = packed.most;
    const auto put = [&, slots = fields_[i].slots, bytes = fields_[i].bytes](auto number_of) {
      uint64_t* to = row(count_) + i;
      for (const Slot slot : std::span(slots, rows)) {
        const int64_t number = number_of(std::string_view(bytes + slot.at, slot.size));
        least = std::min(least, number);
        most = std::max(most, number);
        *std::exchange(to, to + words) = number;
      }
    };
    if (!packed.numbers) {
      fields_[i].type == Type::kInt32 ? put([](auto v) { return Load<int32_t>(v.data()); })
                                      : put([](auto v) { return Load<int64_t>(v.data()); });
    } else if (packed.numbers->size() + rows <= sort::Dictionary::kMostValues) {
      put([&](auto v) { return static_cast<int64_t>(packed.numbers->Number(v)); });
    } else {
      bits = kWordBits + 1;
    }
    ranges[i] = {least, most};
    bits += BitsOf(least, most);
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
  if (count_ == 0) return;
  packed_rows.Add(static_cast<int64_t>(count_));
  std::array<std::vector<uint16_t>, kMostPacked> ranks;
  entry_room_ = sort::kHeadBytes + kMostRestBytes + hint_.size() + 3 * kPaddingBytes;
  for (size_t i = packed_.size(), shift = 0; i-- > 0;) {
    Packed& packed = packed_[i];
    packed.bits = BitsOf(packed.least, packed.most);
    packed.shift = static_cast<int>(std::exchange(shift, shift + packed.bits) % kWordBits);
    size_t most_bytes = kMostNumberKeyBytes;
    if (packed.numbers) {
      ranks[i] = Rank(fields_[i], packed);
      most_bytes = std::ranges::max(packed.keys, {}, &std::string_view::size).size();
    }
    entry_room_ += most_bytes;
  }
  entries_.reserve(kBatch * entry_room_);

  // A record is no longer than a row, so each takes only the room of rows that are done.
  const size_t words = row_words();
  uint64_t* const records = others_.lent();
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

// Of the next batch of records. False if there is none.
bool RowBuffer::MakeEntries() {
  if (drained_ == count_) return false;
  runtime::Yield();
  const size_t words = 1 + rest_words_;
  const size_t count = std::min(kBatch, count_ - drained_);
  const uint64_t* const records = others_.lent() + drained_ * words;
  std::array<char*, kBatch> ends;
  for (size_t r = 0; r < count; ++r) {
    sort::PrefetchLater(records + r * words);
    char* const entry = entries_.data() + r * entry_room_;
    entry[0] = static_cast<char>(slot_);
    entry[1] = static_cast<char>(store::Section::kData);
    ends[r] = entry + sort::kHeadBytes;
  }
  for (size_t i = 0; i < packed_.size(); ++i) {
    const Packed& packed = packed_[i];
    const uint64_t mask = packed.bits == 0 ? 0 : UINT64_MAX >> (kWordBits - packed.bits);
    const auto write = [&, shift = packed.shift](auto write_key) {
      for (size_t r = 0; r < count; ++r)
        ends[r] = write_key(ends[r], records[r * words] >> shift & mask);
    };
    const auto write_numbers = [&](Type type, auto like) __attribute__((always_inline)) {
      write([type, descending = fields_[i].descending, least = static_cast<uint64_t>(packed.least),
             most = static_cast<uint64_t>(packed.most)](char* at, uint64_t code) {
        const auto number = static_cast<decltype(like)>(descending ? most - code : least + code);
        return bson::WriteKey(at, {type, {reinterpret_cast<const char*>(&number), sizeof number}},
                              descending);
      });
    };
    if (packed.numbers) {
      write([keys = packed.keys.data()](char* at, uint64_t rank) {
        return CopyPadded(at, keys[rank].data(), keys[rank].size());
      });
    } else if (fields_[i].type == Type::kInt32) {
      write_numbers(Type::kInt32, int32_t{});
    } else if (fields_[i].type == Type::kDate) {
      write_numbers(Type::kDate, int64_t{});
    } else {
      write_numbers(Type::kInt64, int64_t{});
    }
  }
  const size_t room = rest_words_ * kWordBytes - kSizesBytes;
  const std::string_view hint = hint_;
  const char* entry = entries_.data();
  for (size_t r = 0, step = entry_room_; r < count; ++r, entry += step) {
    const char* const rest = reinterpret_cast<const char*>(records + r * words + 1);
    char* const value = CopyPadded(ends[r], rest, rest[room]);
    *value = rest[room + 1];
    CopyBytes(value + 1, hint);
    key_sizes_[r] = value - entry;
  }
  drained_ += count;
  made_ = count;
  next_ = 0;
  return true;
}

// Rows that are seldom alike only take memory from the others.
void RowBuffer::Clear(size_t others) {
  if (capacity_ != 0 && !outgrown_ && others > count_) useful_ = false;
  packed_.clear();
  outgrown_ = false;
  capacity_ = count_ = drained_ = made_ = next_ = 0;
}

}  // namespace underway::job
