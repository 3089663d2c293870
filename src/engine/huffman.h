// A Huffman code for bytes, which each coded text carries with it. docs/formats.md has the layout.
//
// Making a code costs more than coding a block with it. So a coder keeps its code from one text to
// the next, and makes another when it lacks a byte, and now and then to follow the data.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "base/short_bytes.h"

namespace underway::engine {

class HuffmanCoder {
 public:
  static constexpr size_t kMostBytes = 1 << 16;

  // `text` has from 1 to kMostBytes.
  void Append(std::string_view text, ByteBuffer& out);

 private:
  void Learn(std::string_view text);
  bool TryToAppend(std::string_view text, ByteBuffer& out) const;

  uint64_t texts_ = 0;
  std::array<uint32_t, 256> counts_{};
  std::array<uint32_t, 256> codes_{};
  std::array<uint32_t, 256> lengths_{};
  ByteBuffer description_;
};

// What DecodeHuffman may read past its input, and write past its output.
constexpr size_t HuffmanReadSlack(size_t size) { return size / 2 + 32; }
inline constexpr size_t kHuffmanWriteSlack = 32;

// Makes `size` bytes, or returns false. Damage that it does not notice gives wrong bytes.
bool DecodeHuffman(std::string_view coded, char* out, size_t size);

}  // namespace underway::engine
