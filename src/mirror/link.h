// One end of a mirror, which is a set of Underway or of MongoDB.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <stop_token>
#include <string>
#include <vector>

#include "catalog/unfinished_output.h"
#include "catalog/write_block.h"
#include "client/client.h"

namespace underway::mirror {

using catalog::Scope;
using client::Command;
using client::Namespace;

// A failure that no retry mends.
class Halt : public Error {
 public:
  template <class... Args>
  explicit Halt(fmt::format_string<Args...> format, Args&&... args)
      : Error(Code::kOperationFailed, fmt::format(format, std::forward<Args>(args)...)) {}
};

// The cluster time of a change stream's resume token.
uint64_t TokenTime(bson::View token);

struct Set {
  // Throws unless it is a replica set, and the user administers it.
  static Set Connect(const client::Uri& uri);

  // Whether Underway fills a collection of this name for a $out. No write block stops its drop.
  bool MayBeUnfinishedOutput(std::string_view collection) const {
    return is_underway && catalog::UnfinishedOutput::Parse(collection);
  }

  std::shared_ptr<const client::Topology> topology;
  bool is_underway = false;
  std::string name;
  std::string id;                    // Tells it from any other set.
  int64_t force = 0;                 // Changes whenever it is forced.
  int64_t clock_ahead_ms = 0;        // Of this machine's. For display.
  std::function<void()> on_connect;  // Of each of its links. See Witness.
  // Set once a change of Underway's catalog has gone unanswered. Until the mirror's pass is
  // another, that request may yet arrive.
  std::shared_ptr<std::atomic<bool>> has_late_change = std::make_shared<std::atomic<bool>>();
};

// Not thread-safe: each thread has links of its own.
class Link : public client::Client {
 public:
  explicit Link(const Set& set, std::stop_token stop = {})
      : Client(set.topology, std::move(stop)), set_(set) {
    OnConnect(set.on_connect);
  }

  const Set& set() const { return set_; }
  // Throws Halt if an empty or restored set has taken its addresses. Call it between reading the
  // source and dropping what that lacks: the target may have the only copy.
  void CheckIdentity();
  // Likewise, and also if it has been forced. What this process knows of it may then be untrue.
  void CheckNothingUndone();

  // Lets Change and WriteEach through a write block.
  void UsePass(std::string pass) { pass_ = std::move(pass); }
  // For MongoDB, which has no passes. `guard` runs before each Change and each write to mirrored
  // data or users takes effect, and throws to stop it. See also late_changes.h.
  void GuardWrites(std::function<void(Link&)> guard) { guard_ = std::move(guard); }
  bool guarded() const { return guard_ != nullptr; }
  // A change of the catalog. It waits for a majority. With `uuid`, MongoDB fails it unless the
  // collection is that one.
  void Change(std::string_view database, bson::Builder& command, const std::string& uuid = "");
  // Ends a find or a count, so that it also sees the firms that have left the set.
  bson::Document FinishRead(bson::Builder& command);
  bson::Document Read(std::string_view database, bson::Builder& command) {
    return Run(database, FinishRead(command));
  }
  void Drop(const Namespace& ns, const std::string& uuid = "");
  // Returns the reply, with any errors of single statements.
  bson::Document WriteEach(std::string_view verb, const Namespace& ns,
                           client::Statements statements);
  // Whether the last WriteEach failed, and so may yet take effect.
  bool in_doubt() const { return in_doubt_; }

  // While it is set, a hold that consent would record is only added to it. See holds.h.
  std::optional<std::vector<catalog::WriteBlock>>& supposed_holds() { return supposed_holds_; }

  bool HasMatch(const Namespace& ns, bson::View filter);
  // A cluster time that a majority has reached, past every write that it has acknowledged.
  uint64_t CommittedTime();

 private:
  bson::Document WriteGuarded(std::string_view database, bson::View command,
                              client::Statements statements);
  bool MayAskToPass();
  void AddPass(bson::Builder& command);

  Set set_;
  std::string pass_;
  std::function<void(Link&)> guard_;
  std::optional<std::vector<catalog::WriteBlock>> supposed_holds_;
  bool in_doubt_ = false;
};

}  // namespace underway::mirror
