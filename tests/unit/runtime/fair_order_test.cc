// Who runs when, on one simulated core.
#include "runtime/fair_order.h"

#include <gtest/gtest.h>

#include <deque>

namespace underway::runtime {
namespace {

using namespace std::chrono_literals;

constexpr Clock::duration kSlice = 500us;

struct Work : FairOrder::Member {
  Clock::duration left = Clock::duration::max();
  Clock::duration slice = kSlice;
  Clock::duration had{};
};

class FairOrderTest : public testing::Test {
 protected:
  Work& Add(ClientId client, Clock::duration size = Clock::duration::max()) {
    Work& work = works_.emplace_back();
    work.left = size;
    order_.Join(work, client);
    order_.Wait(work);
    return work;
  }

  void RunSlice() {
    auto& work = static_cast<Work&>(*order_.First());
    order_.EndWait(work);
    const Clock::duration used = std::min(work.slice, work.left);
    work.had += used;
    work.left -= used;
    now_ += used;
    order_.Charge(work, used);
    work.left == 0s ? order_.Leave(work) : order_.Wait(work);
  }

  void RunFor(Clock::duration time) {
    for (const Clock::duration end = now_ + time; now_ < end;) RunSlice();
  }

  // From its arrival to its end.
  Clock::duration Latency(ClientId client, Clock::duration size) {
    const Clock::duration began = now_;
    for (const Work& work = Add(client, size); work.left > 0s;) RunSlice();
    return now_ - began;
  }

  FairOrder order_;
  std::deque<Work> works_;
  Clock::duration now_{};
};

TEST_F(FairOrderTest, ShortWorkPassesItsOwnClientsLongWork) {
  for (int i = 0; i < 8; ++i) Add(1);
  RunFor(100ms);
  for (int i = 0; i < 10'000; ++i) {
    ASSERT_EQ(Latency(1, 1ms), 1ms) << i;
    RunFor(4ms);
  }
}

TEST_F(FairOrderTest, ShortWorkPassesAnotherClientsFlood) {
  for (int i = 0; i < 1000; ++i) Add(1, 2ms);
  RunFor(10ms);
  EXPECT_EQ(Latency(2, 3ms), 3ms);
}

TEST_F(FairOrderTest, ClientsGetEqualTimeHoweverManyRequestsTheySend) {
  const Work& alone = Add(1);
  for (int i = 0; i < 100; ++i) Add(2);
  RunFor(1s);
  EXPECT_NEAR(alone.had / 1ms, 500, 10);
}

TEST_F(FairOrderTest, SharesGoByTimeAndNotByTurns) {
  const Work& brief = Add(1);
  Add(1).slice = 4 * kSlice;
  RunFor(1s);
  EXPECT_NEAR(brief.had / 1ms, 500, 60);
}

TEST_F(FairOrderTest, NewcomersStarveNobody) {
  for (const bool of_one_client : {true, false}) {
    Work& report = Add(1);
    RunFor(10ms);
    const Clock::duration before = report.had;
    const Clock::duration end = now_ + 1s;
    for (ClientId client = 2; now_ < end; ++client) Latency(of_one_client ? 1 : client, 1ms);
    EXPECT_GT(report.had - before, 40ms);
    order_.Leave(report);
  }
}

TEST_F(FairOrderTest, KeepsNothingOfThoseThatHaveLeft) {
  Work& first = Add(1);
  Work& second = Add(1);
  order_.Leave(first);
  EXPECT_EQ(order_.MembersOf(1), 1);
  EXPECT_EQ(order_.First(), &second);
  order_.Leave(second);
  EXPECT_EQ(order_.MembersOf(1), 0);
  EXPECT_EQ(order_.waiting(), 0);
  EXPECT_EQ(order_.First(), nullptr);
}

}  // namespace
}  // namespace underway::runtime
