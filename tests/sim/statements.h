// Large statements in miniature, run by the shipped walk: each adds one to every row, a few rows
// to an entry. One runs at a time.
#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "base/types.h"
#include "effect/id_walk.h"

namespace underway::sim {

class Process;

// The replicated part.
struct Rows {
  static constexpr size_t kCount = 24;

  // False if the payload is not a statement's. Throws Violation if one ends half done.
  bool Apply(std::string_view payload);

  std::array<uint32_t, kCount> values{};
  uint32_t finished = 0;           // Statements.
  std::optional<int32_t> through;  // Of the running one: the last row that it visited, or -1.
};

class Statements {
 public:
  explicit Statements(Process& process) : process_(process) {}

  // On the leader: starts one, unless one is running.
  void Start();
  // On the leader: logs the next entry, without waiting for the last to commit.
  void Tick();

 private:
  bool Lead();
  void Open(int32_t through);

  Process& process_;
  Term term_ = 0;
  std::optional<effect::IdWalk> walk_;
};

}  // namespace underway::sim
