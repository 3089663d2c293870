#include "sort/sort_buffer.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <bit>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/error.h"
#include "base/pages.h"
#include "runtime/task.h"

namespace underway::sort {
namespace {

constexpr size_t kHeadroomBytes = 64 << 10;  // For the document that fills the buffer.
constexpr size_t kMaxBytes = size_t{1} << 32;

size_t WholePages(size_t bytes) { return (bytes + kPageBytes - 1) / kPageBytes * kPageBytes; }

// Mapped rather than allocated, so that the memory returns to the system when the phase ends.
// Not in huge pages: they save no time here, and on a virtual machine one can stop a core for 7 ms.
char* Map(size_t bytes) {
  CHECK(bytes <= kMaxBytes);
  void* memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) FailErrno("reserve memory for sorting");
  return static_cast<char*>(memory);
}

}  // namespace

// A radix sort from the most significant end, eight key bytes at a time. Index keys share long
// prefixes, so each pass starts at the first bit in which its keys differ.
class SortBuffer::Sorter {
 public:
  Sorter(const char* keys, Ref* scratch) : keys_(keys), scratch_(scratch) {}

  void Sort(std::span<Ref> all) {
    pending_.push_back({all, 0});
    while (!pending_.empty()) {
      const auto [refs, depth] = pending_.back();
      pending_.pop_back();
      LoadWords(refs, depth);
      SortByWord(refs);
      QueueTies(refs, depth + sizeof(uint64_t));
    }
  }

 private:
  static constexpr size_t kFewRefs = 24;
  static constexpr size_t kRefsPerYield = 4096;
  static constexpr int kMaxRadixBits = 11;

  // References whose keys agree in their first `depth` bytes.
  struct Group {
    std::span<Ref> refs;
    size_t depth;
  };

  template <class Visit>
  void ForEach(std::span<Ref> refs, Visit visit) {
    while (!refs.empty()) {
      const size_t count = std::min(refs.size(), kRefsPerYield);
      for (Ref& ref : refs.first(count)) visit(ref);
      refs = refs.subspan(count);
      visited_ += count;
      if (visited_ < kRefsPerYield) return;
      visited_ = 0;
      runtime::Yield();
    }
  }

  void LoadWords(std::span<Ref> refs, size_t depth) {
    ForEach(refs, [&](Ref& ref) {
      if (&ref + kPrefetch < std::to_address(refs.end()))
        __builtin_prefetch(keys_ + (&ref)[kPrefetch].offset + depth);
      const size_t left = ref.key_size - depth;
      ref.word = LoadBigEndian64(keys_ + ref.offset + depth);
      if (left < sizeof(uint64_t)) ref.word &= ~(~uint64_t{0} >> (8 * left));
    });
  }

  static void InsertionSort(std::span<Ref> refs) {
    for (size_t i = 1; i < refs.size(); ++i) {
      const Ref ref = refs[i];
      size_t at = i;
      for (; at > 0 && refs[at - 1].word > ref.word; --at) refs[at] = refs[at - 1];
      refs[at] = ref;
    }
  }

  void SortByWord(std::span<Ref> refs) {
    if (refs.size() <= kFewRefs) return InsertionSort(refs);
    uint64_t differing = 0;
    ForEach(refs, [&, first = refs[0].word](const Ref& ref) { differing |= ref.word ^ first; });
    if (differing == 0) return;

    const int width = static_cast<int>(std::bit_width(differing));
    const int bits =
        std::min({kMaxRadixBits, static_cast<int>(std::bit_width(refs.size())), width});
    const int shift = width - bits;
    const size_t buckets = size_t{1} << bits;
    const auto bucket = [&](const Ref& ref) { return (ref.word >> shift) & (buckets - 1); };

    std::array<uint32_t, size_t{1} << kMaxRadixBits> next;
    std::fill_n(next.begin(), buckets, 0);
    ForEach(refs, [&](const Ref& ref) { ++next[bucket(ref)]; });
    uint32_t start = 0;
    for (size_t i = 0; i < buckets; ++i) start += std::exchange(next[i], start);
    ForEach(refs, [&](const Ref& ref) { scratch_[next[bucket(ref)]++] = ref; });
    ForEach(refs, [from = scratch_](Ref& ref) mutable { ref = *from++; });

    start = 0;
    for (size_t i = 0; i < buckets; start = next[i++]) {
      if (next[i] - start > 1) SortByWord(refs.subspan(start, next[i] - start));
    }
  }

  // Among equal words, keys that end by `depth` come first, shortest first. The rest go deeper.
  void QueueTies(std::span<Ref> refs, size_t depth) {
    for (auto first = refs.begin(); first != refs.end();) {
      const auto last =
          std::find_if(first + 1, refs.end(), [&](const Ref& r) { return r.word != first->word; });
      if (last - first > 1) {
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

  // Larger groups wait in `pending_`, which so stays small beside the buffer.
  static constexpr size_t kFewTies = 4;

  const char* keys_;
  Ref* scratch_;
  std::vector<Group> pending_;
  size_t visited_ = 0;
};

SortBuffer::SortBuffer(size_t capacity_bytes)
    : capacity_(capacity_bytes),
      mapped_(WholePages(capacity_bytes + kHeadroomBytes)),
      memory_(Map(mapped_)) {}

SortBuffer::~SortBuffer() { munmap(memory_, mapped_); }

void SortBuffer::Resize(size_t capacity_bytes) {
  CHECK(count_ == 0);
  const size_t mapped = WholePages(capacity_bytes + kHeadroomBytes);
  if (mapped > mapped_) {
    munmap(std::exchange(memory_, Map(mapped)), mapped_);
  } else if (mapped < mapped_) {
    munmap(memory_ + mapped, mapped_ - mapped);
  }
  mapped_ = mapped;
  capacity_ = capacity_bytes;
}

void SortBuffer::Grow(size_t more_bytes) {
  const size_t mapped = WholePages(mapped_ + mapped_ / 4 + more_bytes + kEntryOverhead);
  char* memory = Map(mapped);
  std::memcpy(memory, memory_, bytes_);
  std::memcpy(memory + mapped - count_ * sizeof(Ref), refs(), count_ * sizeof(Ref));
  munmap(std::exchange(memory_, memory), std::exchange(mapped_, mapped));
}

void SortBuffer::Sort() { Sorter(memory_, refs() - count_).Sort({refs(), count_}); }

}  // namespace underway::sort
