// A patch in the form that releases up to 0.6.1 logged. See effect/patch.h.
#pragma once

#include <algorithm>
#include <string>
#include <string_view>

#include "base/coding.h"

namespace underway::test {

// It takes the common end from the old version, and gives the rest as new bytes.
inline std::string OldPatch(std::string_view old, std::string_view now) {
  const auto same = static_cast<size_t>(
      std::mismatch(old.rbegin(), old.rend(), now.rbegin(), now.rend()).first - old.rbegin());
  std::string patch;
  PutVarint(patch, now.size());
  PutFixed(patch, Checksum(now));
  PutBytes(patch, now.substr(0, now.size() - same));
  PutVarint(patch, old.size() - same);
  PutVarint(patch, same);
  return patch;
}

}  // namespace underway::test
