// A set of raft::Nodes for scripted tests. Members are named "a", "b" and so on. Messages and
// syncs take no time unless the script holds them back.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "raft/node.h"

namespace underway::raft {

struct TestDisk {
  HardState state;
  LogBase base;
  std::vector<Entry> entries;
  std::map<Position, uint64_t> trimmed_ids;  // The history ids up to the base, as a store has them.
};

struct TestMember {
  TestDisk disk;
  std::vector<MemberId> seeds;
  std::unique_ptr<Node> node;  // Null while it is down.
  uint64_t nonce = 0;
  bool paused = false;    // It does not tick, and its messages are held.
  bool abstains = false;  // Its requests for pre-votes are lost, so it cannot stand.
  bool disk_stalled = false;
  bool apply_stalled = false;
  int set_version = kNewestSetVersion;  // Of its binary.
  std::deque<Write> unsynced;
  std::vector<Entry> applied;  // In this boot.
  std::vector<ReadResult> reads;
  std::vector<ReceivedNote> notes;
  std::optional<SnapshotNeed> snapshot;
};

struct Packet {
  char from;
  char to;
  Message message;

  template <class Body>
  bool Is() const {
    return std::holds_alternative<Body>(message.body);
  }
};

enum class Fate { kDeliver, kDrop, kHold };

// "abc" gives {"a", "b", "c"}.
std::vector<MemberId> Names(std::string_view letters);

class Cluster {
 public:
  static constexpr uint64_t kPatienceTicks = 200;  // Many election timeouts.

  explicit Cluster(Limits limits = {}, uint64_t seed = 1) : limits_(limits), seed_(seed << 16) {}

  TestMember& operator[](char name) { return members_[name]; }
  Node& node(char name) { return *members_.at(name).node; }

  // Starts the members and makes the first of them the leader.
  void Found(std::string_view names);
  void Add(std::string_view names, std::string_view seeds);
  // As after a reboot: unverified.
  void Start(std::string_view names);
  void Stop(std::string_view names);
  void RestartUnderMark(char name);
  void RestartWith(char name, TestDisk disk);

  // Drops all messages between `side` and the rest, until `fate` is replaced.
  void Isolate(std::string side);
  void Heal() { fate = nullptr; }
  void ReleaseHeld(const std::function<bool(const Packet&)>& which = nullptr);

  // Delivers until nothing is in flight.
  void Settle();
  void Tick(uint64_t ticks = 1);
  // Finishes the member's oldest unsynced write.
  void SyncOne(char name);
  // Ticks until `name` leads, while the others abstain.
  void Elect(char name);
  // The leader of the highest term among `names`, or 0.
  char LeaderAmong(std::string_view names);

  Position Write(char leader, std::string data);
  // The data entries that the member has applied in this boot, joined.
  std::string Data(char name);
  // Copies the donor's state at its commit position.
  void Install(char receiver, char donor);
  void Compact(char name);

  std::function<Fate(const Packet&)> fate;
  std::vector<Packet> held;
  uint64_t wall_seconds = 1'800'000'000;

 private:
  void Boot(char name, bool under_mark);
  bool Pump(char name);

  const Limits limits_;
  uint64_t seed_;
  std::map<char, TestMember> members_;
  std::deque<Packet> in_flight_;
};

}  // namespace underway::raft
