// Tells a retry from a second write that an asynchronous driver gave the same txnNumber. The stored
// result cannot, if the two are equal in every byte. Thread-safe. No I/O.
//
// Each write takes a new number, so two share one only if their session has skipped another, or has
// gone on from a write that may yet be sent again. In such a session a repeated number is a retry
// only if the first attempt may have failed: it was told to retry, or its connection closed before
// it carried another request. A member misses the numbers that other leaders saw, so only the log
// can confirm a skip: see write/sessions/shared_numbers.h.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <optional>

#include "base/types.h"

namespace underway::command {

class WriteNumbers {
 public:
  // How long after such a sign the writes that caused it may still arrive.
  static constexpr std::chrono::minutes kDoubt{10};
  // A write that began with another has a connection this soon after that one's reply, which frees
  // one. A retry after a silence takes longer.
  static constexpr std::chrono::seconds kTogether{2};
  // A driver gives up a new connection whose reply takes this long. Its default is 20 s.
  static constexpr std::chrono::seconds kLongestHandshake{25};

  // What is known of a connection, also after its end.
  struct Link {
    std::atomic<uint64_t> requests = 0;
    std::atomic<uint64_t> answered = 0;
    std::atomic<Clock::time_point> answered_at;
    std::atomic<bool> open = true;
  };
  // A connection's latest request.
  struct Attempt {
    uint64_t session = 0;  // A hash.
    int64_t number = 0;
    std::shared_ptr<const Link> link;
    // PyMongo takes one number for all the writes that begin before a new session's first is sent.
    bool may_hide_skip = false;
    // When its connection opened, if only a handshake and a login came before it.
    std::optional<Clock::time_point> connected;
  };
  enum class Verdict {
    kAdmitted,
    kUnanswered,  // It is admitted, and each earlier attempt here lost its connection unanswered.
    kInDoubt,     // It is a retry if the first attempt's connection closes.
    kShared,
    kTooOld,
  };

  Verdict Claim(Attempt attempt, Clock::time_point now);
  // Whether the session is doubted for a sign that the log cannot confirm.
  bool DoubtsWithoutSkip(uint64_t session, Clock::time_point now);
  // The attempt's driver may send its number again.
  void Release(const Attempt& attempt);

 private:
  // A shard forgets the sessions that stayed silent while this many others wrote.
  static constexpr size_t kSessionsInGeneration = 7000;
  static constexpr size_t kShards = 32;

  struct Session {
    bool MayBeResent() const;
    bool LostUnanswered() const;
    bool MayHaveTwin(Clock::time_point began) const;

    int64_t number = 0;
    std::shared_ptr<const Link> link;  // Null once it is released.
    uint64_t request = 0;              // Of that link.
    bool any_answered = false;         // Of the attempts before that one, with its number.
    Deadline doubted_until;
    Deadline doubted_without_skip_until;
  };
  struct Shard {
    Session& Find(uint64_t session);

    std::mutex mutex;
    absl::flat_hash_map<uint64_t, Session> young;
    absl::flat_hash_map<uint64_t, Session> old;
  };

  std::array<Shard, kShards> shards_;
};

}  // namespace underway::command
