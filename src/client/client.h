// A small blocking driver: one session on a set. Not thread-safe; threads share the Topology.
//
// Every call throws the server's Error if the reply reports one. A call waits as long as its
// member keeps answering `hello`, since a command such as createIndexes may take hours.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <stop_token>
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

// The statements of a write command, which travel beside it.
struct Statements {
  std::string_view field;
  std::string_view documents;  // One after another.
};

class Client {
 public:
  using Visit = std::function<void(bson::View)>;

  // Once `stop` is requested, calls throw Code::kInterrupted.
  explicit Client(std::shared_ptr<const Topology> topology, std::stop_token stop = {})
      : topology_(std::move(topology)), stop_(std::move(stop)) {}
  explicit Client(const Uri& uri) : Client(std::make_shared<Topology>(uri)) {}

  // On the leader, and again on the next one if it fails: `command` must bear repeating.
  bson::Document Run(std::string_view database, bson::View command);
  // The same for one that is refused once it has taken effect. If it had to be sent again,
  // `took_effect` tells whether a refusal means that.
  void Change(std::string_view database, bson::View command,
              const std::function<bool(const Error&)>& took_effect);
  // A write that takes effect once, however often it must be sent. It waits for a majority.
  bson::Document Write(std::string_view database, bson::View command);
  // The same, but the errors of single statements are left in the reply.
  bson::Document Write(std::string_view database, bson::View command, Statements statements);
  // The same, but `check` runs once the write holds its documents, and throws to undo it. So
  // whoever writes them after the check writes last. The error of one statement undoes them all.
  // None if it was undone for its size or, with `may_shrink`, for what its size may have caused.
  std::optional<bson::Document> WriteIf(std::string_view database, bson::View command,
                                        Statements statements, bool may_shrink,
                                        const std::function<void()>& check);
  // Goes on in the session with this UUID, and numbers its writes from after `last_write`.
  void JoinSession(std::string_view uuid, int64_t last_write);
  // `check` runs after each new connection is made, and before it is used. It throws to refuse it.
  void OnConnect(std::function<void()> check) { on_connect_ = std::move(check); }
  // One attempt on one member, whatever its role.
  bson::Document RunOn(const std::string& address, std::string_view database, bson::View command);
  // One attempt on the open connection to a leader, in the session with this UUID. Sets
  // `answered` if there is a reply, even one with an error.
  bson::Document SendOnce(const std::string& leader, std::string_view uuid,
                          std::string_view database, bson::View command, bool& answered);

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
  friend class Cursor;

  bson::Document Exchange(const std::string& address, std::string_view database, bson::View command,
                          bool needs_leader, Statements statements = {});
  void CheckStop() const;
  std::string LeaderNow() const;

  std::shared_ptr<const Topology> topology_;
  std::map<std::string, std::unique_ptr<Connection>> connections_;
  std::stop_token stop_;
  std::function<void()> on_connect_;
  bson::Document session_ = NewSessionId();
  int64_t transactions_ = 0;
  ClusterClock clock_;
};

// The batches of a command that opens a cursor. It stays with one member, and borrows the client.
class Cursor {
 public:
  // On the leader.
  Cursor(Client& client, std::string_view database, bson::View command);
  Cursor(Client& client, std::string address, std::string_view database, bson::View command);

  bson::View batch() const;
  // Another field of the reply's `cursor`.
  bson::Element operator[](std::string_view name) const;
  const std::string& address() const { return address_; }

  // Moves to the next batch, with these further fields of getMore. False if there is none.
  bool Advance(bson::View options = {});
  // Visits this batch and all that follow.
  void Drain(const Client::Visit& visit);

 private:
  Client& client_;
  std::string address_;
  bson::Document reply_;
};

// Underway only. Returns a position, past every acknowledged write, at which each member keeps its
// snapshot for a minute.
int64_t PinSnapshot(Client& client);

// Calls `work(i, client)` for each i below `count`, each on a thread and Client of its own.
// Returns when all have ended, and throws the first failure.
void InParallel(const std::shared_ptr<const Topology>& topology, size_t count,
                const std::function<void(size_t, Client&)>& work);

}  // namespace underway::client
