// Runs a job's work on threads of its own, in Linux's idle class. The kernel then counts their
// cores as free when it places a request's thread, and gives it one at once.
//
// Any process may enter that class, but only a privileged one may leave it. So these threads last
// for one call, and the caller's thread watches them. If they get less than a job's floor, they
// or those of the next calls use the usual class for a while, at the scheduler's lowest share.
#pragma once

#include <cstddef>
#include <functional>

#include "runtime/task.h"

namespace underway::runtime {

// Calls `work(number)`, which must not throw, on `count` threads, each a Task. If they are starved
// and may not leave the class, it calls `wind_up`, which should make them return soon.
void RunWorkers(Scheduler& scheduler, const Task::Options& options, size_t count,
                const std::function<void(size_t)>& work, const std::function<void()>& wind_up);

// A thread or program that a worker starts would stay in its class. So on a worker this hands
// `action` to the caller of RunWorkers, which runs it before it returns. Elsewhere it just runs it.
void RunInUsualClass(std::function<void()> action);

}  // namespace underway::runtime
