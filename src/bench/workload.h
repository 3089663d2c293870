// What the traffic asks, and whether the answers are right. No I/O.
//
// Writes are half updates that change indexed fields, half inserts. Reads are 80% by _id, 20% a
// firm's latest ten, unless the Mix says otherwise. Requests are what a stock driver
// sends, one operation each.
#pragma once

#include <atomic>
#include <mutex>

#include "base/error.h"
#include "bench/invoices.h"
#include "bench/timeline.h"
#include "client/client.h"

namespace underway::bench {

enum class Reads : uint8_t {
  kSpread,  // Any member, in implicit sessions.
  kCausal,  // Any member, in causally consistent sessions.
  kLeader,
};

struct Mix {
  double write_share = 1.0 / 6;
  double update_share = 0.5;  // Of the writes.
  double by_id_share = 0.8;   // Of the reads.
  double pick_from = 0;       // See Ledger::Pick.
  uint64_t seed = 0;          // So that a run on reused data need not repeat the last one's picks.
  bool balanced = false;      // Half of the inserts become deletes of a firm's oldest invoice.
  // Of the reads: a small firm's invoices in one status, which the job's index answers. Half are
  // hinted to it, once its build has begun.
  double status_share = 0;
  Reads reads = Reads::kSpread;
};

// What the server promises, and so what its answers are held to.
struct Peer {
  bool replicated = true;  // Has cluster times and retryable writes.
  bool underway = true;    // An answer is of the snapshot that it names, at or past the gossip.
};

// Everything that went wrong. Thread-safe.
class Tally {
 public:
  static constexpr size_t kMaxExamples = 10;

  void Wrong(const std::string& why) { Note(wrong, "wrong answer: " + why); }
  void Failed(const std::string& why) { Note(failed, "failed request: " + why); }
  std::vector<std::string> Examples() const;

  std::atomic<uint64_t> wrong = 0;
  std::atomic<uint64_t> failed = 0;
  std::atomic<uint64_t> retried = 0;
  std::atomic<uint64_t> by_status = 0;  // Answers of that kind checked.

 private:
  void Note(std::atomic<uint64_t>& counter, const std::string& example);

  mutable std::mutex mutex_;
  std::vector<std::string> examples_;
};

// The name of the plain index that a job builds.
inline constexpr std::string_view kDueIndex = "due";

// What one generator's threads share. Thread-safe.
class SharedState {
 public:
  SharedState(client::Namespace name, const Dataset& dataset, Part part);

  // An invoice that was there before the traffic, in rising order of id. Not thread-safe.
  void AddExisting(Version version);
  Handle BeginInsert();
  void AddDoubt(const Handle& write);
  // The writes whose outcome is unknown.
  std::vector<Handle> Doubts() const;

  const client::Namespace ns;
  const Invoices invoices;
  const Firms firms;
  Peer peer;
  Ledger ledger;
  Tally tally;
  std::atomic<uint64_t> local_time = 0;  // Stands in for cluster time when only the leader reads.
  std::atomic<uint64_t> hint_time = UINT64_MAX;  // The cluster time by which the index is known.

 private:
  mutable std::mutex mutex_;
  InvoiceId last_id_;
  std::vector<Handle> doubts_;
};

enum class Kind : uint8_t { kFindOne, kFindStatus, kFindLatest, kInsert, kUpdate, kDelete };

// A driver session and its one request.
struct Session {
  Direction direction() const { return kind <= Kind::kFindLatest ? kRead : kWrite; }

  bson::Document id = client::NewSessionId();
  int64_t transactions = 0;
  uint64_t operation_time = 0;
  Kind kind = Kind::kFindOne;
  Handle target;
  std::string_view status;  // What kFindStatus asks for.
  uint64_t floor = 0;       // The answer must include everything up to this time.
};

// One thread's share.
class Workload {
 public:
  // `clock` has seen everything in the ledger.
  Workload(SharedState& shared, const Mix& mix, client::ClusterClock clock, uint64_t stream);

  Direction PickDirection() { return random_.Fraction() < mix_.write_share ? kWrite : kRead; }
  void Begin(Session& session, Direction direction);
  // The message for one attempt at the session's request, valid until the next call.
  std::string_view Encode(Session& session, int32_t request_id);
  // Throws the error that the reply reports. Otherwise the request has ended.
  void Finish(Session& session, bson::View reply);
  void GiveUp(const Session& session, const std::string& why);

  bool ReadsOnLeader() const { return mix_.reads == Reads::kLeader || !shared_.peer.replicated; }
  Random& random() { return random_; }

 private:
  bool BeginFindStatus(Session& session);
  void AddFilter(bson::Builder& command, const Session& session);
  void AddRead(bson::Builder& command, Session& session);
  void AddWrite(bson::Builder& command, const Session& session);
  Mismatch CheckStatus(const Session& session, TimeBounds bounds);
  Mismatch CheckRead(const Session& session, bson::View reply, uint64_t time);

  SharedState& shared_;
  const Mix mix_;
  client::ClusterClock clock_;
  Random random_;
  std::string message_;
  std::string scratch_;
  std::vector<Version> found_;
};

}  // namespace underway::bench
