// Runs a job's work on threads of its own, in the idle class (idle_class.h).
#pragma once

#include <cstddef>
#include <functional>

#include "runtime/task.h"

namespace underway::runtime {

// Calls `work(number)`, which must not throw, on `count` threads, each a Task.
void RunWorkers(Scheduler& scheduler, Task::Options options, size_t count,
                const std::function<void(size_t)>& work);

// For an `action` that may start a thread or a program, which would stay in its starter's class.
void RunInUsualClass(const std::function<void()>& action);

}  // namespace underway::runtime
