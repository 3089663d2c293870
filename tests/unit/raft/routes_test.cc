#include "raft/routes.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "raft/options.h"

namespace underway::raft {
namespace {

class RoutesTest : public testing::Test {
 protected:
  RoutesTest() {
    for (const char* name : {"a", "b", "c", "d"}) {
      routes_.emplace(name, name).first->second.SetMembers({{"a"}, {"b"}, {"c"}, {"d"}});
    }
    Tick(10);
  }

  void Tick(uint64_t ticks) {
    for (; ticks > 0; --ticks) {
      for (auto& [from, routes] : routes_) {
        const std::optional<LinkReport> report = routes.Tick();
        for (const MemberId& to : routes.Others()) {
          if (!report || cuts_.contains(from + to)) continue;
          routes_.at(to).Hear(from, DecodeLinkReport(EncodeLinkReport(*report)));
        }
      }
    }
  }

  MemberId Bridge(const MemberId& from, const MemberId& to) const {
    const MemberId* bridge = routes_.at(from).Bridge(to);
    return bridge != nullptr ? *bridge : "";
  }

  std::map<MemberId, Routes> routes_;
  std::set<std::string> cuts_;  // "ab" loses what a sends to b.
};

TEST_F(RoutesTest, ACutInEitherDirectionIsBridgedBeforeAnElection) {
  cuts_ = {"ad"};
  Tick(Limits().election_ticks - 2);
  EXPECT_EQ(Bridge("a", "d"), "b");
  EXPECT_EQ(Bridge("d", "a"), "b");
  EXPECT_EQ(Bridge("a", "c"), "");
  EXPECT_TRUE(routes_.at("b").Forwards("d"));
  EXPECT_FALSE(routes_.at("b").Forwards("stranger"));
}

TEST_F(RoutesTest, ABridgeThatFailsIsReplaced) {
  cuts_ = {"ad", "da"};
  Tick(20);
  cuts_.insert("bd");
  Tick(12);
  EXPECT_EQ(Bridge("a", "d"), "c");
}

TEST_F(RoutesTest, ALinkThatComesAndGoesIsNotUsedUntilItLasts) {
  for (int round = 0; round < 5; ++round) {
    cuts_ = {"ad", "da"};
    Tick(20);
    cuts_ = {};
    Tick(20);
    ASSERT_EQ(Bridge("a", "d"), "b");
  }
  Tick(30);
  EXPECT_EQ(Bridge("a", "d"), "");
}

TEST_F(RoutesTest, AMemberThatStopsAndStartsNeedsNoBridge) {
  cuts_ = {"da", "db", "dc", "ad", "bd", "cd"};
  for (int tick = 0; tick < 100; ++tick) {
    if (tick == 51) cuts_ = {};
    Tick(1);
    ASSERT_EQ(Bridge("a", "d"), "");
  }
}

TEST_F(RoutesTest, EveryMemberKnowsWhichLinksAreBroken) {
  EXPECT_TRUE(routes_.at("a").Broken().empty());
  cuts_ = {"db"};
  Tick(Limits().election_ticks);
  for (const auto& [name, routes] : routes_) EXPECT_EQ(routes.Broken(), (BrokenLinks{{"b", "d"}}));
}

TEST_F(RoutesTest, AnUnknownMemberIsAnsweredTheWayThatItsMessagesCome) {
  routes_.at("a").OnForwarded("e", "c");
  EXPECT_EQ(Bridge("a", "e"), "c");
  Tick(Limits().election_ticks);
  EXPECT_EQ(Bridge("a", "e"), "");
}

}  // namespace
}  // namespace underway::raft
