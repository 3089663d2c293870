#include "runtime/fiber.h"

#include <ucontext.h>

#include <atomic>
#include <deque>
#include <mutex>
#include <semaphore>
#include <vector>

#include "runtime/task.h"

namespace underway::runtime {
namespace {

struct Fiber {
  const std::function<void()>& work;
  Task* task = Task::Current();
  ucontext_t own{}, carrier{};
  bool wants_loop = false, on_loop = false, done = false;
  std::binary_semaphore home{0};
};

thread_local Fiber* running = nullptr;
std::mutex mutex;
std::deque<Fiber*> ready;
std::atomic<int> ready_count = 0, fibers = 0;

void Enter(Fiber& fiber, bool on_loop) {
  Task* const outer = ExchangeTask(fiber.task);
  running = &fiber;
  fiber.on_loop = on_loop;
  swapcontext(&fiber.carrier, &fiber.own);
  running = nullptr;
  ExchangeTask(outer);
  if (!fiber.wants_loop) return fiber.home.release();
  const std::lock_guard lock(mutex);
  ready.push_back(&fiber);
  ++ready_count;
}

void Leave(Fiber& fiber, bool wants_loop) {
  fiber.wants_loop = wants_loop;
  swapcontext(&fiber.own, &fiber.carrier);
}

void Begin() {
  Fiber& fiber = *running;
  fiber.work();
  fiber.done = true;
  Leave(fiber, false);
}

}  // namespace

void RunAsFiber(const std::function<void()>& work) {
  Fiber fiber{work};
  std::vector<char> stack(1 << 20);
  getcontext(&fiber.own);
  fiber.own.uc_stack = {.ss_sp = stack.data(), .ss_size = stack.size()};
  makecontext(&fiber.own, Begin, 0);
  for (++fibers; !fiber.done; fiber.home.acquire()) Enter(fiber, false);
  --fibers;
}

bool InFiber() { return running != nullptr; }
void YieldToLoop() { Leave(*running, true); }
void ReturnToThread() {
  if (running != nullptr && running->on_loop) Leave(*running, false);
}

bool FibersExist() { return fibers > 0; }
bool FiberIsReady() { return ready_count > 0; }

void RunFiberSlice() {
  std::unique_lock lock(mutex);
  if (ready.empty()) return;
  Fiber& fiber = *ready.front();
  ready.pop_front();
  --ready_count;
  lock.unlock();
  Enter(fiber, true);
}

}  // namespace underway::runtime
