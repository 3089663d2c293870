// Consecutive committed entries in memory, which streams share. Thread-safe once it is shared.
#pragma once

#include <deque>
#include <map>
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

  // The hashes of the writes in a piece that is a whole part of a large change.
  struct PartHashes {
    // The numbers of those that may be of interest, in order.
    std::vector<uint32_t> Of(const Interest& interest) const;

    Topic topic;
    Position as_of = kMaxPosition;  // Of the documents that were looked up.
    size_t writes = 0;
    std::vector<std::pair<uint64_t, uint32_t>> hashes;  // With each write's number, sorted.
  };
  // The first piece from `from` on, or end().
  Position NextPiece(Position from) const;
  // Null unless a stream has kept them, and they are no older than `asked_at`.
  std::shared_ptr<const PartHashes> FindPart(Position piece, const Topic& topic,
                                             Position asked_at) const;
  void KeepPart(Position piece, std::shared_ptr<const PartHashes> hashes) const;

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
  mutable std::mutex mutex_;  // Guards the rest.
  mutable std::optional<std::vector<Position>> pieces_;
  mutable std::map<Position, std::vector<std::shared_ptr<const PartHashes>>> parts_;
  mutable std::deque<Hashed> topics_;
};

// Under `topic`. `current` is needed only if that looks documents up.
std::optional<uint64_t> HashOf(const event::Event& event, const Topic& topic,
                               const store::Snapshot* current);

// The document that now has the event's _id, in the collection that now has its name.
std::optional<bson::View> LookUp(const event::Event& event, const store::Snapshot& snapshot,
                                 store::Record& record);

}  // namespace underway::watch
