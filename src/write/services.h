// What the parts of one Writer share.
#pragma once

#include <semaphore>

#include "base/pool.h"
#include "runtime/fair_queue.h"
#include "runtime/timer.h"
#include "runtime/turns.h"
#include "write/changes.h"
#include "write/mark_sharing.h"
#include "write/options.h"
#include "write/rules/definition_holds.h"
#include "write/rules/disk_room.h"
#include "write/searches.h"
#include "write/sequencer.h"
#include "write/statements/pacer.h"
#include "write/statements/settling.h"
#include "write/statements/statement_jobs.h"
#include "write/statements/statement_turns.h"
#include "write/transactions/pinner.h"
#include "write/transactions/transactions.h"

namespace underway::write {

struct Services {
  Services(store::Store& store, replica::Replica& replica, Pool& pool, Options options)
      : store(store), replica(replica), pool(pool), options(std::move(options)) {}

  // Calls `done` once a reply may speak of the log that `term` led, up to `position`. Work that
  // logged nothing has no commit to prove that this member still led, so it asks a quorum.
  void Confirm(Term term, Position position, bool logged, Done done);

  // Runs `retry` in `quick` once the wait is over, or `give_up` if that has taken longer than
  // `longest` since `since`.
  void Park(Term term, const Wait& wait, Clock::time_point since, std::function<void()> retry,
            const Done& give_up, Clock::duration longest = kLongestWait);

  // The error for a statement that the disks have no room for. Deletes go by their size alone.
  std::optional<Error> RefusalOf(Verb verb) const {
    return verb == Verb::kDelete ? std::nullopt : replica.RefusalToGrow();
  }
  // The same once its size is known, for a write that is logged at once. See DiskRoom::Admit.
  std::optional<Error> Admit(const Footprint& write) {
    DiskRoom::Hold hold;
    return disk_room.Admit(write, hold);
  }

  store::Store& store;
  replica::Replica& replica;
  Pool& pool;
  const Options options;
  SmallRequests small_requests;
  Pacers pacers{*this};
  Searches searches;
  Sequencer sequencer{store, replica, options};
  DefinitionHolds definition_holds;
  ChangeQueue changes{*this};
  StatementJobs statement_jobs{*this};
  StatementTurns statement_turns;
  DiskRoom disk_room{replica.majority_room()};
  Transactions transactions{*this};
  Pinner pinner{*this};
  MarkSharing mark_sharing{*this};
  Settling settling{*this};
  // Requests begun and ended. Whatever slows a write, be it the cores, the log's disk, a link,
  // compaction or a majority's apply, keeps more of them between the two.
  std::atomic<uint64_t> begun = 0;
  std::atomic<uint64_t> ended = 0;
  std::atomic<uint64_t> waiting = 0;  // See Writer::AddWaiting.
  std::atomic<int> piece_writers = 0;
  Backlog backlog{1024, std::chrono::milliseconds(250)};
  std::binary_semaphore large_selection{1};
  runtime::FairQueue queue;  // Of requests that wait for a thread, in any of the pools.
  runtime::Turns turns{
      std::clamp<size_t>(pool.most_threads(), 4, 16)};  // Long reads take them too.
  // For long work that the size of its request bounds, which must not wait for searches in `pool`.
  Pool batches{"write", static_cast<int>(pool.most_threads())};
  Pool large_pool{"write-large", 1};  // For changes in pieces.
  Pool pipelines{"write-merge", 8};   // See PipelineReader.
  Pool disk{"write-disk", 16};        // For short work that must wait for the disk.
  Pool quick{"write", 2};             // For short work, which must not queue behind scans.
  runtime::Timer timer{store.scheduler()};
};

}  // namespace underway::write
