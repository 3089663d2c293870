// The connections that drivers are still opening: accepted, and not yet used. Thread-safe.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>

#include "base/fair_shares.h"
#include "base/types.h"

namespace underway::wire {

class Newcomers {
 public:
  // One that is silent this long is a monitor's or a spare, with no request behind it.
  static constexpr std::chrono::milliseconds kPatience{250};
  // Once it is ready, a request follows at once: within this, and twice the time that it took.
  static constexpr std::chrono::milliseconds kPatienceOnceReady{20};
  // A connection that never says whose it is shows that its host runs a probe or the like. For a
  // while, that host's connections get little time for their handshake.
  static constexpr std::chrono::seconds kProbeMemory{10};
  static constexpr std::chrono::milliseconds kPatienceBesideProbe{20};

  void Add(int64_t number, std::string_view address, Clock::time_point now);
  // It has taken a step of its handshake or login, and so has said whose it is.
  void NoteStep(int64_t number, ClientId client, bool ready, Clock::time_point now);
  void Remove(int64_t number, Clock::time_point now = Clock::now());

  // The greatest number that it has seen.
  int64_t last() const;
  // Whether one up to `last` is still being opened, and may be `client`'s, which is at `address`.
  bool AnyFrom(std::string_view address, ClientId client, int64_t last, Clock::time_point now);

 private:
  struct Newcomer {
    std::string host;
    Clock::time_point arrived;
    Clock::time_point until;
    std::optional<ClientId> client;
  };

  void NoteIfProbe(const Newcomer& leaving, Clock::time_point now);

  mutable std::mutex mutex_;
  std::map<int64_t, Newcomer> newcomers_;
  std::map<std::string, Clock::time_point> probed_;  // When each host last showed a probe.
  Deadline next_purge_;
  int64_t last_ = 0;
};

}  // namespace underway::wire
