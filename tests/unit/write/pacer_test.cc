// The one window of large writes.
#include <gtest/gtest.h>

#include "unit/write/lone_writer.h"

namespace underway::write {
namespace {

using namespace std::chrono_literals;

constexpr size_t kEntry = Pacer::kShortEntry;

// Importers that never pause, and members that apply one entry at a time. Returns the most entries
// that were in flight at once, after it had learnt the links.
size_t MostInFlight(Clock::duration round_trip, Clock::duration to_apply) {
  Window window;
  std::deque<std::pair<Clock::time_point, Window::Entry>> in_flight;
  Clock::time_point now, busy_until;
  size_t most = 0;
  for (int i = 0; i < 10'000; ++i) {
    while (window.TryGrant(now, true)) {
      busy_until = std::max(busy_until, now + round_trip) + to_apply;
      in_flight.emplace_back(busy_until, window.Log(now, kEntry, true));
    }
    most = std::max(most, in_flight.size());
    now = in_flight.front().first;
    window.OnApplied(now, in_flight.front().second);
    in_flight.pop_front();
  }
  return most;
}

TEST(Window, ItsOwnQueueNeverWidensIt) {
  EXPECT_EQ(MostInFlight(100us, 1ms), 2);
  EXPECT_LE(MostInFlight(100us, 10ms), 5);
}

TEST(Window, MembersFarApartGetAWiderOne) { EXPECT_GE(MostInFlight(40ms, 500us), 20); }

TEST(Window, AGrantThatIsNotUsedLapses) {
  Window window;
  const Clock::time_point now;
  while (window.TryGrant(now, true)) {
  }
  EXPECT_TRUE(window.TryGrant(now, false));
  EXPECT_TRUE(window.TryGrant(now + Window::kGrantLasts, true));
}

using PacerTest = LoneWriterTest;

TEST_F(PacerTest, AllRequestsShareOneWindow) {
  services_.small_requests.Note(Clock::now() + 1h);
  Pacer first(services_, 1), second(services_, 2);
  ASSERT_TRUE(first.TryEnter());
  first.Logged(term(), member_.replica().applied() + 1'000'000, 4 * kEntry);
  EXPECT_FALSE(second.TryEnter());
  std::promise<bool> failed;
  second.Await([&](const std::optional<Error>& error) { failed.set_value(error.has_value()); });
  member_.Stop();
  EXPECT_TRUE(failed.get_future().get());
}

TEST_F(PacerTest, ManyImportsEndBesideSmallRequests) {
  services_.small_requests.Note(Clock::now() + 1h);
  {
    std::vector<std::jthread> importers;
    importers.reserve(8);
    for (int i = 0; i < 8; ++i)
      importers.emplace_back([=, this] { InsertRange(i * 1000, i * 1000 + 1000); });
  }
  EXPECT_EQ(Count("{}"), 8000);
  services_.batches.Stop();
}

}  // namespace
}  // namespace underway::write
