#include "sort/radix.h"

#include <string_view>
#include <utility>

#include "sort/packing.h"
#include "sort/word_sort.h"

namespace underway::sort {
namespace {

constexpr size_t kFewTies = 4;  // Larger groups wait in a list, which so stays small.
constexpr size_t kPrefetch = 16;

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

  void LoadWords(std::span<Ref> refs, size_t depth) const {
    ForEach(refs, [keys = keys_ + depth, end = std::to_address(refs.end()), depth](Ref& r) {
      if (&r + kPrefetch < end) __builtin_prefetch(keys + (&r)[kPrefetch].offset);
      r.word = WordAt(keys + r.offset, r.key_size - depth);
    });
  }

  void SortByWord(std::span<Ref> refs) {
    const auto word_of = [](const Ref& ref) { return ref.word; };
    WordSort<Ref, decltype(word_of)>::Run(refs, scratch_, word_of, pacer_);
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
      pacer_.Count(last - first);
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
  Pacer pacer_;
};

}  // namespace

void RadixSort(const char* keys, std::span<Ref> refs, Ref* scratch, bool any_fields) {
  Sorter sorter(keys, scratch);
  any_fields ? sorter.SortByFields(refs) : sorter.SortByBytes(refs, 0);
}

}  // namespace underway::sort
