#include "write/disk_room.h"

#include "replica/space.h"
#include "unit/write/lone_writer.h"
#include "write/piece_writer.h"

namespace underway::write {
namespace {

constexpr uint64_t kMiB = 1 << 20;

TEST(DiskRoomTest, AWriteWaitsForTheReportsOfThoseBeforeIt) {
  const replica::Room room{.writes = 100 * kMiB};
  DiskRoom disks;
  EXPECT_TRUE(disks.Admit({.bytes = 101 * kMiB, .grows = true}, room));
  const auto admit_many = [&] {
    for (int i = 0; i < 100; ++i)
      EXPECT_FALSE(disks.Admit({.bytes = 60 * kMiB, .grows = true}, room));
  };
  EXPECT_THROW(admit_many(), Wait);
}

TEST(DiskRoomTest, SmallWritesWithLargeIndexEntriesAddUp) {
  DiskRoom disks;
  const auto admit_many = [&] {
    for (int i = 0; i < 1000; ++i)
      disks.Admit({.bytes = kMiB, .grows = true, .entry_bytes = kMiB}, {.writes = 10 * kMiB});
  };
  EXPECT_THROW(admit_many(), Wait);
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
