// Lets the runs of $merge into one collection go one at a time, in order of arrival. Each takes its
// snapshot at its turn, so the last one wins whole. Thread-safe.
#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <string>

#include "catalog/catalog.h"

namespace underway::write {

class MergeTurns {
 public:
  class Turn;

  // A job stays with its collection through a rename, so a turn goes by both. The id is 0 if there
  // is no such collection yet.
  std::unique_ptr<Turn> Take(std::string ns, catalog::CollectionId collection);

 private:
  struct Line {
    std::mutex mutex;
    std::list<Turn*> turns;
  };

  const std::shared_ptr<Line> line_ = std::make_shared<Line>();
};

// It leaves the line when it is destroyed.
class MergeTurns::Turn {
 public:
  Turn(std::shared_ptr<Line> line, std::string ns, catalog::CollectionId collection);
  ~Turn();
  Turn(const Turn&) = delete;
  Turn& operator=(const Turn&) = delete;

  bool HasCome() const;
  // Calls `start` once it has, on any thread, and possibly at once. It must not block.
  void Await(std::function<void()> start);

  void set_paused(bool paused) { paused_ = paused; }
  bool IsBehindPaused() const;

 private:
  // Needs the lock.
  bool IsBehind(bool only_paused) const;

  const std::shared_ptr<Line> line_;
  const std::string ns_;
  const catalog::CollectionId collection_;
  std::atomic<bool> paused_ = false;
  std::function<void()> start_;
};

}  // namespace underway::write
