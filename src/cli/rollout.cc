#include "cli/rollout.h"

#include <algorithm>

namespace underway::cli {

std::string_view Rollout::Name(State state) {
  constexpr std::string_view kNames[] = {"connecting", "waiting",     "working", "done",
                                         "failed",     "unreachable", "skipped"};
  return kNames[static_cast<size_t>(state)];
}

void Rollout::Report(size_t set, State state) {
  states_[set] = state;
  Advance();
}

size_t Rollout::Count(State state) const { return std::ranges::count(states_, state); }

bool Rollout::Finished() const {
  return std::ranges::all_of(states_, [](State state) { return state >= State::kDone; });
}

void Rollout::Advance() {
  if (Count(State::kFailed) > 0) {
    std::ranges::replace(states_, State::kWaiting, State::kSkipped);
    return;
  }
  const size_t places = Count(State::kDone) > 0 ? width_ : 1;
  size_t working = Count(State::kWorking);
  for (State& state : states_) {
    if (working >= places || state == State::kConnecting) return;
    if (state != State::kWaiting) continue;
    state = State::kWorking;
    ++working;
  }
}

}  // namespace underway::cli
