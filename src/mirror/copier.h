// Brings the target's documents up to date, in rounds that its workers share. Not thread-safe.
//
// Invariant: after a round that succeeded, each document that has not changed since the last change
// given is equal on both sides, or lies in an uncopied range, or is unwritten. That is also so of a
// collection whose own work has failed. Within a round only one worker writes any `_id`, and every
// read is later than the changes given, so an old version never replaces a newer one for good.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/pool.h"
#include "mirror/documents.h"
#include "mirror/feed.h"
#include "mirror/witness.h"

namespace underway::mirror {

// The copier sets only the first. See Indexer.
enum class IndexState { kStale, kMatching, kMatched };

class Copier {
 public:
  static constexpr size_t kWorkers = kSessions - 1;

  // A finding that stands only if the document has not changed by `time`.
  struct Suspect {
    bson::OwnedValue id;
    uint64_t time = 0;
    int strikes = 0;       // How often it has stood.
    bool touched = false;  // See Collection. Under steady writes there are always some.
  };
  // Of one collection's work, in rounds that follow one another.
  struct Failure {
    Error error;
    Clock::time_point since;
    uint64_t time = 0;  // A change of the source up to this time may explain it.
    int rounds = 0;
  };
  struct Collection {
    Pair pair;
    IndexState indexes = IndexState::kStale;
    std::vector<Range> uncompared;
    int64_t compared = 0;
    Ids to_copy;
    Ids to_compare;
    Ids touched;                               // In the target, since the comparison began.
    std::map<std::string, Suspect> refused;    // By bson::Key.
    std::map<std::string, Suspect> differing;  // By collation::Key.
    // With too many refusals to list, it is copied again once the changes have passed this time.
    uint64_t overflowed_at = 0;
    int overflows = 0;       // Since it was last whole.
    bool is_recent = false;  // It has appeared during the comparison.
    int64_t changed = 0;     // How many `_id`s the changes have named, which bounds its growth.
    std::optional<Failure> failure;
    int index_failures = 0;  // In a row. They and the next are the Indexer's.
    Deadline index_at;
    std::vector<Finding> findings;  // Of this round, like the next.
    std::optional<Error> error;
  };

  // Takes over all sessions but the last. Borrows the witnesses.
  Copier(Witness& source, Witness& target, const Control& control, std::vector<Pair> pairs,
         uint64_t time, int64_t docs_per_second, const std::stop_token& stop);

  // By their UUIDs in the source.
  std::map<std::string, Collection>& collections() { return collections_; }
  // As they are to be saved, after a round that succeeded.
  std::vector<Pair> Pairs() const;
  // Takes what MatchCollections returns.
  void SetPairs(const std::vector<Pair>& pairs);

  void Add(Changes changes);
  // Of the target, during a comparison.
  void AddTouched(Changes changes);
  // For changes that were lost before `time`. Only what differs is written.
  void CopyAllAgain(uint64_t time);
  // Once it is on, all is compared afresh, and whatever is written is read back.
  void SetComparing(bool on, int64_t longest_pause_ms);

  // If it throws, the next round does its work again. One collection's failure leaves only that
  // one's work to do, and it throws Halt once that has lasted.
  void Round();

  // Whether the pause may take this one as it finds it. A program that keeps replacing a small
  // collection would otherwise hold a finish up for good, and only the block stops that program.
  bool IsFleeting(const Collection& collection) const;
  bool has_fleeting() const;
  // One that is too large for that, if only such collections keep the comparison from ending.
  const Collection* FindOutrunning() const;
  // Of the collections that appeared during the comparison: how many have gone, and the last one.
  int replacements() const { return replacements_; }
  const std::string& last_replaced() const { return last_replaced_; }
  // Like copying and settled, but they overlook fleeting collections.
  bool copying_lasting() const;
  bool lasting_settled() const;

  bool copying() const;
  // Whether a round has work even if nothing changes.
  bool scanning() const;
  // Whether all is copied, and compared if it is to be.
  bool settled() const;
  // Whether any document is unwritten, or differs and is not yet judged.
  bool has_suspects() const;
  // Whether a collection's work failed in the last round.
  bool has_failure() const;
  // Those that no change explains, since the comparison began. Each is mended in the next round.
  int64_t differences() const { return differences_; }
  const std::string& first_difference() const { return first_difference_; }

 private:
  struct Worker {
    Link source;
    Link target;
  };
  struct Task;

  // One firm's documents are found by the source's own indexes, and a collated collection's are in
  // another order on each server. So those are listed instead.
  bool CopiesRanges(const Collection& collection) const {
    return scope_.where.empty() && collection.pair.collator == nullptr;
  }
  std::vector<Range> Cut(Pair& pair);
  void Restart(Collection& collection);
  void ListIds();
  bool ListIds(Collection& collection, Deadline deadline, size_t& listed);
  std::deque<Task> MakeTasks();
  void Work(Worker& worker, Task& task, Deadline deadline);
  void RunTasks(std::deque<Task>& tasks);
  void NoteError(Collection& collection);
  void JudgeFailure(Collection& collection, const Error& error) const;
  void JudgeRefusals(Collection& collection, bool complete);
  void Judge(Collection& collection, bool complete);
  void NoteDifference(Collection& collection, bson::Value id);

  Witness& source_;
  Witness& target_;
  const Scope scope_;
  Throttle throttle_;
  std::deque<Worker> workers_;
  std::map<std::string, Collection> collections_;
  std::optional<IdLister> lister_;  // Of the first collection that needs one.
  std::string listed_;              // Its UUID.
  uint64_t time_;                   // Of the last change.
  uint64_t passed_ = 0;             // See Changes.
  bool comparing_ = false;
  int replacements_ = 0;  // Of collections that had appeared during the comparison.
  std::string last_replaced_;
  // How many of those with each name, in a row, went before they were ready.
  std::map<std::string, int> outrun_;
  int64_t most_fleeting_documents_ = 0;
  int64_t differences_ = 0;
  std::string first_difference_;
  std::mutex mutex_;  // Among workers, for what they report.
  uint64_t read_time_ = 0;
  Pool pool_{"mirror", kWorkers - 1};
};

}  // namespace underway::mirror
