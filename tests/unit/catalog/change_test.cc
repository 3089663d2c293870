#include "catalog/change.h"

#include <gtest/gtest.h>

#include "bson/json.h"

namespace underway::catalog {
namespace {

IndexSpec Spec(const std::string& name, const char* key, bool unique = false) {
  return {.name = name, .key = bson::FromJson(key), .unique = unique};
}

class CatalogTest : public testing::Test {
 protected:
  // Every change and every state also goes through its stored form.
  Applied Do(const Change& change) {
    const Catalog before = catalog_;
    Applied applied = Apply(catalog_, DecodeChange(EncodeChange(change)), ++now_);
    parts_written_ = 0;
    EncodeParts(before, catalog_, [&](const std::string& key, auto bytes) {
      ++parts_written_;
      parts_.erase(key);
      if (bytes) parts_[key] = *bytes;
    });
    Catalog joined = Decode(EncodeHead(catalog_));
    for (const auto& [key, bytes] : parts_) DecodePart(key, bytes, joined);
    const std::string stored = Encode(catalog_);
    for (const Catalog& decoded : {joined, Decode(stored)}) {
      EXPECT_EQ(Encode(decoded), stored);
      EXPECT_EQ(decoded.indexes_digest, catalog_.indexes_digest);
      EXPECT_EQ(decoded.retiring.size(), catalog_.retiring.size());
    }
    return applied;
  }

  Code Refusal(const Change& change) {
    const std::string before = Encode(catalog_);
    try {
      Do(change);
    } catch (const Error& error) {
      EXPECT_EQ(Encode(catalog_), before);
      return error.code();
    }
    return Code{0};
  }

  JobId Build(const IndexSpec& spec) { return Do(StartBuild{"d.c", {spec}}).jobs.back(); }
  const Collection& collection() const { return *catalog_.Find("d.c"); }

  Catalog catalog_;
  int64_t now_ = 0;
  std::map<std::string, std::string> parts_;
  int parts_written_ = 0;
};

TEST_F(CatalogTest, TheSameRequestJoinsItsBuild) {
  const JobId job = Build(Spec("a", R"({"a": 1})"));
  const Applied again = Do(StartBuild{"d.c", {Spec("a", R"({"a": 1.0})")}});
  EXPECT_FALSE(again.changed);
  EXPECT_EQ(again.jobs, std::vector{job});
  Do(CommitJob{job});
  EXPECT_TRUE(Do(StartBuild{"d.c", {Spec("a", R"({"a": 1})")}}).jobs.empty());
}

TEST_F(CatalogTest, AConflictingRequestStartsNothing) {
  Build(Spec("a", R"({"a": 1})"));
  const IndexSpec fine = Spec("z", R"({"z": 1})");
  EXPECT_EQ(Refusal(StartBuild{"d.c", {fine, Spec("b", R"({"a": 1})")}}),
            Code::kIndexOptionsConflict);
  EXPECT_EQ(Refusal(StartBuild{"d.c", {fine, Spec("a", R"({"b": 1})")}}),
            Code::kIndexKeySpecsConflict);
}

TEST_F(CatalogTest, AUniqueIndexCommitsOnlyAfterEnforce) {
  const JobId job = Build(Spec("a", R"({"a": 1})", true));
  EXPECT_EQ(Refusal(CommitJob{job}), Code::kIllegalOperation);
  EXPECT_FALSE(collection().indexes[0].RefusesDuplicates());
  Do(Enforce{job});
  EXPECT_TRUE(collection().indexes[0].RefusesDuplicates());
  Do(CommitJob{job});
  EXPECT_EQ(collection().indexes[0].state, IndexState::kCommitted);
}

TEST_F(CatalogTest, AJobHasOneOutcome) {
  const JobId job = Build(Spec("a", R"({"a": 1})"));
  Do(AbortJob{job, Error(Code::kDuplicateKey, "twice")});
  EXPECT_EQ(Refusal(CommitJob{job}), Code::kIllegalOperation);
  EXPECT_TRUE(collection().indexes.empty());
  EXPECT_EQ(catalog_.FindJob(job)->error->code(), Code::kDuplicateKey);
}

TEST_F(CatalogTest, AVoteFromBeforeAVerificationDoesNotCount) {
  const JobId job = Build(Spec("a", R"({"a": 1})"));
  Do(Vote{job, "m:1"});
  Do(LapseVotes{"m:1"});
  EXPECT_TRUE(catalog_.FindJob(job)->votes.empty());
  EXPECT_EQ(Refusal(Vote{job, "m:1"}), Code::kOperationFailed);
  EXPECT_TRUE(Do(Vote{job, "m:1", true, 1}).changed);
}

TEST_F(CatalogTest, AJobIsAbortedWithItsLastIndex) {
  const JobId job =
      Do(StartBuild{"d.c", {Spec("a", R"({"a": 1})"), Spec("b", R"({"b": 1})")}}).jobs.back();
  Do(DropIndexes{"d.c", {"a"}});
  EXPECT_TRUE(catalog_.FindJob(job)->running());
  Do(DropIndexes{"d.c", {"b"}});
  EXPECT_EQ(catalog_.FindJob(job)->state, JobState::kAborted);
}

TEST_F(CatalogTest, DroppingADatabaseSparesItsNeighbours) {
  const JobId job = Build(Spec("a", R"({"a": 1})"));
  Do(CreateCollection{"dd.c"});
  Do(DropDatabase{"d"});
  EXPECT_EQ(catalog_.Find("d.c"), nullptr);
  EXPECT_NE(catalog_.Find("dd.c"), nullptr);
  EXPECT_FALSE(catalog_.FindJob(job)->running());
}

TEST_F(CatalogTest, AbortingAMigrationMigratesBack) {
  Do(CreateCollection{"d.c"});
  const JobId job = Do(StartMigration{"d.c", {2, "firm"}}).jobs.back();
  EXPECT_EQ(Refusal(StartMigration{"d.c", {2, "due"}}), Code::kConflictingOperationInProgress);
  Do(AbortJob{job});
  EXPECT_EQ(collection().format, Format{});
  EXPECT_NE(collection().migration, job);
  EXPECT_TRUE(catalog_.FindJob(collection().migration)->running());
}

TEST_F(CatalogTest, ALongJobsOutcomeOutlivesShorterOnes) {
  const JobId longest = Build(Spec("a", R"({"a": 1})"));
  for (size_t i = 0; i < kFinishedJobsKept + 5; ++i) Do(AbortJob{Build(Spec("b", R"({"b": 1})"))});
  Do(CommitJob{longest});
  EXPECT_EQ(catalog_.jobs.size(), kFinishedJobsKept);
  EXPECT_NE(catalog_.FindJob(longest), nullptr);
}

TEST_F(CatalogTest, ACommittedJobsPauseOrLimitOutlivesLaterJobs) {
  const auto commit = [&](const char* name, const char* key, bool keep, bool paused, int64_t rate) {
    const JobId job = Build(Spec(name, key));
    Do(CommitJob{job, keep});
    Do(ControlJob{job, paused, rate});
    return job;
  };
  const JobId paused = commit("a", R"({"a": 1})", true, true, 0);
  const JobId limited = commit("b", R"({"b": 1})", true, false, 5);
  commit("free", R"({"c": 1})", true, false, 0);
  commit("earlier release", R"({"d": 1})", false, true, 0);
  for (size_t i = 0; i < kFinishedJobsKept; ++i) Do(AbortJob{Build(Spec("e", R"({"e": 1})"))});
  EXPECT_EQ(catalog_.jobs.size(), kFinishedJobsKept + 2);
  EXPECT_NE(catalog_.FindJob(paused), nullptr);
  EXPECT_NE(catalog_.FindJob(limited), nullptr);
}

TEST_F(CatalogTest, BadNamesAndFormatsAreRefused) {
  for (const char* ns : {"d", "d.", ".c", "a b.c", "d.a$b", "d.system.js"}) {
    EXPECT_EQ(Refusal(CreateCollection{ns}), Code::kInvalidNamespace) << ns;
  }
  for (const Format& format : {Format{3, "a"}, Format{2, ""}, Format{2, "a..b"}, Format{1, "a"}}) {
    EXPECT_EQ(Refusal(CreateCollection{"d.c", format}), Code::kInvalidOptions);
  }
}

TEST_F(CatalogTest, OnlyOneUserIsTheFirst) {
  const bson::Document record = bson::FromJson(R"({"roles": []})");
  Do(SetUser{.id = "admin.a", .record = record, .only_if_first = true});
  EXPECT_EQ(Refusal(SetUser{.id = "admin.b", .record = record, .only_if_first = true}),
            Code::kUnauthorized);
  Do(SetUser{.id = "admin.a", .expected = record});
  EXPECT_TRUE(catalog_.users.empty());
}

TEST_F(CatalogTest, UsersChangeTogetherOrNotAtAll) {
  const bson::Document record = bson::FromJson(R"({"roles": []})");
  const SetUser add_a{.id = "admin.a", .record = record};
  EXPECT_EQ(Refusal(SetUsers{{add_a, {.id = "admin.b", .expected = record}}}), Code::kUserNotFound);
  EXPECT_TRUE(catalog_.users.empty());
  Do(SetUsers{{add_a, {.id = "admin.b", .record = record}}});
  EXPECT_EQ(catalog_.users.size(), 2);
}

TEST_F(CatalogTest, MarksOnlyGrowAndRedefineNothing) {
  Do(StartBuild{"d.c", {Spec("a", R"({"a": 1})")}});
  const Collection* collection = catalog_.Find("d.c");
  const CollectionId id = collection->id;
  const IndexId index = collection->indexes[0].id;
  const auto add = [&](const char* ns, Marks marks) {
    return Do(AddMarks{{{ns, std::move(marks)}}}).changed;
  };
  EXPECT_TRUE(add("d.c", {id, {{index, 1}}}));
  EXPECT_TRUE(add("d.c", {id, {{index, 1U << 31}}, {"firm"}}));
  EXPECT_EQ(parts_written_, 1);
  EXPECT_EQ(catalog_.Find("d.c"), collection);
  EXPECT_FALSE(add("d.c", {id, {{index, 1}}, {"firm"}}));
  EXPECT_FALSE(add("d.c", {id, {{index + 100, 2}}}));
  EXPECT_FALSE(add("d.c", {id + 100, {}, {"other"}}));

  Do(RenameCollection{"d.c", "d.e"});
  EXPECT_FALSE(add("d.c", {id, {{index, 2}}}));
  EXPECT_EQ(catalog_.marks.Find(id)->Of(index), 1U << 31 | 1);
  Do(DropDatabase{"d"});
  EXPECT_TRUE(catalog_.marks.empty());
}

TEST_F(CatalogTest, AChangeWritesOnlyWhatItTouches) {
  for (int i = 0; i < 50; ++i) Do(StartBuild{fmt::format("d.c{}", i), {Spec("a", R"({"a": 1})")}});
  const JobId job = Build(Spec("a", R"({"a": 1})"));
  EXPECT_EQ(parts_written_, 2);
  Do(Vote{job, "m"});
  EXPECT_EQ(parts_written_, 1);
  Do(DropDatabase{"d"});
  EXPECT_EQ(parts_.size(), 51);  // The aborted jobs.
}

TEST_F(CatalogTest, ReplacedIndexesStayUntilEveryMemberHasTheLatest) {
  const JobId first = Build(Spec("n", R"({"a": 1})", true));
  EXPECT_EQ(Refusal(ReplaceIndex{"d.c", Spec("n", R"({"b": 1})")}),
            Code::kConflictingOperationInProgress);
  Do(Enforce{first});
  Do(CommitJob{first});
  Do(AbortJob{Do(ReplaceIndex{"d.c", Spec("n", R"({"b": 1})")}).jobs.back()});
  EXPECT_TRUE(collection().FindIndex("n")->RefusesDuplicates());

  Do(CommitJob{Do(ReplaceIndex{"d.c", Spec("n", R"({"b": 1})")}).jobs.back()});
  const IndexId second = collection().FindIndex("n")->id;
  Do(CommitJob{Do(ReplaceIndex{"d.c", Spec("n", R"({"b": 1})")}).jobs.back()});
  EXPECT_FALSE(Do(ForgetRetired{"d.c", second}).changed);
  Do(HideIndex{"d.c", "n"});
  ASSERT_EQ(collection().retired.size(), 2);
  EXPECT_FALSE(collection().retired[0].RefusesDuplicates());
  EXPECT_TRUE(collection().retired[0].spec.hidden);

  Do(ForgetRetired{"d.c", collection().FindIndex("n")->id});
  EXPECT_EQ(collection().indexes.size(), 1);
  EXPECT_TRUE(catalog_.retiring.empty());
}

TEST_F(CatalogTest, ASearchForDuplicatesCountsOnlyInItsOwnPreparation) {
  Do(CommitJob{Build(Spec("a", R"({"a": 1})"))});
  const IndexId id = collection().indexes[0].id;
  EXPECT_EQ(Refusal(SetUniqueness{"d.c", id, Uniqueness::kUnique}), Code::kInvalidOptions);
  Do(SetUniqueness{"d.c", id, Uniqueness::kPrepared});
  const SetUniqueness stale{"d.c", id, Uniqueness::kUnique, collection().indexes[0].preparation};
  Do(SetUniqueness{"d.c", id, Uniqueness::kNone});
  Do(SetUniqueness{"d.c", id, Uniqueness::kPrepared});
  EXPECT_EQ(Refusal(stale), Code::kInvalidOptions);
  Do(SetUniqueness{"d.c", id, Uniqueness::kUnique, collection().indexes[0].preparation});
  EXPECT_TRUE(collection().indexes[0].spec.unique);
}

TEST(CatalogCodec, RefusesWhatANewerReleaseWrote) {
  EXPECT_THROW(Decode(bson::FromJson(R"({"v": 3})").bytes()), Error);
  EXPECT_THROW(DecodeChange(bson::FromJson(R"({"kind": 99, "body": {"v": 1}})")), Error);
}

}  // namespace
}  // namespace underway::catalog
