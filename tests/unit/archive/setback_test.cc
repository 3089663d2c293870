#include "archive/setback.h"

#include <gtest/gtest.h>

#include "effect/entry.h"
#include "support/temp_dir.h"

namespace underway::archive {
namespace {

// An archive with one slice for each entry.
class SetbackTest : public testing::Test {
 protected:
  SetbackTest() {
    folder_.Prepare();
    for (int64_t ms = 101'000; ms <= 110'000; ms += 1000) Log(ms);
  }

  void Log(int64_t stamp_ms, std::optional<int64_t> setback_ms = {}, bool late = false) {
    std::string payload = effect::Encode({.body = effect::Tick{}});
    if (setback_ms) effect::NoteSetback(payload, *setback_ms);
    effect::AddStamp(payload, {.wall_ms = stamp_ms}, late);
    const Point before = last_;
    last_.position = last_.position + 1;
    const raft::Entry entry{.position = last_.position, .payload = raft::Payload(payload)};
    if (joined_) return joined_->push_back(entry);
    folder_.AddSlice({before, last_, stamp_ms}, {&entry, 1});
  }

  // What `write` logs is one slice, as when the archiver of 0.6.0 catches up.
  void InOneSlice(int64_t time_ms, const std::function<void()>& write) {
    const Point before = last_;
    std::vector<raft::Entry> entries;
    joined_ = &entries;
    write();
    joined_ = nullptr;
    folder_.AddSlice({before, last_, time_ms}, entries);
  }

  Position LastBefore(int64_t time_ms) const {
    const Contents contents({base_}, folder_.Scan([](const Error&) { FAIL(); }).slices());
    return LastBeforeSetbackTime(folder_, contents, base_, time_ms).value_or(Position(0));
  }

  void DamageLastSlice() const {
    std::filesystem::path last;
    for (const auto& file :
         std::filesystem::recursive_directory_iterator(directory_.path() / "archive" / "slices")) {
      if (file.is_regular_file()) last = std::max(last, file.path());
    }
    std::filesystem::resize_file(last, std::filesystem::file_size(last) - 1);
  }

 private:
  test::TempDir directory_;
  Folder folder_{directory_.path() / "archive"};
  const Base base_{{1, Position(1)}, 100'000};
  Point last_ = base_.point;
  std::vector<raft::Entry>* joined_ = nullptr;
};

TEST_F(SetbackTest, ALogThatEndsBeforeASetbackIsConfirmedCannotTellItsLastTimes) {
  Log(113'500);                          // The clocks are 3 s ahead.
  Log(113'500, 111'800, /*late=*/true);  // They are right again, and it is really 110.8 s.
  EXPECT_THROW(LastBefore(110'900), Error);
  EXPECT_EQ(LastBefore(105'500), Position(6));
}

TEST_F(SetbackTest, ASetbackUnderLateStampsStillUndoesAJump) {
  Log(3'711'000);  // An hour ahead.
  for (int64_t ms = 112'000; ms <= 114'000; ms += 1000) Log(3'711'000, ms, /*late=*/true);
  for (int64_t ms = 115'000; ms <= 130'000; ms += 1000) Log(3'711'000, ms);
  EXPECT_EQ(LastBefore(125'500), Position(26));
}

TEST_F(SetbackTest, ATimeThatASlowClockLeaptOverIsRefused) {
  Log(110'000, 50'000);
  Log(110'000, 51'000, /*late=*/true);
  Log(118'000);
  Log(119'000);
  EXPECT_THROW(LastBefore(110'001), Error);
  EXPECT_THROW(LastBefore(118'000), Error);
  EXPECT_NO_THROW(LastBefore(118'001));
}

TEST_F(SetbackTest, ADamagedSliceAfterAnOutageCostsNoEarlierTime) {
  Log(120'000);
  DamageLastSlice();
  EXPECT_NO_THROW(LastBefore(105'500));
  EXPECT_THROW(LastBefore(115'000), Error);
}

TEST_F(SetbackTest, ADamagedSliceDoesNotHideASetbackThatOthersShow) {
  Log(120'000);
  DamageLastSlice();
  Log(120'000, 105'000);
  Log(120'000, 106'000);
  EXPECT_THROW(LastBefore(105'500), Error);
}

TEST_F(SetbackTest, ASetbackInTheMidstOfASliceIsFound) {
  InOneSlice(125'000, [&] {
    for (int64_t ms = 111'000; ms <= 120'000; ms += 1000) Log(ms);
    for (int64_t ms = 116'000; ms < 120'000; ms += 1000) Log(120'000, ms);
    for (int64_t ms = 121'000; ms <= 125'000; ms += 1000) Log(ms);
  });
  EXPECT_THROW(LastBefore(118'500), Error);
  EXPECT_EQ(LastBefore(105'500), Position(6));
  EXPECT_NO_THROW(LastBefore(123'500));
}

TEST_F(SetbackTest, ALeapFromASetbackInTheMidstOfASliceIsRefused) {
  InOneSlice(120'000, [&] {
    Log(111'000);
    Log(111'000, 50'000);
    Log(119'000);
    Log(120'000);
  });
  EXPECT_THROW(LastBefore(115'000), Error);
  EXPECT_NO_THROW(LastBefore(119'500));
}

TEST_F(SetbackTest, ATimeThatLateStampsShowedBeforeASetbackIsRefused) {
  Log(110'400, {}, /*late=*/true);
  Log(110'800, {}, /*late=*/true);
  for (int64_t ms = 105'000; ms < 110'800; ms += 500) Log(110'800, ms);
  Log(111'000);
  Log(112'000);
  EXPECT_THROW(LastBefore(110'200), Error);
  EXPECT_THROW(LastBefore(110'800), Error);
  EXPECT_NO_THROW(LastBefore(111'500));
}

TEST_F(SetbackTest, ATimeBeforeLateStampsThatASlowClockLeaptOverIsRefused) {
  Log(120'000, {}, /*late=*/true);  // After an outage.
  Log(120'000, 50'000);
  Log(120'000, 51'000);
  Log(128'000);
  Log(129'000);
  EXPECT_THROW(LastBefore(115'000), Error);
  EXPECT_NO_THROW(LastBefore(128'500));
}

TEST_F(SetbackTest, AnOutageJustAfterTheSkewOfANewLeaderIsRestored) {
  Log(110'000, 109'600);
  Log(110'000, 100'000, /*late=*/true);
  Log(130'000);
  EXPECT_NO_THROW(LastBefore(120'000));
}

}  // namespace
}  // namespace underway::archive
