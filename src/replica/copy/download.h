// One copy of a donor's store as it arrives, and the log that follows it, in Directory::incoming.
//
// Invariant: whatever a crash leaves can be resumed or discarded. A file has its own name only once
// it is whole and synced, and a partial one is synced each time it passes a multiple of kSyncBytes.
//
// One thread may fetch files while another adds to the spool. Failures throw.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "log/log.h"
#include "replica/copy/protocol.h"
#include "replica/resources.h"

namespace underway::replica {

class Download {
 public:
  // Discards any earlier download. `own_last` is the end of this member's own log.
  static Download Begin(Resources& resources, const MemberId& donor,
                        const Checkpoints::Opened& opened, raft::LogPoint own_last);
  // The earlier download, if this member's log has not moved since. Otherwise it may hold less than
  // the member has acknowledged, and is discarded. So is one that cannot be read.
  static std::optional<Download> Resume(Resources& resources, raft::LogPoint own_last);

  // Fetches the missing files, and checks each. After each chunk it calls `go_on`, and stops if
  // that is false. It tells the donor of a damaged file.
  bool FetchFiles(RemoteCheckpoints& remote, const std::function<bool()>& go_on) const;
  bool HasFiles() const;
  // Checks the files that an earlier try fetched, which may have been damaged since.
  bool CheckFetchedFiles(const std::function<bool()>& go_on) const;
  // Checks that the files make a store.
  void CheckWhole() const;
  // After this, it is not resumed.
  void Abandon() const;
  // For a full disk. Removes it if the missing files would fit in the spool's place, since a new
  // copy may then succeed, while this spool can only grow.
  void DropIfSpoolIsInTheWay() const;

  // About what it would take to fetch again what it has, by its files' times. It outlasts restarts.
  Clock::duration TimeSpent() const;
  const MemberId& donor() const { return donor_; }
  const Manifest& manifest() const { return manifest_; }
  const std::shared_ptr<log::Log>& spool() const { return spool_; }

 private:
  static constexpr uint64_t kSyncBytes = 16 << 20;

  Download(Resources& resources, MemberId donor, Manifest manifest, std::shared_ptr<log::Log> spool)
      : resources_(&resources),
        donor_(std::move(donor)),
        manifest_(std::move(manifest)),
        spool_(std::move(spool)) {}

  std::filesystem::path PathOf(const Manifest::File& file) const;
  bool FetchFile(RemoteCheckpoints& remote, size_t index, const std::function<bool()>& go_on) const;

  Resources* resources_;
  MemberId donor_;
  Manifest manifest_;
  std::shared_ptr<log::Log> spool_;
  std::optional<std::filesystem::file_time_type> resumed_at_;
};

}  // namespace underway::replica
