// Both ends of the copy lane. The receiver asks and the donor answers, one request at a time. The
// donor keeps nothing for a connection, so a copy resumes on a new one. Every answer is
// checksummed.
#pragma once

#include <functional>
#include <future>
#include <string>
#include <thread>
#include <vector>

#include "replica/copy/checkpoints.h"
#include "replica/peer/channel.h"

namespace underway::replica {

struct CopyRequest {
  uint64_t set_id = 0;
  Position at_least = 0;
  Completeness complete = Completeness::kAnything;  // The donor refuses if it has less.
};

// Answers requests until the connection ends.
void ServeCopies(const Channel& channel, Checkpoints& checkpoints, Resources& resources);

// The calls of Checkpoints, on another member. A refusal is thrown as the donor threw it.
class RemoteCheckpoints {
 public:
  explicit RemoteCheckpoints(Channel channel) : channel_(std::move(channel)) {}
  // Calls fail once `called_off` holds, even if the donor is silent. Another thread polls it.
  RemoteCheckpoints(Channel channel, std::function<bool()> called_off);
  ~RemoteCheckpoints();

  const MemberId& peer() const { return channel_.peer; }

  Checkpoints::Opened Open(const CopyRequest& wanted);
  std::string ReadFile(uint64_t id, size_t file, uint64_t offset);
  std::vector<raft::Entry> ReadLog(uint64_t id, raft::LogPoint after);
  std::vector<raft::Entry> ReadCommitted(uint64_t set_id, raft::LogPoint after);
  struct NamedHistory {
    uint64_t id = 0;  // Of every entry.
    std::vector<raft::Entry> entries;
  };
  NamedHistory ReadNamedHistory(uint64_t set_id, Position first, size_t max_bytes);
  void Recheck(uint64_t id, size_t file);
  JobsLeft UnfinishedJobs();
  void Close(uint64_t id);

 private:
  std::string Call(const std::string& request, Clock::duration patience);
  std::vector<raft::Entry> CallForEntries(const std::string& request);

  Channel channel_;
  std::promise<void> ended_;
  std::jthread watcher_;
};

}  // namespace underway::replica
