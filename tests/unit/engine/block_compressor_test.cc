#include "engine/block_compressor.h"

#include <gtest/gtest.h>
#include <lz4.h>

#include <functional>
#include <random>
#include <vector>

#include "base/last_key.h"
#include "bson/builder.h"
#include "engine/table_format.h"
#include "support/random_documents.h"

namespace underway::engine {
namespace {

std::string Decompress(const ByteBuffer& packed, size_t size) {
  std::string read(size, '\0');
  const int got = LZ4_decompress_safe(packed.view().data(), read.data(),
                                      static_cast<int>(packed.size()), static_cast<int>(size));
  return got == static_cast<int>(size) ? read : "damaged";
}

// Documents behind keys, as in a table.
struct Documents {
  void Add(std::string_view key, std::string_view document) {
    if (!IsSized(document) || block.size() + key.size() + document.size() > 65'535) return;
    places.push_back(block.append(key).size());
    block.append(document);
  }
  // From memory that ends with the padding, for the sanitizer's sake.
  ByteBuffer Pack(const auto& append) const {
    std::vector<char> padded(block.size() + kPaddingBytes);
    std::ranges::copy(block, padded.begin());
    ByteBuffer packed;
    append(std::string_view(padded.data(), block.size()), places, packed);
    return packed;
  }

  std::string block;
  std::vector<uint32_t> places;
};

TEST(BlockCompressor, TheLibraryReadsWhatItMakesFromAnyDocumentsAndFromNoise) {
  test::RandomDocuments shapes(1);
  std::mt19937 random(1);
  for (int round = 0; round < 3000; ++round) {
    Documents documents;
    std::string document;
    for (size_t count = 1 + random() % 30; count > 0; --count) {
      if (document.empty() || random() % 3 != 0)
        document = shapes.Next(bson::OwnedValue::Int32(round)).bytes();
      if (round % 5 == 0) {
        document = bson::Builder()
                       .Add(std::string(random() % 40, 'n'), std::string(random() % 3 * 700, 't'))
                       .Add("in", bson::View(shapes.Next(bson::OwnedValue::Int32(round)).bytes()))
                       .FinishBytes();
      }
      for (int spoiled = round % 3 * 4; spoiled > 0; --spoiled) {
        document[4 + random() % (document.size() - 4)] = static_cast<char>(random() % 24);
      }
      documents.Add(std::string(random() % 12, 'k'), document);
    }
    ASSERT_EQ(Decompress(documents.Pack(AppendLz4ByFields), documents.block.size()),
              documents.block);
  }
}

TEST(BlockCompressor, FieldsServeForRecordsAndTheLibraryForText) {
  for (const bool text : {false, true}) {
    Documents documents;
    for (int i = 0; i < 200; ++i) {
      const std::string value = text ? RandomBytes(1) + std::string(200, 't') : RandomBytes(20);
      documents.Add(
          "a key", bson::Builder().Add("serial number", i).Add("description", value).FinishBytes());
    }
    BlockCompressor compressor(AppendLz4ByFields);
    const auto append = std::bind_front(&BlockCompressor::Append, &compressor);
    documents.Pack(append);  // The trial.
    const ByteBuffer packed = documents.Pack(append);
    EXPECT_EQ(Decompress(packed, documents.block.size()), documents.block);
    EXPECT_LT(packed.size(), documents.block.size() * 2 / 3);
    EXPECT_EQ(packed.view() == documents.Pack(AppendLz4ByFields).view(), !text);
  }
}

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
    AppendLz4ByTags({block.data(), size}, tags, packed);
    ASSERT_EQ(Decompress(packed, size), block.substr(0, size));
    ASSERT_TRUE(tags.size() < 20 || longest >= 40 || packed.size() < size * 3 / 4);
  }
}

}  // namespace
}  // namespace underway::engine
