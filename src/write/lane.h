// Runs the commonest writes together: those of one statement that names its document.
//
// A network thread gathers them for a round. They then share a basis, their waits for memory, one
// log entry and one wait for its commit. Each is evaluated by its own Execution, as any write is.
//
// Invariant: the writes of an entry have read nothing in common, so any order of them gives the
// same results. One that conflicts, must wait or proves long leaves the lane and goes on alone.
#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <vector>

#include "write/request.h"

namespace underway::write {

class Draft;
class Execution;

class Lane : public std::enable_shared_from_this<Lane> {
 public:
  // The calling thread's, or null if the request must run alone.
  static Lane* For(const Request& request);

  // It runs later in this turn of the event loop.
  void Add(std::shared_ptr<Execution> write);

 private:
  using Writes = std::vector<std::shared_ptr<Execution>>;
  using Span = std::span<std::shared_ptr<Execution>>;

  void Run();
  size_t RunEntry(Span writes);
  void Confirm(Writes logged, Position position);

  Writes gathered_;
  std::atomic<int64_t> in_flight_ = 0;  // Logged and not answered.
};

}  // namespace underway::write
