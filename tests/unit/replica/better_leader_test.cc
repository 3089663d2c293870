#include "replica/better_leader.h"

#include <gtest/gtest.h>

namespace underway::replica {
namespace {

constexpr uint64_t kSecond = 20;  // In ticks.

// What "a", the leader, knows of "b", "c" and so on.
class View {
 public:
  explicit View(const std::vector<int>& sync_ms) {
    for (char name = 'a'; const int ms : sync_ms) {
      status_.members.push_back({.id = std::string(1, name++),
                                 .reachable = true,
                                 .state = State::kSecondary,
                                 .sync_time = std::chrono::milliseconds(ms)});
    }
    (*this)['a'].state = State::kPrimary;
  }

  MemberStatus& operator[](char name) { return status_.members[name - 'a']; }

  View& CutFrom(std::string_view names) {
    for (MemberStatus& member : status_.members) {
      member.reachable = names.find(member.id) == std::string_view::npos;
    }
    return *this;
  }

  // The successors that it tries in this time.
  std::string Tries(uint64_t ticks = 2 * kSecond) {
    std::string tries;
    for (; ticks > 0; --ticks) tries += watch_.Look(status_, ++now_).value_or("");
    return tries;
  }

 private:
  Status status_{.self = "a", .state = State::kPrimary};
  SlowMajorityWatch watch_;
  uint64_t now_ = 0;
};

TEST(SlowMajority, TheFastestFollowerThatReachesOthersTakesOver) {
  EXPECT_EQ(View({1, 250, 1, 1, 1}).CutFrom("de").Tries(), "c");
  EXPECT_EQ(View({250, 1, 1}).CutFrom("c").Tries(), "b");
  EXPECT_EQ(View({1, 250, 1}).CutFrom("c").Tries(), "b");
}

TEST(SlowMajority, ALeaderStaysIfNobodyIsKnownToDoBetter) {
  EXPECT_EQ(View({1, 250, 250, 250, 1}).Tries(), "");
  EXPECT_EQ(View({1, 250, 1, 1, 1}).CutFrom("e").Tries(), "");
  EXPECT_EQ(View({1, 30, 1, 1, 1}).CutFrom("de").Tries(), "");
  EXPECT_EQ(View({100, 300, 200, 1, 1}).CutFrom("de").Tries(), "");
  EXPECT_EQ(View({1, 9000, 1}).CutFrom("c").Tries(), "");

  View dead({1, 250, 1});
  dead['b'].unheard = {"c"};
  EXPECT_EQ(dead.CutFrom("c").Tries(), "");
  View deaf({1, 250, 1});
  deaf['c'].unheard = {"a", "b"};
  EXPECT_EQ(deaf.Tries(), "");
  View older({250, 1, 1});
  older['b'].sync_time.reset();
  EXPECT_EQ(older.CutFrom("c").Tries(), "");
}

TEST(SlowMajority, FollowersGetTimeToMissAMemberThatHasDied) {
  EXPECT_EQ(View({250, 1, 1}).CutFrom("c").Tries(kSecond), "");
}

TEST(SlowMajority, TriesGrowRareUntilTheFaultChanges) {
  View view({1, 250, 1, 1, 1});
  EXPECT_EQ(view.CutFrom("de").Tries(600 * kSecond), "ccccccc");
  EXPECT_EQ(view.CutFrom("").Tries(), "");
  EXPECT_EQ(view.CutFrom("de").Tries(), "c");
}

}  // namespace
}  // namespace underway::replica
