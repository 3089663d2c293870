#include "client/client.h"

#include <algorithm>
#include <future>

#include "base/error.h"
#include "bson/fields.h"
#include "client/history_watch.h"
#include "wire/message.h"

namespace underway::client {
namespace {

using namespace std::chrono_literals;

constexpr auto kRetryPause = 25ms;
constexpr auto kStatusPatience = 20s;
constexpr auto kUnhealthyPatience = 3s;
constexpr auto kCopyPatience = 5min;  // A checkpoint waits for a flush.

// Another member could be asked in its place.
bool CopiesData(bson::View command) {
  const std::string_view name = command.front().name;
  return name == "readLog" || name.ends_with("Checkpoint");
}

// A member that still answers its monitor may have a thread that hangs.
Deadline DeadlineOf(bson::View command) {
  const std::string_view name = command.front().name;
  if (name == "closeCheckpoint" && command.Count() == 1) return Clock::now() + kUnhealthyPatience;
  if (CopiesData(command)) return Clock::now() + kCopyPatience;
  const bool status = name == "listJobs" || name == "replSetGetStatus" || name == "serverStatus";
  return status ? Clock::now() + kStatusPatience : kNoDeadline;
}

bool IsUnhealthyFollower(const TopologyView& view, const std::string& address) {
  const auto server = std::ranges::find(view.servers, address, &Server::address);
  return view.leader && server != view.servers.end() && server->role == Role::kRecovering;
}

// Throws once waiting for this member has become pointless.
void RequireUsable(const TopologyView& view, const std::string& address, bool needs_leader) {
  const auto server = std::ranges::find(view.servers, address, &Server::address);
  if (server != view.servers.end() && !server->error.empty()) {
    Fail(Code::kHostUnreachable, "{}: {}", address, server->error);
  }
  if (needs_leader && view.leader && view.servers[*view.leader].address != address) {
    Fail(Code::kPrimarySteppedDown, "{} no longer leads", address);
  }
}

// A member that is behind or cut off checks an old copy of the users. While there is a leader, only
// its refusal shows that the password is wrong.
std::unique_ptr<Connection> LogIn(const Topology& topology, const std::string& address) try {
  return topology.dialer().Dial(address);
} catch (const Error& error) {
  if (error.code() != Code::kAuthenticationFailed) throw;
  const TopologyView view = topology.Current();
  if (!view.leader || view.servers[*view.leader].address == address) throw;
  Fail(Code::kNotPrimaryOrSecondary, "{} refuses the login, and may not know the user as it is: {}",
       address, error.what());
}

}  // namespace

Namespace Namespace::Parse(std::string_view text) {
  const size_t dot = text.find('.');
  if (dot == std::string_view::npos || dot == 0 || dot + 1 == text.size()) {
    Fail(Code::kInvalidNamespace, "\"{}\" must be DATABASE.COLLECTION", text);
  }
  return {std::string(text.substr(0, dot)), std::string(text.substr(dot + 1))};
}

bson::Document Client::Exchange(const std::string& address, std::string_view database,
                                bson::View command, bool needs_leader, Statements statements) {
  CheckStop();
  std::string header;
  wire::BeginMessage(header, 1);
  bson::Builder body(std::move(header));
  body.AddAll(command).Add("lsid", session_.view()).Add("$clusterTime", clock_.gossip());
  if (!needs_leader) body.Open("$readPreference").Add("mode", "secondaryPreferred").Close();
  std::string message = body.Add("$db", database).FinishBytes();
  if (!statements.field.empty()) wire::AddSequence(message, statements.field, statements.documents);
  wire::End(message, 0);

  // Out of the map while in use, so that a failure closes it.
  std::unique_ptr<Connection> connection = std::move(connections_[address]);
  if (!connection || connection->IsClosed()) {
    connection = LogIn(*topology_, address);
    if (on_connect_) on_connect_();
  }
  connection->Send(message, Clock::now() + topology_->uri().selection_timeout);
  const Deadline deadline = DeadlineOf(command);
  const Deadline healthy_by = CopiesData(command) ? Clock::now() + kUnhealthyPatience : kNoDeadline;
  bson::Document reply(connection->Receive([&] {
    CheckStop();
    if (!needs_leader && Clock::now() > deadline) {
      Fail(Code::kExceededTimeLimit, "{} did not answer in time", address);
    }
    const TopologyView view = topology_->Current();
    if (Clock::now() > healthy_by && IsUnhealthyFollower(view, address)) {
      Fail(Code::kNotPrimaryOrSecondary, "{} is unhealthy, and does not answer", address);
    }
    RequireUsable(view, address, needs_leader);
  }));
  connections_[address] = std::move(connection);
  clock_.Observe(reply);
  statements.field.empty() ? ThrowIfFailed(reply) : ThrowIfCommandFailed(reply);
  return reply;
}

void Client::CheckStop() const {
  if (stop_.stop_requested()) Fail(Code::kInterrupted, "stopped");
}

void Client::Retry(const std::function<void()>& attempt) const {
  for (Clock::duration spent{};;) {
    const Deadline began = Clock::now();
    try {
      return attempt();
    } catch (const Error& error) {
      // An attempt that worked for long before it failed was not time spent looking for a member.
      spent += kRetryPause + std::min<Clock::duration>(Clock::now() - began, 1s);
      if (!MayRetry(error) || spent > topology_->uri().selection_timeout) throw;
      if (IsHistoryInDoubt(error)) throw;  // A HistoryWatch decides how long to wait for that.
    }
    CheckStop();
    std::this_thread::sleep_for(kRetryPause);
  }
}

std::string Client::LeaderNow() const {
  const TopologyView view = topology_->Current();
  if (!view.leader) Fail(Code::kNotWritablePrimary, "no leader ({})", view.Describe());
  return view.servers[*view.leader].address;
}

std::string Client::Leader() {
  std::string leader;
  Retry([&] { leader = LeaderNow(); });
  return leader;
}

bson::Document Client::Run(std::string_view database, bson::View command) {
  bson::Document reply;
  Retry([&] { reply = Exchange(LeaderNow(), database, command, true); });
  return reply;
}

void Client::Change(std::string_view database, bson::View command,
                    const std::function<bool(const Error&)>& took_effect) {
  int sent = 0;
  try {
    Retry([&] {
      const std::string leader = LeaderNow();
      ++sent;
      Exchange(leader, database, command, true);
    });
  } catch (const Error& error) {
    if (sent < 2 || MayRetry(error) || !took_effect(error)) throw;
  }
}

bson::Document Client::Write(std::string_view database, bson::View command) {
  return Write(database, command, {});
}

bson::Document Client::Write(std::string_view database, bson::View command, Statements statements) {
  bson::Builder write;
  write.AddAll(command).Open("writeConcern").Add("w", "majority").Close();
  if (IsReplicated()) write.Add("txnNumber", ++transactions_);
  const bson::Document numbered = write.Finish();
  bson::Document reply;
  Retry([&] { reply = Exchange(LeaderNow(), database, numbered, true, statements); });
  return reply;
}

void Client::JoinSession(std::string_view uuid, int64_t last_write) {
  session_ = SessionId(uuid);
  transactions_ = last_write;
}

bson::Document Client::RunOn(const std::string& address, std::string_view database,
                             bson::View command) {
  return Exchange(address, database, command, false);
}

void Client::ForEach(std::string_view database, bson::View command, const Visit& visit) {
  Cursor(*this, database, command).Drain(visit);
}

void Client::ForEachOn(const std::string& address, std::string_view database, bson::View command,
                       const Visit& visit) {
  Cursor(*this, address, database, command).Drain(visit);
}

bool Client::IsReplicated() {
  Leader();
  return std::ranges::any_of(topology_->Current().servers,
                             [](const Server& server) { return !server.set_name.empty(); });
}

bool Client::IsUnderway() {
  try {
    Run("admin", Command("listJobs", 1).Finish());
  } catch (const Error& error) {
    if (error.code() == Code::kCommandNotFound) return false;
    if (error.code() != Code::kUnauthorized) throw;
  }
  return true;
}

Cursor::Cursor(Client& client, std::string_view database, bson::View command) : client_(client) {
  client.Retry(
      [&] { reply_ = client.Exchange(address_ = client.LeaderNow(), database, command, true); });
}

Cursor::Cursor(Client& client, std::string address, std::string_view database, bson::View command)
    : client_(client),
      address_(std::move(address)),
      reply_(client.RunOn(address_, database, command)) {}

bson::Element Cursor::operator[](std::string_view name) const {
  return bson::Field(bson::ToDocument(bson::Field(reply_, "cursor")), name);
}

bson::View Cursor::batch() const {
  const bson::Element first = (*this)["firstBatch"];
  return bson::ToArray(first.value.missing() ? (*this)["nextBatch"] : first);
}

bool Cursor::Advance(bson::View options) {
  const int64_t id = bson::ToInteger((*this)["id"]);
  if (id == 0) return false;
  const Namespace ns = Namespace::Parse(bson::ToString((*this)["ns"]));
  reply_ = client_.RunOn(
      address_, ns.database,
      Command("getMore", id).Add("collection", ns.collection).AddAll(options).Finish());
  return true;
}

void Cursor::Drain(const Client::Visit& visit) {
  do {
    for (const bson::Element& row : batch()) visit(bson::ToDocument(row));
  } while (Advance());
}

int64_t PinSnapshot(Client& client) {
  const bson::Document pin = client.Run("admin", Command("pinSnapshot", 1).Finish());
  return bson::ToInteger(bson::Field(pin, "position"));
}

void InParallel(const std::shared_ptr<const Topology>& topology, size_t count,
                const std::function<void(size_t, Client&)>& work) {
  std::vector<std::future<void>> tasks;
  tasks.reserve(count);
  for (size_t i = 0; i < count; ++i) {
    tasks.push_back(std::async(std::launch::async, [&, i] {
      Client client(topology);
      work(i, client);
    }));
  }
  for (auto& task : tasks) task.get();
}

}  // namespace underway::client
