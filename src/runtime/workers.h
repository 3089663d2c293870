// Runs a job's work on threads of its own, in Linux's idle class. The kernel then counts their
// cores as free when it places a request's thread, and gives it one at once.
//
// The caller's thread watches them. If they get less than a job's floor, they and those of the next
// calls use the usual class for a while, at the scheduler's lowest share. Only a privileged process
// may leave the idle class, so in any other they never enter it: full cores would starve them.
#pragma once

#include <cstddef>
#include <functional>

#include "runtime/task.h"

namespace underway::runtime {

bool MayLeaveIdleClass();

// Calls `work(number)`, which must not throw, on `count` threads, each a Task.
void RunWorkers(Scheduler& scheduler, const Task::Options& options, size_t count,
                const std::function<void(size_t)>& work);

// A thread or program that a worker starts would stay in its class. So on a worker this hands
// `action` to the caller of RunWorkers, which runs it before it returns. Elsewhere it just runs it.
void RunInUsualClass(std::function<void()> action);

}  // namespace underway::runtime
