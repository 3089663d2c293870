// Keeps the target's collections, views and users those of the source, and the record of which of
// them are the mirror's.
//
// Invariant: it drops only what that record names, and only on a listing that the source has
// committed.
#pragma once

#include "mirror/indexer.h"
#include "mirror/reporter.h"
#include "mirror/schema.h"

namespace underway::mirror {

class Definer {
 public:
  // Borrows them all. The pairs of `contents` stay as they were last saved.
  Definer(Link& source, Link& target, const Control& control, bool users, Contents& contents,
          Copier& copier, Indexer& indexer, const Display& display)
      : source_(source),
        target_(target),
        control_(control),
        users_(users),
        contents_(contents),
        copier_(copier),
        indexer_(indexer),
        display_(display) {}

  void Invalidate() { match_at_ = {}; }
  bool due() const {
    return Clock::now() >= match_at_ || (may_have_strays_ && !indexer_.running());
  }
  void Match(bool in_pause);
  void SavePairs();
  // Whether no change that went unanswered can have taken effect since the last call, or still
  // can. Once one is over, Match and the indexer look at everything again.
  bool RulesOutLateChanges();
  const std::optional<std::string>& late_change() const { return late_change_; }

  // Whether the last Match left nothing to do.
  bool settled() const { return !may_have_strays_ && !postponed_; }
  // Whether a move of one firm waits for a $out.
  bool awaits_output() const { return awaits_output_; }

 private:
  Listing ListOriginals(bool in_pause);
  std::set<std::string> NamesInDoubt();
  void AddExpiry(const std::vector<Pair>& pairs);
  void SaveContents();

  Link& source_;
  Link& target_;
  const Control& control_;
  const bool users_;
  Contents& contents_;
  Copier& copier_;
  Indexer& indexer_;
  const Display& display_;
  Deadline match_at_;
  std::optional<std::set<std::string>> in_doubt_;
  std::optional<std::string> late_change_;  // One that may yet take effect.
  std::optional<Listing> committed_;        // The source's last listing.
  bool may_have_strays_ = false;  // A build makes its collection again if that has just gone.
  bool postponed_ = false;
  bool awaits_output_ = false;
};

}  // namespace underway::mirror
