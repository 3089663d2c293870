#include "cli/verify.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <map>
#include <set>

#include "bson/fields.h"
#include "bson/json.h"
#include "catalog/unfinished_output.h"
#include "cli/tasks.h"
#include "cli/terminal.h"
#include "client/jobs.h"

namespace underway::cli {
namespace {

using client::Client;
using client::Command;
using client::Namespace;

// One command's reply, or why there is none.
struct Answer {
  bson::Document reply;
  std::string error;
  bool missing = false;  // There is no such collection at that position.
};

struct Findings {
  std::map<std::string, int64_t> KeysPerIndex() const {
    std::map<std::string, int64_t> keys;
    for (const auto& index : bson::ToDocument(bson::Field(validation.reply, "keysPerIndex"))) {
      keys.emplace(index.name, bson::ToInteger(index));
    }
    return keys;
  }
  std::string_view Hash() const { return bson::ToString(bson::Field(hash.reply, "md5")); }
  const std::string& error() const {
    return validation.error.empty() ? hash.error : validation.error;
  }

  std::string address;
  Answer validation;
  Answer hash;
};

// Adds the indexes that each member has yet to finish. `validate` leaves those out, or checks the
// old index of the same name.
void NoteBuilds(Client& client, const Namespace& ns, std::map<std::string, std::string>& problems) {
  for (const client::MemberJobs& member : client::ListJobs(client, false)) {
    for (const bson::Document& job : member.jobs) {
      if (!client::IsOf(job, "index", ns)) continue;
      problems[member.server.address] =
          fmt::format("not checked: {} is not ready here yet",
                      fmt::join(client::StringsIn(job, "indexes"), ", "));
    }
  }
}

// Both checks start at once on every member, while the pin is fresh.
std::vector<Findings> Examine(Client& client, const Namespace& ns, int64_t position, int64_t rate) {
  std::vector<Findings> members;
  for (const auto& server : client.topology()->Settled().Members())
    members.push_back({server.address});
  client::InParallel(client.topology(), 2 * members.size(), [&](size_t i, Client& examiner) {
    Findings& findings = members[i / 2];
    const bool validates = i % 2 == 0;
    Answer& answer = validates ? findings.validation : findings.hash;
    bson::Builder command = Command(validates ? "validate" : "dbHash", ns.collection);
    command.Add("atPosition", position).Add("docsPerSecond", rate);
    try {
      answer.reply = examiner.RunOn(findings.address, ns.database, command.Finish());
    } catch (const Error& error) {
      answer.error = error.what();
      answer.missing = error.code() == Code::kNamespaceNotFound;
    }
  });
  for (const client::Server& server : client.topology()->Current().unasked) {
    members.push_back({server.address, {.error = server.error}});
  }
  return members;
}

// Empty if the member passes.
std::string Problem(const Findings& member, const Findings& leader) {
  if (!member.error().empty()) return "not checked: " + member.error();
  if (!bson::IsTruthy(member.validation.reply["valid"])) {
    return "invalid: " + bson::ToJson(member.validation.reply["errors"]);
  }
  if (!leader.error().empty()) return "not compared: the leader was not checked";
  if (member.Hash() != leader.Hash()) return "its documents differ from the leader's";
  const auto own = member.KeysPerIndex();
  const auto leaders = leader.KeysPerIndex();
  for (const auto& [name, keys] : leaders) {
    if (!own.contains(name)) return fmt::format("not checked: {} is not ready here yet", name);
    if (own.at(name) != keys) {
      return fmt::format("{} has {} entries, and the leader's {}", name, own.at(name), keys);
    }
  }
  return own.size() == leaders.size() ? "" : "not compared: an index is not ready on the leader";
}

// A collection that is not there for its check may have been renamed. So the scope is listed again,
// and those with a new UUID, or an unchecked one, follow.
class Agenda {
 public:
  Agenda(Client& client, std::string scope) : client_(client), scope_(std::move(scope)) { List(); }

  std::optional<Namespace> Next() {
    if (waiting_.empty() && !missed_.empty()) {
      if (++listings_ == kMostListings) {
        Fail(Code::kConflictingOperationInProgress,
             "collections keep vanishing before their check, such as {}", missed_);
      }
      List();
    }
    if (waiting_.empty()) return std::nullopt;
    std::tie(current_, current_uuid_) = waiting_.front();
    waiting_.pop_front();
    seen_.insert(current_uuid_);
    return current_;
  }

  void NoteMissing() {
    seen_.erase(current_uuid_);
    // Its successor is as new as any collection that is made after the listing.
    if (!catalog::UnfinishedOutput::Parse(current_.collection)) missed_ = current_.Full();
  }

 private:
  static constexpr int kMostListings = 10;

  void List() {
    missed_.clear();
    for (const Namespace& ns : CollectionsIn(client_, scope_)) {
      bson::Builder list = Command("listCollections", 1);
      list.Open("filter").Add("name", ns.collection).Close();
      std::string uuid = ns.Full();
      client_.ForEach(ns.database, list.Finish(), [&](bson::View row) {
        uuid = bson::ToDocument(bson::Field(row, "info"))["uuid"].bytes();
      });
      if (!seen_.contains(uuid)) waiting_.emplace_back(ns, uuid);
    }
  }

  Client& client_;
  const std::string scope_;
  std::deque<std::pair<Namespace, std::string>> waiting_;
  std::set<std::string> seen_;
  Namespace current_;
  std::string current_uuid_;
  std::string missed_;
  int listings_ = 0;
};

}  // namespace

void Verify::AddTo(CLI::App& command) {
  command.add_option("scope", scope_, "DATABASE.COLLECTION or DATABASE; by default the whole set");
  AddRateLimit(command, docs_per_second_);
  SetOptions::AddTo(command);
}

bool Verify::Run() const {
  CheckScope(scope_);
  Client client(Uri());
  ProgressDisplay display;
  bool passed = true;
  bson::Builder checks;
  std::vector<Row> rows = {{"COLLECTION", "MEMBER", "POSITION", "RESULT"}};
  Agenda agenda(client, scope_);
  while (const std::optional<Namespace> next = agenda.Next()) {
    const Namespace& ns = *next;
    display.Say("Verifying " + ns.Full());
    // Before the pin, a build may yet end. After it, a member that lags has heard of each.
    std::map<std::string, std::string> building;
    NoteBuilds(client, ns, building);
    const int64_t position = client::PinSnapshot(client);
    const std::string leader_address = client.Leader();
    const std::vector<Findings> members = Examine(client, ns, position, docs_per_second_);
    NoteBuilds(client, ns, building);
    const auto leader = std::ranges::find(members, leader_address, &Findings::address);
    if (leader == members.end()) Fail(Code::kNodeNotFound, "the leader left the set meanwhile");
    if (leader->validation.missing && ns.Full() != scope_) {
      display.Say(ns.Full() + " was dropped or renamed meanwhile");
      agenda.NoteMissing();
      continue;
    }

    for (const Findings& member : members) {
      std::string result = Problem(member, *leader);
      if (result.empty()) result = building[member.address];
      checks.PushOpen().Add("ns", ns.Full()).Add("member", member.address);
      checks.Add("position", position).Add("ok", result.empty());
      if (result.empty()) {
        checks.Add("hash", member.Hash())
            .Add("keysPerIndex", member.validation.reply["keysPerIndex"]);
        result = fmt::format("ok: {} documents, {} indexes",
                             bson::ToJson(member.validation.reply["nrecords"]),
                             member.KeysPerIndex().size());
      } else {
        checks.Add("problem", result);
        passed = false;
      }
      checks.Close();
      rows.push_back({ns.Full(), member.address, fmt::to_string(position), result});
    }
  }
  Print(Command("ok", passed).Add("checks", checks.Finish().view().AsArray()).Finish(),
        Table(rows) + (passed ? "Passed.\n" : "FAILED.\n"));
  return passed;
}

}  // namespace underway::cli
