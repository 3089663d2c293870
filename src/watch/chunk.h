// Consecutive committed entries in memory, which streams share. Thread-safe once it is shared.
#pragma once

#include <deque>
#include <mutex>
#include <string>
#include <vector>

#include "watch/interest.h"

namespace underway::store {
class Record;
class Snapshot;
class Store;
}  // namespace underway::store

namespace underway::watch {

class Chunk {
 public:
  explicit Chunk(Position first) : first_(first) {}

  // An entry of consensus has no payload.
  void Append(std::string_view payload);
  void Reserve(size_t bytes) { payloads_.reserve(payloads_.size() + bytes); }

  Position first() const { return first_; }
  Position end() const { return first_ + ends_.size(); }
  bool Holds(Position position) const { return first_ <= position && position < end(); }
  std::string_view Payload(Position position) const;
  size_t bytes() const;

  // The first entry from `from` on that may be of interest, or end(). A topic that looks documents
  // up may read the disk, and goes by documents that are no older than `asked_at`.
  Position Seek(Position from, const Interest& interest, const store::Store& store,
                Position asked_at) const;

 private:
  using Hashes = std::vector<std::pair<uint64_t, Position>>;  // Of the events, sorted.

  struct Hashed {
    Topic topic;
    Position as_of;  // Of the documents that were looked up.
    Hashes hashes;
  };

  const Hashes& HashesOf(const Topic& topic, const store::Store& store, Position asked_at) const;

  const Position first_;
  std::string payloads_;
  std::vector<size_t> ends_;
  mutable std::mutex mutex_;
  mutable std::deque<Hashed> topics_;
};

// The document that now has the event's _id, in the collection that now has its name.
std::optional<bson::View> LookUp(const event::Event& event, const store::Snapshot& snapshot,
                                 store::Record& record);

}  // namespace underway::watch
