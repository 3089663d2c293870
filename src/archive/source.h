// The member that one thread of an archiver reads from: a follower, if there is one.
#pragma once

#include <mutex>

#include "archive/contents.h"
#include "client/client.h"
#include "client/history_watch.h"
#include "raft/entry.h"

namespace underway::archive {

// The one set that an archive belongs to. Times mean nothing between two sets. Thread-safe.
class SetGuard {
 public:
  // If `id` is empty, the first set to answer is the one.
  explicit SetGuard(std::string id) : id_(std::move(id)) {}

  // Returns the id in a reply to readLog. Throws Code::kInvalidOptions if it is another set's.
  std::string Check(bson::View reply);

 private:
  std::mutex mutex_;
  std::string id_;
};

// Committed entries of one history.
struct Batch {
  std::vector<raft::Entry> entries;
  Point last;
  int64_t time_ms = 0;  // Of its last stamp that is not late, or 0.
  bool more = false;    // The member has further entries already.
  std::string set_id;
  // The set's time, if the member told it. That was between these readings of the steady clock.
  std::optional<int64_t> set_ms;
  int64_t asked_ms = 0;
  int64_t answered_ms = 0;
  int64_t wall_ms = 0;  // The archiver's own, at the answer.
};

class Source {
 public:
  Source(std::shared_ptr<const client::Topology> topology, SetGuard& guard, std::string preferred,
         std::stop_token stop)
      : client_(std::move(topology), std::move(stop)),
        guard_(guard),
        member_(std::move(preferred)) {}

  // Keeps to the member of the last call while that is a follower and has not failed.
  const std::string& Choose();
  void OnFailure() { failed_ = true; }

  // From the member last chosen. Throws Code::kChangeStreamHistoryLost if the set has trimmed the
  // entries after `point`, or has undone that entry. That error is IsHistoryInDoubt if a member
  // that may have them has only stayed away.
  Batch ReadAfter(Point point);

  client::Client& client() { return client_; }

 private:
  Batch Read(const std::string& member, Point point);

  client::Client client_;
  SetGuard& guard_;
  std::string member_;
  bool failed_ = false;
  client::HistoryWatch history_;
};

}  // namespace underway::archive
