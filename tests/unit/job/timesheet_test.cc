#include "job/timesheet.h"

#include <gtest/gtest.h>

#include "job/progress.h"
#include "support/temp_dir.h"

namespace underway::job {
namespace {

using runtime::Activity;
using runtime::kWrite;
using std::chrono::seconds;

class StopwatchTest : public testing::Test {
 protected:
  void Pass(int time, Phase phase, Occupation occupation) {
    meters_.at += seconds(time);
    watch_.Switch(meters_, phase, occupation);
  }
  const PhaseTime& In(Phase phase) const {
    return watch_.sheet().phases[static_cast<size_t>(phase)];
  }

  Meters meters_;
  Stopwatch watch_;
};

TEST_F(StopwatchTest, DividesElapsedTimeAsItsThreadsSpentTheirs) {
  Pass(100, Phase::kQueued, Occupation::kStopped);
  Pass(3, Phase::kScan, Occupation::kWorking);
  meters_.usage[Activity::kComputing] += seconds(10);
  meters_.usage[Activity::kHeldByReadCap] += seconds(30);
  Pass(10, Phase::kMerge, Occupation::kWorking);
  EXPECT_EQ(watch_.MainActivity(), Activity::kHeldByReadCap);
  meters_.usage[Activity::kOnDisk] += seconds(1);
  Pass(5, Phase::kMerge, Occupation::kWaitingForOthers);
  EXPECT_EQ(watch_.MainActivity(), std::nullopt);
  Pass(7, Phase::kMerge, Occupation::kNothing);
  Pass(100, Phase::kMerge, Occupation::kNothing);

  EXPECT_EQ(In(Phase::kQueued).stopped, seconds(3));
  EXPECT_EQ(In(Phase::kScan).work[Activity::kComputing], Seconds(2.5));
  EXPECT_EQ(In(Phase::kScan).work[Activity::kHeldByReadCap], Seconds(7.5));
  EXPECT_EQ(In(Phase::kScan).computed, seconds(10));
  EXPECT_EQ(In(Phase::kMerge).work[Activity::kOnDisk], seconds(1));
  EXPECT_EQ(In(Phase::kMerge).work[Activity::kOther], seconds(4));
  EXPECT_EQ(In(Phase::kMerge).waiting_for_others, seconds(7));
}

TEST_F(StopwatchTest, TheLimitIsSetByTheSpareCoresOrByTheDisk) {
  Pass(0, Phase::kScan, Occupation::kWorking);
  meters_.usage[Activity::kComputing] += seconds(10);
  meters_.idle += seconds(30);
  Pass(20, Phase::kMerge, Occupation::kWorking);
  EXPECT_EQ(In(Phase::kScan).Limit(), seconds(5));

  meters_.usage[Activity::kComputing] += seconds(10);
  meters_.idle += seconds(30);
  meters_.usage.bytes[kWrite] += 800;
  meters_.disk_rates[kWrite] = 100;
  Pass(20, Phase::kMerge, Occupation::kNothing);
  EXPECT_EQ(In(Phase::kMerge).Limit(), seconds(8));
}

TEST_F(StopwatchTest, TheSheetOutlastsTheProcess) {
  Pass(0, Phase::kDrain, Occupation::kWorking);
  meters_.usage[Activity::kOnDisk] += seconds(2);
  meters_.usage.bytes[kWrite] += 800;
  Pass(2, Phase::kDrain, Occupation::kNothing);
  const test::TempDir dir;
  WriteHighWaters(dir.path() / "progress", {{7, {.scanned = 5}}}, {{7, watch_.sheet()}});

  EXPECT_EQ(ReadHighWaters(dir.path() / "progress").at(7).scanned, 5);
  watch_ = Stopwatch(ReadTimesheets(dir.path() / "progress").at(7));
  Pass(50, Phase::kDrain, Occupation::kWorking);
  Pass(1, Phase::kDrain, Occupation::kNothing);
  EXPECT_EQ(In(Phase::kDrain).work[Activity::kOnDisk], seconds(2));
  EXPECT_EQ(In(Phase::kDrain).work.bytes[kWrite], 800);
  EXPECT_EQ(In(Phase::kDrain).working(), seconds(3));
}

}  // namespace
}  // namespace underway::job
