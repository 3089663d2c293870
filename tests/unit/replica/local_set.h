// Replicas in one process, on real sockets and files, whose state is the list of payloads applied.
#pragma once

#include <atomic>
#include <future>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "replica/replica.h"
#include "runtime/disk_ledger.h"
#include "support/temp_dir.h"

namespace underway::replica {

// Fails the test unless `condition` comes true within a minute.
void Eventually(const std::function<bool()>& condition);
// Runs an asynchronous call and waits for it.
std::optional<Error> Await(const std::function<void(Done)>& call);

class ListMachine final : public StateMachine {
 public:
  explicit ListMachine(std::filesystem::path file, std::function<uint64_t()> free_bytes = {});

  Position AppliedPosition() override;
  History AppliedHistory() override;
  uint64_t HistoryIdAt(Position position) override;
  Position DurablePosition() override { return durable_; }
  runtime::DiskLedger& ledger() override { return ledger_; }
  void UpdateLedger() override {}
  bool FreeDeleted(const std::function<uint64_t()>& /*room*/) override { return false; }
  const RecentStamps& stamps() override {
    static const RecentStamps kNone;
    return kNone;
  }
  int LeastSetVersion() override { return 0; }
  void Sync() override;
  void OnLogSynced(Position position, bool last) override {
    log_synced_ = last ? kMaxPosition : position;
  }
  void Apply(std::span<const Committed> entries) override;
  Position Checkpoint(const std::filesystem::path& directory) override;
  std::string ReadCheckpoint(const std::filesystem::path& file, uint64_t offset, size_t size,
                             Deadline due) override;
  void Install(const std::filesystem::path& directory) override;
  void Recheck(const std::filesystem::path& /*file*/) override {}
  void CheckFile(const std::filesystem::path& /*file*/) override {}
  void CheckCopy(const std::filesystem::path& /*directory*/) override {}
  bool Has(Completeness /*wanted*/) override { return true; }
  JobsLeft UnfinishedJobs() override { return {}; }
  bool RefusesDuplicates() override { return false; }
  uint64_t LastUnboundedCopy() override { return 0; }
  Position UniqueSince() override { return 0; }

  std::vector<std::string> payloads();
  void ForgetHistory();  // As a store of a release before 0.6.0.

  std::atomic<int> installs = 0;
  std::mutex pause;      // Held to keep Apply waiting.
  std::mutex slow_sync;  // Held to keep Sync from returning, as later flushes would.

 private:
  Position Save(const std::filesystem::path& file);
  void Load();

  const std::filesystem::path file_;
  runtime::DiskLedger ledger_;
  std::mutex mutex_;
  std::vector<std::string> entries_;
  std::vector<uint64_t> history_ids_;  // Of each entry.
  History history_;
  std::atomic<Position> durable_;
  std::atomic<Position> log_synced_ = kMaxPosition;
};

// Accepts loopback connections on a free port. Its address is not the one that they come from, so
// members pack their messages as they do between machines.
class Listener {
 public:
  explicit Listener(std::function<void(int fd)> accepted);
  ~Listener();

  const MemberId& address() const { return address_; }

 private:
  int fd_;
  MemberId address_;
  std::thread thread_;
};

class LocalMember {
 public:
  LocalMember();
  ~LocalMember();

  void Start();
  // Loses whatever the state machine has not synced, as a crash would.
  void Stop();
  void ClearMark() const;
  void Wipe() const;

  Options options;
  std::unique_ptr<ListMachine> machine;
  std::unique_ptr<Replica> replica;

 private:
  test::TempDir directory_;
  std::mutex mutex_;
  Listener listener_;
};

class LocalSet {
 public:
  explicit LocalSet(size_t size, const std::function<void(Options&)>& configure = nullptr);

  LocalMember& operator[](size_t index) { return *members.at(index); }
  LocalMember& Leader();
  LocalMember& Follower(size_t index = 0);
  // Commits `count` payloads of about `bytes` each, and adds them to `written`.
  void Write(int count, size_t bytes = 0);
  // Waits until every running member reads, and holds exactly `written`.
  void ExpectConverged();

  std::vector<std::unique_ptr<LocalMember>> members;
  std::vector<std::string> written;
};

std::vector<raft::ConfigMember> AsVoters(const std::vector<MemberId>& ids);

}  // namespace underway::replica
