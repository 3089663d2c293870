// Discovers a set's members and follows their roles, with one thread each. Thread-safe.
//
// Invariant: of two members that claim to lead, the one with the later election is the leader.
// Only members of one set count: the URI's, or else that of the hosts that it names.
#pragma once

#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "client/connection.h"

namespace underway::client {

enum class Role : uint8_t {
  kUnchecked,
  kUnreachable,
  kRecovering,  // Answers, but serves no reads.
  kFollower,
  kLeader,
  kOutsider,  // Removed from the set, or another name for one of its members.
};

std::string_view RoleName(Role role);

struct Server {
  bool serves() const { return role == Role::kFollower || role == Role::kLeader; }
  bool answers() const { return serves() || role == Role::kRecovering; }

  std::string address;
  Role role = Role::kUnchecked;
  std::string error;  // Why it is unreachable.
  std::string set_name;
  std::string set_hash;         // Tells apart sets of one name. Empty if the server does not say.
  std::string former_set_hash;  // If its set was forced, without a log, out of another.
  std::string election;
  bool knows_leader = false;  // It leads or follows, though the leader may be out of this reach.
  uint64_t applied_time = 0;  // Its cluster time, no earlier than `asked`.
  Deadline asked;
  bool votes = true;  // Unless the latest leader has said otherwise.
};

struct TopologyView {
  std::vector<Server> Members() const;
  bool Reaches(const std::string& address) const;
  // Each server, with its role or why it is unreachable.
  std::string Describe() const;

  std::vector<Server> servers;  // Only ever appended to, so an index names a server for good.
  std::optional<size_t> leader;
  std::vector<Server> unasked;  // The other members, on a direct connection.
};

class Topology {
 public:
  // Returns once any member has answered. Throws Code::kHostUnreachable if none does, and
  // Code::kInvalidOptions if the URI names no set and its hosts are of several.
  explicit Topology(const Uri& uri);
  ~Topology();

  TopologyView Current() const;
  // Waits until every known member has been asked once.
  TopologyView Settled() const;

  const Dialer& dialer() const { return dialer_; }
  const Uri& uri() const { return dialer_.uri(); }

 private:
  static constexpr size_t kMaxServers = 100;

  void Stop();
  void Watch(const std::string& address);
  void Monitor(size_t index, const std::string& address);
  void Learn(size_t index, bson::View hello);
  void Elect();
  void RejectNamesakes();
  bool IsOutsider(const Server& server) const;

  const Dialer dialer_;
  mutable std::mutex mutex_;
  mutable std::condition_variable changed_;
  std::map<size_t, int> awaiting_;  // The sockets on which monitors wait for news, by server.
  TopologyView view_;
  std::vector<std::string> roster_;  // The members, by the latest leader's word. Empty until then.
  std::vector<std::string> non_voting_;  // Likewise.
  std::set<std::string> named_;          // All that any member has listed.
  std::string set_name_ = uri().set_name;
  std::set<std::string> seeds_sets_;
  std::string set_hash_;  // What most of the URI's hosts said last, or that set's successor.
  bool stopping_ = false;
  std::vector<std::thread> monitors_;
};

}  // namespace underway::client
