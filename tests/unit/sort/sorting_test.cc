#include <gtest/gtest.h>
#include <rocksdb/env.h>

#include <algorithm>
#include <bitset>
#include <fstream>
#include <map>
#include <random>

#include "bson/builder.h"
#include "bson/key.h"
#include "runtime/task.h"
#include "sort/merger.h"
#include "sort/planes.h"
#include "sort/scan_buffers.h"
#include "sort/sort_buffer.h"
#include "support/temp_dir.h"

namespace underway::sort {
namespace {

using Map = std::map<std::string, std::string>;
using Pairs = std::vector<std::pair<std::string, std::string>>;

// Few distinct bytes and long shared prefixes, so that ties, zeros and prefixes of keys abound.
std::string RandomKey(std::mt19937& random) {
  std::string key(random() % 4 == 0 ? 70 + random() % 3 : 0, 'p');
  for (size_t size = random() % 20; size > 0; --size) key.push_back("\0\1a\xff"[random() % 4]);
  return key;
}

void Add(SortBuffer& buffer, std::string_view key, std::string_view value, Fields fields = {}) {
  CopyBytes(CopyBytes(buffer.Reserve(key.size() + value.size()), key), value);
  buffer.Commit(key.size(), value.size(), fields);
}

TEST(RangeSet, AgreesWithABitmap) {
  std::mt19937 random(1);
  const auto key = [](size_t i) { return std::string(1, static_cast<char>(i)); };
  RangeSet set;
  std::bitset<32> model;
  for (int step = 0; step < 20'000; ++step) {
    const size_t begin = random() % 32;
    const size_t end = std::min<size_t>(32, begin + random() % 8);
    const Range range{key(begin), key(end)};
    const bool add = random() % 2 == 0;
    bool overlaps = false;
    for (size_t i = begin; i < end; ++i) {
      overlaps = overlaps || model[i];
      model[i] = add;
    }
    ASSERT_EQ(set.Overlaps(range), overlaps);
    add ? set.Add(range) : set.Remove(range);
    ASSERT_EQ(set.ranges().size(), (model & ~(model << 1)).count());

    std::bitset<32> seen;
    for (const Range& piece : set.CutAt({key(3), key(3), key(17)})) {
      ASSERT_FALSE(piece.empty() || (piece.begin < key(17) && key(17) < piece.end));
      for (size_t i = static_cast<uint8_t>(piece.begin[0]); key(i) < piece.end; ++i) seen.flip(i);
    }
    ASSERT_EQ(seen, model);
  }
}

TEST(SortBuffer, SortsAnyKeysAndGrowsPastItsCapacity) {
  std::mt19937 random(2);
  SortBuffer buffer(4096);
  for (const size_t count : {0, 1, 2, 30, 50'000}) {
    Pairs expected;
    Pairs sorted;
    for (size_t i = 0; i < count; ++i) {
      const std::string key = RandomKey(random);
      const auto slot = static_cast<char>(random() % 2);
      Add(buffer, slot + key, key + "value");
      expected.emplace_back(slot + key, key + "value");
    }
    EXPECT_EQ(buffer.full(), count == 50'000);
    buffer.Drain([&](PaddedKey k, std::string_view v) { sorted.emplace_back(k.bytes, v); });
    std::ranges::sort(expected);
    ASSERT_EQ(sorted, expected);
  }
}

// Values of which none is a prefix of another: of any number, size and likeness.
std::vector<std::string> FieldValues(std::mt19937& random) {
  const size_t least = std::array{0, 0, 5, 7, 14, 30}[random() % 6];
  const size_t spread = std::array{1, 2, 4, 9}[random() % 4];
  const size_t alphabet = std::array{2, 16, 254}[random() % 3];
  const size_t noise_from = random() % (least + 1);
  const bool descending = random() % 2 == 0;
  std::vector<std::string> values(std::array{1, 2, 7, 300, 6000}[random() % 5]);
  for (std::string& value : values) {
    value.assign(least + random() % spread, 'p');
    for (char& byte : std::span(value).subspan(noise_from)) {
      byte = static_cast<char>(1 + random() % alphabet);
    }
    value.push_back('\0');
    if (descending) bson::Invert(value);
  }
  return values;
}

TEST(SortBuffer, PackedFieldsSortAsTheirBytesDo) {
  SortBuffer buffer(1 << 20);
  for (int seed = 0; seed < 300; ++seed) {
    std::mt19937 random(seed);
    std::vector<std::vector<std::vector<std::string>>> heads(1 + random() % 2);
    for (auto& fields : heads) {
      fields.resize(1 + random() % 5);
      for (auto& values : fields) values = FieldValues(random);
    }
    const bool some_lack_fields = seed % 8 == 0;
    Pairs expected;
    for (uint32_t number = 0, count = std::array{3, 200, 9000}[seed % 3]; number < count;
         ++number) {
      const size_t head = random() % heads.size();
      std::string key = {static_cast<char>(head), 3};
      Fields fields;
      for (size_t i = 0; i < heads[head].size(); ++i) {
        key += heads[head][i][random() % heads[head][i].size()];
        fields.SetEnd(i, key.size());
      }
      PutBigEndian32(key, number);
      if (number % 1000 == 1)
        key = {static_cast<char>(head), 1, static_cast<char>(9 - number / 1000)};
      if (key[1] == 1 || (some_lack_fields && number % 150 == 2)) fields = {};
      Add(buffer, key, std::to_string(number), fields);
      expected.emplace_back(key, std::to_string(number));
    }
    Pairs sorted;
    buffer.Drain([&](PaddedKey k, std::string_view v) { sorted.emplace_back(k.bytes, v); });
    std::ranges::sort(expected);
    ASSERT_TRUE(sorted == expected) << "seed " << seed;
  }
}

TEST(SortBuffer, LanesKeepEveryValueWithItsKey) {
  std::mt19937 random(7);
  SortBuffer buffer(4 << 20);
  // The first fill teaches it the ranges of the second. The third has other keys, and overflows.
  for (const size_t bytes : {1 << 20, 3 << 20, 6 << 20}) {
    std::map<std::string, std::string> expected;
    size_t added = 0;
    while (added < bytes) {
      const std::string key = fmt::format("{}\3{}{}", static_cast<char>(random() % 11),
                                          bytes > 4 << 20 ? "" : "same", random());
      const std::string value = RandomBytes(random() % (random() % 50 == 0 ? 5000 : 300));
      if (!expected.emplace(key, value).second) continue;
      LastKey padded;
      padded.Set(key);
      buffer.Add(padded.padded(), value, {});
      added += key.size() + value.size();
    }
    EXPECT_GE(buffer.bytes(), added);
    EXPECT_LE(buffer.bytes(), added + 12 * expected.size());
    auto next = expected.begin();
    buffer.Drain([&](PaddedKey key, std::string_view value) {
      ASSERT_NE(next, expected.end());
      ASSERT_TRUE(key.bytes == next->first && value == next->second);
      ++next;
    });
    EXPECT_EQ(next, expected.end());
  }
}

TEST(ScanBuffers, FitEachRoundAndAreShedInParts) {
  constexpr uint64_t kMiB = 1 << 20;
  ScanBuffers buffers;
  const std::string value(1000, 'v');
  for (const uint64_t bytes : {8 * kMiB, kMiB, 2 * kMiB}) {
    buffers.Fit(3, bytes);
    SortBuffer& buffer = buffers.of(2);
    size_t added = 0;
    for (; !buffer.full(); ++added) Add(buffer, std::to_string(added), value);
    EXPECT_GT(buffer.bytes(), bytes - bytes / 16);
    EXPECT_LE(buffer.bytes(), bytes);
    buffer.Drain([&](PaddedKey, std::string_view v) { added -= v == value; });
    EXPECT_EQ(added, 0);
  }

  buffers.Fit(2, 40 * kMiB);
  for (const uint64_t left : {48, 16, 0, 0}) EXPECT_EQ(buffers.Shed(), left * kMiB);
  buffers.Fit(1, kMiB);
  EXPECT_EQ(buffers.of(0).capacity(), kMiB);
}

class RunTest : public testing::TestWithParam<bool> {
 protected:
  sort::Run Write(const Map& entries, size_t segments = 1) {
    sort::Run run;
    auto entry = entries.begin();
    while (entry != entries.end()) {
      SegmentWriter writer(files_);
      for (size_t i = 0; i <= entries.size() / segments && entry != entries.end(); ++i, ++entry) {
        LastKey key;
        key.Set(entry->first);
        writer.Add(key.padded(), entry->second);
      }
      run.segments.push_back(writer.Finish());
    }
    return run;
  }

  Pairs Read(const std::vector<sort::Run>& runs, const Range& range = AllSlots()) {
    Pairs read;
    for (Merger merger(files_, runs, range); merger.Valid(); merger.Next()) {
      read.emplace_back(merger.key(), merger.value());
    }
    return read;
  }

  test::TempDir dir_;
  engine::Files directory_{*rocksdb::Env::Default(), dir_.path()};
  SegmentFiles files_{directory_, "test", /*compress=*/GetParam()};
};

TEST_P(RunTest, MergesAnyRangeOfAnyNumberOfRunsWithoutRepeats) {
  std::mt19937 random(3);
  Map all;
  std::vector<sort::Run> runs;
  for (int count = 1; count <= 9; ++count) {
    Map entries;
    for (size_t i = 1 + random() % 6000; i > 0; --i) {
      const std::string key = '\1' + RandomKey(random);
      entries[key] = std::string(key.size() == 4 ? 2 * kBlockBytes : key.size(), 'v');
    }
    runs.push_back(Write(entries, 1 + count % 3));
    all.merge(entries);
    ASSERT_EQ(Read(runs), Pairs(all.begin(), all.end()));
    for (int i = 0; i < 10; ++i) {
      const auto [begin, end] = std::minmax({'\1' + RandomKey(random), '\1' + RandomKey(random)});
      const Pairs expected(all.lower_bound(begin), all.lower_bound(end));
      ASSERT_EQ(Read(runs, {begin, end}), expected);
    }
  }
}

TEST_P(RunTest, MergesKeysThatShareMoreThanACodeCanCount) {
  std::mt19937 random(4);
  Map all;
  std::vector<sort::Run> runs;
  while (runs.size() < 5) {
    Map entries;
    while (entries.size() < 12) {
      entries['\1' + std::string(262'125 + random() % 3 * 6, 'p') + RandomKey(random)] = "v";
    }
    runs.push_back(Write(entries));
    all.merge(entries);
  }
  EXPECT_TRUE(Read(runs) == Pairs(all.begin(), all.end()));
  const auto middle = std::next(all.begin(), 20);
  EXPECT_TRUE(Read(runs, {middle->first, "\2"}) == Pairs(middle, all.end()));
  EXPECT_LT(std::filesystem::file_size(directory_.Path(files_.Name(runs[0].segments[0].id))),
            runs[0].segments[0].index_offset + 100);  // No long key is in the index.
}

TEST_P(RunTest, FindsADamagedByteAnywhereAndAShortOrMissingFile) {
  Map entries;
  for (int i = 0; i < 9000; ++i) entries[fmt::format("\1{:08}", i)] = "value";
  const std::vector<sort::Run> runs = {Write(entries)};
  const Segment& segment = runs[0].segments[0];
  const std::filesystem::path path = directory_.Path(files_.Name(segment.id));
  const auto read_all = [&] {
    SegmentReader(files_, segment).ReadIndex();
    Read(runs);
  };
  const size_t size = std::filesystem::file_size(path);
  for (size_t at = 0; at < size; at += at < 30 || at + 300 > size ? 1 : 211) {
    const auto flip = [&] {
      std::fstream file(path, std::ios::binary | std::ios::in | std::ios::out);
      const int byte = file.seekg(static_cast<std::streamoff>(at)).get();
      file.seekp(static_cast<std::streamoff>(at)).put(static_cast<char>(byte ^ 0x10));
    };
    flip();
    ASSERT_THROW(read_all(), DamagedSegment) << at;
    flip();
  }
  read_all();
  std::filesystem::resize_file(path, size / 2);
  EXPECT_THROW(Read(runs), DamagedSegment);
  std::filesystem::remove(path);
  EXPECT_THROW(Read(runs), DamagedSegment);
}

sort::Run OnALimitedDisk(const std::function<sort::Run()>& write) {
  runtime::Machine machine;
  machine.disk[runtime::kWrite].bytes = 1e8;
  runtime::Scheduler scheduler([=] { return machine; });
  const runtime::Task task(scheduler, runtime::Priority::kJob);
  // A limit holds once the scheduler has seen requests use the disk.
  while (!task.DiskIsLimited(runtime::kWrite)) {
    metrics::table_reads.Add();
    runtime::Yield();
  }
  return write();
}

TEST_P(RunTest, IsCompressedHarderOnALimitedDisk) {
  std::mt19937 random(5);
  Map entries;
  while (entries.size() < 20'000) entries[RandomKey(random) + "!"] = std::to_string(random());
  const sort::Run usual = Write(entries);
  const sort::Run limited = OnALimitedDisk([&] { return Write(entries); });
  EXPECT_LT(limited.segments[0].index_offset, usual.segments[0].index_offset * 9 / 10);
  EXPECT_EQ(Read({limited}), Read({usual}));
}

TEST(Planes, GiveBackAnyBlockOfShortEntries) {
  std::mt19937 random(6);
  for (int round = 0; round < 300; ++round) {
    const unsigned longest = round % 3 == 0 ? 127 : round % 20;
    const unsigned range = 1U << round % 9;
    const unsigned least = random() % (257 - range);
    std::string block;
    for (unsigned entries = 1 + random() % 200; entries > 0; --entries) {
      const std::array sizes{random() % 128, random() % (longest + 1), random() % (longest + 1)};
      for (const auto size : sizes) block += static_cast<char>(size);
      for (size_t i = 0; i < sizes[1] + sizes[2]; ++i) {
        block += static_cast<char>(least + random() % range);
      }
    }
    ByteBuffer stored;
    ASSERT_TRUE(AppendPlanes(block, stored));
    stored.reserve(stored.size() + kPaddingBytes);
    std::string read(block.size(), '\0');
    ASSERT_TRUE(ReadPlanes(stored.view(), read.data(), read.size()));
    ASSERT_EQ(read, block);
    EXPECT_FALSE(ReadPlanes(stored.view(), read.data(), read.size() - 1));
  }
}

TEST_P(RunTest, EntriesThatEndAlikeTakeLittleMoreThanTheirVaryingBits) {
  std::mt19937 random(7);
  Map entries;
  while (entries.size() < 20'000) {
    std::string key = "firm";
    PutBigEndian32(key, random() >> 4);
    entries[key + fmt::format("number-100{:04}", random() % 10'000)] = "hint";
  }
  const sort::Run run = OnALimitedDisk([&] { return Write(entries); });
  EXPECT_EQ(run.segments[0].index_offset < entries.size() * 5, !GetParam());
  EXPECT_EQ(Read({run}), decltype(Read({run}))(entries.begin(), entries.end()));
}

TEST_P(RunTest, APortableOneHasOnlyBlocksThatRelease061Reads) {
  std::mt19937 random(8);
  Map entries;
  for (int i = 0; i < 20'000; ++i) {
    const bson::Document document = bson::Builder().Add("_id", i).Add("status", "open").Finish();
    std::string key = "firm";
    PutBigEndian32(key, random() >> 4);
    entries[key + fmt::format("{:04}", random() % 10'000)] = GetParam() ? document.bytes() : "hint";
  }
  const auto first_block = [&] {
    constexpr size_t kHeadersBytes = 24;
    const sort::Run run = OnALimitedDisk([&] { return Write(entries); });
    EXPECT_EQ(Read({run}), Pairs(entries.begin(), entries.end()));
    return directory_.ReadAll(files_.Name(run.segments[0].id)).substr(kHeadersBytes);
  };
  constexpr std::string_view kZstdMark = "\x28\xb5\x2f\xfd";
  EXPECT_FALSE(first_block().starts_with(kZstdMark));
  files_.portable = true;
  EXPECT_TRUE(first_block().starts_with(kZstdMark));
}

TEST_P(RunTest, SplitsEvenlyWhenOneValueHasMostEntries) {
  std::vector<sort::Run> runs;
  for (int run = 0; run < 4; ++run) {
    Map entries;
    for (int i = run * 50'000; i < (run + 1) * 50'000; ++i) {
      entries[fmt::format("\1{}{:09}", i % 20 == 0 ? "open" : "paid", i)] = std::string(30, 'v');
    }
    runs.push_back(Write(entries));
  }
  const std::vector<Range> pieces = RangeSet(AllSlots()).CutAt(SplitRuns(files_, runs, 8));
  ASSERT_EQ(pieces.size(), 8);
  for (const Range& piece : pieces) EXPECT_NEAR(Read(runs, piece).size(), 25'000, 3000);
}

INSTANTIATE_TEST_SUITE_P(Compression, RunTest, testing::Bool());

}  // namespace
}  // namespace underway::sort
