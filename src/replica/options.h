#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/set_version.h"
#include "base/types.h"
#include "runtime/disk_claims.h"
#include "tls/config.h"

namespace underway::runtime {
class Scheduler;
}

namespace underway::replica {

enum class StepDownMode : uint8_t {
  kIfReplaced,
  kForced,      // It steps down even without a successor, and that is success.
  kBeforeStop,  // It has no more writes to take, so it goes on trying for longer.
};

struct Options {
  std::filesystem::path directory;
  MemberId self;
  std::string set_name;
  std::vector<MemberId> members;  // Founds a set. A stored configuration overrides it.

  // How much applied log is kept for members that fall behind. One further behind copies a store.
  uint64_t log_retention_bytes = uint64_t{1} << 30;
  // Whether to keep far more, as the disk allows, while a member that is behind or down needs it.
  bool log_stretches = true;
  // How long trimmed entries stay in the history, as far as the disk allows.
  std::chrono::hours history_time{24};
  // The most that this member sends to one that copies its store.
  uint64_t copy_bytes_per_second = uint64_t{1} << 30;
  // Writes are pushed back once a majority have this much log left to apply.
  uint64_t majority_lag_bytes = uint64_t{128} << 20;

  // If set, members prove to one another that they hold this secret, which is never sent.
  std::string shared_key;
  // Also accepted from a member that dials this one, so that a running set can change its key.
  std::string second_key;
  // If enabled, all traffic between members is under TLS.
  tls::Options tls;

  int newest_format = 0;                // Reported to the other members; see MemberStatus.
  int set_version = kNewestSetVersion;  // The newest that this binary reads.

  // Paces the compression of the history, which stays raw without one.
  runtime::Scheduler* scheduler = nullptr;
  // Measures the log's disk, which need not be the store's. Tests put a small disk here.
  std::function<uint64_t(const std::filesystem::path&)> free_bytes = runtime::AvailableBytes;
  // Frees what disk space can be done without, when it is short.
  std::function<void()> make_room = [] {};
  // Ends the process after a fault that the member cannot serve through. Any thread calls it.
  std::function<void(const std::exception&)> halt;
};

}  // namespace underway::replica
