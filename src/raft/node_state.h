// The state that outlives a role, shared by the parts of one Node.
#pragma once

#include <algorithm>
#include <map>
#include <random>
#include <utility>

#include "raft/local_log.h"
#include "raft/options.h"

namespace underway::raft {

// Forcing a set moves it to the first term of the next epoch, past any term that the members left
// out can reach.
inline constexpr int kEpochShift = 32;
inline uint64_t EpochOf(Term term) { return term.number() >> kEpochShift; }
inline bool BeginsEpoch(Term term) { return term.number() == EpochOf(term) << kEpochShift; }
inline Term FirstTermOfNextEpoch(Term term) { return Term((EpochOf(term) + 1) << kEpochShift); }

// How long an unanswered request waits before it is made again.
inline constexpr uint64_t kRetryTicks = 4;

// Over a tenth of a second of work on a busy set, whose entries each hold about ten writes.
inline constexpr uint64_t kLongReplayEntries = 2'000;

// Keeps a member that has yielded the lead from taking it back while another can lead.
struct Backoff {
  uint32_t yields = 0;
  uint64_t defer_until = 0;
  bool entries_were_lost = false;  // That is why it last yielded.
  uint32_t forgiven = 0;           // The yields up to the last one that is known to have helped.

  uint32_t yields_in_vain() const { return yields - forgiven; }
};

// How often a member has been asked to take the lead since it last led.
struct VainAsks {
  uint32_t count = 0;
  uint64_t forget_at = 0;
};

struct NodeState {
  NodeState(Options given, Recovered recovered)
      : options(std::move(given)),
        log(std::move(recovered.state), std::move(recovered.log), options.limits.cache_bytes),
        nonce(recovered.nonce),
        verified(recovered.verified),
        commit(recovered.applied),
        applied(recovered.applied),
        random(options.random_seed) {}

  const MemberId& self() const { return options.self; }
  const Limits& limits() const { return options.limits; }
  Term term() const { return log.state().term; }
  const LogIndex& index() const { return log.index(); }
  const Config& config() const { return index().config(); }
  bool config_committed() const { return index().config_position() <= commit; }
  LogPoint commit_point() const { return {*index().TermAt(commit), commit}; }
  Position durable_commit() const { return std::min(commit, log.durable()); }
  // What other members are told, and what health is judged by.
  Position durable_applied() const { return std::min(applied, log.durable()); }
  // An operator has accepted whatever a forced set lost.
  bool being_forced() const { return config().forced && !config_committed(); }
  // The set has been forced, and this log may hold what that lost. It must not lead or be read.
  bool log_predates_force() const { return EpochOf(index().last().term) < EpochOf(term()); }
  // It has never held an entry. Such members may found a set in whatever epoch they have heard of.
  bool is_new() const { return index().last().term == 0 && !log.state().knows_commit; }
  bool records_boots() const { return config().set_version >= kSetVersion6; }
  // Much of the log that it started with is still to be applied, which a leader must do first.
  bool replays() const {
    return applied + kLongReplayEntries <= std::min(replay_end, index().last().position);
  }
  uint32_t yields() const { return now < backoff.defer_until ? backoff.yields : 0; }
  bool defers() const {
    return yields() > 0 || read_wait_ticks >= limits().stall_ticks || replays() || store.aside;
  }
  bool electable() const { return config().PriorityOf(self()) > 0; }

  Sender AsSender() const {
    const bool knows_commit = log.state().knows_commit;
    return {.term = term(),
            .set_id = knows_commit ? config().set_id : 0,
            .nonce = nonce,
            .verified = verified,
            .empty_log = index().last().term == 0,
            .knows_commit = knows_commit};
  }
  Profile OwnProfile() const {
    return {options.set_version, options.storage_format, options.seeds};
  }

  template <class Body>
  void Send(const MemberId& to, Body body) {
    out.messages.push_back({to, {AsSender(), std::move(body)}});
  }
  // Asks for entries from `first`, which is not cached. Returns the request's id.
  uint64_t RequestLoad(Position first, Position last, size_t max_bytes) {
    out.loads.push_back({++last_load, first, std::min(last, log.first_cached() - 1), max_bytes});
    return last_load;
  }
  // Verify(self, nonce) is committed at `position` and durable here.
  void BecomeVerified(Position position) {
    verified = true;
    verified_at = position;
  }
  uint64_t RandomIn(uint64_t least, uint64_t most) { return least + random() % (most - least + 1); }

  Options options;  // Its seeds are sorted.
  LocalLog log;
  uint64_t nonce;
  bool verified;
  Position verified_at = 0;
  Position commit;
  Position applied;
  Position replay_end = index().last().position;
  bool installing = false;
  bool copies_for_indexes = false;  // While installing: it could go on without the copy.
  bool copy_called_off = false;     // Likewise: it must, since the set needs it.
  uint64_t set_moved_at = 0;        // As Follower's, across terms.
  uint64_t read_wait_ticks = 0;
  StoreState store;
  Backoff backoff;
  std::map<MemberId, VainAsks> vain_asks;
  MemberId asked_to_lead_by;  // Until it follows another leader.
  uint64_t steady_from = 0;   // It has been a healthy follower since then. It may be in the future.

  uint64_t now = 1;  // In ticks. Zero means never.
  uint64_t wall_seconds = 0;
  std::mt19937_64 random;
  uint64_t last_load = 0;
  Effects out;
};

}  // namespace underway::raft
