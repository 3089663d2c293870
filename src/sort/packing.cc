#include "sort/packing.h"

#include <array>
#include <bit>
#include <numeric>
#include <string_view>
#include <vector>

#include "base/short_bytes.h"

namespace underway::sort {
namespace {

constexpr int kWordBits = 64;
constexpr size_t kWordBytes = 8;

// Numbers the distinct values of a field, unless they are too many to sort in a moment.
class Dictionary {
 public:
  bool full() const { return values_.size() == kMostValues; }

  // Not while it is full. It reads eight bytes even of a shorter value.
  [[gnu::always_inline]] uint64_t Number(std::string_view bytes) {
    const size_t tail = std::max(bytes.size(), kWordBytes) - kWordBytes;
    const Value value{WordAt(bytes.data(), bytes.size()), WordAt(bytes.data() + tail, bytes.size()),
                      bytes};
    constexpr uint64_t kOdd = 0x9e3779b97f4a7c15;
    uint64_t hash = (value.first ^ value.first >> 32) * kOdd ^ value.last;
    for (size_t at = kWordBytes; at < tail; at += kWordBytes) {
      hash = std::rotl(hash, 23) * kOdd ^ Load<uint64_t>(&bytes[at]);
    }
    for (size_t at = (hash ^ hash >> 32) * kOdd >> (kWordBits - kSlotBits);; ++at) {
      uint16_t& slot = slots_[at % slots_.size()];
      if (slot == 0) {
        values_.push_back(value);
        slot = values_.size();
      }
      if (values_[slot - 1] == value) return slot - 1;
    }
  }

  // By number.
  std::vector<uint16_t> Ranks() const {
    std::vector<uint16_t> order(values_.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::sort(order, [&](uint16_t a, uint16_t b) { return values_[a] < values_[b]; });
    std::vector<uint16_t> ranks(order.size());
    for (size_t rank = 0; rank < order.size(); ++rank) ranks[order[rank]] = rank;
    return ranks;
  }

 private:
  static constexpr size_t kMostValues = 2048;
  static constexpr int kSlotBits = 13;

  struct Value {
    uint64_t first, last;  // Eight bytes each, which may overlap.
    std::string_view bytes;

    bool operator==(const Value& other) const {
      return ((first ^ other.first) | (last ^ other.last) | (bytes.size() ^ other.bytes.size())) ==
                 0 &&
             (bytes.size() <= 2 * kWordBytes || SameBytes(bytes, other.bytes));
    }
    bool operator<(const Value& other) const {
      return first != other.first ? first < other.first : bytes < other.bytes;
    }
  };

  std::vector<Value> values_;
  std::array<uint16_t, size_t{1} << kSlotBits> slots_{};  // One more than a number, or 0.
};

class Packer {
 public:
  Packer(const char* keys, std::span<Ref> refs, uint64_t* codes)
      : keys_(keys), refs_(refs), codes_(codes) {}

  Packed Pack() {
    bool all = true;
    ForEach(refs_, [&](Ref& ref) {
      ref.word = 0;
      all &= !HeaderOf(keys_, ref).fields.empty();
    });
    if (!all) return {};
    const size_t fields = HeaderOf(keys_, refs_[0]).fields.size();
    for (size_t field = 0; field < fields; ++field) {
      if (!AppendField(field, /*last=*/field + 1 == fields))
        return {.fields = true, .depth = depth_};
    }
    return {.fields = true, .exact = true};
  }

 private:
  // Of eight bytes of a field, over all keys.
  struct Spread {
    uint64_t least = UINT64_MAX, most = 0, differing = 0;
    size_t least_begin = SIZE_MAX, least_end = SIZE_MAX, most_bytes = 0;  // Of the whole field.

    int shift() const { return differing == 0 ? 0 : std::countr_zero(differing); }
    int bits() const { return static_cast<int>(std::bit_width((most - least) >> shift())); }
  };

  // False unless the words took all of it.
  bool AppendField(size_t field, bool last) {
    constexpr int kFewBits = 24;
    for (size_t skipped = 0; free_bits_ > 0; skipped += kWordBytes) {
      const Spread spread = LoadBytes(refs_, field, skipped);
      const bool ends = spread.most_bytes <= skipped + kWordBytes;
      // A short string's range is far wider than its ranks, which leave room for later fields.
      if (skipped == 0 && (!ends || (!last && spread.bits() > kFewBits))) {
        if (const std::vector<uint16_t> ranks = LoadNumbers(field); !ranks.empty()) {
          const auto bits = static_cast<int>(std::bit_width(ranks.size() - 1));
          return Append(bits, spread.least_end, [&](uint64_t number) { return ranks[number]; });
        }
      }
      const size_t depth = std::min(spread.least_end, spread.least_begin + skipped + kWordBytes);
      const auto code = [least = spread.least, shift = spread.shift()](uint64_t bytes) {
        return (bytes - least) >> shift;
      };
      if (!Append(spread.bits(), depth, code)) return false;
      if (ends) return true;
    }
    return false;
  }

  Spread LoadBytes(std::span<Ref> refs, size_t field, size_t skipped) {
    Spread spread;
    uint64_t all = UINT64_MAX;  // The bits that every one has.
    ForEach(refs, [&, keys = keys_, to = codes_](const Ref& ref) mutable {
      const Fields fields = HeaderOf(keys, ref).fields;
      const size_t begin = fields.begin(field);
      const size_t end = fields.end(field);
      const size_t from = std::min(begin + skipped, end);
      const uint64_t word = *to++ = WordAt(keys + ref.offset + from, end - from);
      all &= word;
      spread = {std::min(spread.least, word),    std::max(spread.most, word),
                spread.differing | word,         std::min(spread.least_begin, begin),
                std::min(spread.least_end, end), std::max(spread.most_bytes, end - begin)};
    });
    spread.differing &= ~all;
    return spread;
  }

  // Returns their ranks. With too many values it returns none, and leaves the field's first bytes.
  std::vector<uint16_t> LoadNumbers(size_t field) {
    Dictionary dictionary;
    size_t loaded = 0;
    ForEach(refs_, [&](const Ref& ref) {
      if (dictionary.full()) return;
      const Fields fields = HeaderOf(keys_, ref).fields;
      codes_[loaded++] = dictionary.Number(
          {keys_ + ref.offset + fields.begin(field), keys_ + ref.offset + fields.end(field)});
    });
    if (loaded == refs_.size()) return dictionary.Ranks();
    LoadBytes(refs_.first(loaded), field, 0);
    return {};
  }

  // Adds as many of each code's high bits as fit. If all do, equal words agree up to `depth`.
  bool Append(int bits, size_t depth, auto code_of) {
    const int taken = std::min(bits, free_bits_);
    free_bits_ -= taken;
    if (taken > 0) {
      ForEach(refs_, [=, from = codes_, up = free_bits_](Ref& ref) mutable {
        ref.word |= uint64_t{code_of(*from++)} >> (bits - taken) << up;
      });
    }
    if (taken == bits) depth_ = depth;
    return taken == bits;
  }

  const char* const keys_;
  const std::span<Ref> refs_;
  uint64_t* const codes_;
  int free_bits_ = kWordBits;
  size_t depth_ = kHeadBytes;
};

}  // namespace

Packed Pack(const char* keys, std::span<Ref> refs, uint64_t* scratch) {
  return Packer(keys, refs, scratch).Pack();
}

}  // namespace underway::sort
