#include "write/statements/merge_turns.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace underway::write {

std::unique_ptr<MergeTurns::Turn> MergeTurns::Take(
    std::string ns, const std::function<catalog::CollectionId()>& id_of) {
  const std::lock_guard lock(arrival_);
  return std::make_unique<Turn>(line_, std::move(ns), id_of(), /*is_job=*/false);
}

std::unique_ptr<MergeTurns::Turn> MergeTurns::TakeForJob(std::string ns,
                                                         catalog::CollectionId collection) {
  const std::lock_guard lock(arrival_);
  return std::make_unique<Turn>(line_, std::move(ns), collection, /*is_job=*/true);
}

MergeTurns::Turn::Turn(std::shared_ptr<Line> line, std::string ns, catalog::CollectionId collection,
                       bool is_job)
    : line_(std::move(line)), ns_(std::move(ns)), collection_(collection), is_job_(is_job) {
  const std::lock_guard lock(line_->mutex);
  line_->turns.push_back(this);
}

MergeTurns::Turn::~Turn() {
  std::vector<std::function<void()>> starts;
  {
    const std::lock_guard lock(line_->mutex);
    line_->turns.remove(this);
    for (Turn* const turn : line_->turns) {
      if (turn->start_ && !turn->IsBehind(/*only_paused=*/false))
        starts.push_back(std::exchange(turn->start_, nullptr));
    }
  }
  for (const auto& start : starts) start();
}

bool MergeTurns::Turn::IsBehind(bool only_paused) const {
  for (const Turn* const other : line_->turns) {
    if (other == this) break;
    const bool same = (!other->is_job_ && other->ns_ == ns_) ||
                      (collection_ != 0 && other->collection_ == collection_);
    if (same && (!only_paused || other->paused_)) return true;
  }
  return false;
}

bool MergeTurns::Turn::HasCome() const {
  const std::lock_guard lock(line_->mutex);
  return !IsBehind(/*only_paused=*/false);
}

bool MergeTurns::Turn::IsBehindPaused() const {
  const std::lock_guard lock(line_->mutex);
  return IsBehind(/*only_paused=*/true);
}

void MergeTurns::Turn::Await(std::function<void()> start) {
  std::unique_lock lock(line_->mutex);
  if (IsBehind(/*only_paused=*/false)) {
    start_ = std::move(start);
    return;
  }
  lock.unlock();
  start();
}

}  // namespace underway::write
