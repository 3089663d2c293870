// MongoDB lets applications write to a mirror's target. So a comparison follows that target's
// changes too, and looks again at whatever they name. No event says who wrote, so that includes the
// mirror's own writes. A firm's block leaves the target's definitions open in the same way.
#pragma once

#include "mirror/feed.h"

namespace underway::mirror {

class TargetWatch {
 public:
  // Borrows the link.
  TargetWatch(Link& target, const Scope& scope)
      : target_(target),
        feed_(target.set(), scope, {target.CommittedTime()},
              /*with_documents=*/!target.set().is_underway) {}

  // What has come since the last call. Throws Halt if some changes cannot be known.
  std::optional<Changes> Take() try {
    std::optional<Changes> changes = feed_.Take({});
    if (changes) passed_ = changes->passed;
    return changes;
  } catch (const Error& error) {
    throw Halt("cannot follow the target: {}", error.what());
  }

  // Whether Take has given every write that was acknowledged before the first call of this.
  bool HasCaughtUp() {
    if (goal_ == 0) {
      Fence(target_);
      goal_ = target_.CommittedTime();
    }
    return passed_ >= goal_;
  }

 private:
  Link& target_;
  Feed feed_;
  uint64_t passed_ = 0;
  uint64_t goal_ = 0;
};

}  // namespace underway::mirror
