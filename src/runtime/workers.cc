#include "runtime/workers.h"

#include <thread>
#include <vector>

#include "base/pool.h"

namespace underway::runtime {

void RunWorkers(Scheduler& scheduler, Task::Options options, size_t count,
                const std::function<void(size_t)>& work) {
  options.idles = true;
  std::vector<std::jthread> threads;
  threads.reserve(count);
  for (size_t number = 0; number < count; ++number) {
    threads.emplace_back([&, number] {
      NameThread("job-worker");
      const Task task(scheduler, Priority::kJob, options);
      work(number);
    });
  }
}

void RunInUsualClass(const std::function<void()>& action) {
  const Task::Suspension suspension;
  action();
}

}  // namespace underway::runtime
