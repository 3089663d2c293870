#include "client/topology.h"

#include <fmt/format.h>
#include <sys/socket.h>

#include <algorithm>
#include <map>

#include "base/error.h"
#include "bson/builder.h"
#include "bson/fields.h"

namespace underway::client {
namespace {

constexpr std::chrono::milliseconds kPollInterval{100};
// How long the URI's hosts have to show that they are of different sets.
constexpr std::chrono::seconds kSeedPatience{1};

bool AllChecked(const TopologyView& view) {
  return std::ranges::count(view.servers, Role::kUnchecked, &Server::role) == 0;
}

bool AnyAnswers(const TopologyView& view) {
  return std::ranges::any_of(view.servers, &Server::answers);
}

std::vector<std::string> HostsIn(bson::View hello) {
  std::vector<std::string> hosts = StringsIn(hello, "hosts");
  for (const char* field : {"passives", "displaced", "unlisted"}) {
    for (std::string& host : StringsIn(hello, field)) hosts.push_back(std::move(host));
  }
  return hosts;
}

// Given the version of its last answer, the server answers as soon as it has news.
bson::Document Hello(const std::optional<bson::Document>& version) {
  bson::Builder hello;
  hello.Add("hello", 1);
  if (version) {
    hello.Add("topologyVersion", version->view()).Add("maxAwaitTimeMS", kPollInterval.count());
  }
  return hello.Add("$db", "admin").Finish();
}

Role RoleIn(bson::View hello) {
  if (bson::IsTruthy(hello["isWritablePrimary"])) return Role::kLeader;
  return bson::IsTruthy(hello["secondary"]) ? Role::kFollower : Role::kRecovering;
}

}  // namespace

std::string_view RoleName(Role role) {
  constexpr std::string_view kNames[] = {"unchecked", "unreachable", "recovering",
                                         "follower",  "leader",      "outside the set"};
  return kNames[static_cast<size_t>(role)];
}

std::vector<Server> TopologyView::Members() const {
  std::vector<Server> members = servers;
  std::erase_if(members, [](const Server& server) { return server.role == Role::kOutsider; });
  std::ranges::sort(members, {}, &Server::address);
  return members;
}

bool TopologyView::Reaches(const std::string& address) const {
  const auto server = std::ranges::find(servers, address, &Server::address);
  return server != servers.end() && server->answers();
}

std::string TopologyView::Describe() const {
  std::string text;
  for (const Server& server : servers) {
    text += fmt::format("{}{}: {}", text.empty() ? "" : "; ", server.address,
                        server.error.empty() ? RoleName(server.role) : server.error);
  }
  return text;
}

Topology::Topology(const Uri& uri) : dialer_(uri) {
  std::unique_lock lock(mutex_);
  for (const std::string& host : uri.hosts) Watch(host);
  changed_.wait(lock, [&] { return AnyAnswers(view_) || AllChecked(view_); });
  changed_.wait_for(lock, kSeedPatience, [&] {
    return std::ranges::none_of(view_.servers, [&](const Server& server) {
      return server.asked == Deadline() && server.error.empty() &&
             std::ranges::count(uri.hosts, server.address) != 0;
    });
  });
  if (AnyAnswers(view_) && seeds_sets_.size() <= 1) return;
  const std::string reasons = view_.Describe();
  lock.unlock();
  Stop();
  if (seeds_sets_.size() > 1) {
    Fail(Code::kInvalidOptions, "the URI's hosts are of the sets {}: choose one with replicaSet=",
         fmt::join(seeds_sets_, " and "));
  }
  Fail(Code::kHostUnreachable, "no member answers ({}){}", reasons,
       uri.tls ? "" : ". A set with TLS needs tls=true in the URI");
}

Topology::~Topology() { Stop(); }

void Topology::Stop() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
    for (const auto& [index, fd] : awaiting_) shutdown(fd, SHUT_RD);
  }
  changed_.notify_all();
  for (std::thread& monitor : monitors_) monitor.join();
}

TopologyView Topology::Current() const {
  const std::lock_guard lock(mutex_);
  return view_;
}

TopologyView Topology::Settled() const {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return AllChecked(view_); });
  return view_;
}

void Topology::Watch(const std::string& address) {
  std::vector<Server>& servers = view_.servers;
  if (stopping_ || servers.size() == kMaxServers) return;
  if (std::ranges::count(servers, address, &Server::address) > 0) return;
  monitors_.emplace_back(&Topology::Monitor, this, servers.size(), address);
  servers.push_back({.address = address});
}

void Topology::Monitor(size_t index, const std::string& address) {
  std::optional<bson::Document> version;  // Of the last answer, if the next is to wait for news.
  const auto unless_stopping = [this] {
    const std::lock_guard lock(mutex_);
    if (stopping_) Fail(Code::kInterrupted, "stopped");
  };
  std::unique_ptr<Connection> connection;
  for (;;) {
    std::unique_lock lock(mutex_, std::defer_lock);
    try {
      if (!connection) connection = dialer_.DialAnonymously(address);
      const Deadline asked = Clock::now();
      const bson::View hello = connection->Exchange(
          Hello(version), asked + kPollInterval + uri().connect_timeout, unless_stopping);
      ThrowIfFailed(hello);
      version = std::optional<bson::Document>(Optional(hello, "topologyVersion", bson::ToDocument));
      lock.lock();
      view_.servers[index].asked = asked;
      Learn(index, hello);
    } catch (const Error& error) {
      if (!lock) lock.lock();
      connection.reset();
      version.reset();
      view_.servers[index] = {address, Role::kUnreachable, error.what()};
    }
    awaiting_.erase(index);
    Elect();
    changed_.notify_all();
    const auto news_is_urgent = [&] { return version && view_.leader.value_or(index) == index; };
    changed_.wait_for(lock, kPollInterval, [&] { return stopping_ || news_is_urgent(); });
    if (stopping_) return;
    if (news_is_urgent()) {
      awaiting_[index] = connection->fd();
    } else {
      version.reset();
    }
  }
}

void Topology::Learn(size_t index, bson::View hello) {
  Server& server = view_.servers[index];
  server.set_name = bson::Optional(hello, "setName", bson::ToString).value_or("");
  const bool seed = std::ranges::count(uri().hosts, server.address) != 0;
  if (seed && uri().set_name.empty() && !server.set_name.empty()) {
    seeds_sets_.insert(server.set_name);
    if (set_name_.empty()) set_name_ = server.set_name;
  }
  const bool may_be_nameless = uri().set_name.empty();
  if (!set_name_.empty() && server.set_name != set_name_ &&
      !(may_be_nameless && server.set_name.empty())) {
    Fail(Code::kInvalidOptions, "its set is \"{}\", not \"{}\"", server.set_name, set_name_);
  }
  server.set_hash = hello["setHash"].bytes();
  server.former_set_hash = hello["formerSetHash"].bytes();
  server.role = RoleIn(hello);
  server.error.clear();
  server.election = hello["electionId"].bytes();
  server.knows_leader = server.role == Role::kLeader || !hello["primary"].missing();
  server.applied_time = OperationTime(hello);
  const std::vector<std::string> hosts = HostsIn(hello);
  const std::string me(bson::Optional(hello, "me", bson::ToString).value_or(server.address));
  if (uri().direct) {
    view_.unasked.clear();
    for (const std::string& host : hosts) {
      if (host == me) continue;
      view_.unasked.push_back({host, Role::kUnreachable, "not asked, with directConnection=true"});
    }
    return;
  }
  if (me != server.address) {
    server.role = Role::kOutsider;
    server.error = fmt::format("the process there calls itself {}", me);
  }
  Elect();
  if (!server.set_hash.empty() && server.set_hash != set_hash_) return;
  if (view_.leader == index) {
    roster_ = hosts;
    non_voting_ = StringsIn(hello, "nonVoting");
  }
  named_.insert(hosts.begin(), hosts.end());
  for (const std::string& host : hosts) Watch(host);
}

// Without a leader's word, only a silent seed that no member lists counts as one.
bool Topology::IsOutsider(const Server& server) const {
  if (!roster_.empty()) return std::ranges::count(roster_, server.address) == 0;
  return server.role == Role::kUnreachable && !named_.empty() && !named_.contains(server.address);
}

void Topology::RejectNamesakes() {
  std::map<std::string, int> votes;
  for (const Server& server : view_.servers) {
    if (!server.set_hash.empty() && std::ranges::count(uri().hosts, server.address) != 0)
      ++votes[server.set_hash];
  }
  for (const auto& [hash, count] : votes) {
    if (!votes.contains(set_hash_) || count > votes.at(set_hash_)) set_hash_ = hash;
  }
  // Those that a force left out keep the old id. If they have a leader, they are still a set.
  const auto is_led = [this](const Server& each) {
    return each.set_hash == set_hash_ && each.knows_leader;
  };
  const auto successor = std::ranges::find_if(view_.servers, [this](const Server& each) {
    return each.former_set_hash == set_hash_ && !each.set_hash.empty() &&
           each.set_hash != set_hash_;
  });
  if (!set_hash_.empty() && successor != view_.servers.end() &&
      std::ranges::none_of(view_.servers, is_led)) {
    set_hash_ = successor->set_hash;
  }
  for (Server& server : view_.servers) {
    if (set_hash_.empty()) set_hash_ = server.set_hash;
    if (server.set_hash.empty() || server.set_hash == set_hash_) continue;
    server.role = Role::kUnreachable;
    server.error = "it belongs to another set of the same name";
  }
}

void Topology::Elect() {
  RejectNamesakes();
  std::vector<Server>& servers = view_.servers;
  view_.leader.reset();
  for (size_t i = 0; i < servers.size(); ++i) {
    if (servers[i].role != Role::kLeader) continue;
    if (!view_.leader || servers[i].election > servers[*view_.leader].election) {
      view_.leader = i;
    }
  }
  for (size_t i = 0; i < servers.size(); ++i) {
    servers[i].votes = std::ranges::count(non_voting_, servers[i].address) == 0;
    if (i == view_.leader) continue;
    if (servers[i].role == Role::kLeader) servers[i].role = Role::kRecovering;
    if (IsOutsider(servers[i])) {
      servers[i].role = Role::kOutsider;
    } else if (servers[i].role == Role::kOutsider && !servers[i].error.empty() &&
               named_.contains(servers[i].address)) {
      servers[i].role = Role::kUnreachable;  // The set counts on that address.
    }
  }
}

}  // namespace underway::client
