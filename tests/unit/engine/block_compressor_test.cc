#include "engine/block_compressor.h"

#include <gtest/gtest.h>
#include <lz4.h>

#include <random>
#include <vector>

#include "base/last_key.h"
#include "engine/table_format.h"

namespace underway::engine {
namespace {

TEST(BlockCompressor, TheLibraryReadsWhatItMakesFromTags) {
  std::mt19937 random(1);
  for (int round = 0; round < 5000; ++round) {
    const size_t alphabet = std::array{1, 2, 256}[random() % 3];
    const size_t longest = std::array{1, 6, 40, 600}[random() % 4];
    std::string block;
    const auto add = [&](size_t bytes) {
      while (bytes-- > 0) block.push_back(static_cast<char>(random() % alphabet));
    };
    std::vector<uint32_t> tags(1 + random() % 100);
    for (uint32_t& tag : tags) {
      add(3 + random() % longest);
      tag = block.size();
      PutFixed(block, uint64_t{sst::kValue});
    }
    add(8 + random() % longest);
    const size_t size = block.size();
    add(kPaddingBytes);

    ByteBuffer packed;
    AppendLz4({block.data(), size}, tags, packed);
    std::string read(size, '\0');
    ASSERT_EQ(LZ4_decompress_safe(packed.data(), read.data(), static_cast<int>(packed.size()),
                                  static_cast<int>(size)),
              size);
    ASSERT_EQ(read, block.substr(0, size));
    ASSERT_TRUE(tags.size() < 20 || longest >= 40 || packed.size() < size * 3 / 4);
  }
}

}  // namespace
}  // namespace underway::engine
