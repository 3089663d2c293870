// The store, as the replicated log sees it.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <vector>

#include "apply/applier.h"
#include "apply/unapplied_writes.h"
#include "member/cache_warmer.h"
#include "replica/state_machine.h"
#include "runtime/disk_ledger.h"
#include "store/files/check.h"

namespace underway::member {

class StoreMachine final : public replica::StateMachine {
 public:
  // `around_install` calls its argument while no job runs.
  using Around = std::function<void(const std::function<void()>&)>;
  StoreMachine(store::Store& store, apply::Applier& applier, Around around_install)
      : store_(store), applier_(applier), around_install_(std::move(around_install)) {}

  // Before any checkpoint.
  void FollowSetVersion(std::function<int()> set_version) { set_version_ = std::move(set_version); }
  const apply::UnappliedWrites& unapplied() const { return unapplied_; }

  Position AppliedPosition() override { return store_.Current()->position(); }
  History AppliedHistory() override { return store_.Current()->history(); }
  uint64_t HistoryIdAt(Position position) override {
    return store_.Current()->HistoryIdAt(position);
  }
  const RecentStamps& stamps() override { return applier_.stamps(); }
  Position FirstEventsAhead() override { return applier_.FirstEventsAhead(); }
  bool HasFreshEventsAhead(std::string_view payload) override {
    return apply::Applier::HasFreshEventsAhead(payload);
  }
  Position DurablePosition() override { return store_.DurablePosition(); }
  runtime::DiskLedger& ledger() override { return *store_.ledger(); }
  void UpdateLedger() override { store_.UpdateLedger(); }
  bool FreeDeleted(const std::function<uint64_t()>& room) override {
    return store_.FreeDeleted(room, ledger().pressure());
  }
  int LeastSetVersion() override { return store_.LeastSetVersion(); }
  void Sync() override { store_.Barrier(); }
  void OnLogSynced(Position position, bool last) override { store_.LimitFlushes(position, last); }
  void OnCommitted(std::span<const Committed> entries) override { unapplied_.Note(entries); }
  void OnCommittedBreak() override { unapplied_.Forget(); }
  void Apply(std::span<const Committed> entries) override {
    ApplyWhile(entries, [](uint64_t) { return true; });
  }
  size_t ApplyWhile(std::span<const Committed> entries, const HasRoom& has_room) override;
  void SetNextToLead(bool next) override { next_to_lead_ = next; }
  Position Checkpoint(const std::filesystem::path& directory) override;
  std::string ReadCheckpoint(const std::filesystem::path& file, uint64_t offset, size_t size,
                             Deadline due) override;
  void Recheck(const std::filesystem::path& file) override { store_.Recheck(file); }
  void CheckFile(const std::filesystem::path& file) override { store::CheckFile(file); }
  void CheckCopy(const std::filesystem::path& directory) override {
    store::CheckCheckpoint(directory);
  }
  void Install(const std::filesystem::path& directory) override {
    warmer_.Rest();
    ++installs_;
    around_install_([&] {
      store_.Install(directory);
      applier_.OnInstalled();
    });
    ++installs_;
  }
  bool Has(replica::Completeness wanted) override;
  replica::JobsLeft UnfinishedJobs() override;
  bool RefusesDuplicates() override;
  uint64_t LastUnboundedCopy() override { return store_.Current()->LastUnboundedCopy(); }
  Position UniqueSince() override;

 private:
  store::Store& store_;
  apply::Applier& applier_;
  const Around around_install_;
  std::function<int()> set_version_ = [] { return 0; };
  std::atomic<bool> next_to_lead_ = false;
  apply::UnappliedWrites unapplied_;
  CacheWarmer warmer_{store_};
  std::mutex mutex_;
  uint64_t indexes_digest_ = 0;           // Of the catalog that unique_ is about.
  std::vector<catalog::IndexId> unique_;  // Those that refuse duplicates, sorted.
  Position unique_since_ = 0;
  std::atomic<int> installs_ = 0;  // Begun plus ended, so it is odd during one.
  int installs_seen_ = -1;         // At the last look.
};

}  // namespace underway::member
