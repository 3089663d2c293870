// What a roll-out records in the sets that it changes, so that any later run can take it up. The
// records are the documents of admin.underway_fleet.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "client/client.h"
#include "fleet/brake.h"

namespace underway::fleet {

using Goals = std::set<std::string>;  // See Change::goal.

// From before a set's first change until it has passed its soak. After harm it stays.
struct Trial {
  std::string name;  // Of the intent.
  std::string run;   // The one run that may go on with it.
  Goals goals;
  std::set<std::string> touched;  // Namespaces.
  std::string before;             // The schema that those had, as a file would give it.
  Traffic baseline;
};

// The brake has stopped a roll-out. It is recorded in the harmed set, and in the canary.
struct Stop {
  std::string id;
  std::string set;
  std::string reason;
  Goals goals;
  bool settled = false;  // The fleet has since been brought to a schema without those goals.
};

struct Marks {
  const Trial* Find(const std::string& name) const;
  // Such as "stopped: ...". Empty if no roll-out is unfinished here.
  std::string Describe() const;

  std::vector<Trial> trials;
  std::vector<Stop> stops;
  bool paused = false;  // The set's first change waits.
  std::string abort;    // A run ends if it sees this change.
};

Marks ReadMarks(client::Client& client);
void Save(client::Client& client, const Trial& trial);
void Save(client::Client& client, const Stop& stop);
void Forget(client::Client& client, const Trial& trial);
void Forget(client::Client& client, const Stop& stop);
void SetPaused(client::Client& client, bool paused);
// Ends every run that has seen the set.
void AbortRuns(client::Client& client);

}  // namespace underway::fleet
