// Release 0.3.1 counted equal keys apart, and so found some documents unindexable that now are not.
#include "fixture.h"
#include "job/offenders.h"

namespace underway::job {
namespace {

constexpr int kId = -100;

class OldKeysTest : public JobTest {
 protected:
  OldKeysTest() {
    Fill(300);
    Put(index::kMaxKeysPerDocument + 1);
    job_ = StartBuild({Spec("tags", R"({"tags": 1})")});
  }

  void Put(size_t tags) {
    bson::Builder out;
    out.Add("_id", kId).OpenArray("tags");
    for (size_t i = 0; i < tags; ++i) out.Push(7);
    const bson::Document document = out.Close().Finish();
    model_[kId] = document.bytes();
    db_->Put(kNs, {document});
  }

  // As that release's merge does.
  void RecordAsUnindexable(const store::Copy& copy) {
    store::DocumentKey key;
    key.Assign(copy, bson::View(model_[kId]));
    store::TableWriter table(store(), copy.targets.back().prefix);
    table.Add(static_cast<char>(store::Section::kUnindexable) + std::string(key.bytes()),
              std::string(1, static_cast<char>(index::Unindexable::kTooManyKeys)));
    table.Finish();
    store().Ingest({&table, 1});
  }

  void CompleteWithOnlyThatRecord() {
    store::Prefix target;
    store().Run([&](store::Step& step) {
      target = step.BeginIndex(Definition().id, Definition().indexes.back().id);
    });
    RecordAsUnindexable(Layout().live);
    store().Run([&](store::Step& step) {
      step.BeginDrain(target);
      step.Complete(target);
    });
  }

  void FinishAfterOneFailure() {
    EXPECT_THROW(Finish(), Error);
    Finish();
  }

  catalog::JobId job_ = 0;
};

TEST_F(OldKeysTest, ABuildStartsAgainIfTheDocumentWasShortened) {
  AdvanceTo(Phase::kMerge);
  RecordAsUnindexable(Layout().live);
  Put(3);
  FinishAfterOneFailure();
  EXPECT_FALSE(FindUnindexable(*db_->Current(), *db_->Current()->catalog().FindJob(job_)));
  Commit(job_);
  Finish();
  ExpectExact(1);
}

TEST_F(OldKeysTest, ACompleteBuildStartsAgainIfTheDocumentWasDeleted) {
  CompleteWithOnlyThatRecord();
  db_->Delete(kNs, std::to_string(kId));
  model_.erase(kId);
  Reopen();
  Finish();
  EXPECT_FALSE(FindUnindexable(*db_->Current(), *db_->Current()->catalog().FindJob(job_)));
  Commit(job_);
  Finish();
  ExpectExact(1);
}

TEST_F(OldKeysTest, ACommittedIndexIsNotUsedUntilItIsBuiltAgain) {
  CompleteWithOnlyThatRecord();
  Commit(job_);
  store().Checkpoint(dir_.path() / "copy");
  Reopen();
  EXPECT_THAT(db_->Current()->Find(kNs)->ReadyIndexes(), IsEmpty());
  store().Install(dir_.path() / "copy");
  EXPECT_THAT(db_->Current()->Find(kNs)->ReadyIndexes(), IsEmpty());
  Finish();
  ExpectExact(1);
}

TEST_F(OldKeysTest, AMigrationStartsAgain) {
  Finish();
  Commit(job_);
  Finish();
  StartMigration(kFormat2);
  AdvanceTo(Phase::kMerge);
  RecordAsUnindexable(*Layout().next);
  FinishAfterOneFailure();
  ExpectExact(1);
}

}  // namespace
}  // namespace underway::job
