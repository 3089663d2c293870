#include "command/client.h"

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <limits>

#include "command/service.h"
#include "member/member.h"

namespace underway::command {
namespace {

// Enough for a handshake and a login, so that a stranger cannot claim the shared buffers.
constexpr size_t kMaxBytesBeforeLogin = 16 << 10;

// Each thread takes a block of them, so that threads share no counter.
int32_t NextOperationId() {
  constexpr uint32_t kBlock = 1024;
  static std::atomic<uint32_t> taken = 0;
  thread_local uint32_t last = 0;
  if (last % kBlock == 0) last = taken.fetch_add(kBlock);
  return static_cast<int32_t>(++last & std::numeric_limits<int32_t>::max());
}

}  // namespace

Client::Client(Service& service, wire::Connection& connection)
    : service_(service), connection_(connection) {
  StampReply();
  service_.Register(*this);
}

Client::~Client() {
  link_->open = false;
  service_.Unregister(*this);
  service_.topology().Forget(connection_.peer().number);
}

std::optional<Error> Client::Screen(const wire::Header& header) {
  if (header.length <= kMaxBytesBeforeLogin || user_ || !service_.options().require_login) {
    return std::nullopt;
  }
  return Error(Code::kUnauthorized, "a message of this size requires authentication");
}

void Client::OnRequest(const wire::Header& header, std::string_view message) {
  if (driver.asynchronous) ++link_->requests;
  wire::Header answered = header;
  // Each reply of a stream answers the one before it.
  if (streaming_) answered.request_id = static_cast<int32_t>(replies_);
  alone_ = true;
  std::make_shared<Call>(*this, answered)->Begin(message);
}

void Client::OnDropped(std::string_view bytes) {
  if (!dropped_) dropped_ = std::make_unique<wire::Skimmer>(kTransactionFields);
  dropped_->Feed(bytes);
}

void Client::OnRefused(const wire::Header& header, const Error& why) {
  alone_ = true;
  std::make_shared<Call>(*this, header)->Refuse(why, *dropped_);
  dropped_.reset();
}

// Other commands use the connection's state, and an unacknowledged write is ordered only by it.
bool Client::MayOverlap(const wire::Header& header, std::string_view message) {
  if (!multiplexed || header.flags != 0) return false;
  const Command* command = FindCommand(wire::PeekCommandName(header, message));
  return command != nullptr && (command->kind == Kind::kRead || command->kind == Kind::kWrite);
}

void Client::OnOverlapping(const wire::Header& header, std::string_view message) {
  alone_ = false;
  const auto call = std::make_shared<Call>(*this, header);
  call->Begin(call->Keep(message));
}

void Client::OnHangUp() {
  link_->open = false;
  for (const auto& [operation_id, call] : listed_) call->LeaveUnattended();
}

void Client::NoteCommand(const Command* command) {
  if (in_use_) return;
  in_use_ = command == nullptr ||
            ((command->traits & kHandshake) != 0 ? std::exchange(greeted_, true)
                                                 : !command->name.starts_with("sasl"));
  const wire::Connection::Peer& peer = connection_.peer();
  wire::Newcomers& newcomers = connection_.shared().newcomers;
  const bool ready = !login && (user_ || !driver.announces_login);
  in_use_ ? newcomers.Remove(peer.number)
          : newcomers.NoteStep(peer.number, connection_.client_id(), ready, Clock::now());
}

void Client::StampReply() {
  last_reply_ = service_.listing_fence().Now(service_.member().replica().WritableTerm());
}

void Client::Finish(const Call& call, std::string message, bool streaming) {
  if (!message.empty()) StampReply();
  if (driver.asynchronous && link_->open) {
    link_->answered_at = Clock::now();
    link_->answered = link_->requests.load();
  }
  NoteCommand(call.request().command);
  used_ = in_use_;
  streaming_ = streaming;
  if (!streaming) streamed_counter.reset();
  connection_.reply() = std::move(message);
  alone_ ? connection_.Finish(streaming) : connection_.FinishOverlapping(call.header());
}

std::shared_ptr<const auth::User> Client::CurrentUser() {
  if (!user_) return nullptr;
  const std::shared_ptr<const bson::Document> record = service_.users().Find(user_->id);
  if (record && *record == user_->record) return user_;
  if (record) {
    auth::User changed = auth::User::Decode(*record);
    const bool confirmed = !unconfirmed_ || unconfirmed_->confirmed;
    if (changed.uuid == user_->uuid && (confirmed || changed.credential == user_->credential)) {
      SetUser(std::move(changed));
      return user_;
    }
  }
  LogOut();
  return nullptr;
}

std::shared_ptr<const auth::User> Client::UserAt(
    const std::shared_ptr<const store::Snapshot>& snapshot) const {
  const auto record = user_ ? service_.users().FindAt(snapshot, user_->id) : nullptr;
  if (!record) return nullptr;
  if (*record == user_->record) return user_;
  return std::make_shared<const auth::User>(auth::User::Decode(*record));
}

void Client::LogIn(auth::User user, bool confirmed) {
  unconfirmed_ = confirmed ? nullptr : service_.unconfirmed_logins().Add(user);
  SetUser(std::move(user));
}

// Every request looks at its user. So a thread's connections share one copy, which stays in the
// processor's cache.
void Client::SetUser(auth::User user) {
  constexpr size_t kMostKnown = 256;
  thread_local absl::flat_hash_map<std::string, std::weak_ptr<const KnownUser>> known;
  if (known.size() == kMostKnown) known.clear();
  const std::string id = auth::User::Id(user.database, user.name);
  bson::Document record = user.Encode();
  user_ = known[id].lock();
  if (user_ && user_->record == record) return;
  known[id] = user_ =
      std::make_shared<const KnownUser>(KnownUser{std::move(user), id, std::move(record)});
}

ListedCalls::iterator Client::List(std::shared_ptr<Call> call) {
  if (connection_.hung_up()) call->LeaveUnattended();
  const std::lock_guard lock(mutex_);
  return listed_.emplace(listed_.end(), NextOperationId(), std::move(call));
}

void Client::Unlist(ListedCalls::iterator listing) {
  const std::lock_guard lock(mutex_);
  listed_.erase(listing);
}

void Client::Inspect(const Visitor& visit) const {
  const std::lock_guard lock(mutex_);
  for (const auto& [operation_id, call] : listed_) visit(operation_id, *call);
}

}  // namespace underway::command
