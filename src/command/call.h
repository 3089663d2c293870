// One request, from its arrival to its reply.
//
// A call advances in steps. A step that throws an Error replies with it. One that returns replies
// with reply(), unless it has begun a wait (Await, WakeAt) or moved to a pool (RunIn).
//
// Invariant: a call replies exactly once. Steps run on the connection's thread, except one given to
// RunIn, which is the last and must not wait. A waiting call holds no thread, and its time limit, a
// kill or a hang-up may end the wait early: the awaited result is then dropped.
#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string_view>

#include "auth/user.h"
#include "base/error.h"
#include "base/operation.h"
#include "base/pool.h"
#include "bson/builder.h"
#include "command/access/revocation.h"
#include "command/access/rights.h"
#include "command/request.h"
#include "replica/handover_notice.h"
#include "runtime/event_loop.h"
#include "wire/message.h"
#include "wire/skimmer.h"

namespace underway::engine {
class Misses;
}
namespace underway::write {
enum class Sharing : uint8_t;
}
namespace underway::member {
class Member;
}
namespace underway::store {
class CollectionView;
class Snapshot;
}  // namespace underway::store

namespace underway::command {

class Call;
class Client;
class Service;

// A connection's calls that have had to wait, each with its number in `currentOp`.
using ListedCalls = std::list<std::pair<int32_t, std::shared_ptr<Call>>>;

class Call : public std::enable_shared_from_this<Call> {
 public:
  using Step = std::function<void(Call&)>;

  Call(Client& client, const wire::Header& header);

  // Returns a copy that lasts as long as the call.
  std::string_view Keep(std::string_view message);
  void Begin(std::string_view message);
  void Refuse(const Error& why, const wire::Skimmer& message);
  // From any thread: ends running work at its next tick, and a wait at once. A write has a moment
  // to learn its outcome.
  void Interrupt();
  // From any thread, for a call that cannot be interrupted: its client gets a network error.
  void Sever();
  // From any thread: interrupts a read, and has its driver send it to another member.
  void TurnAway();
  // For a visitor: interrupts a call that changes nothing, if its user has lost a right that it
  // used.
  void InterruptIfRevoked();
  // From any thread: how long it has waited for a pool's thread, or in all for its turns.
  Clock::duration Waited(Clock::time_point now) const;

  const wire::Header& header() const { return header_; }
  // Whether the client will hear the reply.
  bool acknowledged() const { return (header_.flags & wire::kMoreToCome) == 0; }
  const Request& request() const { return request_; }
  const Arguments& arguments() const { return request_.arguments; }
  Service& service() const { return service_; }
  member::Member& member() const;
  Client& client() const { return client_; }
  // Whose share it takes: its firm's, or else its client's.
  ClientId client_id() const;
  Operation& op() { return op_; }
  Clock::time_point started() const { return started_; }
  bson::Builder& reply() { return reply_; }

  // Null unless the client has logged in.
  const auth::User* user() const { return user_.get(); }
  const std::shared_ptr<const auth::User>& shared_user() const { return user_; }
  // Whose sessions and cursors the call may use.
  std::string_view owner() const { return user_ ? std::string_view(user_->uuid) : ""; }
  bool Allows(auth::Level level, std::string_view database) const;
  void Require(auth::Level level, std::string_view database) const;
  // What Require has passed, for a cursor to ask again. Empty while authentication is off.
  const Rights& required() const { return required_; }
  // Requires all that again, of the user as it is now: as of authorized_at() or later.
  void Reauthorize();
  Position authorized_at() const { return authorized_at_; }

  // Whether it has asked for a turn in its transaction. See JoinTransaction.
  bool joined() const { return joined_; }
  void set_joined(bool joined) { joined_ = joined; }

  // Taken at first use, and kept until the call waits or replies. The reply carries its position.
  const std::shared_ptr<const store::Snapshot>& snapshot();
  void set_snapshot(std::shared_ptr<const store::Snapshot> snapshot);
  // Throws Code::kNamespaceNotFound.
  const store::CollectionView& Collection(std::string_view ns);
  Position position() const { return position_; }
  void set_position(Position position) { position_ = position; }
  // The answer is as of this cluster time, though the snapshot may be older.
  void set_least_time(uint64_t time) { least_time_ = time; }

  // Runs the command's handler here. It runs again once the blocks that it missed have been read,
  // or in a pool if it turns out long.
  void Execute();
  void RunIn(Pool& pool, Step step);
  // For a handler that will wait, and first has work that may be long. Runs `check` under the
  // request's limits, here or else again in a pool, and then `next` on this thread.
  void CheckThen(const Step& check, Step next);
  // Throws an overload if too many wait for that pool.
  void CheckRoom(Pool& pool) const;

  // Begins a wait. Calling the result, from any thread, runs `next(call, value)` as the next step.
  template <class T, class Next>
  std::function<void(T)> Await(Next next) {
    return [self = shared_from_this(), wait = Park(), next = std::move(next)](T value) {
      self->PostResume(wait, next, std::move(value));
    };
  }
  // The same for a result that comes with no lock held, and whose giver then ends. On the
  // connection's thread, `next` runs at once.
  template <class T, class Next>
  std::function<void(T)> AwaitEnd(Next next) {
    return [self = shared_from_this(), wait = Park(), next = std::move(next)](T value) {
      if (!self->loop_.OnThisThread() || self->stepping_) {
        return self->PostResume(wait, next, std::move(value));
      }
      self->Resume(wait, [&](Call& call) { next(call, std::move(value)); });
    };
  }
  // The same for a Done, whose error becomes the reply.
  Done AwaitSuccess(Step next);
  // Begins a wait, or limits the one that this step began: `step` runs if it lasts until `when`.
  void WakeAt(Deadline when, Step step);
  bool waiting() const { return waiting_; }
  // Replies, in place of `reason`, if a kill or the time limit ends the wait that this step began.
  // It must not wait, and returns false if it cannot tell yet.
  using LastStep = std::function<bool(Call&, const Error& reason)>;
  void IfAbandoned(LastStep step) { last_step_ = std::move(step); }
  // While this is set, a failure tells the driver that the command may have taken effect.
  void set_may_have_effect(bool may) { may_have_effect_ = may; }

  // A refusal gets the labels of overload, with which drivers send any command again, twice.
  void AskToResend() { asks_to_resend_ = true; }
  // Keeps it until the reply.
  void Keep(replica::HandoverNotice::Hold hold) { hold_ = std::move(hold); }
  // Likewise. Queued work holds only a weak pointer, so that a request which has ended frees it.
  void Own(std::shared_ptr<const void> work) { work_ = std::move(work); }

  // What is known of other writes with its txnNumber.
  write::Sharing sharing() const { return sharing_; }
  void set_sharing(write::Sharing sharing) { sharing_ = sharing; }

  // Its connection has closed. A write is not interrupted by that, but the writer reads the flag.
  void LeaveUnattended();
  const std::atomic<bool>& unattended() const { return unattended_; }

  // The reply has the driver send this write again.
  void ExpectRetry() { write_is_retried_ = true; }

  // The reply opens a connection. It has a cluster time, if only one that is less than any other.
  void Greet() { greets_ = true; }

  // The reply says that another follows, and the same request then runs again.
  void ContinueStream() { streaming_ = true; }
  // Closes the connection in place of a reply.
  void HangUp() { hangs_up_ = true; }

 private:
  void Parse(std::string_view message);
  void CheckSet();
  void KeepUnread(const wire::Skimmer& message);
  void Run(const Step& step);
  std::optional<Error> Attempt(const Step& step);
  void AwaitDisk(engine::Misses misses);
  void Enter(Pool& pool, Step step, bool brief);
  void Post(Pool& pool, uint64_t wait, Step step);
  void Work(uint64_t wait, const Step& step, bool takes_turns);
  void FindTenant();
  uint64_t Park();
  void SetAlarm(Deadline when, Step step);
  void EndWait();
  void Resume(uint64_t wait, const Step& step);
  void PostResume(uint64_t wait, const auto& next, auto value) {
    loop_.Post([self = shared_from_this(), wait, next, value = std::move(value)]() mutable {
      self->Resume(wait, [&](Call& call) { next(call, std::move(value)); });
    });
  }
  void Abandon(uint64_t wait);
  bool TakesEffect() const;
  void StartReply(std::string buffer);
  Error ForDrivers(const Error& error) const;
  bool IsRevoked(const auth::User* now) const;
  bool WasRevokedAtSnapshot() const;
  void Withhold(std::optional<Error>& error);
  void Finish(std::optional<Error> error);
  void DescribeFailure(const Error& error);
  void Measure() const;

  Client& client_;  // Valid until the reply.
  Service& service_;
  runtime::EventLoop& loop_;
  const wire::Header header_;
  const Clock::time_point started_ = Clock::now();
  const ClientId client_id_;
  const int32_t reply_id_;
  Request request_;
  bson::Document unread_fields_;  // See Request::Unread.
  const Position arrived_at_;     // `user_` is at first as of this, or later.
  std::shared_ptr<const auth::User> user_;
  mutable Rights required_;
  mutable UsedRights used_rights_;
  Position authorized_at_ = 0;
  Operation op_;
  std::shared_ptr<const store::Snapshot> snapshot_;
  Position position_ = 0;
  uint64_t least_time_ = 0;
  bson::Builder reply_;
  replica::HandoverNotice::Hold hold_;
  std::shared_ptr<const void> work_;

  uint64_t wait_ = 0;  // Counts the waits that have ended, so that a late result is recognized.
  std::optional<ListedCalls::iterator> listing_;
  uint8_t disk_rounds_ = 0;
  bool waiting_ = false;
  bool stepping_ = false;  // On the connection's thread.
  bool pooled_ = false;
  bool streaming_ = false;
  bool hangs_up_ = false;
  bool joined_ = false;
  bool signs_time_ = false;  // The client is known to be this set's, or no set's yet.
  bool may_have_effect_ = false;
  bool asks_to_resend_ = false;
  bool write_is_retried_ = false;
  bool greets_ = false;
  write::Sharing sharing_{};
  std::atomic<bool> unattended_ = false;
  std::atomic<bool> revoked_ = false;  // It was interrupted for that. The right may be back since.
  LastStep last_step_;
  Step after_pool_;                    // See CheckThen.
  Deadline abandon_at_ = kNoDeadline;  // For a write that was killed.
  std::atomic<bool> claimed_ = false;  // By the pool's thread to run, or this one to give up.
  std::atomic<Clock::time_point> queued_at_ = kNoDeadline;
  std::atomic<Clock::duration> waited_{};  // For its turns.
  std::atomic<bool> turned_away_ = false;
  std::optional<runtime::EventLoop::AlarmId> alarm_;
  std::unique_ptr<char[]> kept_message_;  // If it overlaps, or goes on after its reply.
};

// As MongoDB does, in 32 bits if it fits.
void AddCount(bson::Builder& out, std::string_view name, int64_t count);

// The error for a write that was killed too late. Drivers may send it again, to learn its outcome.
Error UnknownOutcome(const std::string& why = "interrupted: the write may or may not take effect");

// Tells drivers that a write has run, and that `error` ended the wait for it.
void AddWriteConcernError(bson::Builder& reply, const Error& error, bool timed_out = false);

// Adds `code`, `codeName`, `errmsg` and the error's details.
void AddError(bson::Builder& out, const Error& error);

}  // namespace underway::command
