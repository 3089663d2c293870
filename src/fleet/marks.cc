#include "fleet/marks.h"

#include <algorithm>

#include "base/coding.h"
#include "bson/record.h"

namespace underway::fleet {

void Fields(Trial& trial, auto&& field) {
  field("name", trial.name);
  field("run", trial.run);
  field("goals", trial.goals);
  field("touched", trial.touched);
  field("before", trial.before);
  field("baseline", trial.baseline);
}

void Fields(Stop& stop, auto&& field) {
  field("id", stop.id);
  field("set", stop.set);
  field("reason", stop.reason);
  field("goals", stop.goals);
  field("settled", stop.settled);
}

namespace {

using client::Client;
using client::Command;

constexpr std::string_view kCollection = "underway_fleet";

// The document {_id: "KIND NAME", KIND: value}.
template <class T>
void Put(Client& client, std::string_view kind, std::string_view name, const T& value) {
  bson::Builder command = Command("update", kCollection);
  command.OpenArray("updates").PushOpen().Add("upsert", true);
  command.Open("q").Add("_id", fmt::format("{} {}", kind, name)).Close();
  bson::record::Put(command.Open("u"), kind, value);
  client.Write("admin", command.Close().Close().Close().Finish());
}

void Delete(Client& client, std::string_view kind, std::string_view name, bson::View also = {}) {
  bson::Builder command = Command("delete", kCollection);
  command.OpenArray("deletes").PushOpen().Add("limit", 1);
  command.Open("q").Add("_id", fmt::format("{} {}", kind, name)).AddAll(also).Close();
  client.Write("admin", command.Close().Close().Finish());
}

}  // namespace

const Trial* Marks::Find(const std::string& name) const {
  const auto trial = std::ranges::find(trials, name, &Trial::name);
  return trial == trials.end() ? nullptr : &*trial;
}

std::string Marks::Describe() const {
  for (const Stop& stop : stops) {
    if (!stop.settled) return fmt::format("stopped by harm to {}: {}", stop.set, stop.reason);
  }
  if (trials.empty()) return paused ? "paused" : "";
  return fmt::format("{}: {}", paused ? "paused" : "unfinished", trials[0].name);
}

Marks ReadMarks(Client& client) {
  Marks marks;
  client.Retry([&] {
    marks = {};
    client.ForEach("admin", Command("find", kCollection).Finish(), [&](bson::View mark) {
      using bson::record::Get;
      if (!mark["trial"].missing()) marks.trials.push_back(Get<Trial>(Field(mark, "trial")));
      if (!mark["stop"].missing()) marks.stops.push_back(Get<Stop>(Field(mark, "stop")));
      if (!mark["abort"].missing()) marks.abort = Get<std::string>(Field(mark, "abort"));
      marks.paused = marks.paused || IsTruthy(mark["paused"]);
    });
  });
  return marks;
}

void Save(Client& client, const Trial& trial) { Put(client, "trial", trial.name, trial); }
void Save(Client& client, const Stop& stop) { Put(client, "stop", stop.id, stop); }

void Forget(Client& client, const Trial& trial) {
  Delete(client, "trial", trial.name, Command("trial.run", trial.run).Finish());
}

void Forget(Client& client, const Stop& stop) { Delete(client, "stop", stop.id); }

void AbortRuns(Client& client) { Put(client, "abort", "latest", Hex(RandomBytes(8))); }

void SetPaused(Client& client, bool paused) {
  paused ? Put(client, "paused", "all", true) : Delete(client, "paused", "all");
}

}  // namespace underway::fleet
