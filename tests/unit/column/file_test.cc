#include "column/file.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "bson/json.h"
#include "bson/key.h"
#include "column/writer.h"
#include "filter/filter.h"
#include "index/keys.h"
#include "support/random_documents.h"

namespace underway::column {
namespace {

constexpr uint64_t kIdentity = 77;
constexpr double kUnlimitedShare = 1000;
#ifdef __SANITIZE_ADDRESS__
constexpr uint64_t kSeeds = 10;
#else
constexpr uint64_t kSeeds = 60;
#endif
using Rows = std::vector<std::optional<bson::Document>>;  // None is a tombstone.
using Dotted = std::vector<std::string>;

class StringInput : public Input {
 public:
  explicit StringInput(std::string bytes) : bytes_(std::move(bytes)) {}
  uint64_t size() const override { return bytes_.size(); }
  void Read(uint64_t offset, size_t size, char* out) const override {
    CHECK(bytes_.copy(out, size, offset) == size);
  }
  void Prefetch(uint64_t /*offset*/, size_t /*size*/) const override {}

 private:
  const std::string bytes_;
};

std::string KeyOf(size_t row) { return fmt::format("{:06}{}", row, std::string(row % 41, 'k')); }

uint64_t TableBytes(const std::optional<bson::Document>& row) {
  return 20 + (row ? row->bytes().size() : 0);
}

std::string Write(const Rows& rows, Limits limits) {
  std::string bytes;
  Writer writer([&](std::string_view more) { bytes += more; }, limits);
  uint64_t table_bytes = 0;
  for (size_t i = 0; i < rows.size(); ++i) {
    writer.Add(KeyOf(i), rows[i] ? std::optional(rows[i]->view()) : std::nullopt, table_bytes);
    table_bytes += TableBytes(rows[i]);
  }
  writer.Finish(kIdentity, table_bytes);
  return bytes;
}

File Open(std::string bytes) {
  return {std::make_unique<StringInput>(std::move(bytes)), kIdentity};
}

// All that an index over the paths makes of a document, and whether some filters match.
class Meaning {
 public:
  explicit Meaning(const Dotted& paths) {
    bson::Builder pattern;
    for (const std::string& path : std::set(paths.begin(), paths.end())) {
      pattern.Add(path, 1);
      for (const char* test : {"null", R"({"$exists": true})", R"({"$gt": 0})", R"({"$size": 2})",
                               R"({"$elemMatch": {"a": null}})"}) {
        specs_.push_back(bson::FromJson(fmt::format(R"({{"{}": {}}})", path, test)));
        filters_.push_back(filter::Filter::Parse(specs_.back()));
      }
    }
    generator_.emplace(catalog::IndexSpec{.key = pattern.Finish(), .sparse = true});
  }

  std::string Of(bson::View document) {
    generator_->Generate(document, keys_);
    std::string all = fmt::format("{} {} {} ", keys_.multikey(),
                                  static_cast<int>(keys_.unindexable()), keys_.hint());
    for (size_t i = 0; i < keys_.size(); ++i) PutBytes(all, keys_[i]);
    for (const filter::Filter& filter : filters_) all += filter.Matches(document) ? 'y' : 'n';
    return all;
  }

 private:
  std::vector<bson::Document> specs_;
  std::vector<filter::Filter> filters_;
  std::optional<index::KeyGenerator> generator_;
  index::Keys keys_;
};

void ExpectSamePlain(const Group& group, uint32_t row, const Paths& paths, bson::View stored) {
  std::vector<PlainValue> got(paths.size());
  std::vector<PlainValue> want(paths.size());
  const std::optional<bool> plain = group.Plain(row, got);
  if (!plain) return;
  ASSERT_EQ(*plain, paths.Plain(stored, want));
  for (size_t i = 0; *plain && i < got.size(); ++i) {
    ASSERT_TRUE(got[i].value.Identical(want[i].value));
    for (size_t j = 0; j < got.size(); ++j) {
      if (got[i].value.missing() || got[j].value.missing()) continue;
      ASSERT_EQ(got[i].rank < got[j].rank, want[i].rank < want[j].rank);
    }
  }
}

// Checks every row that the columns answer for, and returns how many those are.
size_t Check(const File& file, const Rows& rows, const Dotted& dotted) {
  const Paths paths(dotted);
  Meaning meaning(dotted);
  size_t answered = 0;
  ByteBuffer assembled;
  for (size_t number = 0; number < file.groups() && !testing::Test::HasFailure(); ++number) {
    const std::unique_ptr<const Group> group = file.Load(number, paths);
    if (!group) continue;
    const size_t first = std::stoul(std::string(file.first_key(number)));
    const bool last = number + 1 == file.groups();
    EXPECT_EQ(KeyOf(first + group->keys().size()),
              last ? KeyOf(rows.size()) : file.first_key(number + 1));
    for (uint32_t row = 0; row < group->keys().size() && !testing::Test::HasFailure(); ++row) {
      const std::optional<bson::Document>& stored = rows[first + row];
      EXPECT_EQ(group->keys()[row], KeyOf(first + row));
      EXPECT_EQ(group->deleted(row), !stored);
      if (!stored) continue;
      ExpectSamePlain(*group, row, paths, *stored);
      if (!group->Assemble(row, assembled)) continue;
      ++answered;
      const bson::View got = bson::Validate(assembled.view());
      EXPECT_TRUE(test::Pruned(got, dotted) == test::Pruned(*stored, dotted))
          << bson::ToJson(got) << " from " << bson::ToJson(*stored);
      EXPECT_EQ(meaning.Of(got), meaning.Of(*stored));
    }
  }
  return answered;
}

Rows RandomRows(test::RandomDocuments& documents, int count) {
  Rows rows(count);
  for (int i = 0; i < count; ++i) {
    if (!documents.random().OneIn(20)) rows[i] = documents.Next(bson::OwnedValue::Int32(i));
  }
  return rows;
}

// GTEST_REPEAT with GTEST_SHUFFLE tries other seeds.
TEST(ColumnFileTest, ColumnsMeanWhatDocumentsMean) {
  const uint64_t first =
      GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() * 100 : 0;
  size_t answered = 0;
  size_t asked = 0;
  for (uint64_t seed = first; seed < first + kSeeds && !HasFailure(); ++seed) {
    test::RandomDocuments documents(seed);
    const Rows rows = RandomRows(documents, 600);
    const File file = Open(Write(rows, {documents.random().Pick({3U, 64U, 400U}),
                                        documents.random().Pick({0.3, kUnlimitedShare})}));
    for (int round = 0; round < 12; ++round, asked += rows.size()) {
      const Dotted paths = documents.Paths();
      SCOPED_TRACE(fmt::format("seed {}, paths {}", seed, fmt::join(paths, " ")));
      answered += Check(file, rows, paths);
    }
  }
  EXPECT_GT(answered, asked / 2);
}

// Counts the operations of a disk whose pages stay in memory once they are read.
class ColdInput : public StringInput {
 public:
  ColdInput(std::string bytes, size_t& operations)
      : StringInput(std::move(bytes)), operations_(operations) {}

  void Read(uint64_t offset, size_t size, char* out) const override {
    Prefetch(offset, size);
    StringInput::Read(offset, size, out);
  }
  void Prefetch(uint64_t offset, size_t size) const override {
    bool reading = false;
    for (uint64_t page = offset / 4096; page * 4096 < offset + size; ++page) {
      const bool missing = pages_.insert(page).second;
      if (!std::exchange(reading, missing) && missing) ++operations_;
    }
  }

 private:
  size_t& operations_;
  mutable std::set<uint64_t> pages_;
};

TEST(ColumnFileTest, NeighbouringColumnsCostAColdDiskOneOperationForEachGroup) {
  std::mt19937_64 random(1);
  Rows rows;
  for (int i = 0; i < 40'000; ++i) {
    bson::Builder out;
    out.Add("hash", bson::Binary{RandomBytes(48)});
    for (int field = 1; field <= 7; ++field) {
      out.Add(fmt::format("f{}", field), static_cast<int64_t>(random() >> (64 - 8 * field)));
    }
    rows.push_back(out.Finish());
  }
  size_t operations = 0;
  const File file(std::make_unique<ColdInput>(Write(rows, {2000, kUnlimitedShare}), operations),
                  kIdentity);
  EXPECT_EQ(Check(file, rows, {"f1", "f3", "f5"}), rows.size());
  EXPECT_LE(operations, file.groups() + 5);
}

TEST(ColumnFileTest, EachRowHasItsDocumentsChecksum) {
  test::RandomDocuments documents(1);
  const Rows rows = RandomRows(documents, 100);
  const auto group = Open(Write(rows, {800, kUnlimitedShare})).Load(0, Paths::Checksums());
  for (uint32_t row = 0; row < rows.size(); ++row) {
    if (!rows[row]) continue;
    EXPECT_EQ(group->checksum(row), DocumentChecksum(*rows[row]));
  }
}

TEST(ColumnFileTest, LongValuesHaveColumnsOnlyWithinTheFilesShare) {
  std::mt19937_64 random(1);
  Rows rows;
  uint64_t table_bytes = 0;
  for (int i = 0; i < 20'000; ++i) {
    bson::Builder out;
    out.Add("hash", bson::Binary{RandomBytes(80)}).Add("uuid", bson::Binary{RandomBytes(16), 4});
    out.Add("text", bson::Binary{RandomBytes(200)}).Add("n", static_cast<int>(random() % 1000));
    table_bytes += TableBytes(rows.emplace_back(out.Finish()));
  }
  const std::string bytes = Write(rows, {});
  EXPECT_LT(bytes.size(), table_bytes * 12 / 100);
  EXPECT_EQ(Check(Open(bytes), rows, {"uuid", "n", "absent"}), rows.size());
  EXPECT_EQ(Check(Open(bytes), rows, {"hash"}), 0);
}

TEST(ColumnFileTest, EveryShortFieldHasAColumnHoweverSmallTheDocument) {
  std::mt19937_64 random(1);
  Rows rows;
  for (int i = 0; i < 20'000; ++i) {
    bson::Builder out;
    out.Add("n", static_cast<int64_t>(random())).Add("uuid", bson::Binary{RandomBytes(16), 4});
    out.Open("a").Add("name", fmt::format("{:x} de la {:x}", random() >> 32, random() >> 32));
    out.Add("digest", fmt::format("{:x}{:x}{:x}{:x}", random(), random(), random(), random()));
    out.Close().OpenArray("codes");
    for (int code = 0; code < 4; ++code) out.Push(fmt::format("{:x}", random() >> 16));
    out.Close().Add("state", fmt::format("one of a few long and wordy phrases: {}", i % 5));
    rows.push_back(out.Finish());
  }
  const File file = Open(Write(rows, {}));
  EXPECT_EQ(Check(file, rows, {"n", "uuid", "a.name", "a.digest", "codes", "state"}), rows.size());
}

TEST(ColumnFileTest, OnlyTheRowsThatHoldAFieldWithoutAColumnAreLeftToTheTable) {
  Rows rows;
  for (int i = 0; i < 20'000; ++i) {
    bson::Builder out;
    out.Add("uuid", bson::Binary{RandomBytes(16), 4});
    if (i % 10 == 0) out.Add("long", bson::Binary{RandomBytes(150)});
    if (i % 20 == 0) out.Open("a").Add("longer", bson::Binary{RandomBytes(500)}).Close();
    rows.push_back(out.Finish());
  }
  const File file = Open(Write(rows, {}));
  EXPECT_EQ(Check(file, rows, {"uuid", "long"}), 18'000);
  EXPECT_EQ(Check(file, rows, {"uuid", "a.longer"}), 19'000);
}

TEST(ColumnFileTest, AnIdThatItsKeyHoldsIsNotStoredTwice) {
  const auto any_id = [](int kind) {
    bson::Builder out;
    if (kind == 0) out.Add("_id", bson::Binary{RandomBytes(16), 4});
    if (kind == 1) out.Add("_id", bson::Value(bson::Type::kObjectId, RandomBytes(12)));
    // Some have a byte that the key escapes.
    if (kind == 2) out.Add("_id", RandomBytes(16));
    if (kind == 3) out.Open("_id").Add("_id", RandomBytes(3)).Close();
    return out.Finish();
  };
  std::map<std::string, std::optional<bson::Document>> rows;
  for (int i = 0; i < 4000; ++i) {
    const bson::Document document = any_id(i % 4);
    rows[bson::Key(document["_id"])] = i % 7 == 0 ? std::nullopt : std::optional(document);
  }
  std::string bytes;
  Writer writer([&](std::string_view more) { bytes += more; }, {});
  for (const auto& [key, row] : rows) {
    writer.Add(key, row ? std::optional(row->view()) : std::nullopt, 0);
  }
  writer.Finish(kIdentity, 0);
  EXPECT_LT(bytes.size(), rows.size() * 20);

  const File file = Open(bytes);
  ByteBuffer assembled;
  size_t seen = 0;
  for (size_t number = 0; number < file.groups(); ++number) {
    const auto group = file.Load(number, Paths(Dotted{"_id"}));
    for (uint32_t row = 0; row < group->keys().size(); ++row, ++seen) {
      const std::optional<bson::Document>& stored = rows.at(std::string(group->keys()[row]));
      ASSERT_EQ(group->deleted(row), !stored);
      ASSERT_TRUE(!stored ||
                  (group->Assemble(row, assembled) && assembled.view() == stored->bytes()));
    }
  }
  EXPECT_EQ(seen, rows.size());
}

TEST(ColumnFileTest, AMapOfManyKeysKeepsItsCommonOnesAndSaysWhichRowsHoldTheRest) {
  std::mt19937_64 random(1);
  Rows rows;
  for (int i = 0; i < 30'000; ++i) {
    bson::Builder out;
    out.Open("map");
    for (int k = 0; k < 8; ++k) out.Add(fmt::format("key-{}-{}", k, random() % 10'000), k);
    if (i > 500) out.Add("common", i % 7);
    rows.emplace_back(out.Close().Add("after", i).Finish());
  }
  const File file = Open(Write(rows, {.table_share = 0.2}));
  EXPECT_EQ(Check(file, rows, {"after"}), rows.size());
  EXPECT_GT(Check(file, rows, {"map.common"}), rows.size() * 9 / 10);
  EXPECT_GT(Check(file, rows, {"map.key-3-77"}), rows.size() * 99 / 100);
}

TEST(ColumnFileTest, ANameRepeatedPastAnyCountLeavesTheOrderOfTheOthers) {
  bson::Builder out;
  out.Add("z", 0).Add("a", 1);
  for (int i = 0; i < 65'534; ++i) out.Add("x", true);
  const Rows rows{out.Add("b", 2).Finish()};
  EXPECT_EQ(Check(Open(Write(rows, {})), rows, {"a", "b"}), 1);
  EXPECT_EQ(Check(Open(Write(rows, {})), rows, {"x"}), 0);
}

TEST(ColumnFileTest, AGroupEndsEarlyRatherThanGrowLarge) {
  bson::Builder out;
  out.OpenArray("a");
  for (int i = 0; i < 200; ++i) out.Push(i);
  const Rows rows(4000, out.Close().Finish());
  const File file = Open(Write(rows, {}));
  EXPECT_GE(file.groups(), 5);
  EXPECT_LT(file.Load(1, Paths(Dotted{"a"}))->keys().size(), 1000);
}

TEST(ColumnFileTest, NoDamageGoesUnnoticed) {
  Rows rows;
  for (int i = 0; i < 40; ++i) {
    rows.emplace_back(bson::FromJson(fmt::format(R"({{"a": [{0}, "x"], "b": {{"c": {0}}}}})", i)));
  }
  const std::string bytes = Write(rows, {16, kUnlimitedShare});
  const auto read_all = [](const File& file) {
    for (size_t i = 0; i < file.groups(); ++i) {
      for (const Paths& paths : {Paths(Dotted{"a", "b"}), Paths::Checksums()}) file.Load(i, paths);
    }
  };
  read_all(Open(bytes));
  EXPECT_THROW(File(std::make_unique<StringInput>(bytes), kIdentity + 1), Error);
  for (size_t at = 0; at < bytes.size(); ++at) {
    std::string damaged = bytes;
    damaged[at] = static_cast<char>(damaged[at] ^ 1 << at % 8);
    EXPECT_THROW(read_all(Open(damaged)), Error) << at;
    EXPECT_THROW(Open(bytes.substr(0, at)), Error) << at;
  }
}

}  // namespace
}  // namespace underway::column
