// What a leader knows about its replies to the builds that have run in its term. No other member
// can have told a client that one of those is live. Thread-safe.
#pragma once

#include <map>
#include <mutex>

#include "catalog/catalog.h"

namespace underway::job {

class OpenBuilds {
 public:
  // After each change of either. `term` is 0 unless this member leads, and is read first.
  void Observe(Term term, const catalog::Catalog& catalog);
  // A request to replace an index has begun to wait for the build.
  void NoteAwaited(catalog::JobId build) { Mark(build, true); }
  // A request that started or joined the build has succeeded.
  void NoteAnswered(catalog::JobId build) { Mark(build, false); }

  bool RanIn(Term term, catalog::JobId build) const;
  // Whether it replaces an index, and the last request for it here has not succeeded.
  bool IsUnansweredReplacement(catalog::JobId build) const;

 private:
  void Mark(catalog::JobId build, bool unanswered);

  mutable std::mutex mutex_;
  Term term_ = 0;
  std::map<catalog::JobId, bool> builds_;  // True for an unanswered replacement.
};

}  // namespace underway::job
