// The first entries of much-read index groups, such as a customer's latest orders. A group is all
// the entries that share their first fields. Reading its head costs a twentieth of a seek.
//
// Invariant: a head holds exactly the first entries of its group in RocksDB, from one end. Each
// write edits the heads that it falls in before its step is published. Thread-safe.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "engine/value_cache.h"

namespace underway::store {

class Head {
 public:
  static constexpr size_t kMostEntries = 32;
  static constexpr size_t kMostBytes = 2048;

  // Begins an empty one, which writes will keep at about `wanted` entries.
  void Start(engine::Epoch read_at, size_t wanted);
  void Add(std::string_view key, std::string_view value);
  void MarkWhole() { bytes_[kWholeAt] = 1; }

  // Whether the group has no other entries.
  bool whole() const { return bytes_[kWholeAt] != 0; }
  size_t count() const { return static_cast<uint8_t>(bytes_[kCountAt]); }
  bool Holds(size_t wanted) const { return whole() || count() >= wanted; }
  bool IsFull() const { return count() == kMostEntries || bytes_.size() > kMostBytes; }
  // Each key and then its value, for Reader::Bytes.
  std::string_view entries() const { return std::string_view(bytes_).substr(kEntriesAt); }

 private:
  friend class GroupHeads;
  // The bytes begin with the epoch at which the head was read.
  enum : size_t { kWantedAt = sizeof(engine::Epoch), kCountAt, kWholeAt, kEntriesAt };

  std::string bytes_;
};

class GroupHeads {
 public:
  static constexpr size_t kMostFields = 4;
  static constexpr size_t kMostGroupBytes = 256;

  struct Group {
    std::string_view key;  // With its prefix and section, which the keys in a head lack.
    size_t fields = 0;
    bool forward = true;
  };

  explicit GroupHeads(uint64_t capacity_bytes) : heads_(capacity_bytes) {}

  bool Get(const Group& group, engine::Epoch snapshot, Head& head);
  // The first offer for an index only asks that its writes be followed.
  void Offer(const Group& group, engine::Epoch snapshot, const Head& head);

  // For every put and delete in an index, from any thread of the step.
  void Write(std::string_view key, std::optional<std::string_view> value, engine::Epoch step);
  void EndStep(engine::Epoch step);

 private:
  static constexpr engine::Epoch kNever = UINT64_MAX;
  // A kind of head is a number of fields and a direction.
  static constexpr size_t kKinds = 2 * kMostFields;

  // Shared by some indexes. A write costs nothing for the kinds that nobody reads.
  struct Slot {
    Slot();

    std::atomic<uint8_t> followed = 0;  // A bit for each kind.
    std::atomic<uint8_t> read = 0;      // Likewise, since the last review.
    // Every step after this one has edited the kind's heads.
    std::array<std::atomic<engine::Epoch>, kKinds> since;
  };

  Slot& SlotOf(std::string_view key);
  engine::Epoch FollowedSince(const Group& group);
  void NoteRead(const Group& group);
  static std::string_view Edited(std::string_view head, bool forward, std::string_view key,
                                 std::optional<std::string_view> value);

  engine::ValueCache heads_;
  std::array<Slot, 256> slots_;
  std::atomic<bool> newly_read_ = false;
};

}  // namespace underway::store
