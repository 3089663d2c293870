#include "mirror/pause.h"

#include "mirror/cutover.h"
#include "mirror/plan.h"

namespace underway::mirror {

void Pause::Follow(const Control& control) {
  if (control.stage == Stage::kStopping && control.pauses == number_) return;
  if (control.stage != Stage::kStopping && (control.blocks_source || blocks_source_))
    ReleaseSource(source_, target_, control.id, blocks_source_);
  number_ = 0;
  time_ = 0;
  blocks_source_ = false;
}

Pause::Refusal Pause::Prepare(const Control& control) {
  return OthersBlock(source_, control) ? Refusal(kNotTheWriter) : std::nullopt;
}

Pause::Refusal Pause::Block(const Control& control) {
  if (std::exchange(number_, control.pauses) == 0)
    deadline_ = Clock::now() + std::chrono::milliseconds(control.longest_pause_ms);
  blocks_source_ = control.blocks_source;
  blocked_at_ = source_.SetBlock(control.SourceBlock());
  return Prepare(control);
}

Pause::Refusal Pause::Seal(const Control& control) {
  return StillBlocks(source_, control) ? std::nullopt : Refusal("the source's block was lifted");
}

// A build may have committed since the block.
void Pause::NoteStopped() {
  time_ = source_.set().is_underway ? source_.CommittedTime() : blocked_at_;
}

}  // namespace underway::mirror
