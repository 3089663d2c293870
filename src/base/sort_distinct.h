// Makes a list into a sorted set.
#pragma once

#include <algorithm>

namespace underway {

template <class List>
void SortDistinct(List& list) {
  std::ranges::sort(list);
  list.erase(std::unique(list.begin(), list.end()), list.end());
}

}  // namespace underway
