#include "sort/dictionary.h"

#include <numeric>

#include "sort/word_sort.h"

namespace underway::sort {

uint16_t Dictionary::Add(uint64_t first, uint64_t second, std::string_view bytes) {
  values_.push_back(
      {first, second, static_cast<uint32_t>(stored_.size()), static_cast<uint32_t>(bytes.size())});
  stored_.append(bytes);
  return values_.size();
}

std::vector<uint16_t> Ranks(std::span<const std::string_view> keys) {
  std::vector<uint16_t> order(keys.size());
  std::iota(order.begin(), order.end(), 0);
  Pacer pacer;
  std::ranges::sort(order, [&](uint16_t a, uint16_t b) {
    pacer.Count(1);
    return keys[a] < keys[b];
  });
  std::vector<uint16_t> ranks(order.size());
  for (size_t rank = 0; rank < order.size(); ++rank) ranks[order[rank]] = rank;
  return ranks;
}

}  // namespace underway::sort
