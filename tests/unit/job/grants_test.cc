#include "job/grants.h"

#include <gtest/gtest.h>

#include <random>

namespace underway::job {
namespace {

using enum Grant::Kind;

TEST(Grants, EachJobLeavesWhatThoseBeforeItNeed) {
  const Grants grants(100, /*long_without_room=*/false,
                      {{.job = 1, .migration = true, .coming_bytes = 30},
                       {.job = 2, .coming_bytes = 50},
                       {.job = 3, .coming_bytes = 40}});
  EXPECT_EQ(grants.Of(3), (Grant{kGranted, 0}));
  EXPECT_EQ(grants.Of(2), (Grant{kGranted, 40}));
  EXPECT_EQ(grants.Of(1), (Grant{kWaits, 90}));
}

TEST(Grants, APausedJobYieldsOnlyToOneWhoseNeedIsKnown) {
  const auto beside = [](uint64_t paused_bytes, bool unbounded) {
    return Grants(100, /*long_without_room=*/false,
                  {{.job = 1, .paused = true, .coming_bytes = paused_bytes},
                   {.job = 2, .unbounded = unbounded, .coming_bytes = 40}})
        .Of(2);
  };
  EXPECT_EQ(beside(80, false), (Grant{kGranted, 0}));
  EXPECT_EQ(beside(80, true), (Grant{kWaits, 100}));
  EXPECT_EQ(beside(40, true), (Grant{kGranted, 50}));
  EXPECT_EQ(beside(101, true), (Grant{kGranted, 0}));  // That one cannot end anyway.
}

TEST(Grants, TheLeastWorkIsRevokedAndOnlyIfAJobThenEnds) {
  std::vector<Holder> holders = {
      {.job = 1, .held_bytes = 20, .coming_bytes = 5},
      {.job = 2, .migration = true, .held_bytes = 900, .coming_bytes = 15}};
  const auto kinds = [&](bool long_without_room) {
    const Grants grants(0, long_without_room, holders);
    return std::pair(grants.Of(1).kind, grants.Of(2).kind);
  };
  EXPECT_EQ(kinds(false), std::pair(kGranted, kWaits));
  EXPECT_EQ(kinds(true), std::pair(kRevoked, kWaits));
  EXPECT_EQ(Grants(0, true, holders).Of(1).shown_bytes, 25);
  holders[1].coming_bytes = 21;
  EXPECT_EQ(kinds(true), std::pair(kGranted, kRevoked));
  holders[1].revocable = false;
  EXPECT_EQ(kinds(true), std::pair(kGranted, kWaits));
}

// Each job learns its need only as it takes it, and frees all at its end.
TEST(Grants, JobsThatEachFitAloneAllEndWhateverTheyClaimed) {
  constexpr uint64_t kDisk = 100;
  for (int seed = 0; seed < 500; ++seed) {
    std::mt19937 random(seed);
    struct Job {
      uint64_t need, claim, held = 0;
    };
    std::map<catalog::JobId, Job> jobs;
    for (size_t id = 2 + random() % 4; id > 0; --id) {
      const uint64_t need = 1 + random() % kDisk;
      jobs[id] = {need, random() % 2 == 0 ? need : random() % need};
    }
    for (int step = 0; !jobs.empty(); ++step) {
      ASSERT_LT(step, 100'000) << "seed " << seed;
      uint64_t room = kDisk;
      std::vector<Holder> holders;
      for (const auto& [id, job] : jobs) {
        room -= job.held;
        if (job.held == 0) continue;
        holders.push_back({.job = id,
                           .unbounded = job.held >= job.claim,
                           .held_bytes = job.held,
                           .coming_bytes = job.held < job.claim ? job.claim - job.held : 1});
      }
      const Grants grants(room, /*long_without_room=*/room == 0, holders);
      const auto chosen = std::next(jobs.begin(), static_cast<ptrdiff_t>(random() % jobs.size()));
      Job& job = chosen->second;
      const Grant grant = job.held == 0 ? grants.Ask(false, job.claim) : grants.Of(chosen->first);
      if (grant.kind == kRevoked) job = {job.need, grant.shown_bytes};
      if (grant.kind == kGranted && room > grant.kept_bytes && ++job.held == job.need) {
        jobs.erase(chosen);
      }
    }
  }
}

}  // namespace
}  // namespace underway::job
