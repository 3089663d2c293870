// Keeps the target's indexes equal to the source's, on a thread of its own, since a build may take
// hours. A collection gets its indexes once it is copied: a build is far cheaper than their upkeep.
#pragma once

#include <future>
#include <optional>
#include <thread>

#include "mirror/copier.h"
#include "mirror/definitions.h"

namespace underway::mirror {

class Indexer {
 public:
  // Borrows the witness and the copier.
  Indexer(Set source, Witness& target, Control control, Copier& copier);

  // Takes the outcome of the work that has ended, and starts what is due. Throws Halt for a failure
  // that has lasted.
  void Poll();
  // Everything is to be looked at again, with unique indexes on or not.
  void Invalidate(bool enforce);
  void Invalidate() { Invalidate(enforce_); }
  // The target's collection is about to lose this name. Work goes by names, so that under way may
  // give it another collection's indexes.
  void NoteMove(const std::string& ns);

  bool running() const { return outcome_.valid(); }
  bool settled() const;
  bool lasting_settled() const;  // See Copier::IsFleeting.

 private:
  struct Job {
    std::string ns;
    std::string uuid;  // Of the copy.
    IndexRules rules;
    std::optional<Error> error;
  };

  void Collect();
  IndexRules RulesOf(const Pair& pair) const;
  void DropStale();
  void Run(const std::stop_token& stop);

  const Set source_;
  Witness& target_;
  const Control control_;
  Copier& copier_;
  bool enforce_ = false;
  std::map<std::string, Job> jobs_;  // By UUID. The thread has them while it runs.
  std::future<void> outcome_;
  std::jthread thread_;
};

}  // namespace underway::mirror
