#include "write/rules/disk_room.h"

#include "replica/space.h"
#include "unit/write/lone_writer.h"
#include "write/statements/piece_writer.h"

namespace underway::write {
namespace {

constexpr uint64_t kMiB = 1 << 20;

// A leader and two followers, each with 100 MiB of room.
class AdmissionTest : public testing::Test {
 protected:
  AdmissionTest() {
    for (const char* id : {"a", "b", "c"}) {
      members_.push_back({.id = id, .reachable = true, .room = {{.writes = 100 * kMiB}}});
    }
    Report();
  }

  void Report() { majority_.Update(members_, "a", *members_[0].room, majority_.counted(), last_); }

  // Logs such writes until one must wait, and returns how many.
  int LogAll(const Footprint& write) {
    for (int count = 0; count < 10'000; ++count, ++last_) {
      try {
        DiskRoom::Hold hold;
        EXPECT_FALSE(disks_.Admit(write, hold));
      } catch (const Wait&) {
        return count;
      }
    }
    return -1;
  }

  std::vector<replica::MemberStatus> members_;
  Position last_ = 1;
  replica::MajorityRoom majority_;
  DiskRoom disks_{majority_};
};

TEST_F(AdmissionTest, AWriteWaitsForTheReportsOfThoseBeforeIt) {
  DiskRoom::Hold hold;
  EXPECT_TRUE(disks_.Admit({.bytes = 101 * kMiB, .grows = true}, hold));
  EXPECT_FALSE(disks_.Admit({.bytes = 60 * kMiB, .grows = true}, hold));
  Report();
  EXPECT_EQ(LogAll({.bytes = 60 * kMiB, .grows = true}), 0);
  EXPECT_EQ(LogAll({.bytes = 50 << 10, .grows = true}), 2048);
}

TEST_F(AdmissionTest, AWriteCountsUntilAMajorityWithRoomHaveAppliedIt) {
  const Footprint write{.bytes = kMiB, .grows = true, .entry_bytes = kMiB};
  EXPECT_EQ(LogAll(write), 50);
  members_[0].room->applied = last_;
  Report();
  EXPECT_EQ(LogAll(write), 0);
  members_[1].room = {.writes = 0, .applied = last_};
  Report();
  EXPECT_EQ(LogAll(write), 0);
  members_[2].room = {.writes = 20 * kMiB, .applied = last_};
  Report();
  EXPECT_EQ(LogAll(write), 10);
}

TEST_F(AdmissionTest, SmallerWritesLeaveItsRoomToOneThatWaits) {
  DiskRoom::Hold hold;
  EXPECT_FALSE(disks_.Admit({.bytes = 30 * kMiB, .grows = true}, hold));
  EXPECT_EQ(LogAll({.bytes = 80 * kMiB, .grows = true}), 0);
  EXPECT_EQ(LogAll({.bytes = kMiB, .grows = true}), 0);
}

TEST(DiskRoomTest, OnlyASmallDeleteWithoutCopiesPassesOnAnyDisk) {
  EXPECT_FALSE(RefusalFor({.bytes = kMiB}, {0, 0, 0}));
  EXPECT_TRUE(RefusalFor({.bytes = kMiB, .copies = kMiB}, {0, 10 * kMiB, 0}));
  EXPECT_FALSE(RefusalFor({.bytes = 10 * kMiB}, {0, 10 * kMiB, 0}));
}

TEST(DiskRoomTest, OnlyAMajorityOfTheVotersMustHaveRoom) {
  const auto with = [](uint64_t bytes, bool voter = true) {
    return replica::MemberStatus{.voter = voter, .reachable = true, .room = {{.writes = bytes}}};
  };
  std::vector members = {with(1), with(20), with(30), with(40, /*voter=*/false)};
  EXPECT_EQ(replica::RoomOfMajority(members, {}).writes, 20);
  members[1].room.reset();
  EXPECT_EQ(replica::RoomOfMajority(members, {.writes = 7}).writes, 7);
  members[1].reachable = false;
  EXPECT_EQ(replica::RoomOfMajority(members, {}).writes, 1);
}

TEST(DiskRoomTest, NoWriteStopsForTheCopyToAMemberWithoutAVote) {
  replica::MemberStatus joiner{.voter = false, .state = replica::State::kCopying};
  EXPECT_TRUE(replica::IsWorthAStandstill(joiner));
  joiner.learner = true;
  EXPECT_FALSE(replica::IsWorthAStandstill(joiner));
}

using StrayPiecesTest = LoneWriterTest;

TEST_F(StrayPiecesTest, TheLeaderDropsThoseThatNoWriterHas) {
  const Position logged = services_.sequencer.Log(
      term(), effect::Encode({.body = effect::Piece{.bytes_to_come = 1, .bytes = "cut off"}}));
  Await([&] { return member_.replica().applied() >= logged; });
  DropStrayPieces(services_);
  Await([&] { return !member_.store().Current()->Piece(""); });
  EXPECT_FALSE(member_.store().Current()->Piece(std::string(4, '\0')));
}

}  // namespace
}  // namespace underway::write
