// Emptied voters beside a member that their seeds do not name.
#include <gtest/gtest.h>

#include "unit/raft/cluster.h"

namespace underway::raft {
namespace {

constexpr Limits kLimits{.listen_ticks = 20};

class FoundingTest : public testing::Test, protected Cluster {
 protected:
  FoundingTest() : Cluster(kLimits) {
    Found("abc");
    Tick(10);
    Add("d", "abcd");
    node('a').ChangeMembership({MembershipChange::Kind::kAddLearner, "d"});
    Write('a', "kept");
    Tick(10);
    for (const char name : {'a', 'b', 'c'}) RestartWith(name, {});
  }

  void TickWithRostersTo(char name) {
    for (uint64_t tick = 0; tick < kPatienceTicks; ++tick) {
      node(name).OnRoster("d", node('d').log().config().set_id, /*ours=*/true);
      Tick();
    }
  }
};

TEST_F(FoundingTest, OneFounderThatHearsTheHolderInTimeStopsAll) {
  Tick(kLimits.listen_ticks - 1);
  TickWithRostersTo('b');
  EXPECT_EQ(LeaderAmong("abcd"), 0);
  EXPECT_EQ(node('b').status().wait.reason, Wait::Reason::kHolders);
  EXPECT_EQ(node('b').status().wait.members, Names("d"));

  node('d').Force(Names("abcd"));
  TickWithRostersTo('b');
  EXPECT_EQ(Data('b'), "kept");
}

TEST_F(FoundingTest, AHolderThatIsEmptiedStopsNobody) {
  TickWithRostersTo('b');
  RestartWith('d', {});
  TickWithRostersTo('b');
  EXPECT_NE(LeaderAmong("abc"), 0);
}

TEST_F(FoundingTest, AHolderIsForgottenOnlyLongAfterItStops) {
  TickWithRostersTo('b');
  Tick(kPatienceTicks);
  EXPECT_EQ(LeaderAmong("abc"), 0);
  Tick(3 * kPatienceTicks);
  EXPECT_NE(LeaderAmong("abc"), 0);
}

}  // namespace
}  // namespace underway::raft
