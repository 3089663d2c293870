// Seats and places, with real threads.
#include "runtime/turns.h"

#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "base/error.h"
#include "base/memory_account.h"
#include "base/tenant.h"

namespace underway::runtime {
namespace {

void Await(const std::function<bool()>& condition) {
  while (!condition()) std::this_thread::sleep_for(std::chrono::milliseconds(1));
}

// Holds some memory, and then ticks until it is killed.
class Endless {
 public:
  Endless(Turns& turns, ClientId client, size_t bytes = 0)
      : thread_([this, &turns, client, bytes] { Run(turns, client, bytes); }) {}
  ~Endless() { op_.Kill(); }

  int64_t ticks() const { return ticks_; }
  bool charged() const { return tenant_->time > 0; }

 private:
  void Run(Turns& turns, ClientId client, size_t bytes) try {
    const Operation::Scope scope(op_);
    const Turn turn(turns, {client, tenant_, &op_});
    MemoryCharge memory;
    for (memory.Set(bytes);; ++ticks_) op_.Tick();
  } catch (const Error& error) {
    EXPECT_EQ(error.code(), Code::kInterrupted);
  }

  Operation op_;
  std::atomic<int64_t> ticks_ = 0;
  const std::shared_ptr<Tenant> tenant_ = std::make_shared<Tenant>();
  std::jthread thread_;
};

constexpr int64_t kManyTicks = 100'000;
constexpr size_t kHeavy = 2 * Turns::kLightBytes;

TEST(Turns, EveryRequestGoesOnThoughNoneEnds) {
  Turns turns(2);
  std::list<Endless> requests;
  for (int i = 0; i < 8; ++i) requests.emplace_back(turns, i % 3);
  for (const Endless& each : requests) Await([&] { return each.ticks() > kManyTicks; });
  EXPECT_TRUE(std::ranges::all_of(requests, &Endless::charged));
  requests.clear();
  EXPECT_EQ(turns.waiting(), 0);
  EXPECT_EQ(turns.RequestsOf(0), 0);
}

TEST(Turns, TheSeatOfOneThatSleepsLapses) {
  Turns turns(1);
  const Operation op;
  Turn turn(turns, {});
  turn.Pass(op);
  const Endless first(turns, 1), second(turns, 1);
  Await([&] { return std::min(first.ticks(), second.ticks()) > kManyTicks; });
  turn.Pass(op);
}

TEST(Turns, OnlyAFewReadsHoldMuchMemory) {
  Turns turns(1);
  auto first = std::make_unique<Endless>(turns, 1, kHeavy);
  Await([&] { return first->ticks() > 0; });
  const Endless same_client(turns, 1, kHeavy), light(turns, 1), other_client(turns, 2, kHeavy);
  Await([&] { return std::min(light.ticks(), other_client.ticks()) > kManyTicks; });
  {
    const Endless killed_as_it_waits(turns, 3, kHeavy);
    Await([&] { return turns.RequestsOf(3) == 1; });
    const int64_t ticks = light.ticks();
    Await([&] { return light.ticks() > ticks + kManyTicks; });
    EXPECT_EQ(killed_as_it_waits.ticks(), 0);
  }
  EXPECT_EQ(same_client.ticks(), 0);
  first.reset();
  Await([&] { return same_client.ticks() > 0; });
}

TEST(Turns, AWaitForAPlaceKeepsToItsTimeLimit) {
  Turns turns(1);
  const Endless first(turns, 1, kHeavy);
  Await([&] { return first.ticks() > 0; });
  const Operation op(Clock::now() + std::chrono::milliseconds(20));
  Turn turn(turns, {1, nullptr, &op});
  EXPECT_TRUE(Turn::TryHolding(Turns::kLightBytes));
  EXPECT_FALSE(Turn::TryHolding(kHeavy));
  EXPECT_THROW(turn.BeforeHolding(kHeavy), Error);
}

}  // namespace
}  // namespace underway::runtime
