// Document sequences in an OP_MSG, which drivers send and the product only reads.
#pragma once

#include <string>
#include <string_view>

#include "base/coding.h"

namespace underway::test {

// Returns where the sequence starts in `out`. Append the documents' bytes, then call wire::End.
inline size_t BeginSequence(std::string& out, std::string_view name) {
  constexpr char kSequenceSection = 1;
  out.push_back(kSequenceSection);
  const size_t start = out.size();
  PutFixed<uint32_t>(out, 0);
  out.append(name).push_back('\0');
  return start;
}

}  // namespace underway::test
