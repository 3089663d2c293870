#include "sort/packing.h"

#include <bit>
#include <optional>
#include <string_view>
#include <vector>

#include "sort/dictionary.h"

namespace underway::sort {
namespace {

constexpr int kWordBits = 64;
constexpr size_t kWordBytes = 8;
constexpr ptrdiff_t kRefsPerYield = 4096;
constexpr size_t kMostRankedValues = 2048;  // More take longer to look up than to sort by.

class Packer {
 public:
  Packer(const char* keys, std::span<Ref> refs, uint64_t* codes)
      : keys_(keys), refs_(refs), codes_(codes) {}

  Packed Pack() {
    // For each field at once.
    Sizes least_ends = ~Sizes{}, most_ends{}, most_sizes{};
    ForEach(refs_, [&, keys = keys_](Ref& ref) {
      ref.word = 0;
      PrefetchLater(keys + ref.offset);
      const Fields fields = HeaderOf(keys, ref).fields;
      const Sizes ends = ToSizes(fields.ends());
      const Sizes sizes = ends - ToSizes(fields.begins());
      least_ends = least_ends < ends ? least_ends : ends;
      most_ends = most_ends > ends ? most_ends : ends;
      most_sizes = most_sizes > sizes ? most_sizes : sizes;
    });
    if (least_ends[0] == 0) return {};
    const size_t fields = HeaderOf(keys_, refs_[0]).fields.size();
    Extent extent{.least_end = kHeadBytes, .fixed_end = true};
    for (size_t field = 0; field < fields; ++field) {
      extent = {extent.least_end, least_ends[field], most_sizes[field], extent.fixed_end,
                least_ends[field] == most_ends[field]};
      if (!AppendField(field, extent, /*last=*/field + 1 == fields))
        return {.fields = true, .depth = depth_};
    }
    return {.fields = true, .exact = true};
  }

 private:
  using Sizes = uint8_t __attribute__((vector_size(16)));  // A byte for each field.
  static Sizes ToSizes(uint32_t bytes) {
    using Words = uint32_t __attribute__((vector_size(16)));
    return Sizes(Words{bytes});
  }

  // Where a field lies, over all keys.
  struct Extent {
    size_t least_begin, least_end, most_bytes;
    bool fixed_begin, fixed_end;
  };

  // Of eight bytes of a field, over all keys.
  struct Spread {
    uint64_t least, most, differing;

    int shift() const { return differing == 0 ? 0 : std::countr_zero(differing); }
    int bits() const { return static_cast<int>(std::bit_width((most - least) >> shift())); }
  };

  // False unless the words took all of it.
  bool AppendField(size_t field, const Extent& extent, bool last) {
    constexpr int kFewBits = 24;
    constexpr int kLeastUsefulBits = 12;
    for (size_t skipped = 0; free_bits_ > 0; skipped += kWordBytes) {
      const bool ends = extent.most_bytes <= skipped + kWordBytes;
      std::optional<Spread> spread;
      if (ends) spread = LoadBytes(field, extent, skipped);
      // A short string's range is far wider than its ranks, which leave room for later fields.
      if (skipped == 0 && (!ends || (!last && spread->bits() > kFewBits))) {
        if (const std::vector<uint16_t> ranks = LoadNumbers(field); !ranks.empty()) {
          const auto bits = static_cast<int>(std::bit_width(ranks.size() - 1));
          return Append(bits, extent.least_end,
                        [of = ranks.data()](uint64_t number) { return of[number]; });
        }
        // So few of its bits would seldom break a tie.
        if (free_bits_ < kLeastUsefulBits) return false;
        spread.reset();
      }
      if (!spread) spread = LoadBytes(field, extent, skipped);
      const size_t depth = std::min(extent.least_end, extent.least_begin + skipped + kWordBytes);
      const auto code = [least = spread->least, shift = spread->shift()](uint64_t bytes) {
        return (bytes - least) >> shift;
      };
      if (!Append(spread->bits(), depth, code)) return false;
      if (ends) return true;
    }
    return false;
  }

  Spread LoadBytes(size_t field, const Extent& extent, size_t skipped) {
    if (extent.fixed_begin && extent.fixed_end) {
      return LoadWords([keys = keys_ + extent.least_begin + skipped,
                        size = extent.most_bytes - skipped](const Ref& ref) {
        return WordAt(keys + ref.offset, size);
      });
    }
    return LoadWords([keys = keys_, field, skipped](const Ref& ref) {
      const Fields fields = HeaderOf(keys, ref).fields;
      const size_t end = fields.end(field);
      const size_t from = std::min(fields.begin(field) + skipped, end);
      return WordAt(keys + ref.offset + from, end - from);
    });
  }

  [[gnu::noinline]] Spread LoadWords(auto word_of) {
    uint64_t least = UINT64_MAX, most = 0, differing = 0;
    const char* const keys = keys_;
    ForEach(refs_, [&, word_of, first = word_of(refs_[0]), to = codes_](const Ref& ref) mutable {
      PrefetchLater(keys + ref.offset);
      PrefetchLater(to);
      const uint64_t word = *to++ = word_of(ref);
      least = std::min(least, word);
      most = std::max(most, word);
      differing |= word ^ first;
    });
    return {least, most, differing};
  }

  // Returns their ranks, or none if there are too many values.
  [[gnu::noinline]] std::vector<uint16_t> LoadNumbers(size_t field) {
    Dictionary dictionary;
    const char* const keys = keys_;
    uint64_t* to = codes_;
    for (const Ref& ref : refs_) {
      if (dictionary.size() == kMostRankedValues) return {};
      if ((to - codes_) % kRefsPerYield == 0) runtime::Yield();
      PrefetchLater(&ref);
      PrefetchLater(to);
      PrefetchLater(keys + ref.offset);
      const Fields fields = HeaderOf(keys, ref).fields;
      const size_t begin = fields.begin(field);
      *to++ = dictionary.Number({keys + ref.offset + begin, fields.end(field) - begin});
    }
    std::vector<std::string_view> values(dictionary.size());
    for (size_t number = 0; number < values.size(); ++number) values[number] = dictionary[number];
    return Ranks(values);
  }

  // Adds as many of each code's high bits as fit. If all do, equal words agree up to `depth`.
  bool Append(int bits, size_t depth, auto code_of) {
    const int taken = std::min(bits, free_bits_);
    free_bits_ -= taken;
    if (taken > 0) {
      ForEach(refs_, [=, from = codes_, up = free_bits_](Ref& ref) mutable {
        PrefetchLater(from);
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
