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
  bytes_.resize(std::reduce(shared.begin(), shared.end()) + additions.size() + kWordBytes);
  additions.append(kWordBytes, '\0');
  starts_.resize(shared.size() + 1);

  char* const first = bytes_.data();
  const char* addition = additions.data();
  char* last = first;
  char* at = first;
  for (size_t row = 0; row < shared.size(); ++row) {
    CopyWords(at, last, shared[row]);
    CopyWords(at + shared[row], addition, added[row]);
    addition += added[row];
    last = at;
    at += shared[row] + added[row];
    starts_[row + 1] = at - first;
  }
}

uint32_t Keys::LowerBound(std::string_view key) const {
  const auto is_below = [&](const uint32_t& start) {
    return (*this)[&start - starts_.data()] < key;
  };
  return std::partition_point(starts_.begin(), starts_.end() - 1, is_below) - starts_.begin();
}

}  // namespace underway::column
