// Reads the source's change streams in the background, and keeps only what has changed: not how.
#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <optional>
#include <thread>

#include "client/history_watch.h"
#include "mirror/state.h"

namespace underway::mirror {

// All the changes between two checkpoints.
struct Changes {
  struct OfCollection {
    Ids ids;
    bool redefined = false;
    bool replaced = false;  // Its documents may have changed with no events of their own.
  };

  std::map<std::string, OfCollection, std::less<>> collections;  // By the bytes of their UUIDs.
  bool catalog_changed = false;
  int64_t count = 0;
  Checkpoint end;
  uint64_t passed = 0;   // No later change has an earlier cluster time.
  int64_t as_of_ms = 0;  // When the source was at `end`, by this machine's clock. For display.
};

class Feed {
 public:
  Feed(const Set& source, const Scope& scope, const Checkpoint& from, bool with_documents = true);

  // What has come since the last call. Nothing if the source gave no news within `patience`. It
  // outlasts failovers, but throws any other error of the stream.
  std::optional<Changes> Take(Clock::duration patience);

 private:
  // A stream of a share of the changes. Their order does not matter.
  struct Lane {
    bson::Document token;
    uint64_t passed = 0;
    int64_t as_of_ms = 0;
    client::HistoryWatch history;  // Its thread's alone.
  };

  bool HasChanges() const;
  void Run(size_t lane, const std::stop_token& stop);
  void Follow(size_t lane, Link& source, const std::stop_token& stop);
  void Keep(Lane& lane, const client::Cursor& cursor, const std::stop_token& stop);
  void Keep(Lane& lane, bson::View event, Changes& changes);

  const Set source_;
  const Scope scope_;
  const std::string database_;  // Of its streams. Empty for the whole set.
  const uint64_t start_time_;
  const bool with_documents_;

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::vector<Lane> lanes_;  // Each thread may read its own without the lock.
  uint64_t time_;            // Of the latest change that a write block would have refused.
  std::optional<Changes> changes_;
  size_t bytes_ = 0;
  std::optional<Error> error_;
  std::vector<std::jthread> threads_;
};

}  // namespace underway::mirror
