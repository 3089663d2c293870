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

  // For an atomic run, which writes to whatever has the name by then. `id_of` gives the collection
  // that has it now, or 0.
  std::unique_ptr<Turn> Take(std::string ns, const std::function<catalog::CollectionId()>& id_of);
  // A job stays with its collection through a rename, so it holds up no namesake of that.
  std::unique_ptr<Turn> TakeForJob(std::string ns, catalog::CollectionId collection);

 private:
  struct Line {
    std::mutex mutex;
    std::list<Turn*> turns;
  };

  std::mutex arrival_;  // So that a run knows the collection of each job before it.
  const std::shared_ptr<Line> line_ = std::make_shared<Line>();
};

// It leaves the line when it is destroyed.
class MergeTurns::Turn {
 public:
  Turn(std::shared_ptr<Line> line, std::string ns, catalog::CollectionId collection, bool is_job);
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
  const bool is_job_;
  std::atomic<bool> paused_ = false;
  std::function<void()> start_;
};

}  // namespace underway::write
