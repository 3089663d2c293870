#include "coordinator/aside.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace underway::coordinator {
namespace {

using Members = std::set<MemberId>;

// Members apply the log and report at their own pace, and change their minds until they begin.
TEST(Aside, AMajorityStayWholeAndEveryMemberGetsItsTurn) {
  struct Member {
    size_t applied = 0;
    bool wants = true, defers = false, done = false;
    Report report;
  };
  for (unsigned seed = 0; seed < 300; ++seed) {
    std::mt19937 random(seed);
    std::deque<catalog::Catalog> log(1);
    std::map<MemberId, Member> members;
    Members voters;
    for (unsigned i = 0; i < 3 + seed % 5; ++i) members[*voters.insert(std::to_string(i)).first];
    for (int step = 0; step < 3000; ++step) {
      const MemberId id = std::to_string(random() % voters.size());
      Member& member = members[id];
      const catalog::Catalog& seen = log[member.applied];
      const unsigned action = random() % 5;
      if (action == 0) member.applied = std::min(member.applied + 1, log.size() - 1);
      if (action == 1) member.wants = !member.done && !member.defers && random() % 2 == 0;
      if (action == 2 && member.wants && seen.aside.contains(id)) member.defers = true;
      if (action == 3 && member.defers && random() % 4 == 0)
        member = {member.applied, false, false, true, member.report};
      if (action == 4) {
        member.report = MakeReport({.catalog = seen,
                                    .self = id,
                                    .wants_aside = member.wants,
                                    .defers_writes = member.defers});
      }
      Reports reports;
      for (const auto& [other, each] : members) reports[other] = &each.report;
      if (const auto change =
              DecideAside({.catalog = log.back(), .self = "0", .voters = voters}, reports)) {
        log.emplace_back().aside = change->members;
      }
      const auto deferring =
          std::ranges::count_if(members, [](const auto& m) { return m.second.defers; });
      ASSERT_LT(2 * deferring, std::ssize(voters)) << "seed " << seed;
    }
    for (const auto& [id, member] : members) ASSERT_TRUE(member.done) << "seed " << seed;
  }
}

TEST(Aside, FollowersGoFirstAndASilentHolderKeepsItsTurnUntilItIsRemoved) {
  catalog::Catalog catalog;
  View view{.catalog = catalog, .self = "a", .voters = {"a", "b", "c"}};
  const Report wanting{.wants_aside = true};
  EXPECT_FALSE(DecideAside(view, {{"a", &wanting}, {"b", &wanting}}));
  catalog.aside = DecideAside(view, {{"a", &wanting}, {"b", &wanting}, {"c", &wanting}})->members;
  EXPECT_EQ(catalog.aside, Members{"b"});
  EXPECT_FALSE(DecideAside(view, {{"a", &wanting}, {"c", &wanting}}));
  view.voters.erase("b");
  EXPECT_EQ(DecideAside(view, {{"a", &wanting}, {"c", &wanting}})->members, Members{});
}

TEST(Aside, TwoMembersWithEveryUniqueIndexStay) {
  const catalog::Catalog catalog;
  const View view{.catalog = catalog, .self = "a", .voters = {"a", "b", "c"}};
  const Report whole, wanting{.wants_aside = true}, late{.has_all_enforced = false};
  EXPECT_FALSE(DecideAside(view, {{"a", &whole}, {"b", &wanting}, {"c", &late}}));
  EXPECT_TRUE(DecideAside(view, {{"a", &whole}, {"b", &wanting}, {"c", &whole}}));
}

}  // namespace
}  // namespace underway::coordinator
