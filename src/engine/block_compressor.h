// Compresses the data blocks of an index table into LZ4's format.
//
// What repeats in short entries is mostly each key's tag and the bytes around it. Their places are
// known, so pointing each at an earlier one takes a fraction of the time of the library's search.
// Every few blocks it tries both, and takes that way only while it does about as well.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "base/short_bytes.h"

namespace underway::engine {

// Appends the compressed `block`, by the library.
void AppendLz4(std::string_view block, ByteBuffer& out);
// The same by its tags, which are all equal, and begin at those ascending offsets. The block must
// be under 64 KiB, end in its restarts, and be followed by padding.
void AppendLz4(std::string_view block, std::span<const uint32_t> tags, ByteBuffer& out);

class BlockCompressor {
 public:
  // A block of any size, otherwise as above.
  void Append(std::string_view block, std::span<const uint32_t> tags, ByteBuffer& out);

 private:
  uint64_t blocks_ = 0;
  bool by_tags_ = false;
};

}  // namespace underway::engine
