// The other design: a job's slices run on the network loops, when those have nothing to do. A
// worker is a fiber, and goes back to its own thread for whatever can block.
#pragma once

#include <functional>

namespace underway::runtime {

class Task;
Task* ExchangeTask(Task* task);

void RunAsFiber(const std::function<void()>& work);
bool InFiber();
void YieldToLoop();
void ReturnToThread();

// For a loop.
bool FibersExist();
bool FiberIsReady();
void RunFiberSlice();

}  // namespace underway::runtime
