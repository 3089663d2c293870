// Compresses blocks of entries into LZ4's format.
//
// What repeats in short entries is mostly each key's tag and the bytes around it, and in documents
// each field's name and the bytes around that. Their places are known, so pointing each at an
// earlier one takes a fraction of the time of the library's search. Every few blocks it tries both,
// and takes that way only while it does about as well.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "base/short_bytes.h"

namespace underway::engine {

// Each appends the compressed `block`, which must be under 64 KiB and followed by padding.

// Its tags are all equal, and begin at those ascending offsets. It must end in its restarts.
void AppendLz4ByTags(std::string_view block, std::span<const uint32_t> tags, ByteBuffer& out);
// Values that are IsSized begin at those ascending offsets. It gains only if they are BSON.
void AppendLz4ByFields(std::string_view block, std::span<const uint32_t> documents,
                       ByteBuffer& out);

// Whether it begins with its own size, as a document does.
inline bool IsSized(std::string_view value) {
  return value.size() > sizeof(uint32_t) && Load<uint32_t>(value.data()) == value.size();
}

// Whether this thread's task writes to a disk so slow that fewer bytes are worth more time.
bool DiskIsSlow();

class BlockCompressor {
 public:
  using Way = void (*)(std::string_view, std::span<const uint32_t>, ByteBuffer&);

  // `acceleration` is the library's: more is faster, and compresses less.
  explicit BlockCompressor(Way way, int acceleration = 1)
      : way_(way), acceleration_(acceleration) {}

  // A block of any size, otherwise as above. Without `places` it needs no padding.
  void Append(std::string_view block, std::span<const uint32_t> places, ByteBuffer& out);

 private:
  void AppendByLibrary(std::string_view block, ByteBuffer& out) const;

  const Way way_;
  const int acceleration_;
  uint64_t blocks_ = 0;
  bool by_places_ = false;
};

}  // namespace underway::engine
