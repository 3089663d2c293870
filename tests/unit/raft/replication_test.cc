#include <gtest/gtest.h>

#include "base/error.h"
#include "catalog/change.h"
#include "coordinator/coordinator.h"
#include "unit/raft/cluster.h"

namespace underway::raft {
namespace {

constexpr uint64_t kLong = Cluster::kPatienceTicks;

TEST(Replication, TheLeaderReplicatesDuringItsOwnSyncAndPushesTheCommit) {
  Cluster set;
  set.Found("abc");
  set['a'].disk_stalled = true;
  const Position position = set.Write('a', "x");
  EXPECT_EQ(set.node('a').commit(), position);
  EXPECT_EQ(set.Data('b'), "x");  // With no tick, and so no heartbeat.
  EXPECT_EQ(set.Data('a'), "x");
  EXPECT_LT(set.node('a').durable_commit(), position);  // Its store must not flush past its log.
}

TEST(Replication, AnUnsyncedCopyDoesNotCount) {
  for (const char slow : {'a', 'b'}) {
    Cluster set;
    set.Found("abc");
    set.Stop("c");
    set[slow].disk_stalled = true;
    const Position position = set.Write('a', "x");
    set.Tick(10);
    EXPECT_LT(set.node('a').commit(), position);
  }
}

TEST(Replication, ALateSyncDoesNotVouchForTheEntryThatReplacedItsOwn) {
  Cluster set;
  set.Found("abcde");
  set['e'].disk_stalled = true;
  set.Isolate("ae");
  const Position position = set.Write('a', "old");
  set.Stop("a");
  set.Heal();
  set.Elect('b');
  set.Tick(10);
  ASSERT_EQ(set.node('e').log().TermAt(position), set.node('b').term());
  // Everything but the write that replaces "old".
  while (set['e'].unsynced.size() > 1) set.SyncOne('e');
  ASSERT_EQ(set['e'].disk.entries.back().payload.bytes(), "old");
  set.Tick(4);
  EXPECT_LT(set.node('e').status().durable, position);
  EXPECT_LT(set.node('b').status().members[4].match, position);
}

TEST(Replication, AHeartbeatThatOvertakesAppendsCommitsNoStaleEntry) {
  Cluster set;
  set.Found("abc");
  set.Isolate("a");
  set.Write('a', "lost");
  set.Elect('b');
  set.fate = [](const Packet& p) {
    return p.to == 'a' && IsBulk(p.message) ? Fate::kHold : Fate::kDeliver;
  };
  set.Write('b', "kept");
  set.Tick(10);
  ASSERT_EQ(set.node('a').leader(), "b");
  EXPECT_EQ(set.Data('a'), "");
  set.Heal();
  set.ReleaseHeld();
  EXPECT_EQ(set.Data('a'), "kept");
}

TEST(Replication, AnUnreadableConfigurationLeavesTheLogAsItWas) {
  for (const bool replaces : {false, true}) {
    Cluster set;
    set.Found("abcde");
    set.Isolate("ae");
    const Position position = set.Write('a', "x");
    const LogPoint last = set.node('e').log().last();
    const LogPoint previous{last.term, replaces ? position - 1 : position};
    const Entry entry{previous.position + 1, last.term.Next(), EntryKind::kConfig, Payload("?")};
    const Message message{
        {.term = entry.term},
        Append{.previous = previous,
               .entries = {entry},
               .history_id = set.node('e').log().HistoryAt(previous.position).id}};
    EXPECT_THROW(set.node('e').Step("b", message), Error);
    EXPECT_EQ(set.node('e').log().last(), last);
    EXPECT_EQ(set.node('e').status().durable, position);
  }
}

TEST(Replication, AnEntryOfAnEarlierTermIsNotCommittedByCounting) {
  Cluster set({.append_bytes = 1});
  set.Found("abc");
  set.Isolate("a");
  const Position position = set.Write('a', "x");
  set.Stop("c");
  set.RestartUnderMark('a');
  set.fate = [&](const Packet& p) {
    const auto* append = std::get_if<Append>(&p.message.body);
    const bool newer = append && !append->entries.empty() && append->entries[0].position > position;
    return newer ? Fate::kDrop : Fate::kDeliver;
  };
  set.Elect('a');
  set.Tick(10);
  ASSERT_EQ(set.node('b').status().durable, position);
  EXPECT_LT(set.node('a').commit(), position);
}

TEST(Replication, ProposalsShareOneWriteAndOneAppendAndTheirBytes) {
  Cluster set;
  set.Found("abc");
  const Payload payload("x");
  for (int i = 0; i < 1000; ++i) ASSERT_TRUE(set.node('a').Propose(payload));
  Effects effects;
  set.node('a').TakeEffects(effects);
  EXPECT_EQ(effects.write.value().entries.size(), 1000);
  ASSERT_EQ(effects.messages.size(), 2);
  const Entry& sent = std::get<Append>(effects.messages[1].message.body).entries.at(999);
  EXPECT_EQ(static_cast<const void*>(sent.payload.bytes().data()), payload.bytes().data());
}

TEST(Replication, ASlowFollowerIsSentAWindowAndThenServedFromDisk) {
  Cluster set({.append_bytes = 1000, .in_flight_bytes = 10'000, .cache_bytes = 0});
  set.Found("abc");
  const Position before = set.node('a').commit();
  set['c'].disk_stalled = true;
  for (int i = 0; i < 100; ++i) set.Write('a', std::string(1000, 'x'));
  EXPECT_EQ(set.node('c').log().last().position, before + 10);
  set['c'].disk_stalled = false;
  set.Settle();
  EXPECT_EQ(set.Data('c').size(), 100'000);
}

TEST(Replication, TheLastAppendOfAnIdleSetIsResentIfLost) {
  Cluster set;
  set.Found("abc");
  set.Isolate("c");
  set.Write('a', "x");
  set.Heal();
  set.Tick(10);
  EXPECT_EQ(set.Data('c'), "x");
}

TEST(Replication, AMemberPastRetentionWaitsQuietlyForASnapshot) {
  Cluster set;
  set.Found("abc");
  set.Isolate("c");
  set.Write('a', "x");
  set.Compact('a');
  set.Heal();
  set.Tick(10);
  ASSERT_TRUE(set['c'].snapshot);
  EXPECT_EQ(set['c'].snapshot->donors, Names("ba"));

  const LogPoint old_last = set.node('c').log().last();
  set.Write('a', "y");
  set.Isolate("c");
  set.Tick(kLong);
  EXPECT_EQ(set.node('c').role(), Role::kFollower);
  EXPECT_EQ(set.node('c').log().last(), old_last);

  set.Install('c', 'b');
  set.Heal();
  set.Write('a', "z");
  set.Tick(10);
  EXPECT_EQ(set.Data('c'), "xyz");
}

TEST(Replication, ASetIsFoundedFromABackupOnOneMember) {
  Cluster set;
  set['b'].disk.base.point.position = 500;
  set.Add("abc", "abc");
  set.Tick(40);
  ASSERT_EQ(set.LeaderAmong("abc"), 'b');
  set.Install('a', 'b');
  set.Install('c', 'b');
  set.Tick(10);
  EXPECT_GT(set.Write('b', "x"), Position(500));
  EXPECT_EQ(set.Data('c'), "x");
  EXPECT_TRUE(set.node('c').readable());
}

void Log(Cluster& set, char leader, const catalog::Change& change) {
  set.Write(leader, catalog::EncodeChange(change).Release());
}

catalog::Catalog CatalogOf(Cluster& set, char name) {
  catalog::Catalog catalog;
  for (const Entry& entry : set[name].applied) {
    if (entry.kind != EntryKind::kData) continue;
    catalog::Apply(catalog, catalog::DecodeChange(bson::View(entry.payload.bytes())), 0);
  }
  return catalog;
}

// Catalogue row 28.
TEST(Replication, ADeposedLeaderCannotCommitABuildThatItsSuccessorAborted) {
  Cluster set;
  set.Found("abc");
  catalog::IndexSpec spec{.name = "by_firm"};
  Log(set, 'a', catalog::StartBuild{"db.c", {spec}});
  const catalog::JobId job = CatalogOf(set, 'a').jobs.begin()->first;
  for (const MemberId& voter : Names("ab")) Log(set, 'a', catalog::Vote{job, voter});
  const catalog::Catalog seen = CatalogOf(set, 'a');
  const coordinator::View view{.catalog = seen,
                               .self = "a",
                               .progress = {{job, {.complete = true}}},
                               .leading = true,
                               .voters = {"a", "b", "c"}};
  const catalog::Change marker = coordinator::Coordinator().Decide(view, 0).changes.at(0);
  ASSERT_TRUE(std::holds_alternative<catalog::CommitJob>(marker));

  set['a'].paused = true;
  set.Elect('b');
  Log(set, 'b', catalog::AbortJob{job});
  set['a'].paused = false;
  Log(set, 'a', marker);
  set.Tick(10);
  for (const char name : {'a', 'b', 'c'}) {
    EXPECT_EQ(CatalogOf(set, name).FindJob(job)->state, catalog::JobState::kAborted) << name;
  }
}

}  // namespace
}  // namespace underway::raft
