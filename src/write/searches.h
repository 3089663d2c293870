// The long searches of writes, each of which keeps a snapshot. A full disk may need one of them
// ended. Thread-safe.
#pragma once

#include <functional>
#include <list>
#include <memory>
#include <mutex>

#include "base/types.h"

namespace underway::store {
class Snapshot;
}

namespace underway::write {

class Searches {
  struct Search {
    std::shared_ptr<const store::Snapshot> snapshot;
    std::function<void()> end;  // Empty once it has run.
    Clock::time_point began = Clock::now();
  };

 public:
  // Lists a search while it exists. `end` must not wait, and never runs after the destructor.
  class Listing {
   public:
    Listing(Searches& searches, std::shared_ptr<const store::Snapshot> snapshot,
            std::function<void()> end);
    ~Listing();
    Listing(const Listing&) = delete;
    Listing& operator=(const Listing&) = delete;

   private:
    Searches& searches_;
    std::list<Search>::iterator search_;
  };

  // Ends the oldest that began before `time` and whose snapshot is in the way. False if none is.
  bool EndOldest(Clock::time_point time,
                 const std::function<bool(const store::Snapshot&)>& is_in_the_way);

 private:
  std::mutex mutex_;
  std::list<Search> searches_;  // Oldest first.
};

}  // namespace underway::write
