// A small blocking driver: one session on a set. Not thread-safe; threads share the Topology.
//
// Every call throws the server's Error if the reply reports one. A call waits as long as its
// member keeps answering `hello`, since a command such as createIndexes may take hours.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "bson/builder.h"
#include "client/topology.h"

namespace underway::client {

struct Namespace {
  // Of "DATABASE.COLLECTION".
  static Namespace Parse(std::string_view text);
  std::string Full() const { return database + "." + collection; }

  std::string database;
  std::string collection;
};

// {name: value}, or the start of a longer command.
template <class T>
bson::Builder Command(std::string_view name, const T& value) {
  bson::Builder command;
  command.Add(name, value);
  return command;
}

class Client {
 public:
  using Visit = std::function<void(bson::View)>;

  explicit Client(std::shared_ptr<const Topology> topology) : topology_(std::move(topology)) {}
  explicit Client(const Uri& uri) : Client(std::make_shared<Topology>(uri)) {}

  // On the leader, and again on the next one if it fails: `command` must bear repeating.
  bson::Document Run(std::string_view database, bson::View command);
  // The same for one that is refused once it has taken effect. If it had to be sent again,
  // `took_effect` tells whether a refusal means that.
  void Change(std::string_view database, bson::View command,
              const std::function<bool(const Error&)>& took_effect);
  // A write that takes effect once, however often it must be sent. It waits for a majority.
  bson::Document Write(std::string_view database, bson::View command);
  // One attempt on one member, whatever its role.
  bson::Document RunOn(const std::string& address, std::string_view database, bson::View command);

  // Each runs a command that opens a cursor, and visits all of its documents.
  void ForEach(std::string_view database, bson::View command, const Visit& visit);
  void ForEachOn(const std::string& address, std::string_view database, bson::View command,
                 const Visit& visit);

  // Waits for there to be one.
  std::string Leader();
  // Calls `attempt` until it throws no retryable error, or for the URI's selection timeout.
  void Retry(const std::function<void()>& attempt) const;
  // False for a lone server, which has neither cluster times nor retryable writes.
  bool IsReplicated();
  // False for MongoDB and its other relatives.
  bool IsUnderway();

  const std::shared_ptr<const Topology>& topology() const { return topology_; }
  const ClusterClock& clock() const { return clock_; }

 private:
  bson::Document Exchange(const std::string& address, std::string_view database, bson::View command,
                          bool needs_leader);
  void Drain(const std::string& address, bson::Document reply, const Visit& visit);
  std::string LeaderNow() const;

  std::shared_ptr<const Topology> topology_;
  std::map<std::string, std::unique_ptr<Connection>> connections_;
  const bson::Document session_ = NewSessionId();
  int64_t transactions_ = 0;
  ClusterClock clock_;
};

// Underway only. Returns a position, past every acknowledged write, at which each member keeps its
// snapshot for a minute.
int64_t PinSnapshot(Client& client);

// Calls `work(i, client)` for each i below `count`, each on a thread and Client of its own.
// Returns when all have ended, and throws the first failure.
void InParallel(const std::shared_ptr<const Topology>& topology, size_t count,
                const std::function<void(size_t, Client&)>& work);

}  // namespace underway::client
