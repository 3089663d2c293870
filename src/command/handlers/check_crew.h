// The threads of one check of a whole collection, and its progress as currentOp shows it.
//
// A large collection is read by background workers, which take what requests leave of the cores
// and the disk. A small one, or one under `docsPerSecond`, is read by the calling thread.
#pragma once

#include <atomic>

#include "command/call.h"
#include "store/validate.h"

namespace underway::command {

class CheckCrew {
 public:
  // The check is expected to read this many index entries besides the documents.
  CheckCrew(Call& call, const store::CollectionView& collection, int64_t entries);
  ~CheckCrew();
  CheckCrew(const CheckCrew&) = delete;
  CheckCrew& operator=(const CheckCrew&) = delete;

  // It keeps to the call's rate, and ends at its time limit or kill.
  store::Crew crew();

  // Adds `progress` if the call has a crew. Any thread.
  static void Describe(const Call& call, bson::Builder& out);

 private:
  void RunHere(const store::Crew::Work& work);
  void RunWorkers(const store::Crew::Work& work);

  Call& call_;
  const int64_t rate_;
  const size_t workers_;
  const int64_t total_;  // This and the next count an entry as 1, and a document as several.
  std::atomic<int64_t> done_ = 0;
  const Clock::time_point began_ = Clock::now();
};

}  // namespace underway::command
