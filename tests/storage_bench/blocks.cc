// The size and the time of each way to compress blocks. See journal/design/dense-blocks.md.
//
//   blocks_bench [BLOCK_BYTES [FILE.bson...]]
//
// Each file holds further documents, one after another, as a dump does.
#include <fmt/format.h>
#include <lz4.h>
#include <zdict.h>
#include <zstd.h>

#include <algorithm>
#include <fstream>
#include <functional>

#include "bench/random.h"
#include "bson/key.h"
#include "engine/block_builder.h"
#include "engine/block_compressor.h"
#include "engine/dense_block.h"
#include "shapes.h"

namespace underway::test {
namespace {

constexpr size_t kSampleBytes = 16 << 20;
constexpr size_t kDictionaryBytes = 16 << 10;
constexpr int kRounds = 5;

using Entries = std::vector<std::pair<std::string, std::string>>;

struct Block {
  std::string bytes;
  std::vector<uint32_t> places;
};

double Nanos() {
  timespec now{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return static_cast<double>(now.tv_sec) * 1e9 + static_cast<double>(now.tv_nsec);
}

std::vector<Block> BlocksOf(Entries entries, size_t block_bytes) {
  std::ranges::sort(entries);
  std::vector<Block> blocks(1);
  engine::BlockBuilder builder(16, std::string("\0\0\0\1\3", 5), /*tagged=*/true);
  LastKey padded;
  for (const auto& [key, value] : entries) {
    padded.Set(key);
    const uint32_t tag = builder.Add(padded.padded(), value, builder.Shared(padded.padded()));
    if (engine::IsSized(value)) blocks.back().places.push_back(tag + engine::sst::kTagBytes);
    if (builder.size() < block_bytes) continue;
    blocks.back().bytes.reserve(builder.size() + 2 * kPaddingBytes);
    blocks.back().bytes = builder.Finish();
    blocks.emplace_back();
  }
  blocks.pop_back();
  return blocks;
}

using Encode = std::function<void(const Block&, ByteBuffer&)>;
using Decode = std::function<void(std::string_view, char*, size_t)>;

// Prints the share that is left, and the least microseconds for a block, each way.
void Measure(const std::vector<Block>& blocks, const Encode& encode, const Decode& decode) {
  std::vector<std::string> packed(blocks.size());
  ByteBuffer buffer;
  double encoding = 1e18, decoding = 1e18, before = 0, after = 0;
  for (int round = 0; round < kRounds; ++round) {
    const double began = Nanos();
    for (size_t i = 0; i < blocks.size(); ++i) {
      buffer.clear();
      encode(blocks[i], buffer);
      packed[i] = buffer.view();
    }
    const double encoded = Nanos();
    for (size_t i = 0; i < blocks.size(); ++i) {
      buffer.resize(blocks[i].bytes.size());
      decode(packed[i], buffer.data(), buffer.size());
      if (round != 0) continue;
      CHECK(buffer.view() == blocks[i].bytes);
      before += static_cast<double>(buffer.size());
      after += static_cast<double>(packed[i].size());
    }
    encoding = std::min(encoding, encoded - began);
    decoding = std::min(decoding, Nanos() - encoded);
  }
  const double per_block = 1e3 * static_cast<double>(blocks.size());
  fmt::print(" {:.2f}; {:.1f}; {:.1f} |", after / before, encoding / per_block,
             decoding / per_block);
}

// An empty dictionary is none.
void MeasureZstd(const std::vector<Block>& blocks, std::string_view dictionary) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> in(ZSTD_createCCtx(), ZSTD_freeCCtx);
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> out(ZSTD_createDCtx(), ZSTD_freeDCtx);
  ZSTD_CCtx_setParameter(in.get(), ZSTD_c_compressionLevel, 1);
  ZSTD_CCtx_loadDictionary(in.get(), dictionary.data(), dictionary.size());
  ZSTD_DCtx_loadDictionary(out.get(), dictionary.data(), dictionary.size());
  Measure(
      blocks,
      [&](const Block& block, ByteBuffer& to) {
        to.resize(ZSTD_compressBound(block.bytes.size()));
        to.resize(
            ZSTD_compress2(in.get(), to.data(), to.size(), block.bytes.data(), block.bytes.size()));
      },
      [&](std::string_view from, char* to, size_t size) {
        ZSTD_decompressDCtx(out.get(), to, size, from.data(), from.size());
      });
}

std::string Train(const std::vector<Block>& blocks) {
  std::string samples, dictionary(kDictionaryBytes, '\0');
  std::vector<size_t> sizes;
  for (size_t i = 0; i < blocks.size(); i += 8) {
    samples += blocks[i].bytes;
    sizes.push_back(blocks[i].bytes.size());
  }
  const size_t size = ZDICT_trainFromBuffer(dictionary.data(), dictionary.size(), samples.data(),
                                            sizes.data(), sizes.size());
  return dictionary.substr(0, ZDICT_isError(size) != 0 ? 0 : size);
}

void Compare(const std::string& name, Entries entries, size_t block_bytes) {
  const std::vector<Block> blocks = BlocksOf(std::move(entries), block_bytes);
  const Decode decode = [](std::string_view from, char* to, size_t size) {
    CHECK(engine::IsDense(from)
              ? engine::DecodeDense(from, to, size)
              : LZ4_decompress_safe(from.data(), to, from.size(), static_cast<int>(size)) > 0);
  };
  engine::BlockCompressor lz4(engine::AppendLz4ByFields);
  engine::DenseCoder dense;
  fmt::print("| {} |", name);
  const Encode by_lz4 = [&](const Block& block, ByteBuffer& to) {
    lz4.Append(block.bytes, block.places, to);
  };
  Measure(blocks, by_lz4, decode);
  Measure(
      blocks,
      [&](const Block& block, ByteBuffer& to) {
        if (!dense.Append(block.bytes, to)) by_lz4(block, to);
      },
      decode);
  MeasureZstd(blocks, {});
  MeasureZstd(blocks, Train(blocks));
  fmt::print("\n");
}

void CompareShape(const Shape& shape, size_t block_bytes) {
  Entries documents, index;
  for (size_t bytes = 0; bytes < kSampleBytes; bytes += documents.back().second.size()) {
    const bson::Document document = shape.make(5'000'000 + documents.size(), 0);
    documents.emplace_back(bson::Key(document.view()["_id"]), document.view().bytes());
    std::string key;
    for (const std::string& field : shape.indexes[0]) key += bson::Key(document.view()[field]);
    const std::string& id = documents.back().first;
    index.emplace_back(key + id, std::string(1, static_cast<char>(id.size())));
  }
  Compare(shape.name, std::move(documents), block_bytes);
  Compare("  its first index", std::move(index), block_bytes);
}

void CompareFile(const char* path, size_t block_bytes) {
  std::ifstream file(path, std::ios::binary);
  const std::string bytes{std::istreambuf_iterator<char>(file), {}};
  Entries documents;
  for (Reader rest(bytes); !rest.done();) {
    const bson::View document(rest.Take(Load<uint32_t>(rest.rest().data())));
    documents.emplace_back(bson::Key(document["_id"]), document.bytes());
  }
  Compare(path, std::move(documents), block_bytes);
}

}  // namespace
}  // namespace underway::test

int main(int count, char** arguments) {
  namespace test = underway::test;
  const size_t block_bytes = count > 1 ? std::stoul(arguments[1]) : 4096;
  fmt::print("| Size; µs to code; to decode | LZ4 | Dense | zstd 1 | With a dictionary |\n");
  for (const test::Shape& shape : test::Shapes()) test::CompareShape(shape, block_bytes);
  for (int i = 2; i < count; ++i) test::CompareFile(arguments[i], block_bytes);
}
