// Remembers, outside the log, which set a member's store belongs to. A survivor that has lost its
// log is forced into a set with a new id, which still serves the old one's clients.
//
// It is only a hint: if it is lost, those clients must be restarted.
#pragma once

#include "raft/options.h"
#include "replica/directory.h"

namespace underway::replica {

class Lineage {
 public:
  Lineage(const Directory& directory, const raft::Recovered& recovered);

  // The set that the store was in when its log was lost. Zero if none.
  uint64_t former_set_id() const { return former_set_id_; }
  // Records the set that the member is in now. It waits for the disk, and never throws an Error.
  void Save(uint64_t set_id) const;
  // What the file held at start.
  uint64_t saved_set_id() const { return saved_set_id_; }

 private:
  const std::filesystem::path path_;
  uint64_t saved_set_id_ = 0;
  uint64_t former_set_id_ = 0;
};

}  // namespace underway::replica
