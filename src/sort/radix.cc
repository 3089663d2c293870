#include "sort/radix.h"

#include <array>
#include <bit>
#include <string_view>
#include <utility>

#include "sort/packing.h"

namespace underway::sort {
namespace {

constexpr size_t kFewRefs = 24;
constexpr size_t kFewTies = 4;  // Larger groups wait in a list, which so stays small.
constexpr size_t kRefsPerYield = 2048;
constexpr size_t kPrefetch = 16;
constexpr int kMaxRadixBits = 11;

class Sorter {
 public:
  Sorter(const char* keys, Ref* scratch) : keys_(keys), scratch_(scratch) {}

  // Of keys that agree in their first `depth` bytes.
  void SortByBytes(std::span<Ref> all, size_t depth) {
    pending_.push_back({all, depth});
    SortPending();
  }

  void SortByFields(std::span<Ref> all) {
    SortByWord(all);
    while (!all.empty()) {
      const std::span<Ref> refs(all.begin(),
                                std::ranges::upper_bound(all, all[0].word, {}, &Ref::word));
      all = all.subspan(refs.size());
      const Packed packed = Pack(keys_, refs, reinterpret_cast<uint64_t*>(scratch_));
      SortByWord(refs);
      if (packed.exact) continue;
      fields_ = packed.fields;
      QueueTies(refs, packed.depth);
      SortPending();
    }
  }

 private:
  struct Group {
    std::span<Ref> refs;
    size_t depth;
  };

  void SortPending() {
    while (!pending_.empty()) {
      const auto [refs, depth] = pending_.back();
      pending_.pop_back();
      LoadWords(refs, depth);
      SortByWord(refs);
      QueueTies(refs, depth + sizeof(uint64_t));
    }
  }

  void Count(size_t refs) {
    visited_ += refs;
    if (visited_ < kRefsPerYield) return;
    visited_ = 0;
    runtime::Yield();
  }

  void LoadWords(std::span<Ref> refs, size_t depth) const {
    ForEach(refs, [keys = keys_ + depth, end = std::to_address(refs.end()), depth](Ref& r) {
      if (&r + kPrefetch < end) __builtin_prefetch(keys + (&r)[kPrefetch].offset);
      r.word = WordAt(keys + r.offset, r.key_size - depth);
    });
  }

  // `to` may be where they are.
  static void InsertionSort(std::span<Ref> refs, Ref* to) {
    ForEach(refs, [to, end = to](const Ref ref) mutable {
      Ref* at = end++;
      for (; at != to && at[-1].word > ref.word; --at) *at = at[-1];
      *at = ref;
    });
  }

  // Stable. Each pass starts at the first bit in which its words differ.
  void SortByWord(std::span<Ref> refs) { SortByWord(refs, scratch_, /*in_place=*/true); }

  // Passes alternate between `refs` and `other`. The result is in the first if `in_place`.
  void SortByWord(std::span<Ref> refs, Ref* other, bool in_place) {
    Count(refs.size());
    Ref* const result = in_place ? refs.data() : other;
    if (refs.size() <= kFewRefs) return InsertionSort(refs, result);
    uint64_t differing = 0;
    ForEach(refs, [&, first = refs[0].word](const Ref& ref) { differing |= ref.word ^ first; });
    if (differing == 0) return in_place ? void() : InsertionSort(refs, result);

    const int width = static_cast<int>(std::bit_width(differing));
    const int bits =
        std::min({kMaxRadixBits, static_cast<int>(std::bit_width(refs.size())) + 1, width});
    const size_t buckets = size_t{1} << bits;
    const auto bucket = [shift = width - bits, mask = buckets - 1](const Ref& ref) {
      return (ref.word >> shift) & mask;
    };
    std::array<uint32_t, size_t{1} << kMaxRadixBits> next;
    std::fill_n(next.begin(), buckets, 0);
    ForEach(refs, [&](const Ref& ref) { ++next[bucket(ref)]; });
    uint32_t start = 0;
    uint32_t sizes = 0;
    for (size_t i = 0; i < buckets; ++i) {
      sizes = std::max(sizes, next[i]);
      start += std::exchange(next[i], start);
    }
    ForEach(refs, [&](const Ref& ref) { other[next[bucket(ref)]++] = ref; });

    // Small buckets that follow each other are nearly in order, and one insertion sort serves all.
    uint32_t sorted = 0;
    start = 0;
    for (size_t i = 0; i < buckets && sizes > kFewRefs; start = next[i++]) {
      if (next[i] - start <= kFewRefs) continue;
      InsertionSort({other + sorted, other + start}, result + sorted);
      SortByWord({other + start, other + next[i]}, &refs[start], !in_place);
      sorted = next[i];
    }
    InsertionSort({other + sorted, other + refs.size()}, result + sorted);
  }

  // Whether the keys that agree with this one up to `depth` have its fields, and so are in order.
  bool HaveEqualFields(const Ref& ref, size_t depth) const {
    if (!fields_) return false;
    const Fields fields = HeaderOf(keys_, ref).fields;
    return fields.end(fields.size() - 1) <= depth;
  }

  // Equal words mean equal bytes up to `depth`, but for keys that end before: those come first,
  // shortest first. The rest go deeper.
  void QueueTies(std::span<Ref> refs, size_t depth) {
    for (auto first = refs.begin(); first != refs.end();) {
      const auto last =
          std::find_if(first + 1, refs.end(), [&](const Ref& r) { return r.word != first->word; });
      Count(last - first);
      if (last - first > 1 && !HaveEqualFields(*first, depth)) {
        const auto longer =
            std::partition(first, last, [&](const Ref& r) { return r.key_size <= depth; });
        std::ranges::sort(first, longer, {}, &Ref::key_size);
        if (last - longer > static_cast<ptrdiff_t>(kFewTies)) {
          pending_.push_back({{longer, last}, depth});
        } else {
          std::ranges::sort(longer, last, {}, [&](const Ref& r) {
            return std::string_view(keys_ + r.offset + depth, r.key_size - depth);
          });
        }
      }
      first = last;
    }
  }

  const char* keys_;
  Ref* scratch_;
  std::vector<Group> pending_;
  bool fields_ = false;  // Whether the keys being sorted have theirs.
  size_t visited_ = 0;
};

}  // namespace

void RadixSort(const char* keys, std::span<Ref> refs, Ref* scratch, bool any_fields) {
  Sorter sorter(keys, scratch);
  any_fields ? sorter.SortByFields(refs) : sorter.SortByBytes(refs, 0);
}

}  // namespace underway::sort
