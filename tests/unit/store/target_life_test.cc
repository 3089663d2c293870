// Takes targets through their life by hand, with writes placed between the steps.
#include <random>
#include <thread>

#include "store/validate.h"
#include "unit/store/fixture.h"

namespace underway::store {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using Scanned = std::map<std::string, std::string>;

class TargetLifeTest : public StoreTest {
 protected:
  Prefix BeginIndex(std::string_view key_json, bool unique = false) {
    const catalog::IndexId index = db_->CommitIndex(kNs, test::Spec("built", key_json, unique));
    Prefix prefix;
    store().Run([&](Step& step) { prefix = step.BeginIndex(id(), index); });
    return prefix;
  }

  void Scan(Prefix prefix, Scanned& scanned, const KeyRange& range = {}) {
    const auto snapshot = db_->Current();
    const CollectionView& c = *snapshot->Find(kNs);
    const BoundTarget& bound = *c.FindTarget(prefix);
    DocumentKey key;
    Entries entries;
    for (Cursor cursor = c.ScanDocuments(range); cursor.Valid(); cursor.Next()) {
      key.Assign(bound.live ? c.layout().live : *c.layout().next, cursor.document());
      bound.function->Generate(cursor.document(), key, entries);
      for (const Entry& entry : entries) scanned[std::string(entry.key)] = entry.value;
      if ((entries.multikey() & 1) != 0) scanned[MultikeyKey(0)];
    }
  }

  void Ingest(Prefix prefix, const Scanned& scanned) {
    TableWriter table(store(), prefix);
    for (const auto& [key, value] : scanned) table.Add(key, value);
    table.Finish();
    store().Ingest({&table, 1});
  }

  // `between` runs before each record is drained.
  void Finish(Prefix prefix, const Scanned& scanned, const std::function<void()>& between = [] {}) {
    Ingest(prefix, scanned);
    store().Run([&](Step& step) { step.BeginDrain(prefix); });
    for (std::optional<std::string> from = ""; from;) {
      between();
      store().Run([&](Step& step) {
        from = step.Drain(prefix, *from, 1, UINT64_MAX).next;
        if (!from) step.Complete(prefix);
      });
    }
  }

  Validation Check() { return Validate(collection()); }
};

TEST_F(TargetLifeTest, AnIndexIsExactWhateverIsWrittenMeanwhile) {
  Create();
  Fill(0, 20);
  const Prefix prefix = BeginIndex(R"({"firm": 1})");
  Scanned scanned;
  Scan(prefix, scanned);
  db_->Delete(kNs, "3");
  for (int i = 4; i < 10; ++i) db_->Put(kNs, fmt::format(R"({{"_id": {}, "firm": 50}})", i));
  db_->Put(kNs, R"({"_id": 30, "firm": [1, 2]})");

  int next = 4;
  Finish(prefix, scanned, [&] {
    EXPECT_THAT(collection().ReadyIndexes(), IsEmpty());
    // Back to the scanned value, while the buffer still says to delete it.
    db_->Put(kNs, fmt::format(R"({{"_id": {0}, "firm": {0}}})", 13 - next++));
  });
  ASSERT_EQ(collection().ReadyIndexes().size(), 1);
  EXPECT_EQ(collection().ReadyIndexes().front().multikey, 1);
  EXPECT_THAT(Check().errors, IsEmpty());
}

TEST_F(TargetLifeTest, ACompleteIndexIsNotReadyUntilCommitted) {
  db_->Change(catalog::StartBuild{kNs, {test::Spec("firm", R"({"firm": 1})")}});
  const CollectionView& before = collection();
  const catalog::Index& index = before.definition().indexes.front();
  db_->Change(catalog::CommitJob{index.job});
  EXPECT_NE(before.CompleteIndex(index.id), nullptr);
  EXPECT_THAT(before.ReadyIndexes(), IsEmpty());
  EXPECT_EQ(collection().ReadyIndexes().size(), 1);
}

TEST_F(TargetLifeTest, ADocumentThatMovesBehindTheScanIsNotLost) {
  Create(kFormat2);
  db_->CommitIndex(kNs, test::Spec("pad", R"({"pad": 1})"));
  db_->Put(kNs, R"({"_id": 1, "firm": 9, "pad": "same"})");
  store().Run([&](Step& step) { step.BeginCopy(id(), kFormat1); });
  const std::vector<Target> targets = collection().layout().next->targets;

  std::map<Prefix, Scanned> scanned;
  for (const Target& t : targets) Scan(t.prefix, scanned[t.prefix], {"", IntKey(5)});
  db_->Put(kNs, R"({"_id": 1, "firm": 2, "pad": "same"})");
  for (const Target& t : targets) Scan(t.prefix, scanned[t.prefix], {IntKey(5), ""});
  for (const Target& t : targets) Finish(t.prefix, scanned[t.prefix]);
  const std::string hash = HashDocuments(collection());
  store().Run([&](Step& step) { step.Switch(id()); });

  EXPECT_EQ(collection().format(), kFormat1);
  EXPECT_THAT(Check().errors, IsEmpty());
  EXPECT_EQ(HashDocuments(collection()), hash);
  db_->Put(kNs, R"({"_id": 1, "firm": 2.0, "pad": "same"})");
  EXPECT_NE(HashDocuments(collection()), hash);
}

TEST_F(TargetLifeTest, ADropTakesTheIndexOutOfBothCopies) {
  Create();
  db_->CommitIndex(kNs, test::Spec("pad", R"({"pad": 1})"));
  Fill(0, 5);
  store().Run([&](Step& step) { step.BeginCopy(id(), kFormat2); });
  const Prefix copied = collection().layout().next->targets.back().prefix;
  db_->Change(catalog::DropIndexes{kNs, {"pad"}});

  EXPECT_EQ(db_->Current()->garbage().size(), 3);
  EXPECT_EQ(collection().targets().size(), 3);
  EXPECT_EQ(CodeOf([&] { Ingest(copied, {{"k", "v"}}); }), Code::kIndexBuildAborted);
  EXPECT_EQ(CodeOf([&] { store().Run([&](Step& step) { step.Freeze(copied); }); }),
            Code::kIndexBuildAborted);
}

TEST_F(TargetLifeTest, AnIngestFlushesOnlyToMakeItsPrefixDurable) {
  Create();
  db_->CommitIndex(kNs, test::Spec("first", R"({"pad": 1})"));
  Fill(0, 5);
  const Prefix prefix = BeginIndex(R"({"firm": 1})");
  Ingest(prefix, {{"\3a", ""}});
  const Position durable = store().DurablePosition();
  EXPECT_EQ(durable, db_->Current()->position());
  Fill(5, 5);
  Ingest(prefix, {{"\3a", ""}, {"\3z", ""}});
  EXPECT_EQ(store().DurablePosition(), durable);
}

TEST_F(TargetLifeTest, ValidateFindsMissingExtraAndUnmarkedEntries) {
  Create(kFormat2);
  Fill(0, 50);
  db_->Put(kNs, R"({"_id": 50, "x": [1]})");
  const Prefix prefix = BeginIndex(R"({"x": 1})");
  Scanned scanned;
  Scan(prefix, scanned);
  auto stale = scanned.extract(std::prev(scanned.end()));
  stale.key()[1] += 1;
  scanned.insert(std::move(stale));
  scanned.erase(MultikeyKey(0));
  Finish(prefix, scanned);

  const Validation found = Check();
  EXPECT_EQ(found.missing_entries, 1);
  EXPECT_EQ(found.extra_entries, 1);
  EXPECT_THAT(found.errors, Contains(HasSubstr("lacks an entry of document 50")));
  EXPECT_THAT(found.errors, Contains(HasSubstr("not marked multikey")));
  EXPECT_THAT(found.keys_per_index,
              testing::ElementsAre(std::pair("_id_", 51), std::pair("built", 51)));
}

// Each key is held twice, so some cuts fall between two that are equal.
TEST_F(TargetLifeTest, ValidateReadsEverythingOnceAndFindsTheSameInAnyPieces) {
  constexpr int kDocuments = 100;
  Create();
  std::mt19937 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::string key(20 << 10, 0);
  for (int id = 0; id < kDocuments; ++id) {
    if (id % 2 == 0) std::ranges::generate(key, [&] { return '0' + random() % 64; });
    db_->Put(kNs, {bson::Builder().Add("_id", id).Add("x", key).Finish()});
  }
  const Prefix prefix = BeginIndex(R"({"x": 1})", true);
  Scanned scanned;
  Scan(prefix, scanned);
  Finish(prefix, scanned);
  store().Barrier();
  const Validation whole = Check();
  EXPECT_EQ(whole.errors.size(), kDocuments / 2);
  EXPECT_EQ(whole.hash, HashDocuments(collection()));

  for (size_t pieces = 2; pieces < 9; ++pieces) {
    std::atomic<int> documents = 0, entries = 0;
    const Crew crew{pieces, [&](const Crew::Work& work) {
                      const Pace pace{[&] { ++documents; }, [&] { ++entries; }};
                      const std::jthread other(work, pace);
                      work(pace);
                    }};
    ASSERT_FALSE(collection().snapshot().SplitPoints(prefix, {}, pieces).empty());
    const Validation shared = Validate(collection(), crew);
    EXPECT_EQ(documents, kDocuments);
    EXPECT_EQ(entries, kDocuments);
    EXPECT_EQ(shared.errors, whole.errors);
    EXPECT_EQ(shared.keys_per_index, whole.keys_per_index);
    EXPECT_EQ(shared.hash, whole.hash);
    EXPECT_EQ(HashDocuments(collection(), crew), whole.hash);
  }
}

TEST_F(TargetLifeTest, ValidateFindsDuplicatesAndUnindexableDocuments) {
  Create();
  Fill(0, 11);
  db_->Put(kNs, R"({"_id": 50, "firm": [1], "x": [1]})");
  const Prefix prefix = BeginIndex(R"({"firm": 1, "x": 1})", true);
  Scanned scanned;
  Scan(prefix, scanned);
  Finish(prefix, scanned);
  EXPECT_THAT(Check().errors, Contains(HasSubstr("twice")));
  EXPECT_THAT(Check().errors, Contains(HasSubstr("cannot hold")));

  db_->Delete(kNs, "10");
  db_->Delete(kNs, "50");
  EXPECT_THAT(Check().errors, IsEmpty());
}

}  // namespace
}  // namespace underway::store
