// Runs a member's change streams. Thread-safe.
//
// Invariant: a stream that waits for events holds no thread. One thread looks at all such streams
// after each run of entries, and a few others fill batches, in short turns. Streams that may wait
// for another member have threads of their own.
#pragma once

#include <condition_variable>
#include <functional>

#include "base/pool.h"
#include "watch/stream.h"

namespace underway::watch {

class Streams {
 public:
  // One request for a batch.
  struct Fetch {
    std::weak_ptr<Stream> stream;  // Gone once its request has ended.
    Operation* op = nullptr;       // Must last until `done` is called.
    Deadline until;                // Then the batch may be empty.
    Batch batch;
    std::function<bool()> lacks_room;  // For a large reply. Called on any thread.
    Done done;                         // Called on any thread.
  };

  explicit Streams(member::Member& member);
  ~Streams() { Stop(); }

  std::shared_ptr<Stream> Open(Spec spec);
  void Run(std::shared_ptr<Fetch> fetch);
  // Ends every wait and every thread. Later fetches fail.
  void Stop();

 private:
  // Shared with the applier's listener, which outlives the rest.
  struct Waiting {
    void Stir();

    std::mutex mutex;
    std::condition_variable changed;
    bool stirred = false;
    bool watched = false;  // Whether Watch is running.
    std::vector<std::shared_ptr<Fetch>> added;
  };

  void Fill(const std::shared_ptr<Fetch>& fetch);
  void Watch();
  bool IsDue(Fetch& fetch, Clock::time_point now) const;

  member::Member& member_;
  const std::shared_ptr<ChunkCache> cache_;
  const std::shared_ptr<Waiting> waiting_ = std::make_shared<Waiting>();
  std::atomic<bool> stopping_ = false;
  Pool fillers_{"stream", 4};
  Pool history_fillers_{"stream-past", 4};
  Pool watcher_{"stream-watch", 1};
};

}  // namespace underway::watch
