#include "cli/status.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "bson/fields.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "fleet/survey.h"

namespace underway::cli {
namespace {

using client::Client;
using client::NumberIn;

void NoteLag(SetStatus& status, bson::View leaders_view) {
  std::map<std::string_view, double> applied;
  std::map<std::string_view, int64_t> current_ms;
  for (const bson::Element& element : bson::ToArray(bson::Field(leaders_view, "members"))) {
    const bson::View member = bson::ToDocument(element);
    const std::string_view name = bson::ToString(bson::Field(member, "name"));
    applied[name] = NumberIn(member, "appliedPosition");
    if (member["optimeDate"].is(bson::Type::kDate))
      current_ms[name] = member["optimeDate"].AsDate();
  }
  for (SetStatus::Member& member : status.members) {
    if (!member.server.answers() || !applied.contains(member.server.address)) continue;
    member.entries_behind = std::max(0.0, applied[status.leader] - applied[member.server.address]);
    // It is 0 if the member is further behind than the leader remembers.
    if (const int64_t since = current_ms[member.server.address]; since != 0) {
      member.seconds_behind = std::max<int64_t>(0, current_ms[status.leader] - since) / 1000;
    }
  }
}

// `hello` leaves out a joining member that has never answered.
void AddSilentJoiners(SetStatus& status, bson::View leaders_view) {
  for (const bson::Element& element : bson::ToArray(bson::Field(leaders_view, "members"))) {
    const bson::View member = bson::ToDocument(element);
    const std::string name(bson::ToString(bson::Field(member, "name")));
    const auto is_it = [&](const SetStatus::Member& each) { return each.server.address == name; };
    if (bson::IsTruthy(member["voter"]) || std::ranges::any_of(status.members, is_it)) continue;
    status.members.push_back({.server = {name, client::Role::kUnreachable},
                              .note = "it was added and has not joined; start it or remove it"});
  }
}

void NoteStorage(Client& client, SetStatus::Member& member) {
  const bson::Document reply =
      client.RunOn(member.server.address, "admin", client::Command("serverStatus", 1).Finish());
  const bson::View storage = bson::ToDocument(bson::Field(reply, "storageEngine"));
  member.free_bytes = bson::ExactInteger(storage["freeDiskBytes"]);
  const auto columns = bson::Optional(storage, "columns", bson::ToDocument);
  if (!columns) return;  // Its release has none.
  const double covered = NumberIn(*columns, "coveredBytes");
  const double uncovered = NumberIn(*columns, "uncoveredBytes");
  member.columns_percent =
      uncovered == 0 ? 100 : static_cast<int64_t>(100 * covered / (covered + uncovered));
}

std::string OwnRelease(bson::View status) {
  for (const bson::Element& element : bson::ToArray(bson::Field(status, "members"))) {
    const bson::View member = bson::ToDocument(element);
    if (!bson::IsTruthy(member["self"])) continue;
    return std::string(bson::Optional(member, "release", bson::ToString).value_or(""));
  }
  return "";
}

// Returns the member's replSetGetStatus.
bson::Document Ask(Client& client, SetStatus& status, SetStatus::Member& member) {
  bson::Document reply =
      client.RunOn(member.server.address, "admin", client::Command("replSetGetStatus", 1).Finish());
  status.name = bson::ToString(bson::Field(reply, "set"));
  status.term = std::max(status.term, static_cast<int64_t>(NumberIn(reply, "term")));
  member.note = bson::Optional(reply, "note", bson::ToString).value_or("");
  member.progresses = bson::Optional(reply, "healthy", bson::ToBool).value_or(true);
  member.hears_earlier_set = !reply["earlierSetOn"].missing();
  member.release = OwnRelease(reply);
  NoteStorage(client, member);
  const std::vector<std::string> waiting_for = client::StringsIn(reply, "waitingFor");
  if (status.leader.empty()) {
    if (status.waiting_for.empty()) status.waiting_for = waiting_for;
  } else if (member.note.find("force the set") != std::string::npos && !waiting_for.empty()) {
    // The set serves, so this member's advice for a lost majority would do harm.
    const size_t details = std::min(member.note.find("; cannot talk"), member.note.size());
    member.note = "cut off from the leader" + member.note.substr(details);
  }
  if (const std::string progress = CatchUpText(reply); !progress.empty()) {
    member.note += member.note.empty() ? progress : " (" + progress + ")";
  }
  if (member.server.address == status.leader) NoteLag(status, reply);
  return reply;
}

std::string HoldText(std::span<const std::string> collections) {
  constexpr size_t kNamed = 5;
  if (collections.empty()) return "";
  const auto named = collections.first(std::min(collections.size(), kNamed));
  return fmt::format(
      "\nExpiry is held since the restore, in {}{}. `underway expiry resume` releases it.\n",
      Printable(fmt::to_string(fmt::join(named, ", "))),
      collections.size() > kNamed ? " and others" : "");
}

std::string ArchiveText(std::optional<int64_t> age_seconds) {
  if (!age_seconds) return "";
  return fmt::format("\nThe archive is {} behind.\n", Duration(static_cast<double>(*age_seconds)));
}

struct Status : SetOptions {
  bool Run() const {
    Client client(Uri());
    const SetStatus status = SetStatus::Of(client);
    Print(status.ToDocument(), status.Text());
    return status.Healthy();
  }
};

// Only the leader knows: a member that is catching up describes the job as it was long ago.
std::vector<std::string> MissingVotes(const client::SetJobs& members, int64_t id) {
  for (const client::MemberJobs& member : members) {
    if (member.server.role == client::Role::kLeader) {
      return client::StringsIn(member.Find(id), "missingVotes");
    }
  }
  return {};
}

}  // namespace

SetStatus SetStatus::Of(Client& client) {
  SetStatus status{.jobs = client::ListJobs(client, true)};
  for (const client::MemberJobs& member : status.jobs) {
    status.members.push_back({.server = member.server, .note = member.server.error});
    if (member.server.role != client::Role::kLeader) continue;
    status.leader = member.server.address;
    status.expiry_held = member.expiry_held;
    status.archive_age_seconds = member.archive_age_seconds;
  }
  bson::Document leaders_view;
  for (Member& member : status.members) {
    try {
      if (!member.server.answers()) continue;
      bson::Document view = Ask(client, status, member);
      if (member.server.address == status.leader) leaders_view = std::move(view);
    } catch (const Error& error) {
      if (!client::MayRetry(error)) throw;
      const bool recovering = error.code() == Code::kNotPrimaryOrSecondary;
      member.server.role = recovering ? client::Role::kRecovering : client::Role::kUnreachable;
      member.note = error.what();
    }
  }
  for (const client::Server& server : client.topology()->Current().unasked) {
    status.members.push_back({.server = server, .note = server.error});
  }
  if (!leaders_view.view().empty()) AddSilentJoiners(status, leaders_view);
  return status;
}

bool SetStatus::Healthy() const {
  return !leader.empty() && std::ranges::all_of(members, [](const Member& member) {
    return member.server.serves() && member.progresses && !member.hears_earlier_set;
  });
}

std::string_view SetStatus::Health() const {
  if (leader.empty()) return "NO LEADER";
  return Healthy() ? "healthy" : "DEGRADED";
}

bson::Document SetStatus::ToDocument() const {
  bson::Builder out = client::Command("ok", Healthy());
  out.Add("set", name).Add("term", term);
  leader.empty() ? out.Add("leader", bson::Value::Null()) : out.Add("leader", leader);
  AddStrings(out, "waitingFor", waiting_for);
  AddStrings(out, "expiryHeld", expiry_held);
  if (archive_age_seconds) out.Add("archiveAgeSeconds", *archive_age_seconds);
  out.OpenArray("members");
  for (const Member& member : members) {
    out.PushOpen().Add("address", member.server.address).Add("role", RoleName(member.server.role));
    if (member.entries_behind) out.Add("entriesBehind", *member.entries_behind);
    if (member.seconds_behind) out.Add("secondsBehind", *member.seconds_behind);
    if (member.columns_percent) out.Add("columnsPercent", *member.columns_percent);
    if (!member.release.empty()) out.Add("release", member.release);
    if (member.free_bytes) out.Add("freeBytes", *member.free_bytes);
    out.Add("note", member.note).Close();
  }
  DescribeJobs(out.Close(), jobs, false);
  return out.Finish();
}

std::string SetStatus::Text() const {
  std::string title = fmt::format("Set {}, term {}: {}", name, term, Health());
  if (!waiting_for.empty()) title += fmt::format(", waiting for {}", fmt::join(waiting_for, ", "));
  std::vector<Row> rows = {
      {"MEMBER", "ROLE", "ENTRIES BEHIND", "COLUMNS", "RELEASE", "FREE DISK", ""}};
  for (const Member& member : members) {
    rows.push_back({member.server.address, std::string(RoleName(member.server.role)),
                    member.entries_behind ? fmt::to_string(*member.entries_behind) : "?",
                    member.columns_percent ? fmt::format("{}%", *member.columns_percent) : "?",
                    member.release.empty() ? "?" : member.release,
                    member.free_bytes ? fleet::ByteSize(*member.free_bytes) : "?", member.note});
  }
  const std::string running = JobsText(jobs, false);
  return Printable(title) + "\n" + Table(rows) + HoldText(expiry_held) +
         ArchiveText(archive_age_seconds) + (running.empty() ? "" : "\n" + running);
}

std::string JobTitle(bson::View job) {
  const std::string_view kind = bson::ToString(bson::Field(job, "kind"));
  const auto indexes =
      kind == "index" ? client::StringsIn(job, "indexes") : std::vector<std::string>();
  return fmt::format("Job {:.0f}: {}{}{} of {}", NumberIn(job, "id"), kind,
                     indexes.empty() ? "" : " ", fmt::join(indexes, ", "),
                     bson::ToString(bson::Field(job, "ns")));
}

// The mean over the members that answer: in a migration the slowest is still waiting for its turn.
double MeanPercent(const client::SetJobs& members, int64_t id) {
  double sum = 0;
  int count = 0;
  for (const client::MemberJobs& member : members) {
    if (!member.error.empty()) continue;
    sum += NumberIn(member.Find(id), "percent");
    ++count;
  }
  return sum / std::max(count, 1);
}

void Straggler::Consider(const std::string& set, const client::SetJobs& members, int64_t id) {
  for (const client::MemberJobs& member : members) {
    const bson::View job = member.Find(id);
    if (job.empty() || client::HasEnded(job)) continue;
    const std::string_view note = bson::Optional(job, "note", bson::ToString).value_or("");
    // One that is stuck comes first, but not one that only waits for the others.
    const bool waits =
        client::PhaseOf(job) == "waiting" || note.find("turn") != std::string_view::npos;
    const std::tuple lateness(!waits, !note.empty(), NumberIn(job, "secondsLeft"),
                              -NumberIn(job, "percent"));
    if (lateness_ && lateness <= *lateness_) continue;
    lateness_ = lateness;
    const auto activity = bson::Optional(job, "activity", bson::ToString);
    const std::string reason = bson::IsTruthy(job["paused"]) ? "paused"
                               : !note.empty()               ? std::string(note)
                               : activity ? "mostly " + ActivityText(*activity, job)
                                          : fmt::format("in the phase {}", client::PhaseOf(job));
    found_ = client::Command("set", set)
                 .Add("member", member.server.address)
                 .Add("job", id)
                 .Add("percent", NumberIn(job, "percent"))
                 .Add("reason", reason)
                 .Finish();
  }
}

std::string Straggler::Text() const {
  if (found_.empty()) return "";
  return fmt::format("The straggler is {} of {}, at {:.0f}%: {}.", found_["member"].AsString(),
                     found_["set"].AsString(), std::floor(NumberIn(found_, "percent")),
                     found_["reason"].AsString());
}

void DescribeParts(bson::Builder& out, const client::SetJobs& members, int64_t id) {
  out.OpenArray("members");
  for (const client::MemberJobs& member : members) {
    out.PushOpen().Add("address", member.server.address).AddAll(member.Find(id));
    if (!member.error.empty()) out.Add("unreachable", member.error);
    out.Close();
  }
  out.Close();
}

void DescribeJobs(bson::Builder& out, const client::SetJobs& members, bool with_finished) {
  out.OpenArray("jobs");
  for (const auto& [id, job] : client::JobsById(members, with_finished)) {
    out.PushOpen();
    for (const char* field : {"id", "kind", "ns", "indexes"}) out.Add(field, job[field]);
    AddStrings(out, "missingVotes", MissingVotes(members, id));
    DescribeParts(out, members, id);
    out.Close();
  }
  out.Close();
}

std::string JobsText(const client::SetJobs& members, bool with_finished) {
  std::string text;
  for (const auto& [id, job] : client::JobsById(members, with_finished)) {
    std::vector<Row> rows;
    for (const client::MemberJobs& member : members) {
      rows.push_back(JobRow(member, id));
      rows.back()[0].insert(0, "  ");
    }
    text += Printable(JobTitle(job)) + "\n" + Table(rows);
    const auto missing = MissingVotes(members, id);
    if (missing.empty()) continue;
    text += Printable(fmt::format("  Votes missing: {}", fmt::join(missing, ", "))) + "\n";
  }
  return text;
}

void AddStatus(CLI::App& app) {
  Add<Status>(app, "status", "Show a set's members and jobs; fails unless all members serve");
}

}  // namespace underway::cli
