// Builds that read only the paths that they need make what whole documents would.
#include "base/metrics.h"
#include "bson/decimal.h"
#include "bson/json.h"
#include "job/sample.h"
#include "sort/dictionary.h"
#include "support/random_bson.h"
#include "unit/job/fixture.h"

namespace underway::job {
namespace {

// Mostly plain values, as applications store them, but any field may hold anything.
bson::OwnedValue AnyField(test::RandomBson& random, int depth) {
  if (depth == 0 || !random.OneIn(4)) {
    return random.OneIn(2) ? random.Any(random.OneIn(6) ? 1 : 0)
                           : bson::OwnedValue::Int32(random.Below(3));
  }
  const bool array = random.OneIn(3);
  bson::Builder out;
  int position = 0;
  for (const char* name : {"b", "0", "a"}) {
    if (random.OneIn(4)) continue;
    out.Add(array ? std::to_string(position++) : name, AnyField(random, depth - 1).value());
  }
  const bson::Document made = out.Finish();
  return bson::OwnedValue(array ? made.view().AsArray() : made.view().AsDocument());
}

// A small table has no columns, and long values have them only within a share of a large one.
std::string Padding(test::RandomBson& random) {
  std::string padding;
  while (padding.size() < 1500) PutFixed(padding, random.Bits());
  return padding;
}

bson::Document AnyDocument(test::RandomBson& random, int id) {
  std::vector<std::string> names = {"a", "b", "c", "d", "e"};
  if (random.OneIn(4)) std::swap(names[random.Below(5)], names[random.Below(5)]);
  bson::Builder out;
  out.Add("_id", id);
  for (const std::string& name : names) {
    if (!random.OneIn(5)) out.Add(name, AnyField(random, 2).value());
  }
  if (random.OneIn(50)) out.Add("long", std::string(random.Below(600), '\1'));
  return out.Add("padding", bson::Binary{Padding(random)}).Finish();
}

catalog::IndexSpec AnySpec(test::RandomBson& random, int number) {
  std::vector<std::string> paths = {"a", "b", "c", "d", "e", "long"};
  const bool dotted = random.OneIn(3);
  if (dotted) paths.insert(paths.end(), {"a.a", "a.b", "a.0", "b.a.b", "c.0.a"});
  bson::Builder key;
  for (int fields = random.Pick({1, 1, 2, 3, 6}); fields > 0; --fields) {
    const auto path = paths.begin() + random.Below(paths.size());
    key.Add(*path, random.Pick({1, -1}));
    paths.erase(path);
  }
  if (random.OneIn(8)) key.Add("_id", 1);
  catalog::IndexSpec spec = Spec(std::to_string(number), "{}");
  spec.key = key.Finish();
  if (random.OneIn(4)) {
    spec.partial_filter =
        Spec("", random.Pick({R"({"b": {"$gte": 1}})", R"({"a.b": {"$exists": true}})",
                              R"({"$or": [{"e": 2}, {"d.0": {"$type": "string"}}]})"}))
            .key;
  } else {
    spec.sparse = random.OneIn(3);
  }
  return spec;
}

class ColumnsTest : public JobTest {
 protected:
  ColumnsTest() { options_.checkpoint_interval = std::chrono::seconds(1); }

  void Write(test::RandomBson& random, int first, int step) {
    std::vector<bson::Document> documents;
    for (int id = first; id < kDocuments; id += step) {
      documents.push_back(AnyDocument(random, id));
    }
    db_->Put(kNs, documents);
  }

  // With their values, and those that mark a field as multikey or a document as unindexable.
  void ExpectTheDefinitionsEntries(catalog::JobId job) {
    const auto snapshot = db_->Current();
    const store::CollectionView& collection = *snapshot->Find(kNs);
    for (const catalog::Index& index : collection.definition().indexes) {
      if (index.job != job) continue;
      const store::TargetFunction function(store::TargetKind::kIndex, &index.spec);
      std::map<std::string, std::string> expected, built;
      store::DocumentKey key;
      store::Entries entries;
      for (store::Cursor all = collection.ScanDocuments(); all.Valid(); all.Next()) {
        key.Assign(all.key(), 0);
        function.Generate(all.document(), key, entries);
        for (const store::Entry& entry : entries) expected.emplace(entry.key, entry.value);
        for (int field = 0; field < 32; ++field) {
          if ((entries.multikey() >> field & 1) != 0) expected[store::MultikeyKey(field)];
        }
      }
      const store::Prefix prefix = collection.CompleteIndex(index.id)->prefix;
      for (store::Cursor all = snapshot->Scan(prefix); all.Valid(); all.Next()) {
        built.emplace(all.key(), all.value());
      }
      EXPECT_TRUE(built == expected) << bson::ToJson(index.spec.key.view().AsDocument());
    }
  }

  static constexpr int kDocuments = 3000;
};

TEST_F(ColumnsTest, AnyIndexOverAnyDocumentsIsTheOneThatWholeDocumentsGive) {
  for (int seed = 0; seed < 16; ++seed) {
    SCOPED_TRACE(seed);
    test::RandomBson random(seed);
    db_->Change(catalog::CreateCollection{kNs, seed % 4 == 3 ? catalog::Format{2, "e"} : kFormat1});
    Write(random, 0, 1);
    store().Barrier();
    Write(random, 1, 7);
    for (int number = 0; number < 4;) {
      std::vector<catalog::IndexSpec> specs = {AnySpec(random, number++)};
      catalog::IndexSpec second = AnySpec(random, number);
      if (random.OneIn(3) && second.key != specs[0].key) specs.push_back(std::move(second));
      number += static_cast<int>(specs.size()) - 1;
      const catalog::JobId job = StartBuild(std::move(specs));
      while (Advance()) ASSERT_FALSE(builder_->state().whole_documents);
      ExpectTheDefinitionsEntries(job);
      db_->Change(catalog::AbortJob{job});
      Write(random, number, 31);
    }
    db_->Change(catalog::DropCollection{kNs});
  }
}

TEST_F(ColumnsTest, AnOddDocumentAmongManyOfOneShapeGetsItsOwnEntry) {
  test::RandomBson random(0);
  db_->Change(catalog::CreateCollection{kNs, kFormat1});
  std::vector<bson::Document> documents;
  for (int id = 0; id < kDocuments; ++id) {
    const char* fields =
        !random.OneIn(40)
            ? random.Pick({R"({"a": 1, "b": "x"})", R"({"a": -7, "b": "more than sixteen bytes"})"})
            : random.Pick({R"({"b": "x", "a": 1})", R"({"a": 1.0, "b": "x"})", R"({"a": 1})",
                           R"({"a": null, "b": "x"})", R"({"a": [1, 2], "b": "x"})", "{}"});
    bson::Builder out;
    out.Add("_id", id).AddAll(bson::FromJson(fields));
    documents.push_back(out.Add("padding", bson::Binary{Padding(random)}).Finish());
  }
  db_->Put(kNs, documents);
  store().Barrier();
  for (const char* key : {R"({"a": 1, "b": 1})", R"({"b": -1, "a": 1})"}) {
    const catalog::JobId job = StartBuild({Spec("odd", key)});
    while (Advance()) ASSERT_FALSE(builder_->state().whole_documents);
    ExpectTheDefinitionsEntries(job);
    db_->Change(catalog::AbortJob{job});
  }
}

int64_t PackedRows() {
  const std::string all = metrics::RenderAll();
  const std::string_view name = "\nunderway_build_packed_rows_total ";
  return std::stoll(all.substr(all.find(name) + name.size()));
}

// Fields that keep their types and their order, but for one document in a hundred.
bson::Document RegularDocument(test::RandomBson& random, bson::Value id, int number) {
  const auto few = [&](int count) { return std::string(random.Below(count), 'a'); };
  bson::Builder out;
  const bool odd = random.OneIn(100);
  out.Add("_id", id);
  if (odd && random.OneIn(3)) out.Add("late", 1);
  out.Add("int", odd && random.OneIn(3) ? AnyField(random, 1).value()
                                        : bson::OwnedValue::Int32(random.Below(600) - 300).value());
  out.Add("long", odd ? INT64_MAX : int64_t{random.Below(70'000)} - 9);
  out.Add("huge", static_cast<int64_t>(random.Bits() | uint64_t{1} << 40));
  out.Add("date", bson::Date{(random.Below(1000) - 10) * int64_t{86'400'007}});
  // Its range outgrows what the first rows showed.
  out.Add("drift", bson::Date{int64_t{1} << number / 48 % 63});
  out.Add("word",
          few(4) + random.Pick({"", "\1", "b", "\xff"}) + (odd ? std::string(1, '\0') : ""));
  out.Add("phrase", "more than sixteen bytes " + few(9)).Add("same", "x");
  out.Add("code", std::to_string(random.Bits()).substr(0, odd ? 18 : 9));
  out.Add("oid", bson::Value(bson::Type::kObjectId, few(5).append(12, '\0').substr(0, 12)));
  const int cents = random.Below(2000) - 500;
  out.Add("price", odd ? random.Pick({-0.0, 0.0, std::nan(""), HUGE_VAL}) : cents / 100.0);
  out.Add("real", std::bit_cast<double>(random.Bits())).Add("whole", 1.0 * cents);
  const std::string money = odd ? random.Pick({"NaN", "-0.00", "1.5", "1234567890123456789012.12"})
                                : fmt::format("{}E-2", cents);
  out.Add("money", bson::Decimal::FromString(money)->ToValue().value());
  if (random.OneIn(3)) out.Add("rare", few(3));
  out.Add("mail", std::to_string(random.Bits()) + few(odd ? 60 : 20));
  out.Add("flag", random.OneIn(2)).Add("bin", bson::Binary{few(3), random.Pick<uint8_t>({0, 4})});
  out.Open("sub").Add(odd ? "other" : "n", random.Below(5)).Add("word", few(3)).Close();
  if (!odd) out.Add("late", random.Below(3));
  return out.Add("padding", bson::Binary{Padding(random).substr(0, 500)}).Finish();
}

TEST_F(ColumnsTest, RowsThatAreSortedAsNumbersGiveTheEntriesOfTheirDocuments) {
  const std::vector<std::string> all = {"int",   "long",  "huge",  "date",     "drift", "word",
                                        "same",  "code",  "oid",   "phrase",   "flag",  "bin",
                                        "late",  "_id",   "sub.n", "sub.word", "price", "real",
                                        "whole", "money", "rare",  "mail"};
  const int64_t before = PackedRows();
  int builds = 0;
  for (int seed = 0; seed < 4; ++seed) {
    SCOPED_TRACE(seed);
    test::RandomBson random(seed);
    db_->Change(catalog::CreateCollection{kNs, seed == 3 ? catalog::Format{2, "late"} : kFormat1});
    const auto write = [&](int step) {
      std::vector<bson::Document> documents;
      for (int n = 0; n < kDocuments; n += step) {
        const bson::OwnedValue id =
            seed == 1   ? bson::OwnedValue(bson::Type::kObjectId, fmt::format("{:012}", n))
            : seed == 2 ? test::JsonValue(fmt::format(R"("{:04}{}")", n, std::string(n % 9, 'k')))
                        : bson::OwnedValue::Int32(n - 100);
        documents.push_back(RegularDocument(random, id.value(), n));
      }
      db_->Put(kNs, documents);
    };
    write(1);
    store().Barrier();
    write(97);
    for (int n = 0; seed == 0 && n < kDocuments; n += 1 + random.Below(30)) {
      db_->Delete(kNs, std::to_string(n - 100));
    }
    if (seed % 2 == 0) store().Barrier();
    const auto any_spec = [&](std::string name) {
      std::vector<std::string> paths = all;
      bson::Builder key;
      for (int fields = random.Pick({1, 2, 2, 3, 3, 6}); fields > 0; --fields) {
        const auto path = paths.begin() + random.Below(paths.size());
        key.Add(*path, random.Pick({1, 1, -1}));
        paths.erase(path);
      }
      catalog::IndexSpec spec = Spec(std::move(name), "{}");
      spec.key = key.Finish();
      if (random.OneIn(3)) {
        spec.partial_filter = bson::FromJson(random.Pick(
            {R"({"int": {"$gt": -200}})", R"({"rare": {"$exists": true}, "sub.n": {"$lt": 4}})",
             R"({"$or": [{"word": {"$in": ["a", "ab"]}}, {"int": {"$lte": 0}}, {"rare": null}]})",
             R"({"int.a": {"$exists": true}})", R"({"money": {"$gte": 1}, "flag": true})"}));
      } else {
        spec.sparse = random.OneIn(3);
      }
      return spec;
    };
    for (int number = 0; number < 24; ++number, ++builds) {
      std::vector<catalog::IndexSpec> specs;
      for (int count = random.Pick({1, 1, 3}); count > 0; --count) {
        catalog::IndexSpec spec = any_spec(std::to_string(count));
        const auto same = [&](const catalog::IndexSpec& other) { return other.key == spec.key; };
        if (spec.key.view().begin()->name == "_id" || std::ranges::any_of(specs, same)) continue;
        specs.push_back(std::move(spec));
      }
      if (specs.empty()) continue;
      const catalog::JobId job = StartBuild(specs);
      while (Advance()) ASSERT_FALSE(builder_->state().whole_documents);
      ExpectTheDefinitionsEntries(job);
      db_->Change(catalog::AbortJob{job});
    }
    db_->Change(catalog::DropCollection{kNs});
  }
  EXPECT_GT(PackedRows() - before, builds * kDocuments / 4);
}

TEST_F(ColumnsTest, UsualKindsOfIndexAreSortedAsNumbers) {
  test::RandomBson random(0);
  db_->Change(catalog::CreateCollection{kNs, kFormat1});
  std::vector<bson::Document> documents;
  documents.reserve(kDocuments);
  for (int n = 0; n < kDocuments; ++n) {
    documents.push_back(RegularDocument(random, bson::OwnedValue::Int32(n).value(), n));
  }
  db_->Put(kNs, documents);
  store().Barrier();
  catalog::IndexSpec partial = Spec("partial", R"({"date": 1})");
  partial.partial_filter = bson::FromJson(R"({"int": {"$gt": -290}})");
  const std::vector<std::vector<catalog::IndexSpec>> builds = {
      {Spec("double", R"({"price": -1})")},
      {Spec("decimal", R"({"flag": 1, "money": 1})")},
      {Spec("long", R"({"mail": 1})")},
      {partial},
      {Spec("a", R"({"oid": 1})"), Spec("b", R"({"int": 1, "real": 1})"), partial}};
  for (const std::vector<catalog::IndexSpec>& specs : builds) {
    const int64_t before = PackedRows();
    const catalog::JobId job = StartBuild(specs);
    while (Advance()) continue;
    ExpectTheDefinitionsEntries(job);
    EXPECT_GT(PackedRows() - before, specs.size() * kDocuments * 2 / 3) << specs[0].name;
    db_->Change(catalog::AbortJob{job});
  }
}

TEST_F(ColumnsTest, AFieldWhoseValuesStopRepeatingIsNoLongerPacked) {
  constexpr int kMany = 4 * sort::Dictionary::kMostValues;
  options_.threads = 1;
  db_->Change(catalog::CreateCollection{kNs, kFormat1});
  test::RandomBson random(0);
  std::vector<bson::Document> documents;
  for (int id = 0; id < kMany; ++id) {
    const int value = id < kMany / 8 ? id % 3 : random.Below(1 << 30);
    documents.push_back(bson::Builder().Add("_id", id).Add("a", std::to_string(value)).Finish());
  }
  db_->Put(kNs, documents);
  store().Barrier();
  const int64_t before = PackedRows();
  const catalog::JobId job = StartBuild({Spec("a", R"({"a": -1})")});
  while (Advance()) continue;
  ExpectTheDefinitionsEntries(job);
  EXPECT_GT(PackedRows() - before, sort::Dictionary::kMostValues);
}

// Few names and values, so that fields often pass through one array and keys often repeat.
bson::OwnedValue ArrayField(test::RandomBson& random, int depth) {
  if (depth == 0 || random.OneIn(6)) {
    return test::JsonValue(random.Pick({"1", "1.0", "2", "null", R"("x")", "[]", "[]", "[[1]]"}));
  }
  const bool array = depth % 2 == 1 || random.OneIn(8);
  bson::Builder out;
  int position = 0;
  for (const char* name : {"a", "b", "0"}) {
    if (random.OneIn(*name == '0' ? 1 + depth % 2 : 4)) continue;
    const int below = random.OneIn(3) ? 0 : depth - 1;
    out.Add(array ? std::to_string(position++) : name, ArrayField(random, below).value());
  }
  const bson::Document made = out.Finish();
  return bson::OwnedValue(array ? made.view().AsArray() : made.view().AsDocument());
}

TEST_F(ColumnsTest, ArraysInColumnsGiveTheKeysThatWholeDocumentsDo) {
  test::RandomBson random(1);
  db_->Change(catalog::CreateCollection{kNs, kFormat1});
  std::vector<bson::Document> documents;
  for (int id = 0; id < kDocuments; ++id) {
    bson::Builder out;
    out.Add("_id", id).Add("a", ArrayField(random, 3).value());
    if (random.OneIn(2)) out.Add("b", ArrayField(random, random.Below(2)).value());
    documents.push_back(out.Add("padding", bson::Binary{Padding(random)}).Finish());
  }
  db_->Put(kNs, documents);
  store().Barrier();
  for (const char* key :
       {R"({"b": 1})", R"({"a.a": -1})", R"({"a.a": 1, "a.b": 1})", R"({"b": 1, "a.b": -1})",
        R"({"a.0": 1, "a.a": 1})", R"({"a.z": 1})", R"({"a.a.b": 1, "a.b": 1})"}) {
    for (const bool sparse : {false, true}) {
      catalog::IndexSpec spec = Spec("arrays", key);
      spec.sparse = sparse;
      const catalog::JobId job = StartBuild({spec});
      while (Advance()) ASSERT_FALSE(builder_->state().whole_documents) << key;
      ExpectTheDefinitionsEntries(job);
      db_->Change(catalog::AbortJob{job});
    }
  }
}

TEST_F(ColumnsTest, TheSampleNoticesValuesThatAreNotTheDocuments) {
  Fill(2000);
  const catalog::IndexSpec spec = Spec("firm", R"({"firm": 1})");
  ScanSource source{
      .snapshot = [this] { return db_->Current(); },
      .collection = Definition().id,
      .targets = {{std::make_shared<store::TargetFunction>(store::TargetKind::kIndex, &spec)}}};
  const auto scan = [&](const std::string& path) {
    source.paths = {path};
    DiskSpeed speed;
    ScanBuffers buffers;
    RunSet runs;
    for (RangeSet left(AllKeys()); !left.empty();) {
      ScanRound(*env_, source, {store().files(), "test"}, {}, speed, buffers, left, runs);
    }
    return EntryCount(runs.runs);
  };
  EXPECT_EQ(scan("firm"), 2000);
  EXPECT_THROW(scan("serial"), WrongColumns);
}

TEST_F(JobTest, AfterWrongColumnsTheScanStartsAgainFromDocumentsAndKeepsToThem) {
  Fill(5000);
  const catalog::JobId job = StartBuild({Spec("tags", R"({"tags": 1, "firm": -1})")});
  for (int round = 0; round < 3; ++round) ASSERT_TRUE(Advance());
  ASSERT_GT(builder_->state().tally.scanned, 0);
  builder_->DistrustColumns();
  EXPECT_EQ(builder_->state().tally.scanned, 0);
  EXPECT_THAT(builder_->state().runs.runs, IsEmpty());
  Churn(50);
  Reopen();
  ASSERT_TRUE(Advance());
  EXPECT_TRUE(builder_->state().whole_documents);
  Finish();
  Commit(job);
  ExpectExact(1);
}

TEST_F(JobTest, AShortBuildWritesNoRunAndScansAgainAfterACrashInItsMerge) {
  options_.checkpoint_interval = std::chrono::minutes(1);
  options_.max_fan_in = 100;
  Fill(5000);
  const catalog::JobId job = StartBuild({Spec("tags", R"({"tags": 1})")});
  for (const Phase crash_in : {Phase::kMerge, Phase::kDrain}) {
    work_ = CurrentPlan().work.at(0);
    builder_.emplace(*env_, work_);
    while (builder_->state().phase != crash_in || !builder_->state().scan_left.empty()) {
      ASSERT_TRUE(builder_->Advance());
      Churn(50);
    }
    if (crash_in == Phase::kMerge) {
      EXPECT_GT(HeldBytes(builder_->state().runs.runs), 0);
      EXPECT_THAT(store().files().List(), IsEmpty());
    }
    Reopen();
  }
  Finish();
  Commit(job);
  ExpectExact(1);
}

TEST_F(JobTest, AMergeOfHeldRunsKeepsWhatItMergedThroughACrash) {
  options_.checkpoint_interval = std::chrono::minutes(1);
  options_.max_fan_in = 100;
  Fill(20'000);
  const catalog::JobId job =
      StartBuild({Spec("tags", R"({"tags": 1})"), Spec("note", R"({"note": 1})")});
  work_ = CurrentPlan().work.at(0);
  builder_.emplace(*env_, work_);
  ASSERT_TRUE(builder_->Advance());
  ASSERT_GT(HeldBytes(builder_->state().runs.runs), 0);
  Churn(100);
  options_.checkpoint_interval = {};
  ASSERT_TRUE(builder_->Advance());
  const Checkpoint before = builder_->state();
  ASSERT_EQ(before.phase, Phase::kMerge);
  ASSERT_GT(before.tally.merged, 0);
  Churn(100);
  Reopen();
  builder_.emplace(*env_, work_);
  EXPECT_TRUE(builder_->state().scan_left.empty());
  EXPECT_EQ(builder_->state().merge_left, before.merge_left);
  Finish();
  Commit(job);
  ExpectExact(2);
}

TEST_F(JobTest, AShortBuildThatIsPausedKeepsItsScan) {
  options_.checkpoint_interval = std::chrono::minutes(1);
  Fill(5000);
  const catalog::JobId job = StartBuild({Spec("tags", R"({"tags": 1})")});
  ASSERT_TRUE(Advance());
  Reopen();
  Finish();
  EXPECT_EQ(progress_.Read().tally.redone, 0);
  Commit(job);
  ExpectExact(1);
}

TEST_F(JobTest, OneDocumentsEntriesAreSplitAmongRunsThatFitTheBudget) {
  constexpr uint64_t kBudget = 4 << 20;
  MemoryPool memory(kBudget);
  options_.checkpoint_interval = std::chrono::minutes(1);
  options_.max_fan_in = 100;
  env_.emplace(store(), options_, memory, throttle_, progress_);
  Fill(10);
  bson::Builder huge;
  huge.Add("_id", 7).Add("note", Hex(RandomBytes(5000))).OpenArray("tags");
  for (int i = 0; i < 3000; ++i) huge.Push(i);
  const bson::Document document = huge.Close().Finish();
  model_[7] = document.bytes();
  db_->Put(kNs, {document});

  const catalog::JobId job = StartBuild({Spec("both", R"({"tags": 1, "note": 1})")});
  ASSERT_TRUE(Advance());
  const std::vector<sort::Run> runs = builder_->state().runs.runs;
  ASSERT_GT(runs.size(), 7);
  for (const sort::Run& run : runs) EXPECT_LT(run.raw_bytes(), kBudget);
  store().files().Remove(FilesOf(store(), work_.record).Name(runs[3].segments[0].id));
  while (Advance()) {
  }
  Commit(job);
  ExpectExact(1);
}

}  // namespace
}  // namespace underway::job
