#include "sort/records.h"

#include <algorithm>
#include <array>
#include <span>

#include "base/check.h"
#include "sort/word_sort.h"

namespace underway::sort {
namespace {

template <size_t kWords>
using Record = std::array<uint64_t, kWords>;

// Of records that agree in their words before `kWord`.
template <size_t kWords, size_t kWord>
void SortFrom(std::span<Record<kWords>> records, bool by_bytes, Record<kWords>* scratch,
              Pacer& pacer) {
  const auto word_of = [](const Record<kWords>& record) {
    return kWord == 0 ? record[0] : LoadBigEndian64(reinterpret_cast<const char*>(&record[kWord]));
  };
  WordSort<Record<kWords>, decltype(word_of)>::Run(records, scratch, word_of, pacer);
  if constexpr (kWord + 1 < kWords) {
    for (auto first = records.begin(); by_bytes && first != records.end();) {
      const auto last = std::find_if(first + 1, records.end(), [&](const Record<kWords>& record) {
        return record[kWord] != (*first)[kWord];
      });
      pacer.Count(last - first);
      if (last - first > 1) SortFrom<kWords, kWord + 1>({first, last}, by_bytes, scratch, pacer);
      first = last;
    }
  }
}

template <size_t kWords = kLeastRecordWords>
void Sort(uint64_t* records, size_t count, size_t words, bool by_bytes, uint64_t* scratch) {
  if constexpr (kWords < kMostRecordWords) {
    if (words > kWords) return Sort<kWords + 1>(records, count, words, by_bytes, scratch);
  }
  CHECK(words == kWords);
  Pacer pacer;
  SortFrom<kWords, 0>({reinterpret_cast<Record<kWords>*>(records), count}, by_bytes,
                      reinterpret_cast<Record<kWords>*>(scratch), pacer);
}

}  // namespace

void SortRecords(uint64_t* records, size_t count, size_t words, bool by_bytes, uint64_t* scratch) {
  Sort(records, count, words, by_bytes, scratch);
}

}  // namespace underway::sort
