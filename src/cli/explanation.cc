#include "cli/explanation.h"

#include <algorithm>
#include <cctype>
#include <map>
#include <vector>

#include "bson/fields.h"
#include "cli/terminal.h"

namespace underway::cli {
namespace {

using client::NumberIn;
using Figures = std::map<std::string, double>;

constexpr const char* kWaitingForOthers = "waiting_for_others";
constexpr double kLeastShownSeconds = 0.005;
constexpr double kMiB = 1 << 20;

struct Phase {
  std::string name;
  Figures figures;
  Figures activities;
};

void AddUp(Figures& sums, bson::View numbers) {
  for (const bson::Element& each : numbers) {
    if (each.value.IsNumber()) sums[std::string(each.name)] += NumberIn(numbers, each.name);
  }
}

// With their sums last. Empty if the member has no account.
std::vector<Phase> PhasesOf(bson::View job) {
  std::vector<Phase> phases;
  Phase all{.name = "all"};
  for (const auto& each : bson::Optional(job, "phases", bson::ToArray).value_or(bson::View())) {
    const bson::View phase = bson::ToDocument(each);
    phases.push_back({.name = std::string(client::PhaseOf(phase))});
    for (Phase* sums : {&phases.back(), &all}) {
      AddUp(sums->figures, phase);
      AddUp(sums->activities, bson::ToDocument(bson::Field(phase, "activities")));
    }
  }
  if (!phases.empty()) phases.push_back(std::move(all));
  return phases;
}

// Those that took any time, the longest first.
std::vector<std::string> ActivitiesIn(const client::SetJobs& members, int64_t id) {
  Figures longest;
  for (const client::MemberJobs& member : members) {
    for (const Phase& phase : PhasesOf(member.Find(id))) {
      for (const auto& [name, seconds] : phase.activities) {
        if (seconds >= kLeastShownSeconds) longest[name] = std::max(longest[name], seconds);
      }
    }
  }
  std::vector<std::string> names;
  names.reserve(longest.size());
  for (const auto& [name, seconds] : longest) names.push_back(name);
  std::ranges::stable_sort(names, std::greater(), [&](const auto& name) { return longest[name]; });
  return names;
}

struct Effort {
  std::string member;
  bson::View job;
  Phase all;
  double seconds = 0;  // Until its own part was done.
};

double Median(std::vector<Effort>& efforts, const std::function<double(Effort&)>& figure) {
  std::vector<double> values;
  values.reserve(efforts.size());
  for (Effort& effort : efforts) values.push_back(figure(effort));
  std::ranges::sort(values);
  return values[(values.size() - 1) / 2];
}

// A line, unless it scanned alone.
std::string SharedText(const client::MemberJobs& member, int64_t id) {
  Figures shared;
  AddUp(shared, bson::Optional(member.Find(id), "shared", bson::ToDocument).value_or(bson::View()));
  if (shared["docsTaken"] + shared["bytesTaken"] + shared["bytesGiven"] == 0) return "";
  return fmt::format(
      "{} took the entries of {:.0f} documents from other members, in {:.2f} MiB, and gave {:.2f} "
      "MiB.\n",
      member.server.address, shared["docsTaken"], shared["bytesTaken"] / kMiB,
      shared["bytesGiven"] / kMiB);
}

}  // namespace

std::string WhyLast(const client::SetJobs& members, int64_t id) {
  std::vector<Effort> efforts;
  for (const client::MemberJobs& member : members) {
    std::vector<Phase> phases = PhasesOf(member.Find(id));
    if (phases.empty()) continue;
    Phase& all = phases.back();
    const double seconds = all.figures["seconds"] - all.activities[kWaitingForOthers];
    all.activities.erase(kWaitingForOthers);
    efforts.push_back({member.server.address, member.Find(id), std::move(all), seconds});
  }
  if (efforts.empty()) return "";
  Effort last = *std::ranges::max_element(efforts, {}, &Effort::seconds);
  const double usual = Median(efforts, [](Effort& each) { return each.seconds; });
  std::string text = fmt::format("{} took longest: {:.2f} s, where its limit was {:.2f} s.",
                                 last.member, last.seconds, last.all.figures["limitSeconds"]);
  std::pair<double, std::string> worst;
  for (const auto& [name, seconds] : last.all.activities) {
    const auto spent = [&name = name](Effort& each) { return each.all.activities[name]; };
    worst = std::max(worst, {seconds - (efforts.size() > 1 ? Median(efforts, spent) : 0), name});
  }
  if (efforts.size() > 1) text += fmt::format(" The median member took {:.2f} s.", usual);
  if (worst.first >= kLeastShownSeconds) {
    text +=
        fmt::format(" The largest {} is {:.2f} s {}.", efforts.size() > 1 ? "difference" : "part",
                    worst.first, ActivityText(worst.second, last.job));
  }
  if (const double resumes = NumberIn(last.job, "resumes"); resumes > 0) {
    text += fmt::format(" It resumed {:.0f}x, and did {:.0f} documents again.", resumes,
                        NumberIn(last.job, "docsRedone"));
  }
  return text;
}

std::string TimeTable(const client::SetJobs& members, int64_t id) {
  const std::vector<std::string> activities = ActivitiesIn(members, id);
  std::vector<Row> rows = {{"MEMBER", "PHASE", "SECONDS", "LIMIT"}};
  for (std::string name : activities) {
    for (char& each : name) each = each == '_' ? ' ' : static_cast<char>(std::toupper(each));
    rows[0].push_back(name);
  }
  rows[0].insert(rows[0].end(), {"CORE-SECONDS", "MiB READ", "MiB WRITTEN"});
  const auto shown = [](double number) { return fmt::format("{:.2f}", number); };
  std::string shared, silent;
  for (const client::MemberJobs& member : members) {
    std::vector<Phase> phases = PhasesOf(member.Find(id));
    if (phases.empty()) {
      const std::string why = member.error.empty() ? "it did not run the job" : member.error;
      silent += fmt::format("{} has no figures: {}\n", member.server.address, Printable(why));
    }
    shared += SharedText(member, id);
    for (Phase& phase : phases) {
      Figures& figures = phase.figures;
      if (figures["seconds"] < kLeastShownSeconds && &phase != &phases.back()) continue;
      Row& row = rows.emplace_back(Row{member.server.address, phase.name, shown(figures["seconds"]),
                                       shown(figures["limitSeconds"])});
      for (const std::string& name : activities) row.push_back(shown(phase.activities[name]));
      row.insert(row.end(), {shown(figures["coreSeconds"]), shown(figures["bytesRead"] / kMiB),
                             shown(figures["bytesWritten"] / kMiB)});
    }
  }
  return Table(rows) + shared + silent;
}

}  // namespace underway::cli
