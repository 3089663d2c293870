#pragma once

#include <string>
#include <string_view>

#include "base/short_bytes.h"

namespace underway {

// For short keys, in a third of the time of appending.
inline std::string Joined(std::string_view first, std::string_view second) {
  std::string both(first.size() + second.size(), '\0');
  CopyBytes(CopyBytes(both.data(), first), second);
  return both;
}

}  // namespace underway
