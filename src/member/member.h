// One member, assembled: its directory, store, replica, writer and job engine. It opens no
// listening socket: the wire server hands it the other members' connections through
// replica().AdoptPeer.
//
// Invariant: one process at a time uses a directory, and only its user can read it.
//
// A fault that it cannot serve through, such as a failed sync, is logged and ends the process with
// exit status 1. The same command line recovers once the cause is gone. On finding damaged files,
// and once the set can spare it, the process starts itself again, sets them aside and catches up
// from the other members.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/types.h"
#include "bson/value.h"
#include "replica/replica.h"
#include "tls/config.h"
#include "write/options.h"

namespace underway::store {
class Store;
}
namespace underway::apply {
class Applier;
class UnappliedWrites;
}  // namespace underway::apply
namespace underway::write {
class Writer;
}
namespace underway::job {
class Engine;
}

namespace underway::member {

class Repair;

struct Options {
  std::filesystem::path directory;  // Created if missing.
  MemberId self;                    // As the other members and clients reach it.
  std::string set_name;
  std::vector<MemberId> members;  // Includes `self`.

  int threads = 0;           // For each pool. 0 means one for each core that the process may use.
  uint64_t cache_bytes = 0;  // 0 means a share of the machine's memory.
  uint64_t job_memory_bytes = uint64_t{512} << 20;
  uint64_t atomic_write_bytes = write::Options{}.atomic_bytes;
  bool ticks = true;  // See write::Options.
  bool log_stretches = true;
  // How long the history is kept. By default a day, or not at all if the log has a fixed size.
  std::optional<int> history_hours;
  uint64_t log_retention_bytes = replica::Options{}.log_retention_bytes;
  uint64_t copy_bytes_per_second = replica::Options{}.copy_bytes_per_second;
  int set_version = replica::Options{}.set_version;  // Lower, it stands in for an old release.

  std::filesystem::path key_file;         // Holds the secret that members share. Empty for none.
  std::filesystem::path second_key_file;  // See replica::Options::second_key.
  tls::Options tls;
};

class Member {
 public:
  // Recovers and starts. Throws if the options are wrong or the directory is in use, belongs to
  // another set, or is newer than this binary; the directory is then untouched.
  explicit Member(Options options);
  ~Member();

  // Hands leadership over if it can, fails every wait and ends every thread. Call it while the wire
  // server still runs, so that the successor can reach this member. The accessors stay valid.
  void Stop();

  const Options& options() const;
  store::Store& store();
  apply::Applier& applier();
  const apply::UnappliedWrites& unapplied();
  replica::StateMachine& machine();
  replica::Replica& replica();
  write::Writer& writer();
  job::Engine& jobs();

  // The `jobs` of listJobs: builds, migrations and large statements. With `all`, ended ones too.
  std::vector<bson::Document> ListJobs(bool all);

 private:
  struct Impl;
  std::unique_ptr<Repair> repair_;
  std::unique_ptr<Impl> impl_;
};

}  // namespace underway::member
