// Logging in with SCRAM-SHA-256. A connection has one user at a time.
#include <algorithm>

#include "base/logging.h"
#include "base/text.h"
#include "command/access/audit.h"
#include "command/access/roles.h"
#include "command/access/users.h"
#include "command/service.h"
#include "member/member.h"

namespace underway::command {
namespace {

constexpr int32_t kConversationId = 1;
// A member that cannot reach a leader still lets its operators in, by the users that it knows.
constexpr auto kCatchUpWait = std::chrono::seconds(1);
constexpr auto kLongestWaitForTurn = std::chrono::seconds(5);
constexpr auto kTurnPoll = std::chrono::milliseconds(100);

std::string_view PayloadOf(const Call& call) { return ToBinary(call.arguments()["payload"]); }

void Answer(Call& call, std::string_view payload, bool done) {
  call.reply().Add("conversationId", kConversationId).Add("done", done);
  call.reply().Add("payload", bson::Binary{payload});
}

// All members know it. Users can read the set's id, but not the key. Strangers, who could try keys
// against a salt, can read neither.
std::string DecoySecret(const replica::Replica& replica) {
  const std::string set_id = replica.status().set_id;
  return set_id.empty() ? ""
                        : set_id + std::string(WithoutByteOrderMark(replica.options().shared_key));
}

void Challenge(Call& call, bool confirmed) {
  if (confirmed) call.service().users().NoteConfirmed(call.started());
  Client::Login login{.database = std::string(call.request().database), .confirmed = confirmed};
  const Arguments options("options", call.arguments().Document("options"), {"skipEmptyExchange"});
  login.skip_empty_exchange = options.Flag("skipEmptyExchange");
  const std::string challenge = login.scram.First(PayloadOf(call), [&](const std::string& name) {
    login.user = FindUser(call, login.database, name);
    const std::string id = auth::User::Id(login.database, name);
    login.origin = auth::LoginThrottle::OriginOf(call.client().connection().peer().address, id);
    const auto decoy = auth::Credential::Decoy(DecoySecret(call.member().replica()), id);
    return login.user ? login.user->credential : decoy;
  });
  call.client().login = std::make_unique<Client::Login>(std::move(login));
  Answer(call, challenge, false);
}

// Without a leader, this member's log has the latest word on users.
void ChallengeFromLog(Call& call) {
  Service& service = call.service();
  const auto challenge = [](Call& call) { Challenge(call, false); };
  if (service.disk_pool().queued() >= service.options().max_queued_requests) return challenge(call);
  service.disk_pool().Post([&service, done = call.AwaitSuccess(challenge)] {
    try {
      service.users().ReadLog();
    } catch (const Error& error) {
      LogWarning("logins do without the end of the log: {}", error.what());
    }
    done(std::nullopt);
  });
  call.WakeAt(Clock::now() + kCatchUpWait, challenge);
}

void SaslStart(Call& call) {
  call.client().login.reset();
  const std::string_view mechanism = ToString(call.arguments()["mechanism"]);
  if (mechanism != auth::kMechanism) {
    Fail(Code::kMechanismUnavailable, "mechanism {} is not supported: use {}", mechanism,
         auth::kMechanism);
  }
  replica::Replica& replica = call.member().replica();
  if (!replica.CanRead()) return ChallengeFromLog(call);
  // So that a user made or changed a moment ago is known here.
  replica.LeaderRead(
      call.Await<std::optional<Error>>([](Call& call, const std::optional<Error>& error) {
        error ? ChallengeFromLog(call) : Challenge(call, true);
      }));
  call.WakeAt(Clock::now() + kCatchUpWait, ChallengeFromLog);
}

std::string CheckProof(Call& call, Client::Login& login) {
  auth::LoginThrottle& throttle = call.service().users().throttle();
  try {
    std::string signature = login.scram.Final(PayloadOf(call));
    throttle.NoteSuccess(login.origin);
    return signature;
  } catch (const Error&) {
    throttle.NoteFailure(login.origin, Clock::now());
    auth::LogFailedLogin(login.user ? &*login.user : nullptr,
                         call.client().connection().peer().address);
    if (!call.member().replica().CanRead()) {
      Fail(Code::kNotPrimaryOrSecondary, "this member is recovering, and does not know that login");
    }
    throw;
  }
}

// Operators still get in, for the status and for the commands that take the key.
void RefuseIfStale(Call& call, const auth::User& user) {
  if (!call.service().options().require_login || !call.service().users().IsStale(Clock::now()) ||
      std::ranges::any_of(user.roles, &auth::Role::every_database)) {
    return;
  }
  auth::LogFailedLogin(&user, call.client().connection().peer().address);
  if (call.member().replica().CanRead()) throw StaleUsersError();
  Fail(Code::kNotPrimaryOrSecondary, "this member is recovering, so its users may be out of date");
}

void Conclude(Call& call) {
  Client& client = call.client();
  std::unique_ptr<Client::Login> login = std::move(client.login);
  const bool proven_before = std::exchange(login->proven, true);
  const std::string signature = proven_before ? "" : CheckProof(call, *login);
  // A conversation can be kept open while the password is replaced.
  const std::optional<auth::User> now = FindUser(call, login->database, login->user->name);
  if (!now || now->credential != login->user->credential) {
    Fail(Code::kAuthenticationFailed, "the user was changed during the login");
  }
  RefuseIfStale(call, *now);
  const bool done = proven_before || login->skip_empty_exchange;
  Answer(call, signature, done);
  if (done) {
    AuditLogin(call, *login->user);
    client.LogIn(std::move(*login->user), login->confirmed);
  } else {
    client.login = std::move(login);
  }
}

void AwaitTurn(Call& call) {
  const Clock::time_point now = Clock::now();
  if (call.service().users().throttle().TakeTurn(call.client().login->origin, now)) {
    return Conclude(call);
  }
  if (now < call.started() + kLongestWaitForTurn) return call.WakeAt(now + kTurnPoll, AwaitTurn);
  call.client().login.reset();
  Fail(Code::kExceededTimeLimit, "too many logins of this user have failed from this machine");
}

// The wait comes before the check. Otherwise a client could tell the result by the wait, and leave.
void SaslContinue(Call& call) {
  const Client::Login* login = call.client().login.get();
  if (login == nullptr || login->database != call.request().database) {
    call.client().login.reset();
    Fail(Code::kProtocolError, "no SASL conversation is in progress");
  }
  const Clock::time_point now = Clock::now();
  const bool slowed =
      !login->proven && call.service().users().throttle().IsSlowed(login->origin, now);
  slowed ? call.WakeAt(now + auth::LoginThrottle::kGap, AwaitTurn) : Conclude(call);
}

void Logout(Call& call) { call.client().LogOut(); }

void ConnectionStatus(Call& call) {
  const auth::User* user = call.user();
  bson::Builder& reply = call.reply();
  reply.Open("authInfo").OpenArray("authenticatedUsers");
  if (user != nullptr) reply.PushOpen().Add("user", user->name).Add("db", user->database).Close();
  reply.Close();
  const std::vector<auth::Role> roles = user != nullptr ? user->roles : std::vector<auth::Role>();
  AddRoles(reply, "authenticatedUserRoles", roles);
  if (call.arguments().Flag("showPrivileges")) {
    AddPrivileges(reply, "authenticatedUserPrivileges", roles);
  }
  reply.Close();
}

}  // namespace

std::vector<Command> LoginCommands() {
  return {
      {"saslStart",
       SaslStart,
       Kind::kLocal,
       Need::kNothing,
       {"mechanism", "payload", "options", "autoAuthorize"},
       "",
       kSecret | kByQuery},
      {"saslContinue",
       SaslContinue,
       Kind::kLocal,
       Need::kNothing,
       {"conversationId", "payload"},
       "",
       kSecret | kByQuery},
      {"logout", Logout, Kind::kLocal, Need::kNothing},
      {"connectionStatus", ConnectionStatus, Kind::kLocal, Need::kNothing, {"showPrivileges"}},
  };
}

}  // namespace underway::command
