// Takes the steps that rollout.h decides, with a thread for each set.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "fleet/perform.h"
#include "fleet/rollout.h"
#include "fleet/survey.h"

namespace underway::fleet {

struct Intent {
  // A run takes up the trials of the same name. Without one, it records nothing in the sets.
  std::string name;
  std::string scope;  // Of the schema that `wish` needs. See ObserveSchema.
  Wish wish;
  // Makes the changes in place of Perform, and returns what to report of them.
  std::function<bson::Document(client::Client&, const ShowJob&)> work;
  // It is a whole schema. Every obstacle is looked for first, and success settles earlier
  // roll-outs.
  bool is_whole = false;
  bool follows_moves = false;  // The work is done again wherever a firm has arrived since it began.
  int64_t docs_per_second = 0;
};

inline constexpr double kDefaultSoakSeconds = 30;

struct Options {
  size_t width = 4;
  std::optional<double> soak_seconds;  // The default is left out where there is no traffic.
  bool dry_run = false;
  Consents consents;
  bool accept_harm = false;  // Goes past an earlier stop, without the brake.
  bool try_again = false;    // Or with it.
};

struct SetReport {
  std::string name;
  Stage stage = Stage::kUnseen;
  std::vector<std::string> changes;  // That it lacked.
  Survey survey;
  std::string error;  // Or the harm.
  std::vector<std::string> undone;
  bson::Document result;    // Of Intent::work.
  int64_t job = 0;          // The latest that it waited for,
  client::SetJobs members;  // and how far they were.
};

struct Report {
  bool ok = false;
  std::string halt;  // Why it has not gone on, and what to do.
  std::vector<SetReport> sets;
};

struct Display {
  std::function<void(const std::vector<SetReport>&)> show;  // A few times a second.
  std::function<void(std::string_view)> say;                // From any thread.
};

Report RollOut(const std::vector<client::Uri>& sets, const Intent& intent, const Options& options,
               const Display& display);

}  // namespace underway::fleet
