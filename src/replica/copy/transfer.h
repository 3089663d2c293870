// Finishes one Download. The files come from the donor. The log that follows them comes on a
// connection of its own, from any member, since all hold the same committed entries.
//
// Invariant: the spool moves on while the donor is away, so the copy is given up only when waiting
// would cost more than starting again, or its checkpoint or log is gone.
#pragma once

#include <atomic>
#include <set>
#include <vector>

#include "replica/copy/download.h"
#include "replica/peer/handshake.h"

namespace underway::replica {

class Transfer {
 public:
  Transfer(Resources& resources, const Handshake& handshake, const Download& download,
           const raft::SnapshotNeed& need);

  // Blocks. True once the download is whole, is checked and meets the need; false if it cannot be.
  // Throws if this member's own disk is at fault.
  bool Run();
  // Whether it failed because the copy is damaged.
  bool damaged() const { return damaged_; }

 private:
  struct Source {
    MemberId member;
    bool by_checkpoint = false;  // Which a donor of any version serves.
  };

  // After a failure, waits for the next try. False once they have lasted too long.
  bool Persist(Deadline& give_up_at);
  bool CalledOff();
  RemoteCheckpoints Dial(const MemberId& member);
  bool GoesOn();
  bool Rest(Clock::duration duration);
  template <class Half>
  bool RunHalf(Half half);
  bool DonorIsMember() const;
  bool FetchCheckedFiles();
  bool FetchFiles();
  void CloseCheckpoint();
  bool SpoolLog();
  bool SpoolFrom(const Source& source);

  Resources& resources_;
  const Handshake& handshake_;
  const Download& download_;
  const raft::SnapshotNeed& need_;

  // The spooling thread's own. The last two start afresh whenever a source answers.
  std::vector<Source> sources_;
  std::set<MemberId> trimmed_;
  Deadline give_up_log_at_ = kNoDeadline;

  bool damaged_ = false;
  std::atomic<bool> has_files_ = false;
  std::atomic<bool> log_lags_ = false;  // The files then wait, to leave it the disk and network.
  std::atomic<bool> failed_ = false;
};

}  // namespace underway::replica
