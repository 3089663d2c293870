#include <gtest/gtest.h>

#include "log/log.h"
#include "unit/replica/local_set.h"

namespace underway::replica {
namespace {

namespace fs = std::filesystem;

void ShortLog(Options& options) {
  options.log_retention_bytes = 256 << 10;
  options.log_stretches = false;
}

// Entries that share a sync share a segment.
void FillManySegments(LocalSet& set) {
  for (int round = 0; round < 50; ++round) set.Write(10, 4000);
}

std::vector<std::string> WholeHistory(LocalMember& member) {
  std::vector<std::string> payloads;
  for (Position next = 1; next <= member.replica->applied();) {
    for (const raft::Entry& entry : member.replica->ReadHistory(next, 64 << 10)) {
      EXPECT_EQ(entry.position, next);
      ++next;
      if (entry.kind == raft::EntryKind::kData) payloads.emplace_back(entry.payload.bytes());
    }
  }
  return payloads;
}

std::optional<Code> FailureOfFirstRead(LocalMember& member) try {
  member.replica->ReadHistory(1, 1);
  return std::nullopt;
} catch (const Error& error) {
  return error.code();
}

uint64_t LogBase(LocalMember& member) {
  return member.replica->log()->index().base().position.number();
}

void DamageFirstFiles(const fs::path& folder, std::string_view extension, size_t most) {
  for (const std::string& name : log::Disk::Real().List(folder)) {
    if (!name.ends_with(extension) || most == 0) continue;
    --most;
    const auto file = log::Disk::Real().Open(folder / name);
    file->Write(0, std::string(file->Size(), 'x'));
  }
}

TEST(ReadHistory, GivesEveryEntryThoughTheLogHasTrimmedThem) {
  LocalSet set(1, ShortLog);
  FillManySegments(set);
  Eventually([&] { return LogBase(set[0]) > 300; });
  EXPECT_EQ(WholeHistory(set[0]), set.written);
  set[0].Stop();
  set[0].Start();
  set.ExpectConverged();
  EXPECT_EQ(WholeHistory(set[0]), set.written);
}

TEST(ReadHistory, AMemberThatCopiedAStoreFetchesItAndSaysLostOnlyIfAllDo) {
  LocalSet set(3, ShortLog);
  FillManySegments(set);
  set.ExpectConverged();
  Eventually([&] { return std::min(LogBase(set[1]), LogBase(set[2])) > 300; });
  set[0].Stop();
  set[0].Wipe();
  set[0].Start();
  set.ExpectConverged();
  ASSERT_GT(LogBase(set[0]), 300);
  Eventually([&] { return !FailureOfFirstRead(set[0]); });
  EXPECT_EQ(WholeHistory(set[0]), set.written);

  for (const size_t other : {1, 2}) {
    set[other].Stop();
    if (other == 2) {
      EXPECT_EQ(FailureOfFirstRead(set[0]), Code::kHostUnreachable);
    }
    set[other].options.history_time = {};
    set[other].Start();
    set.ExpectConverged();
    Eventually([&] { return fs::is_empty(set[other].options.directory / "log" / "history"); });
  }
  Eventually([&] { return FailureOfFirstRead(set[0]) == Code::kChangeStreamHistoryLost; });
}

TEST(ReadHistory, TheHistoryGivesItsRoomBackBeforeWritesAreRefused) {
  std::atomic<uint64_t> free = uint64_t{1} << 40;
  LocalSet set(1, [&](Options& options) {
    ShortLog(options);
    options.free_bytes = [&](const auto&) { return free.load(); };
  });
  FillManySegments(set);
  Eventually([&] { return LogBase(set[0]) > 300; });
  EXPECT_EQ(FailureOfFirstRead(set[0]), std::nullopt);
  free = 200 << 20;
  Eventually([&] { return fs::is_empty(set[0].options.directory / "log" / "history"); });
  EXPECT_EQ(FailureOfFirstRead(set[0]), Code::kChangeStreamHistoryLost);
  EXPECT_FALSE(set[0].replica->RefusalToGrow());
}

TEST(ReadHistory, DamageFailsOnlyTheReaderAndOnlyIfNoOtherMemberHasTheEntries) {
  LocalSet set(2, ShortLog);
  FillManySegments(set);
  set.ExpectConverged();
  Eventually([&] { return std::min(LogBase(set[0]), LogBase(set[1])) > 300; });
  DamageFirstFiles(set[0].options.directory / "log" / "history", ".raw", 5);
  EXPECT_EQ(WholeHistory(set[0]), set.written);
  DamageFirstFiles(set[1].options.directory / "log" / "history", ".raw", 5);
  EXPECT_EQ(FailureOfFirstRead(set[0]), Code::kDataCorruptionDetected);
  set.Write(10);
  set.ExpectConverged();
}

TEST(ReadHistory, ADamagedOldSegmentCostsAFollowerACopyAndTheLeaderNothing) {
  LocalSet set(3, [](Options& options) { options.log_retention_bytes = 256 << 10; });
  set.ExpectConverged();
  LocalMember& leader = set.Leader();
  LocalMember& follower = set.Follower();
  follower.Stop();
  set.Write(100, 1 << 20);  // More than the leader keeps in memory.
  DamageFirstFiles(leader.options.directory / "log", ".log", 2);
  follower.Start();
  set.ExpectConverged();
  EXPECT_EQ(follower.machine->installs, 1);
}

}  // namespace
}  // namespace underway::replica
