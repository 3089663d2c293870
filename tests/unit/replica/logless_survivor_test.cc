// A set is forced to a deposed leader with a long tail, and a member that has lost its log.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "replica/lossy_force.h"
#include "replica/recovery.h"
#include "unit/replica/local_set.h"

namespace underway::replica {
namespace {

namespace fs = std::filesystem;

class LoglessSurvivor : public testing::Test {
 protected:
  void LoseLog(bool knows_history) {
    set_.Write(5);
    set_.ExpectConverged();
    for (const auto& member : set_.members) member->Stop();
    AddTail();
    holder_.Start();
    set_[2].Start();
    set_.Write(5);
    set_.ExpectConverged();
    Eventually([&] { return fs::file_size(holder_.options.directory / kLoggedName) > 0; });
    holder_.replica->Stop();
    if (!knows_history) holder_.machine->ForgetHistory();
    holder_.machine->Sync();
    for (const auto& member : set_.members) member->Stop();
    fs::remove_all(holder_.options.directory / "log");
  }

  // What a leader logs just after it has lost the others.
  void AddTail() {
    const fs::path path = deposed_.options.directory / "log";
    const auto log = OpenLog(deposed_.options, path, log::Scan(log::Disk::Real(), path, 0, false));
    log->Begin(log->nonce());
    const raft::LogPoint last = log->index().last();
    raft::Write write;
    for (Position position = last.position; write.entries.size() < 1000;) {
      write.entries.push_back({.position = ++position,
                               .term = last.term,
                               .payload = raft::Payload(std::string("tail"))});
    }
    log->Commit({&write, 1});
  }

  void StartSurvivors() {
    for (LocalMember* member : {&deposed_, &holder_}) member->Start();
    for (LocalMember* member : {&deposed_, &holder_}) {
      Eventually([&] {
        return std::ranges::count(member->replica->status().members, true,
                                  &MemberStatus::reachable) == 2;
      });
    }
  }

  std::optional<Error> ForceBoth(LocalMember& sponsor) {
    return Await([&](Done done) {
      sponsor.replica->Force({deposed_.options.self, holder_.options.self}, std::move(done));
    });
  }

  LocalSet set_{3};
  LocalMember& deposed_ = set_[0];
  LocalMember& holder_ = set_[1];
};

TEST_F(LoglessSurvivor, TheForceIsRefusedThoughTheOtherLogIsLonger) {
  LoseLog(/*knows_history=*/true);
  StartSurvivors();
  for (LocalMember* sponsor : {&deposed_, &holder_}) {
    const std::optional<Error> refusal = ForceBoth(*sponsor);
    ASSERT_TRUE(refusal);
    EXPECT_THAT(refusal->what(), testing::HasSubstr("force " + holder_.options.self + " alone"));
  }
}

// As on a disk of release 0.5.0.
TEST_F(LoglessSurvivor, AStoreThatDoesNotKnowItsTermStopsTheForceAndIsSavedIfLeftOut) {
  LoseLog(/*knows_history=*/false);
  StartSurvivors();
  for (LocalMember* sponsor : {&deposed_, &holder_}) {
    const std::optional<Error> refusal = ForceBoth(*sponsor);
    ASSERT_TRUE(refusal);
    EXPECT_THAT(refusal->what(), testing::HasSubstr("nothing shows"));
  }
  const MemberId& leader = deposed_.options.self;
  ASSERT_FALSE(Await([&](Done done) { deposed_.replica->Force({leader}, std::move(done)); }));
  ASSERT_FALSE(Await([&](Done done) {
    deposed_.replica->ChangeMembership(AsVoters({leader, holder_.options.self}), std::move(done));
  }));
  Eventually([&] { return holder_.machine->installs > 0; });
  ListMachine saved(holder_.options.directory / "damaged/left-out.no-log/store/data/list");
  EXPECT_EQ(saved.payloads(), set_.written);
}

// Both are of set 7.
Status LogAndStore(Term store_term) {
  return {.members = {{.id = "log:1",
                       .reachable = true,
                       .durable = Position(90),
                       .applied = Position(29),
                       .last_term = Term(2),
                       .data_set_id = 7},
                      {.id = "store:1",
                       .reachable = true,
                       .durable = Position(30),
                       .applied = Position(30),
                       .log_is_fresh = true,
                       .last_term = store_term,
                       .data_set_id = 7}}};
}

// The note of release 0.5.2 may not reach as far as its store.
TEST(LossyForce, WithoutTheStoresTermALogCountsOnlyAsFarAsItIsApplied) {
  EXPECT_FALSE(RefuseLossyForce(LogAndStore(Term(2)), {"log:1", "store:1"}));
  Status status = LogAndStore(Term(0));
  EXPECT_TRUE(RefuseLossyForce(status, {"log:1", "store:1"}));
  EXPECT_THAT(RefuseLossyForce(status, {"log:1", "store:1", "new:1"}).value().what(),
              testing::HasSubstr("does not hear new:1"));
  EXPECT_FALSE(RefuseLossyForce(status, {"log:1"}));
  EXPECT_FALSE(RefuseLossyForce(status, {"store:1"}));
  status.members[0].applied = Position(30);
  EXPECT_FALSE(RefuseLossyForce(status, {"log:1", "store:1"}));
}

TEST(LossyForce, AStoreOfAnUnknownSetIsForcedOnlyWithEmptyMembers) {
  for (const bool other_has_log : {true, false}) {
    for (const uint64_t others_end : {10, 90}) {
      Status status = LogAndStore(Term(0));
      status.members[0].log_is_fresh = !other_has_log;
      status.members[0].applied = status.members[0].durable = Position(others_end);
      status.members[1].data_set_id = 0;
      status.members.push_back({.id = "empty:1", .reachable = true, .log_is_fresh = true});
      EXPECT_THAT(RefuseLossyForce(status, {"log:1", "store:1"}).value().what(),
                  testing::HasSubstr("nothing shows that its store is this set's"));
      EXPECT_FALSE(RefuseLossyForce(status, {"empty:1", "store:1"}));
      EXPECT_FALSE(RefuseLossyForce(status, {"empty:1", "log:1"}));
    }
  }
}

TEST(LossyForce, ARefusalInDoubtGivesBothChoicesAndWhatEachLoses) {
  const Status status = LogAndStore(Term(0));
  const std::vector<MemberId> heard{"log:1", "store:1"}, all{"log:1", "new:1", "store:1"};
  for (const std::vector<MemberId>& named : {heard, all}) {
    const std::optional<Error> refusal = RefuseLossyForce(status, named);
    ASSERT_TRUE(refusal);
    EXPECT_THAT(refusal->what(), testing::ContainsRegex("force the others.* loses any writes.*"
                                                        "Or force store:1 alone.* loses any"));
  }
  EXPECT_THAT(RefuseLossyForce(status, heard).value().what(),
              testing::HasSubstr("at position 30, and the newest log ends at 90"));
}

}  // namespace
}  // namespace underway::replica
