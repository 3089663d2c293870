#include "fleet/brake.h"

#include <gmock/gmock.h>

#include <functional>
#include <vector>

namespace underway::fleet {
namespace {

using testing::HasSubstr;

// A second of one member, with 1,000 requests of 0.1 ms of work each.
constexpr Traffic kUsual{.member_ms = 1000,
                         .requests = 1000,
                         .reads = {300, 900, 800},
                         .writes = {1000, 3000, 200},
                         .rejected = 5,
                         .examined = 10'000,
                         .table_reads = 100,
                         .written_keys = 4000,
                         .processor_micros = 100'000,
                         .busiest_percent = 10};

Verdict After(const std::function<void(Traffic&)>& change, size_t slices = kSlices) {
  std::vector<Traffic> after(kSlices, kUsual);
  for (size_t i = 0; i < slices; ++i) change(after[i]);
  return Judge(kUsual, after);
}

void Slow(Traffic& traffic) { traffic.reads = {6000, 40'000}; }

TEST(Brake, SlownessIsHarmIfTheSetsOwnWorkExplainsIt) {
  for (int64_t Traffic::* work : {&Traffic::examined, &Traffic::table_reads, &Traffic::written_keys,
                                  &Traffic::processor_micros, &Traffic::busiest_percent}) {
    const auto more = [work](Traffic& traffic) { traffic.*work *= 9; };
    EXPECT_FALSE(After(more).harm);
    const Verdict verdict = After([&](Traffic& traffic) { Slow(traffic), more(traffic); });
    EXPECT_TRUE(verdict.harm);
    EXPECT_THAT(verdict.reason, HasSubstr("the median read went from 0.30 to 6.00 ms, and "));
  }
}

TEST(Brake, ANoisyNeighbourIsNoHarm) {
  // Fewer requests get through, each with colder caches, and the member's own chores go on.
  for (const int64_t requests : {1000, 100, 5}) {
    const Verdict verdict = After([&](Traffic& traffic) {
      Slow(traffic);
      traffic.requests = requests;
      traffic.examined = 10 * requests;
      traffic.table_reads = requests / 10;
      traffic.rejected = requests / 200 + 1;
      traffic.processor_micros = 170 * requests + 30'000;
    });
    EXPECT_FALSE(verdict.harm) << verdict.reason;
    EXPECT_THAT(verdict.reason, HasSubstr("median read"));
  }
}

TEST(Brake, RejectionsAreHarmIfTheyLast) {
  const auto failing = [](Traffic& traffic) { traffic.rejected = 100; };
  EXPECT_FALSE(After(failing, 2).harm);
  EXPECT_EQ(After(failing, 3).reason, "10.0% of requests fail, where 0.5% did");
  EXPECT_FALSE(After([](Traffic& traffic) { traffic.rejected = 15; }).harm);
}

TEST(Brake, RequestsThatNeverEndAreHarmButAnEndOfTrafficIsNot) {
  const auto silent = [](int64_t micros) {
    return After(
        [&](Traffic& traffic) { traffic = {.member_ms = 1000, .processor_micros = micros}; });
  };
  EXPECT_TRUE(silent(900'000).harm);
  EXPECT_FALSE(silent(10'000).harm);
}

TEST(Brake, ASliceWaitsForReadsThatHaveBecomeSlow) {
  Traffic slice = kUsual;
  EXPECT_TRUE(IsTelling(kUsual, slice));
  slice.reads = {};
  EXPECT_FALSE(IsTelling(kUsual, slice));
  EXPECT_TRUE(IsTelling(slice, slice));
}

TEST(Brake, AMemberThatHasRestartedIsLeftOut) {
  Reading earlier{.uptime_ms = 1000, .process = 1}, later{.uptime_ms = 2000, .process = 1};
  later.reads.counts[40] = 7;
  Reading restarted = later;
  restarted.process = 2;
  const Traffic traffic = Traffic::Between({{"a", earlier}, {"b", earlier}},
                                           {{"a", later}, {"b", restarted}, {"c", later}});
  EXPECT_EQ(traffic.requests, 7);
  EXPECT_EQ(traffic.member_ms, 1000);
}

}  // namespace
}  // namespace underway::fleet
