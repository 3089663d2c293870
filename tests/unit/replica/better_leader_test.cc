#include "replica/better_leader.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "local_set.h"

namespace underway::replica {
namespace {

constexpr uint64_t kSecond = 20;  // In ticks.
constexpr Position kLogEnd(100);

bool FarBehind(const MemberStatus& member) { return member.durable < kLogEnd; }

bool NeedsCopy(const MemberStatus& member) { return member.durable < 10; }

constexpr Position kLagging(1);

bool Lags(const MemberStatus& member) { return member.applied == kLagging; }

// What "a", the leader, knows of "b", "c" and so on.
class View {
 public:
  explicit View(const std::vector<int>& sync_ms) {
    for (char name = 'a'; const int ms : sync_ms) {
      status_.members.push_back({.id = std::string(1, name++),
                                 .reachable = true,
                                 .state = State::kSecondary,
                                 .durable = kLogEnd,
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

  // It has won, and has yet to commit its first entry.
  View& JustElected() {
    status_.state = (*this)['a'].state = State::kSecondary;
    return *this;
  }

  // The successors that it tries in this time.
  std::string Tries(uint64_t ticks = 2 * kSecond) {
    std::string tries;
    for (; ticks > 0; --ticks) {
      tries += watch_.Look(status_, ++now_, {FarBehind, Lags, NeedsCopy}).value_or("");
    }
    return tries;
  }

  // Likewise, by the rule for a majority that lags.
  std::string TriesForLag(uint64_t ticks, bool refuses_writes = true) {
    std::string tries;
    for (; ticks > 0; --ticks) {
      tries += lag_watch_.Look(status_, ++now_, refuses_writes, {FarBehind, Lags, NeedsCopy})
                   .value_or("");
    }
    return tries;
  }

  View& Commit(Position position) {
    status_.committed = position;
    return *this;
  }

 private:
  Status status_{.self = "a", .state = State::kPrimary, .leader = "a"};
  SlowMajorityWatch watch_;
  LaggingMajorityWatch lag_watch_;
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

TEST(SlowMajority, WritesDoNotStopForMembersThatMustCatchUp) {
  const auto tries = [](std::vector<MemberId> unheard, State state, Position durable) {
    View view({1, 250, 1, 1, 1});
    view['c'].unheard = std::move(unheard);
    view['c'].hearsay = {{"d", state, durable}, {"e", state, durable}};
    view['b'].unheard = {"d", "e"};
    return view.CutFrom("de").Tries(600 * kSecond).substr(0, 1);
  };
  EXPECT_EQ(tries({"b"}, State::kRecovering, 0), "");
  EXPECT_EQ(tries({"b"}, State::kCopying, kLogEnd), "");
  EXPECT_EQ(tries({"b"}, State::kRecovering, kLogEnd), "c");
  EXPECT_EQ(tries({}, State::kRecovering, 0), "c");  // It has the slow majority meanwhile.

  View older({1, 250, 1, 1, 1});
  older['c'].unheard = {"b"};
  older['d'].durable = older['e'].durable = 0;
  EXPECT_EQ(older.CutFrom("de").Tries(), "");
}

TEST(SlowMajority, DisksThatWereSlowAreTriedOnlyNowAndThen) {
  View view({1, 250, 1, 1, 250});
  view['c'].hearsay = {{"d", State::kRecovering, kLogEnd, std::chrono::milliseconds(250)}};
  view['b'].hearsay = view['e'].hearsay = view['c'].hearsay;
  EXPECT_EQ(view.CutFrom("d").Tries(59 * kSecond), "");
  EXPECT_EQ(view.Tries(), "c");
  EXPECT_EQ(view.Tries(118 * kSecond), "");
  EXPECT_EQ(view.Tries(), "c");

  EXPECT_EQ(View({1, 250, 1, 250, 250}).CutFrom("d").Tries(59 * kSecond), "");
  View recovered({1, 250, 1, 250, 250});
  recovered['c'].hearsay = {{"d", State::kRecovering, kLogEnd, std::chrono::milliseconds(1)}};
  EXPECT_EQ(recovered.CutFrom("d").Tries(), "c");
}

TEST(SlowMajority, ALeaderWhoseMajorityWaitsForACopyHandsOver) {
  View view({1, 1, 1, 1, 1});
  view['b'].state = State::kCopying;
  EXPECT_EQ(View(view).CutFrom("de").Tries(), "c");
  EXPECT_EQ(View(view).CutFrom("de").JustElected().Tries(), "c");
  EXPECT_EQ(View(view).CutFrom("e").Tries(600 * kSecond), "");
  view['c'].unheard = {"d", "e"};
  EXPECT_EQ(view.CutFrom("de").Tries(600 * kSecond), "");
}

TEST(SlowMajority, ALeaderWhoseMajorityWaitsForOneToFetchTheLogHandsOver) {
  View view({1, 1, 1, 1, 1});
  view.Commit(kLogEnd + 9)['b'].state = State::kRecovering;
  view['c'].unheard = {"e"};
  view['c'].hearsay = {{"d", State::kRecovering, kLogEnd + 9}};
  EXPECT_EQ(View(view).CutFrom("e").Tries(600 * kSecond), "");
  view.CutFrom("de");
  EXPECT_EQ(View(view).Tries(), "c");
  EXPECT_EQ(View(view).JustElected().Tries(), "c");

  View busy(view);  // Gossip is always behind a leader that commits.
  for (uint64_t tick = 0; tick < 10 * kSecond; ++tick) {
    EXPECT_EQ(busy.Commit(kLogEnd + tick).Tries(1), "");
  }
  view['c'].hearsay[0].applied = kLagging;
  EXPECT_EQ(view.Tries(600 * kSecond), "");
  view['c'].hearsay = {{"d", State::kRecovering, kLogEnd}};  // No further than "b".
  EXPECT_EQ(view.Tries(600 * kSecond), "");
}

TEST(LaggingMajority, WritesStopForMembersThatMustCatchUpOnlyIfNoneIsTakenAnyway) {
  View view({1, 1, 1, 1, 1});
  view.CutFrom("de")['b'].applied = kLagging;
  view['c'].unheard = {"b"};
  EXPECT_EQ(View(view).TriesForLag(4 * kSecond), "c");

  view['c'].hearsay = {{"d", State::kRecovering, 0}, {"e", State::kCopying, kLogEnd}};
  EXPECT_EQ(view.TriesForLag(9 * kSecond), "");
  EXPECT_EQ(view.TriesForLag(1, false), "");
  EXPECT_EQ(view.TriesForLag(9 * kSecond), "");
  EXPECT_EQ(view.TriesForLag(2 * kSecond), "c");

  view['c'].unheard = {};  // It has the lagging majority meanwhile.
  EXPECT_EQ(view.TriesForLag(4 * kSecond), "c");
}

TEST(SlowMajority, OfTwoThatAreFarBehindTheSetWaitsForTheNearer) {
  View view({1, 1, 1, 1, 1});
  view.Commit(kLogEnd).CutFrom("de")['b'].state = State::kRecovering;
  view['b'].durable = Position(20);
  view['c'].unheard = {"e"};
  view['c'].hearsay = {{"d", State::kRecovering, Position(20)}};
  EXPECT_EQ(view.Tries(600 * kSecond), "");
  view['c'].hearsay[0].durable = Position(60);
  EXPECT_EQ(view.Tries(), "c");
}

TEST(SlowMajority, NoHandoverCutsOffTheMemberThatFetches) {
  View view({1, 1, 1, 1, 1});
  view.Commit(kLogEnd).CutFrom("de")['b'].state = State::kRecovering;
  view['b'].durable = Position(20);
  view['c'].unheard = {"b", "e"};
  view['c'].hearsay = {{"d", State::kRecovering, Position(60)}};
  EXPECT_EQ(view.Tries(600 * kSecond), "");
}

TEST(SlowMajority, NoHandoverCutsOffAFetcherBesideAnotherThatCatchesUp) {
  for (const State other : {State::kRecovering, State::kCopying}) {
    for (const std::string pair : {"bd", "db"}) {
      View view({1, 1, 1, 1, 1});
      view.Commit(kLogEnd).CutFrom("e");
      view[pair[0]].state = other;
      view[pair[1]].state = State::kRecovering;
      view['b'].durable = view['d'].durable = Position(20);
      view['c'].unheard = {pair.substr(1)};
      view['c'].hearsay = {{"e", State::kRecovering, Position(60)}};
      EXPECT_EQ(view.Tries(600 * kSecond), "") << pair << " " << StateName(other);
    }
  }
}

TEST(LaggingMajority, MembersThatLackOnlyTheLogAreAGain) {
  View view({1, 1, 1, 1, 1});
  view.CutFrom("de")['b'].applied = kLagging;
  view['c'].unheard = {"b"};
  view['c'].hearsay = {{"d", State::kRecovering, Position(20)},
                       {"e", State::kRecovering, Position(20)}};
  EXPECT_EQ(view.TriesForLag(4 * kSecond), "c");
}

TEST(LaggingMajority, TheLeadDoesNotGoBackToAMajorityThatStillLags) {
  View view({1, 1, 1, 1, 1});
  for (const char name : {'d', 'e'}) {
    view[name].state = State::kCopying;
    view[name].applied = kLagging;
  }
  view['c'].hearsay = {{.id = "b", .durable = kLogEnd, .applied = kLagging}};
  EXPECT_EQ(view.CutFrom("b").JustElected().TriesForLag(600 * kSecond), "");
  EXPECT_EQ(View(view).Tries(600 * kSecond), "");
  view['c'].hearsay[0].applied = kLogEnd;
  EXPECT_EQ(view.TriesForLag(4 * kSecond), "c");
}

TEST(SlowMajority, MembersPassOnWhatTheyHear) {
  LocalSet set(3);
  set.Write(3);
  Eventually([&] {
    const Status status = set[0].replica->status();
    const auto teller = std::ranges::find(status.members, set[1].options.self, &MemberStatus::id);
    return std::ranges::any_of(teller->hearsay, [&](const Hearsay& told) {
      return told.id == set[2].options.self && told.durable > 3 && told.applied > 3 &&
             (told.state == State::kPrimary || told.state == State::kSecondary);
    });
  });
}

}  // namespace
}  // namespace underway::replica
