// DenseCoder. Sizes and steps vary from value to value, so the usual ones take no branch.
#include <lz4.h>

#include <bit>
#include <cmath>
#include <utility>

#include "base/check.h"
#include "engine/dense_block.h"
#include "engine/dense_format.h"
#include "engine/table_format.h"

namespace underway::engine {
namespace {

using dense::Kind;
using dense::Slot;

constexpr uint64_t kOdd = 0x9e3779b97f4a7c15;
constexpr int kNameHashBits = 10;
constexpr int kValueHashBits = 9;
constexpr size_t kLeastPrefixBytes = 2;
constexpr size_t kLeastRepeatBytes = 3;
constexpr size_t kLeastDocumentBytes = 5;
constexpr std::array<uint8_t, 9> kWholeSteps = {7, 8, 9, 10, 11, 12, 12, 13, 13};  // By bytes.
constexpr uint64_t kBlocksPerTrial = 32;
constexpr size_t kWinningPercent = 85;  // Of LZ4's size.

struct Container {
  const char* terminator;
  uint8_t slot;
  uint32_t index;  // Of its next element. In a document it is past those that are numbered.
};

struct Tables {
  dense::Slots slots;
  std::array<uint8_t, 1 << kNameHashBits> by_name{};    // Guesses at slots,
  std::array<uint8_t, 1 << kValueHashBits> by_value{};  // and at repeats.
  std::array<Container, dense::kMostDepth> open;
};

size_t BytesIn(uint64_t number) {
  return ((63 ^ __builtin_clzll(number | 1)) + 8) / 8 - (number == 0 ? 1 : 0);
}

uint64_t Hash(const char* bytes, size_t size) {
  const size_t first = std::min(size, sizeof(uint64_t));
  const int unused = static_cast<int>(sizeof(uint64_t) - first) * 8;
  return ((Load<uint64_t>(bytes) << unused) * kOdd +
          (Load<uint64_t>(bytes + size - first) << unused)) *
         kOdd;
}

// Both are padded.
[[gnu::always_inline]] inline size_t Shared(const char* a, const char* b, size_t most) {
  const size_t equal = std::countr_one(EqualBytes(a, b));
  if (equal == kVectorBytes && most > kVectorBytes) [[unlikely]] {
    return SharedPrefix({a, most}, {b, most}, kVectorBytes);
  }
  return std::min(equal, most);
}

// All of it is inlined into Walk, so that its members stay in registers.
class Splitter {
 public:
  struct Streams {
    char *steps, *raw, *text;
  };

  Splitter(const char* block, Tables& tables, Streams streams)
      : block_(block), tables_(tables), to_(streams) {}

  Streams streams() const { return to_; }

  bool AddEntries(const char* end, bool has_tags) {
    size_t last_key_size = 0;
    for (const char* at = block_; at != end;) {
      size_t shared = 0, added = 0, size = 0;
      if (!TakeVarint(at, end, shared) || !TakeVarint(at, end, added)) return false;
      const char* const size_at = at;
      if (!TakeVarint(at, end, size) || std::cmp_greater(added + size, end - at)) return false;
      const char* const value = at + added;
      const bool document = size >= kLeastDocumentBytes && Load<uint32_t>(value) == size;
      const bool same_size = std::exchange(last_key_size, shared + added) == shared + added;
      Step((at - size_at) | (document ? dense::kDocument : 0) |
           (same_size ? dense::kSameKeySize : 0));
      to_.raw = WriteVarint(to_.raw, shared);
      if (!same_size) to_.raw = WriteVarint(to_.raw, added);
      const bool tagged = has_tags && added >= sst::kTagBytes;
      key_ = {at, tagged ? added - sst::kTagBytes : added};
      to_.raw = CopyPadded(to_.raw, at, key_.size());
      Slot& entry = tables_.slots.all[0];
      if (tagged) {
        const auto tag = Load<uint64_t>(key_.end());
        if ((tag & 0xff) >> dense::kKindBits != 0) return false;
        AddNumber(sst::SequenceOf(tag) << dense::kKindBits | (tag & 0xff), entry.numbers[0]);
      }
      at = value + size;
      if (!document) {
        AddBytes(value, size, entry, to_.raw);
      } else if (!AddDocument(value + sizeof(uint32_t), at - 1)) {
        return false;
      }
    }
    return true;
  }

 private:
  // Only in its shortest form.
  static bool TakeVarint(const char*& at, const char* end, size_t& value) {
    for (int shift = 0; at != end && shift < 21; shift += 7) {
      const auto byte = static_cast<uint8_t>(*at++);
      value |= size_t{byte & 0x7fU} << shift;
      if (byte < 0x80) return byte != 0 || shift == 0;
    }
    return false;
  }

  void Step(size_t step) { *to_.steps++ = static_cast<char>(step); }
  void Raw(size_t byte) { *to_.raw++ = static_cast<char>(byte); }
  void Number(size_t step, uint64_t number) {
    Step(step);
    StoreAt(to_.raw, number);
    to_.raw += dense::kNumberBytes[step];
  }

  void AddNumber(uint64_t number, uint64_t& last) {
    const uint64_t change = dense::Zigzag(number - std::exchange(last, number));
    const uint64_t whole = dense::Zigzag(number);
    const size_t change_bytes = BytesIn(change), whole_bytes = BytesIn(whole);
    const bool by_change = change_bytes < std::min<size_t>(whole_bytes, dense::kWhole);
    const size_t whole_step = Opaque(kWholeSteps[whole_bytes]);
    Number(Opaque(by_change ? change_bytes : whole_step), Opaque(by_change ? change : whole));
  }

  void AddDouble(uint64_t bits, uint64_t& last) {
    constexpr double kMostHundredths = 1e14;
    if (std::exchange(last, bits) == bits) return Step(0);
    const double scaled = std::bit_cast<double>(bits) * dense::kHundred;
    const auto hundredths = static_cast<int64_t>(
        std::abs(scaled) < kMostHundredths ? scaled + std::copysign(0.5, scaled) : 0);
    if (std::bit_cast<uint64_t>(static_cast<double>(hundredths) / dense::kHundred) != bits) {
      return Number(dense::kWholeWord, bits);
    }
    const uint64_t zigzag = dense::Zigzag(hundredths);
    Number(BytesIn(zigzag | 1), zigzag);
  }

  // What is new in them goes to `stream`.
  void AddBytes(const char* bytes, size_t size, Slot& slot, char*& stream, bool first = false) {
    const dense::Span own(bytes - block_, size);
    const dense::Span last = std::exchange(slot.last, own);
    const bool same_size = size == last.size();
    const size_t shared = Shared(bytes, block_ + last.offset(), std::min(size, last.size()));
    if (same_size && shared == size) return Step(dense::kSame);
    size_t prefix = shared < kLeastPrefixBytes ? 0 : std::min<size_t>(shared, UINT8_MAX);
    if (size >= prefix + kLeastRepeatBytes) {
      uint8_t& guess = tables_.by_value[Hash(bytes, size) >> (64 - kValueHashBits)];
      if (guess < repeatable_) {
        const dense::Span other = tables_.slots.repeatable[guess];
        if (other.size() == size && Shared(bytes, block_ + other.offset(), size) == size) {
          Raw(guess);
          return Step(dense::kRepeat);
        }
      }
      guess = static_cast<uint8_t>(repeatable_);
    }
    tables_.slots.repeatable[repeatable_++ % dense::kRepeatable] = own;
    bool in_key = false;
    if (first && shared <= UINT8_MAX) {
      in_key = key_.ends_with(std::string_view(bytes + shared, size - shared));
      if (in_key) prefix = shared;
    }
    Step((prefix != 0 ? dense::kHasPrefix : 0) | (same_size ? dense::kSameSize : 0) |
         (in_key ? dense::kInKey : 0));
    *to_.raw = static_cast<char>(prefix);
    to_.raw += prefix != 0 ? 1 : 0;
    const char* const size_end = WriteVarint(to_.raw, size);
    to_.raw += Opaque(same_size ? 0 : size_end - to_.raw);
    if (!in_key) stream = dense::Copy(stream, bytes + prefix, size - prefix);
  }

  // The slot of the field at `at`, which moves to its value. 0 if that is not before `terminator`.
  uint8_t AddHead(const char*& at, const Container& within, uint8_t expected) {
    dense::Slots& slots = tables_.slots;
    const auto type = static_cast<uint8_t>(*at);
    const size_t room = within.terminator - at;
    size_t head_bytes = 0;
    bool element = false;
    if (within.index < dense::kNumberedElements) {
      head_bytes = 1 + dense::ElementNameBytes(within.index);
      element = ((Load<uint32_t>(at + 1) ^ dense::kElementNames[within.index])
                 << (sizeof(uint32_t) + 1 - head_bytes) * 8) == 0;
      if (element && head_bytes > room) return 0;
    }
    const auto fits = [&](const Slot& slot) {
      if (element) return slot.head_bytes == 0 && slot.type == type;
      head_bytes = slot.head_bytes;
      return head_bytes - 1 < room && Shared(at, slot.head, head_bytes) == head_bytes;
    };
    uint8_t number = expected;
    if (!fits(slots.all[number])) [[unlikely]] {
      const size_t bytes = element ? head_bytes : strnlen(at + 1, room) + 2;
      if (bytes > room) return 0;
      const uint64_t hash = element ? (within.slot << 8 | type) * kOdd : Hash(at, bytes);
      uint8_t& guess = tables_.by_name[hash >> (64 - kNameHashBits)];
      Step(dense::kOtherSlot);
      if (guess < slots.count && fits(slots.all[guess])) {
        Raw(guess);
      } else if (element) {
        guess = slots.Add(nullptr, 0, type);
        Raw(dense::kNewElement);
        Raw(type);
      } else {
        guess = slots.Add(at, bytes, type);
        Raw(dense::kNewName);
        to_.text = CopyPadded(to_.text, at, bytes);
      }
      number = guess;
      head_bytes = bytes;
    }
    at += head_bytes;
    return number;
  }

  // Any value but a container. Returns its size, which is over `room` if it is refused.
  size_t AddValue(const char* at, size_t room, Slot& slot, bool first) {
    const size_t stored = Load<uint32_t>(at);
    switch (slot.kind) {
      case Kind::kNothing:
        Step(0);
        return 0;
      case Kind::kBool:
        Step(*at & 1);
        return (*at & ~1) == 0 ? 1 : SIZE_MAX;
      case Kind::kInt32:
        AddNumber(int64_t{Load<int32_t>(at)}, slot.numbers[0]);
        return sizeof(int32_t);
      case Kind::kInt64:
        AddNumber(Load<uint64_t>(at), slot.numbers[0]);
        return sizeof(uint64_t);
      case Kind::kDouble:
        AddDouble(Load<uint64_t>(at), slot.numbers[0]);
        return sizeof(double);
      case Kind::kDecimal:
        AddNumber(Load<uint64_t>(at), slot.numbers[0]);
        AddNumber(Load<uint64_t>(at + sizeof(uint64_t)), slot.numbers[1]);
        return 2 * sizeof(uint64_t);
      case Kind::kString:
        if (stored == 0 || sizeof(uint32_t) + stored > room || at[stored + 3] != 0) break;
        AddBytes(at + sizeof(uint32_t), stored - 1, slot, to_.text, first);
        return sizeof(uint32_t) + stored;
      case Kind::kBinary:  // With its subtype.
        if (sizeof(uint32_t) + stored + 1 > room) break;
        AddBytes(at + sizeof(uint32_t), stored + 1, slot, to_.raw, first);
        return sizeof(uint32_t) + stored + 1;
      case Kind::kObjectId:
        if (dense::kObjectIdBytes > room) break;
        AddBytes(at, dense::kObjectIdBytes, slot, to_.raw, first);
        return dense::kObjectIdBytes;
      default:
        break;
    }
    return SIZE_MAX;
  }

  bool AddDocument(const char* at, const char* terminator) {
    Container within{terminator, 0, dense::kNumberedElements};
    uint8_t* expected = &tables_.slots.all[0].first;
    size_t depth = 0;
    for (bool first = true;; first = false) {
      if (at == within.terminator) {
        if (*at++ != 0) return false;
        Step(dense::kEnd);
        if (depth == 0) return true;
        expected = &tables_.slots.all[within.slot].next;
        within = tables_.open[--depth];
        continue;
      }
      const uint8_t number = AddHead(at, within, *expected);
      if (number == 0) return false;
      *expected = number;
      ++within.index;
      Slot& slot = tables_.slots.all[number];
      const size_t room = within.terminator - at;
      if (slot.kind < Kind::kObject) {
        const size_t size = AddValue(at, room, slot, first);
        if (size > room) return false;
        at += size;
        expected = &slot.next;
        continue;
      }
      const size_t size = Load<uint32_t>(at);
      if (size < kLeastDocumentBytes || size > room || depth == dense::kMostDepth) return false;
      Step(0);
      tables_.open[depth++] = within;
      within = {at + size - 1, number, slot.kind == Kind::kArray ? 0 : dense::kNumberedElements};
      at += sizeof(uint32_t);
      expected = &slot.first;
    }
  }

  const char* const block_;
  Tables& tables_;
  Streams to_;
  std::string_view key_;  // What the entry adds to the last key, without a tag.
  size_t repeatable_ = 0;
};

[[gnu::flatten]] bool Walk(std::string_view entries, bool has_tags, Splitter::Streams& streams) {
  Tables tables;
  tables.slots.Reset();
  Splitter splitter(entries.data(), tables, streams);
  const bool taken = splitter.AddEntries(entries.end(), has_tags);
  streams = splitter.streams();
  return taken;
}

}  // namespace

bool DenseCoder::Append(std::string_view block, ByteBuffer& out) {
  if (block.size() < sizeof(uint32_t) || block.size() > kMostBlockBytes) return false;
  const bool table = of_ == Of::kTable;
  const size_t restarts = table ? Load<uint32_t>(block.end() - sizeof(uint32_t)) : 0;
  const size_t tail_bytes = table ? (restarts + 1) * sizeof(uint32_t) : 0;
  if (tail_bytes > block.size()) return false;
  const std::string_view entries = block.substr(0, block.size() - tail_bytes);
  for (ByteBuffer* stream : {&steps_, &raw_, &text_}) {
    stream->resize(2 * block.size() + 4 * kPaddingBytes);
  }
  Splitter::Streams ends{steps_.data(), raw_.data(), text_.data()};
  if (!Walk(entries, table, ends)) return false;
  *ends.steps = 0;
  const size_t step_bytes = (ends.steps - steps_.data() + 1) / 2;
  const std::string_view raw(raw_.data(), ends.raw), text(text_.data(), ends.text);

  out.push_back(table ? kDenseTableMark : kDenseRunMark);
  if (table) PutVarint(out, restarts);
  for (size_t i = 0; i < restarts; ++i) {
    PutVarint(out, Load<uint32_t>(entries.end() + i * sizeof(uint32_t)));
  }
  for (const size_t size : {step_bytes, raw.size(), text.size()}) PutVarint(out, size);
  const size_t steps_at = out.size();
  out.resize(steps_at + step_bytes + sizeof(uint32_t));
  char* const packed = out.data() + steps_at;
  const char* const steps = steps_.data();
  for (size_t i = 0; i < step_bytes; i += sizeof(uint32_t)) {
    uint64_t word = Load<uint64_t>(steps + 2 * i) & 0x0f0f0f0f0f0f0f0f;
    word = (word | word >> 4) & 0x00ff00ff00ff00ff;
    word = (word | word >> 8) & 0x0000ffff0000ffff;
    StoreAt(packed + i, static_cast<uint32_t>(word | word >> 16));
  }
  out.resize(steps_at + step_bytes);
  out.append(raw);
  const size_t text_at = out.size();
  if (!text.empty()) huffman_.Append(text, out);
  if (out.size() - text_at >= text.size()) {
    out.resize(text_at);
    out.append(text);
  }
  return true;
}

bool DenseCoder::AppendIfWorthIt(std::string_view block, ByteBuffer& out) {
  const size_t start = out.size();
  const bool trial = blocks_++ % kBlocksPerTrial == 0;
  if ((!trial && !wins_) || !Append(block, out)) return false;
  if (!trial) return true;
  const std::string_view coded = out.view().substr(start);
  const auto size = static_cast<int>(block.size());
  raw_.resize(LZ4_compressBound(size));
  CHECK(DecodeDense(coded, raw_.data(), size) && raw_.view().starts_with(block));
  const size_t by_lz4 =
      LZ4_compress_default(block.data(), raw_.data(), size, static_cast<int>(raw_.size()));
  wins_ = coded.size() * 100 <= by_lz4 * kWinningPercent;
  if (!wins_) out.resize(start);
  return wins_;
}

}  // namespace underway::engine
