// Decides which sets of a fleet may begin. No I/O; not thread-safe.
//
// Invariants: one set, the canary, works alone until it succeeds. After that at most `width` work
// at once, in the file's order. After a failure no set begins. A set keeps its place until it is
// reported unreachable, which is not a failure that stops the others.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

namespace underway::cli {

class Rollout {
 public:
  enum class State : uint8_t {
    kConnecting,
    kWaiting,
    kWorking,
    kDone,
    kFailed,
    kUnreachable,
    kSkipped
  };
  static std::string_view Name(State state);

  Rollout(size_t sets, size_t width) : states_(sets), width_(width) {}

  // What happened to a set: kWaiting once it is reached, then how it ended.
  void Report(size_t set, State state);

  State state(size_t set) const { return states_[set]; }
  size_t Count(State state) const;
  bool Finished() const;

 private:
  void Advance();

  std::vector<State> states_;
  const size_t width_;
};

}  // namespace underway::cli
