#include "runtime/fair_queue.h"

namespace underway::runtime {

void FairQueue::Post(Pool& pool, ClientId client, std::function<void()> task) {
  {
    const std::lock_guard lock(mutex_);
    Line& line = lines_[&pool];
    const auto [own, is_new] = line.tasks.try_emplace(client);
    own->second.push_back(std::move(task));
    if (is_new) line.turns.push_back(client);
  }
  pool.Post([this, &pool] { Take(pool)(); });
}

std::function<void()> FairQueue::Take(const Pool& pool) {
  const std::lock_guard lock(mutex_);
  Line& line = lines_.at(&pool);
  const auto own = line.tasks.find(line.turns.front());
  std::function<void()> task = std::move(own->second.front());
  own->second.pop_front();
  if (own->second.empty()) {
    line.tasks.erase(own);
    line.turns.pop_front();
  } else {
    line.turns.splice(line.turns.end(), line.turns, line.turns.begin());
  }
  return task;
}

}  // namespace underway::runtime
