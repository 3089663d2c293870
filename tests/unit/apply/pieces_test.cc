// Changes that are logged in pieces. The store settles a layer only when a test tells it to.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>
#include <thread>

#include "base/operation.h"
#include "bson/builder.h"
#include "bson/key.h"
#include "store/validate.h"
#include "support/applied_store.h"
#include "support/random_log.h"
#include "support/temp_dir.h"

namespace underway::apply {
namespace {

using store::Direction;
using testing::IsEmpty;

const std::string kNs = "db.invoices";

store::Options Unsettled(const std::filesystem::path& directory) {
  return {.directory = directory,
          .cache_bytes = 16 << 20,
          .threads = 2,
          .settle_pause = std::chrono::hours(1)};
}

std::vector<std::string> Rest(store::Cursor cursor) {
  std::vector<std::string> entries;
  for (; cursor.Valid(); cursor.Next()) {
    entries.push_back(std::string(cursor.key()).append(cursor.value()));
    if (entries.size() % 7 == 0) cursor.Park();
  }
  return entries;
}

class PiecesTest : public testing::TestWithParam<catalog::Format> {
 protected:
  PiecesTest() {
    db_.emplace(Unsettled(dir_.path() / "store"), 2);
    Define(*db_);
    log_.emplace(2, id(), 120);
  }

  static void Define(test::AppliedStore& db) {
    db.Change(catalog::CreateCollection{kNs, GetParam()});
    db.CommitIndex(kNs, test::Spec("firm", R"({"firm": 1, "status": -1})"));
    db.CommitIndex(kNs, test::Spec("tags", R"({"tags": 1})"));
  }

  catalog::CollectionId id() const { return db_->Current()->Find(kNs)->definition().id; }

  effect::Entry ApplyNext() {
    all_.push_back(log_->Next(1).front());
    db_->Apply({all_.back()});
    return effect::Decode(all_.back());
  }
  void ApplyThroughAPiece() {
    while (!std::holds_alternative<effect::Piece>(ApplyNext().body)) continue;
  }
  void ApplyThroughACommit() {
    for (bool commits = false; !commits;) {
      const effect::Entry entry = ApplyNext();
      const auto* writes = std::get_if<effect::Writes>(&entry.body);
      commits = writes != nullptr && writes->pieces != 0;
    }
  }
  void ExpectModel() const {
    ASSERT_EQ(db_->Documents(kNs), test::Model(all_).documents);
    ASSERT_THAT(db_->Errors(kNs), IsEmpty());
  }

  // Inserts or deletes the documents with these ids, in one piece and its commit.
  void Ship(effect::Kind kind, int first, int end) {
    std::deque<bson::Document> documents;
    effect::Writes part{.collection = id()};
    for (int i = first; i < end; ++i) {
      documents.push_back(bson::Builder().Add("_id", i).Finish());
      part.writes.push_back(
          {kind, documents.back(), static_cast<uint32_t>(documents[0].bytes().size())});
    }
    db_->Apply({effect::Encode({.body = effect::Piece{id(), 0, 0, effect::Encode({.body = part})}}),
                effect::Encode({.body = effect::Writes{.collection = id(), .pieces = 1}})});
  }

  test::TempDir dir_;
  std::optional<test::AppliedStore> db_;
  std::optional<test::RandomLog> log_;
  std::vector<std::string> all_;
};

INSTANTIATE_TEST_SUITE_P(Formats, PiecesTest,
                         testing::Values(catalog::Format(), catalog::Format{2, "firm"}));

TEST_P(PiecesTest, EverySnapshotStaysExactAtAnyStageOfSettling) {
  std::mt19937 random(1);
  std::vector<std::pair<std::shared_ptr<const store::Snapshot>, size_t>> kept;
  for (int round = 0; round < 25; ++round) {
    ApplyThroughACommit();
    for (int later = 0; later < 6; ++later) {
      kept.emplace_back(db_->Current(), all_.size());
      ApplyNext();
      db_->store().Settle(random() % 4000);
    }
  }
  for (const auto& [snapshot, entries] : kept) {
    const store::CollectionView& collection = *snapshot->Find(kNs);
    const std::vector<std::string> wanted = test::Model({all_.data(), entries}).documents;
    ASSERT_THAT(store::Validate(collection).errors, IsEmpty());
    ASSERT_EQ(collection.count(), wanted.size());
    store::Record record;
    for (const std::string& document : wanted) {
      ASSERT_TRUE(collection.FindById(bson::Key(bson::View(document).front().value), record));
      ASSERT_EQ(record.bytes(), document);
    }
  }
}

TEST_P(PiecesTest, RangesReadAlikeBeforeAndAfterSettling) {
  std::mt19937 random(1);
  for (int round = 0; round < 20; ++round) {
    ApplyThroughACommit();
    const auto layered = db_->Current();
    ASSERT_FALSE(db_->store().Settle(0));
    ASSERT_TRUE(db_->store().Settle());
    const auto settled = db_->Current();
    const auto scan = [](const store::Snapshot& in, const store::KeyRange& range, Direction way) {
      return in.Find(kNs)->ScanIndex(in.Find(kNs)->ReadyIndexes()[0], range, way);
    };
    std::vector<std::string> keys;
    for (auto all = scan(*settled, {}, Direction::kForward); all.Valid(); all.Next()) {
      keys.emplace_back(all.key());
    }
    const auto any = [&] { return keys[random() % keys.size()].substr(0, 1 + random() % 24); };
    for (int i = 0; i < 100; ++i) {
      const store::KeyRange range{any(), any()};
      const Direction way = i % 2 == 0 ? Direction::kForward : Direction::kBackward;
      store::Cursor ours = scan(*layered, {}, way);
      store::Cursor theirs = scan(*settled, range, way);
      ours.Reset(range);
      if (const std::string key = any(); i % 3 == 0) {
        ours.Seek(key);
        theirs.Seek(key);
      }
      ASSERT_EQ(Rest(std::move(ours)), Rest(std::move(theirs)));
    }
  }
}

TEST_P(PiecesTest, PiecesOutliveARestartAndTravelWithACopy) {
  for (int round = 0; round < 12; ++round) {
    ApplyThroughAPiece();
    if (round % 2 == 0) {
      db_.emplace(Unsettled(dir_.path() / "store"), 2);
    } else {
      db_->store().Checkpoint(dir_.path() / "copy");
      db_->store().Install(dir_.path() / "copy");
    }
    ApplyThroughACommit();
    ExpectModel();
  }
}

TEST_P(PiecesTest, ACopyTakenWhileALayerSettlesHoldsAllOfIt) {
  ApplyThroughACommit();
  ASSERT_FALSE(db_->store().Settle(1000));
  db_->store().Checkpoint(dir_.path() / "copy");
  db_->store().Install(dir_.path() / "copy");
  ExpectModel();
}

TEST_P(PiecesTest, AFullMemtableIsNotFlushedWithPartOfALayer) {
  Ship(effect::Kind::kInsert, 0, 100);
  ASSERT_FALSE(db_->store().Settle(1000));
  const std::string filler(1 << 20, 'x');
  int steps = 0;
  for (; !db_->store().Settle(0); ++steps) {
    EXPECT_EQ(db_->store().DurablePosition(), Position(0));
    db_->Apply({effect::Encode({.body = effect::Writes{.sessions = {{"filler", filler}}}})});
  }
  EXPECT_LT(steps, 10) << "the layer holds the flush back for ever";
  db_.emplace(Unsettled(dir_.path() / "store"), 2);
  EXPECT_EQ(db_->Documents(kNs).size(), 100);
}

TEST_P(PiecesTest, AHugeDocumentThatSettlesOutsideAStepNeverOverwritesALaterOne) {
  const bson::Document huge =
      bson::Builder().Add("_id", 1).Add("pad", std::string(2 << 20, 'x')).Finish();
  const std::string part = effect::Encode({.body = effect::Writes{id(), {{.document = huge}}}});
  for (int round = 0; round < 40; ++round) {
    db_->Apply({effect::Encode({.body = effect::Piece{id(), 0, 0, part}}),
                effect::Encode({.body = effect::Writes{.collection = id(), .pieces = 1}})});
    std::jthread settler([&] {
      while (!db_->store().Settle(1000)) continue;
    });
    std::this_thread::sleep_for(std::chrono::microseconds(round * round * 5));
    ASSERT_EQ(db_->Documents(kNs), std::vector{std::string(huge.bytes())});
    db_->Delete(kNs, "1");
    settler.join();
    ASSERT_THAT(db_->Documents(kNs), IsEmpty());
  }
}

TEST_P(PiecesTest, ALongRunOfDeletedKeysInALayerIsLeftToAPool) {
  Ship(effect::Kind::kInsert, 0, 3000);
  Ship(effect::Kind::kDelete, 1, 3000);
  const auto snapshot = db_->Current();
  Operation operation;
  const Operation::Scope scope(operation);
  operation.SetInline(true);
  EXPECT_THROW(snapshot->Find(kNs)->ScanDocuments().Next(), TooLongForInline);
  operation.SetInline(false);
  EXPECT_EQ(Rest(snapshot->Find(kNs)->ScanDocuments()).size(), 1);
}

TEST_P(PiecesTest, NoPieceStaysAfterItsCommitOrItsEnd) {
  const auto stored = [&] {
    const auto snapshot = db_->Current();
    return Rest({*snapshot, store::Family::kSessions, "t", store::KeyRange(), {}, {}}).size();
  };
  ApplyThroughACommit();
  EXPECT_EQ(stored(), 0);
  while (stored() < 3) ApplyNext();
  db_->Apply({effect::Encode({.body = effect::Piece{}})});
  EXPECT_EQ(stored(), 0);
}

TEST_P(PiecesTest, ACommitWithoutItsPiecesIsRefused) {
  EXPECT_THROW(
      db_->Apply({effect::Encode({.body = effect::Writes{.collection = id(), .pieces = 1}})}),
      Error);
}

}  // namespace
}  // namespace underway::apply
