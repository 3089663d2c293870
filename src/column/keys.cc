#include "column/keys.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "column/packing.h"

namespace underway::column {
namespace {

// Copies whole words, each read before it is written, so up to a word too many.
constexpr size_t kWordBytes = 16;
void CopyWords(char* to, const char* from, size_t size) {
  for (size_t at = 0; at < size; at += kWordBytes) {
    StoreAt(to + at, Load<std::array<char, kWordBytes>>(from + at));
  }
}

// Keys are short, and loading one that was just stored in parts would stall. So the first words of
// the latest key stay in registers.
using Word = int8_t __attribute__((vector_size(kWordBytes)));
constexpr size_t kHeldBytes = 2 * kWordBytes;
constexpr Word kPlaces = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};

// The first `kept` bytes of `old`, if any, and then those at `from`.
Word Follow(Word old, int8_t kept, const char* from) {
  return kPlaces < kept ? old : Load<Word>(from);
}

}  // namespace

void KeysWriter::Add(std::string_view key) {
  const size_t shared = SharedPrefix(key, last_.view());
  shared_.push_back(static_cast<int64_t>(shared));
  added_.push_back(static_cast<int64_t>(key.size() - shared));
  bytes_.append(key.substr(shared));
  last_.assign(key);
}

std::string KeysWriter::Encode() const {
  std::string out;
  PutIntegers(out, shared_);
  PutIntegers(out, added_);
  PutCompressed(out, bytes_.view());
  return out;
}

Keys::Keys(std::string_view stored) {
  Reader in(stored);
  const std::vector<int64_t> shared = TakeIntegers(in);
  const std::vector<int64_t> added = TakeIntegers(in);
  std::string additions = TakeCompressed(in);
  if (shared.size() != added.size() ||
      std::reduce(added.begin(), added.end()) != std::ssize(additions)) {
    Damaged();
  }
  bytes_.resize(std::reduce(shared.begin(), shared.end()) + additions.size() + kHeldBytes);
  additions.insert(0, kHeldBytes, '\0').append(kHeldBytes, '\0');
  starts_.resize(shared.size() + 1);

  char* const first = bytes_.data();
  const char* addition = additions.data() + kHeldBytes;
  char* last = first;
  char* at = first;
  uint32_t* start = starts_.data();
  Word low{}, high{};
  for (const int64_t* adds = added.data(); const size_t kept : shared) {
    const size_t size = kept + *adds;
    const auto held = static_cast<int8_t>(std::min(kept, kHeldBytes));
    low = Follow(low, held, addition - held);
    high = Follow(high, static_cast<int8_t>(held - kWordBytes), addition - held + kWordBytes);
    StoreAt(at, low);
    StoreAt(at + kWordBytes, high);
    if (size > kHeldBytes) {
      CopyWords(at + kHeldBytes, last + kHeldBytes, kept - held);
      CopyWords(at + kept, addition, size - kept);
    }
    addition += *adds++;
    last = at;
    at += size;
    *++start = at - first;
  }
}

uint32_t Keys::LowerBound(std::string_view key) const {
  const auto is_below = [&](const uint32_t& start) {
    return (*this)[&start - starts_.data()] < key;
  };
  return std::partition_point(starts_.begin(), starts_.end() - 1, is_below) - starts_.begin();
}

}  // namespace underway::column
