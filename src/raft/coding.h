// Pieces shared by the stored records and the messages of this module.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/coding.h"
#include "base/error.h"
#include "base/types.h"

namespace underway::raft {

// Reads the leading byte of `what`, and throws unless it is `known`.
inline void ExpectVersion(Reader& in, uint8_t known, std::string_view what) {
  const auto version = in.Fixed<uint8_t>();
  if (version != known) {
    Fail(Code::kUnsupportedFormat, "{} has version {}, and this binary knows only version {}", what,
         version, known);
  }
}

template <class Enum>
Enum ReadEnum(Reader& in, Enum greatest, std::string_view what) {
  const auto number = in.Fixed<uint8_t>();
  if (number > static_cast<uint8_t>(greatest)) {
    Fail(Code::kUnsupportedFormat, "{} {} is unknown to this binary", what, number);
  }
  return static_cast<Enum>(number);
}

inline void PutMembers(std::string& out, const std::vector<MemberId>& members) {
  PutVarint(out, members.size());
  for (const MemberId& member : members) PutBytes(out, member);
}

inline std::vector<MemberId> ReadMembers(Reader& in) {
  std::vector<MemberId> members;
  for (uint64_t left = in.Varint(); left > 0; --left) members.emplace_back(in.Bytes());
  return members;
}

}  // namespace underway::raft
