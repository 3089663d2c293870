// What a member remembers about one connection. Used on the connection's thread, except Inspect.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "auth/login_throttle.h"
#include "auth/scram.h"
#include "auth/user.h"
#include "command/access/unconfirmed_logins.h"
#include "command/call.h"
#include "command/drivers/driver.h"
#include "command/drivers/write_numbers.h"
#include "command/handlers/listing_fence.h"
#include "wire/connection.h"
#include "wire/skimmer.h"

namespace underway::command {

class Client : public wire::Handler {
 public:
  // A SCRAM conversation in progress.
  struct Login {
    auth::ScramServer scram;
    std::string database;
    auth::LoginThrottle::Origin origin = 0;
    std::optional<auth::User> user;  // Empty if there is no such user.
    bool skip_empty_exchange = false;
    bool proven = false;
    bool confirmed = false;  // By a leader, that this member knew every change to users.
  };

  Client(Service& service, wire::Connection& connection);
  ~Client() override;

  std::optional<Error> Screen(const wire::Header& header) override;
  void OnRequest(const wire::Header& header, std::string_view message) override;
  bool PrefersWaiting() const override { return !driver.backs_off; }
  void OnDropped(std::string_view bytes) override;
  void OnRefused(const wire::Header& header, const Error& why) override;
  bool MayOverlap(const wire::Header& header, std::string_view message) override;
  void OnOverlapping(const wire::Header& header, std::string_view message) override;
  void OnHangUp() override;

  Service& service() const { return service_; }
  wire::Connection& connection() const { return connection_; }
  std::shared_ptr<const WriteNumbers::Link> link() const { return link_; }
  // When the connection opened, if the request in flight is the first, and may be what it was
  // opened for. A pool's spare connection idles for longer after its login.
  std::optional<Clock::time_point> OpenedForRequest() const {
    const bool idled = Clock::now() > link_->answered_at.load() + WriteNumbers::kLongestHandshake;
    return used_ || idled ? std::nullopt : std::optional(opened_);
  }
  ListingFence::Stamp last_reply() const { return last_reply_; }
  int32_t NextReplyId() { return static_cast<int32_t>(++replies_); }
  // Keeps wire::Newcomers current. `command` is null if it is unknown.
  void NoteCommand(const Command* command);
  // Sends `message`, if it is not empty. The Client may then begin another call.
  void Finish(const Call& call, std::string message, bool streaming);

  // The user as the catalog now has it, so that a change of roles holds from the next request.
  std::shared_ptr<const auth::User> CurrentUser();
  // Null if the snapshot has no user of that name.
  std::shared_ptr<const auth::User> UserAt(
      const std::shared_ptr<const store::Snapshot>& snapshot) const;
  // Unless it is `confirmed`, the login ends if the password turns out to have been replaced.
  void LogIn(auth::User user, bool confirmed);
  void LogOut() { user_.reset(); }

  // Makes a call visible to Inspect until Unlist.
  ListedCalls::iterator List(std::shared_ptr<Call> call);
  void Unlist(ListedCalls::iterator listing);
  // From any thread. The call cannot finish while `visit` runs.
  using Visitor = std::function<void(int32_t operation_id, Call& call)>;
  void Inspect(const Visitor& visit) const;
  // Hold it to change what a visitor may read of a call.
  std::unique_lock<std::mutex> ExcludeVisitors() const { return std::unique_lock(mutex_); }

  // Whether the client has asked that its reads and writes overlap.
  bool multiplexed = false;
  // It may be a dump tool: by its handshake, or since it has read collections' definitions.
  std::atomic<bool> dumps = false;
  Driver driver;
  std::unique_ptr<Login> login;
  // In a stream of `hello` replies, the topology's counter in the last one.
  std::optional<int64_t> streamed_counter;

 private:
  struct KnownUser : auth::User {
    std::string id;
    bson::Document record;
  };

  void SetUser(auth::User user);
  void StampReply();

  Service& service_;
  wire::Connection& connection_;
  const std::shared_ptr<WriteNumbers::Link> link_ = std::make_shared<WriteNumbers::Link>();
  const Clock::time_point opened_ = Clock::now();
  ListingFence::Stamp last_reply_;
  uint32_t replies_ = 0;
  bool streaming_ = false;
  bool greeted_ = false;
  bool in_use_ = false;                     // It has sent more than a handshake and a login.
  bool used_ = false;                       // Such a request has ended.
  bool alone_ = false;                      // Whether the calls in flight are one that runs alone.
  std::unique_ptr<wire::Skimmer> dropped_;  // Of the message that is being refused.
  std::shared_ptr<const KnownUser> user_;
  std::shared_ptr<const UnconfirmedLogins::Login> unconfirmed_;  // Null if a leader answered.

  mutable std::mutex mutex_;  // Held to change `listed_`, or to read it from another thread.
  ListedCalls listed_;
};

}  // namespace underway::command
