#include "log/log.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <future>

#include "log/writer.h"
#include "support/temp_dir.h"
#include "unit/log/memory_disk.h"

namespace underway::log {
namespace {

using testing::HasSubstr;

constexpr uint64_t kSegmentBytes = 8 << 10;
constexpr uint64_t kNonce = 7;

std::string PayloadOf(Term term, Position position) {
  return fmt::format("{}/{}{}", term.number(), position,
                     std::string(position.number() * 37 % 900, '.'));
}

raft::Write Entries(Term term, Position first, Position last) {
  raft::Write write{.id = last.number()};
  for (Position position = first; position <= last; ++position) {
    write.entries.push_back(
        {position, term, raft::EntryKind::kData, raft::Payload(PayloadOf(term, position))});
  }
  return write;
}

class LogTest : public testing::Test {
 protected:
  LogTest() { Reopen(); }

  Scanned Look(Position unneeded = 0) { return Scan(disk_, "log", unneeded, true, read_bytes_); }
  void Reopen(Position unneeded = 0) {
    log_ = std::make_shared<Log>(disk_, "log", Look(unneeded), kSegmentBytes);
    log_->Begin(kNonce);
  }
  void Commit(const raft::Write& write) { log_->Commit({&write, 1}); }
  void Fill(Position last) {
    for (Position next = log_->index().last().position + 1; next <= last; ++next) {
      Commit(Entries(1, next, next));
    }
  }
  // The term of each entry from the base on, after checking its payload.
  std::vector<Term> Terms() {
    const raft::LogIndex index = log_->index();
    std::vector<Term> terms;
    for (const raft::Entry& entry : log_->Read(index.base().position + 1, kMaxPosition, ~0ULL)) {
      EXPECT_EQ(entry.position, index.base().position + 1 + terms.size());
      EXPECT_EQ(entry.payload.bytes(), PayloadOf(entry.term, entry.position));
      EXPECT_EQ(index.TermAt(entry.position), entry.term);
      terms.push_back(entry.term);
    }
    EXPECT_EQ(index.base().position + terms.size(), index.last().position);
    return terms;
  }
  void FailOn(std::string change, Code code) {
    disk_.before = [change = std::move(change), code](std::string_view each) {
      if (each == change) Fail(code, "planted");
    };
  }
  void Heal() { FailOn("nothing", {}); }

  uint64_t read_bytes_ = kScanBytes;
  MemoryDisk disk_;
  std::shared_ptr<Log> log_;
};

TEST_F(LogTest, KeepsEntriesAndVoteAcrossRestart) {
  raft::Write write = Entries(1, 1, 3);
  write.state = {2, "a:1", true};
  Commit(write);
  Commit(Entries(2, 3, 4));
  Reopen();
  EXPECT_EQ(Terms(), (std::vector<Term>{1, 1, 2, 2}));
  EXPECT_EQ(log_->state(), write.state);
}

raft::LogBase Founded() { return {.config = {.version = 1, .members = {{"a:1"}}}}; }

TEST_F(LogTest, CompressesOnlyWhenItIsGivenTheTime) {
  const std::array writes = {Entries(1, 1, 900), Entries(1, 901, 2000), Entries(2, 1500, 1600)};
  std::map<int, uint64_t> stored, counted;
  for (const int hours : {0, 1}) {
    log_->Reset(kNonce, Founded());
    log_->Commit(writes, std::chrono::hours(hours));
    stored[hours] = disk_.TotalBytes();
    counted[hours] = log_->BytesAfter(1000);
    Reopen();
    std::vector<Term> expected(1499, 1);
    expected.resize(1600, 2);
    EXPECT_EQ(Terms(), expected);
  }
  EXPECT_GT(stored[0], 900'000);
  EXPECT_LT(stored[1], 100'000);
  EXPECT_EQ(counted[1], counted[0]);
}

TEST_F(LogTest, CompressionDoesNotEnlargeWhatOneReadDecodes) {
  log_->Reset(kNonce, Founded());
  log_->Commit(std::array{Entries(1, 1, 20'000)}, std::chrono::hours(1));
  const Scanned scanned = Look();
  for (const Extent& extent : scanned.contents.ExtentsOf(scanned.contents.segments.back())) {
    EXPECT_LT(extent.end - extent.first, 2 * kExtentBytes / 450);
  }
}

TEST_F(LogTest, ReadStopsAtItsLimits) {
  Commit(Entries(1, 1, 2000));
  EXPECT_EQ(log_->Read(700, 1500, ~0ULL).size(), 801);
  EXPECT_EQ(log_->Read(700, 1500, 1).size(), 1);
  EXPECT_TRUE(log_->Read(2001, 3000, ~0ULL).empty());
}

TEST_F(LogTest, RecyclingBoundsTheDiskAndNeverRevivesOldEntries) {
  for (Position last = 50; last <= 3000; last = last + 50) {
    Fill(last);
    log_->Trim(last - 10, 2 * kSegmentBytes);
    EXPECT_LE(log_->index().base().position, last - 10);
    EXPECT_LT(disk_.TotalBytes(), 12 * kSegmentBytes);
    const Scanned scanned = Look();
    EXPECT_EQ(scanned.damage, "");
    EXPECT_EQ(scanned.contents.index.last().position, last);
  }
  EXPECT_GT(log_->index().base().position, Position(2900));
  EXPECT_TRUE(log_->Read(1, 10, ~0ULL).empty());
}

TEST_F(LogTest, NeverBeginsAtAnEntryThatWasReplaced) {
  Fill(100);
  Commit(Entries(2, 20, 22));
  log_->Trim(22, 0);
  Reopen();
  EXPECT_LT(log_->index().base().position, Position(20));
  EXPECT_EQ(Terms().back(), Term{2});
}

TEST_F(LogTest, ResetKeepsTheVote) {
  Commit({.state = raft::HardState{5, "a:1"}});
  Fill(100);
  log_->Reset(kNonce, {.point = {4, 500}});
  Commit(Entries(5, 501, 501));
  Reopen();
  EXPECT_EQ(Terms(), std::vector{Term{5}});
  EXPECT_EQ(log_->state().vote, "a:1");
}

TEST_F(LogTest, DamageIsNotMistakenForATornTail) {
  Fill(10);
  disk_.FlipByte(SegmentName(1), 400);
  const Scanned scanned = Look();
  EXPECT_THAT(scanned.damage, HasSubstr(SegmentName(1)));
  EXPECT_TRUE(scanned.lost_tail);
  EXPECT_TRUE(scanned.contents.state.knows_commit);
  EXPECT_LT(scanned.contents.index.last().position, Position(10));
  EXPECT_THROW(log_->Read(1, 10, ~0ULL), Error);
}

TEST_F(LogTest, DamageBehindTheStoreCostsNothing) {
  Fill(200);
  disk_.FlipByte(SegmentName(2), 1000);
  EXPECT_FALSE(Look(150).lost_tail);
  Reopen(150);
  EXPECT_EQ(log_->index().last().position, Position(200));
  EXPECT_EQ(Look().damage, "");
}

TEST_F(LogTest, DamageAheadOfTheStoreKeepsThePrefixAndTheLatestTerm) {
  Fill(100);
  Commit({.state = raft::HardState{9, "a:1"}});
  Fill(200);
  disk_.Remove(SegmentName(2));
  EXPECT_TRUE(Look().lost_tail);
  Reopen();
  EXPECT_THAT(Terms().size(), testing::AllOf(testing::Gt(0), testing::Lt(100)));
  EXPECT_EQ(log_->state().term, Term{9});
  EXPECT_EQ(Look().damage, "");
}

TEST_F(LogTest, DamageDoesNotBringBackATermThatWasGivenUp) {
  Commit({.state = raft::HardState{9}});
  Reopen();
  Commit({.state = raft::HardState{1}});
  Fill(200);
  const auto segments = Look().contents.segments;
  disk_.Remove(SegmentName(segments[segments.size() - 2].number));
  EXPECT_TRUE(Look().lost_tail);
  EXPECT_EQ(Look().contents.state.term, Term{1});
}

TEST_F(LogTest, SummariesGiveWhatReadingWould) {
  Fill(100);
  const raft::Config config{.set_id = 3, .version = 2, .members = {{"a:1"}}};
  Commit({.entries = {{101, 1, raft::EntryKind::kConfig, raft::Payload(EncodeConfig(config))}}});
  Fill(150);
  Commit(Entries(2, 120, 125));
  Commit(Entries(3, 126, 200));
  Reopen();
  Reopen();
  const Contents read = Look().contents;
  read_bytes_ = 0;
  const Contents summed = Look().contents;
  ASSERT_EQ(summed.index.last(), read.index.last());
  for (Position position = 1; position <= 200; ++position) {
    EXPECT_EQ(summed.index.TermAt(position), read.index.TermAt(position));
    EXPECT_EQ(summed.index.ConfigAt(position), read.index.ConfigAt(position));
    EXPECT_EQ(summed.BytesAfter(position), read.BytesAfter(position));
    EXPECT_EQ(summed.Droppable(position, 0), read.Droppable(position, 0));
  }
  EXPECT_EQ(summed.index.config_position(), Position(101));
}

TEST_F(LogTest, DamageThatAStartDoesNotReadIsFoundByTheFirstReadAndThenRepaired) {
  read_bytes_ = 0;
  Fill(200);
  disk_.FlipByte(SegmentName(2), 4000);
  EXPECT_EQ(Look(150).damage, "");
  Reopen(150);
  EXPECT_THROW(log_->Read(1, 200, ~0ULL), Error);
  EXPECT_THAT(Look(150).damage, HasSubstr(SegmentName(2)));
  Reopen(150);
  EXPECT_GT(Terms().size(), 50);
  EXPECT_THAT(disk_.List("log"), testing::Not(testing::Contains(kSuspectName)));
}

TEST_F(LogTest, EveryFlippedByteIsFound) {
  Fill(4);
  const size_t synced_bytes = Look().contents.segments.back().bytes;
  Fill(5);
  for (size_t offset = 0; offset < synced_bytes; ++offset) {
    disk_.FlipByte(SegmentName(1), offset);
    EXPECT_TRUE(Look().lost_tail) << offset;
    disk_.FlipByte(SegmentName(1), offset);
  }
}

// Catalogue row R6.
TEST_F(LogTest, NoSyncSucceedsAfterOneHasFailed) {
  for (const char* change : {"sync", "sync directory"}) {
    FailOn(change, Code::kOutOfDiskSpace);
    EXPECT_THROW(Fill(1000), Error);
    Heal();
    const uint64_t sequence = log_->sequence();
    EXPECT_THROW(Commit({.state = raft::HardState{3}}), Error);
    EXPECT_EQ(log_->sequence(), sequence);
    Reopen();
  }
}

// Cuts power at a random change, again and again, while entries are added, replaced and trimmed.
TEST_F(LogTest, PowerCutsKeepEverythingCommitted) {
  std::mt19937 random(1);
  std::map<Position, Term> model;
  Term term = 1;
  Position committed = 0;
  for (int cut = 0; cut < 1500; ++cut) {
    disk_.before = [left = random() % 40](std::string_view) mutable {
      if (left-- == 0) Fail(Code::kFileStreamFailed, "power cut");
    };
    raft::Write write;
    read_bytes_ = cut % 2 == 0 ? 0 : kScanBytes;
    try {
      Reopen(committed);
      while (true) {
        const Position last = log_->index().last().position;
        const bool rewinds = last > committed && random() % 8 == 0;
        const Position first = rewinds ? committed + 1 + random() % (last - committed) : last + 1;
        write = Entries(rewinds ? term.Next() : term, first, first + random() % 6);
        if (rewinds) write.state = raft::HardState{term.Next()};
        Commit(write);
        if (rewinds) term = term.Next();
        model.erase(model.lower_bound(first), model.end());
        for (const raft::Entry& entry : write.entries) model[entry.position] = entry.term;
        write = {};
        if (random() % 8 == 0) log_->Trim(committed = model.rbegin()->first, kSegmentBytes);
      }
    } catch (const Error&) {
      Heal();
    }
    disk_.CutPower(random);
    ASSERT_EQ(Look(committed).damage, "");
    Reopen(committed);
    ASSERT_LE(log_->index().base().position, committed);
    if (term > 1) {
      ASSERT_GE(log_->state().term, term);
    }
    term = std::max(term, log_->state().term);
    if (!write.entries.empty() &&
        log_->index().Has({write.entries[0].term, write.entries[0].position})) {
      model.erase(model.lower_bound(write.entries[0].position), model.end());
      for (const raft::Entry& entry : write.entries) model[entry.position] = entry.term;
    }
    model.erase(model.begin(), model.upper_bound(log_->index().base().position));
    std::vector<Term> expected;
    expected.reserve(model.size());
    for (const auto& [position, entry_term] : model) expected.push_back(entry_term);
    ASSERT_EQ(Terms(), expected) << "after cut " << cut;
  }
  EXPECT_GT(log_->index().base().position, Position(1000));
}

class WriterTest : public LogTest {
 protected:
  std::unique_ptr<Writer> Start() {
    auto writer = std::make_unique<Writer>(
        log_, mark_,
        Writer::Listener{
            .persisted = [this](uint64_t) { marked_.set_value(mark_.Find()->sequence); },
            .failed = [this](const std::exception& error) { failure_.set_value(error.what()); }});
    mark_.Publish(kNonce);
    return writer;
  }

  test::TempDir directory_;
  Mark mark_{directory_.path() / "mark"};
  std::promise<uint64_t> marked_;
  std::promise<std::string> failure_;
};

TEST_F(WriterTest, TheMarkCoversAWriteBeforeItIsReported) {
  const auto writer = Start();
  const uint64_t before = mark_.Find()->sequence;
  writer->Submit(Entries(1, 1, 3));
  EXPECT_EQ(marked_.get_future().get(), before + 1);
  EXPECT_EQ(Mark(directory_.path() / "mark").Find()->nonce, kNonce);
}

TEST_F(WriterTest, AFailedSyncWithdrawsTheMarkAndReportsNothing) {
  FailOn("sync", Code::kFileStreamFailed);
  const auto writer = Start();
  writer->Submit(Entries(1, 1, 3));
  EXPECT_EQ(failure_.get_future().get(), "planted");
  mark_.Publish(kNonce);
  EXPECT_FALSE(mark_.Find());
  EXPECT_FALSE(writer->Change([](auto&) {}));
  EXPECT_EQ(marked_.get_future().wait_for(std::chrono::seconds(0)), std::future_status::timeout);
}

TEST_F(WriterTest, AFullDiskOnlyDelays) {
  disk_.before = [refusals = 2](std::string_view change) mutable {
    if (change == "write" && refusals-- > 0) Fail(Code::kOutOfDiskSpace, "the disk is full");
  };
  const auto writer = Start();
  writer->Submit(Entries(1, 1, 3));
  marked_.get_future().wait();
  EXPECT_FALSE(writer->disk_full());
  EXPECT_EQ(Terms().size(), 3);
}

TEST_F(LogTest, ReadsAnOpeningOfAnyLength) {
  const raft::LogBase base{.config = {.version = 1, .members = {{std::string(1 << 20, 'a')}}}};
  log_->Reset(kNonce, base);
  Fill(3);
  Reopen();
  EXPECT_TRUE(log_->index().config() == base.config);
  EXPECT_EQ(Terms().size(), 3);
}

}  // namespace
}  // namespace underway::log
