#include <gtest/gtest.h>

#include <algorithm>

#include "local_set.h"

namespace underway::replica {
namespace {

TEST(Removal, OneThatWouldLeaveTooFewMembersWithRoomIsRefused) {
  std::atomic<bool> full = false;
  int index = 0;
  LocalSet set(3, [&](Options& options) {
    options.free_bytes = [&full, fills = index++ == 2](const std::filesystem::path&) {
      return uint64_t{1} << (fills && full ? 20 : 40);
    };
  });
  set.Write(1);
  set.ExpectConverged();
  full = true;
  const auto knows = [](const auto& member) {
    return std::ranges::any_of(member->replica->status().members, &MemberStatus::short_of_space);
  };
  Eventually([&] { return std::ranges::all_of(set.members, knows); });
  const auto keep = [&](int one, int other) {
    return Await([&](Done done) {
      set.Leader().replica->ChangeMembership(
          AsVoters({set[one].options.self, set[other].options.self}), std::move(done));
    });
  };
  std::optional<Error> refusal;
  Eventually([&] {
    refusal = keep(0, 2);
    return !refusal || refusal->code() == Code::kOutOfDiskSpace;
  });
  ASSERT_TRUE(refusal);
  Eventually([&] { return !keep(0, 1); });
}

TEST(Addition, AJoinerThatWouldMakeTheSetFullGetsItsVoteOnceItHasRoom) {
  std::atomic<bool> full = true;
  LocalSet set(1);
  set.Write(1);
  LocalMember& joiner = *set.members.emplace_back(std::make_unique<LocalMember>());
  set[0].Stop();
  joiner.options.members = set[0].options.members = {set[0].options.self, joiner.options.self};
  joiner.options.free_bytes = [&full](const std::filesystem::path&) {
    return uint64_t{24} << (full ? 20 : 35);
  };
  set[0].Start();
  joiner.Start();
  Eventually([&] {
    return std::ranges::any_of(joiner.replica->status().members, &MemberStatus::short_of_space);
  });
  set.Leader().replica->ChangeMembership(AsVoters(joiner.options.members), [](const auto&) {});
  const auto voters = [&] {
    return std::ranges::count(set[0].replica->status().members, true, &MemberStatus::voter);
  };
  set.ExpectConverged();
  std::this_thread::sleep_for(std::chrono::seconds(1));
  EXPECT_EQ(voters(), 1);
  full = false;
  Eventually([&] { return voters() == 2; });
}

TEST(Removal, ADeadMemberDoesNotWaitForAJoinerWithoutRoom) {
  LocalSet set(3);
  set.Write(1);
  set.ExpectConverged();
  set[2].Stop();
  const auto count = [](LocalMember& member, bool MemberStatus::* trait) {
    return std::ranges::count(member.replica->status().members, true, trait);
  };
  Eventually([&] {
    return count(set[0], &MemberStatus::reachable) == 2 &&
           count(set[1], &MemberStatus::reachable) == 2;
  });
  LocalMember& joiner = *set.members.emplace_back(std::make_unique<LocalMember>());
  joiner.options.members = {set[0].options.self, set[1].options.self, joiner.options.self};
  joiner.options.free_bytes = [](const std::filesystem::path&) { return uint64_t{24} << 20; };
  joiner.Start();
  Eventually([&] { return count(joiner, &MemberStatus::short_of_space) > 0; });
  Eventually([&] {
    return !Await([&](Done done) {
      set.Leader().replica->ChangeMembership(AsVoters(joiner.options.members), std::move(done));
    });
  });
}

}  // namespace
}  // namespace underway::replica
