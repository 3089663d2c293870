#include "cli/verify.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <future>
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

constexpr Code kUnknownField{40415};
constexpr std::chrono::milliseconds kProgressInterval{500};
// A member of 0.6.1 checks in the foreground, so it needs a limit.
constexpr int64_t kOlderDocsPerSecond = 200'000;

// One command's reply, or why there is none.
struct Answer {
  bson::Document reply;
  std::string error;
  std::optional<Code> code;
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

// Of one collection, at one pinned position.
struct Examination {
  Answer Ask(Client& client, const std::string& address, bson::Builder command,
             int64_t limit) const {
    command.Add("atPosition", position).Add("docsPerSecond", limit);
    try {
      return {client.RunOn(address, ns.database, command.Finish())};
    } catch (const Error& error) {
      return {.error = error.what(), .code = error.code()};
    }
  }

  void Run(Client& client, Findings& member) const {
    bson::Builder both = Command("validate", ns.collection);
    both.Add("md5", true);
    member.hash = member.validation = Ask(client, member.address, std::move(both), rate);
    if (member.validation.code != kUnknownField) return;
    // It runs 0.6.1, which reads the documents for each check. Both start while the pin is fresh.
    client::InParallel(client.topology(), 2, [&](size_t i, Client& examiner) {
      (i == 0 ? member.validation : member.hash) =
          Ask(examiner, member.address, Command(i == 0 ? "validate" : "dbHash", ns.collection),
              rate != 0 ? rate : kOlderDocsPerSecond);
    });
  }

  // None if the member does not say.
  std::optional<double> Percent(Client& client, const std::string& address) const {
    bson::Builder command = Command("currentOp", 1);
    command.Add("$ownOps", true)
        .Add("command.validate", ns.collection)
        .Add("command.atPosition", position);
    try {
      const bson::Document reply = client.RunOn(address, "admin", command.Finish());
      for (const bson::Element& call : bson::ToArray(bson::Field(reply, "inprog"))) {
        const bson::View progress =
            bson::ToDocument(bson::Field(bson::ToDocument(call), "progress"));
        return 100 * static_cast<double>(bson::ToInteger(bson::Field(progress, "done"))) /
               static_cast<double>(bson::ToInteger(bson::Field(progress, "total")) + 1);
      }
      return std::nullopt;
    } catch (const Error&) {
      return std::nullopt;  // The check itself reports any failure.
    }
  }

  const Namespace& ns;
  int64_t position;
  int64_t rate;
};

// A line for each member that has said how far it is. Thread-safe.
class Board {
 public:
  explicit Board(ProgressDisplay& display) : display_(display) {}

  void Show(const std::string& address, double percent) {
    const std::lock_guard lock(mutex_);
    if (percent == 100 && !percents_.contains(address)) return;
    percents_[address] = percent;
    std::vector<ProgressDisplay::Line> lines;
    for (const auto& [member, done] : percents_) {
      const std::chrono::duration<double> left =
          (Clock::now() - began_) * (100 - done) / std::max(done, 0.01);
      const bool foreseen = done >= 1 && done < 100;
      lines.push_back({{member, Bar(done), foreseen ? Duration(left.count()) + " left" : ""},
                       fmt::to_string(static_cast<int>(done) / 10)});
    }
    display_.Show(lines);
  }

 private:
  ProgressDisplay& display_;
  const Clock::time_point began_ = Clock::now();
  std::mutex mutex_;  // Guards `percents_`.
  std::map<std::string, double> percents_;
};

std::vector<Findings> Examine(Client& client, const Examination& examination,
                              ProgressDisplay& display) {
  std::vector<Findings> members;
  for (const auto& server : client.topology()->Settled().Members())
    members.push_back({server.address});
  Board board(display);
  client::InParallel(client.topology(), members.size(), [&](size_t i, Client& examiner) {
    const std::string& address = members[i].address;
    auto check = std::async(std::launch::async, [&] { examination.Run(examiner, members[i]); });
    for (Client watcher(client.topology());
         check.wait_for(kProgressInterval) != std::future_status::ready;) {
      if (const auto percent = examination.Percent(watcher, address)) board.Show(address, *percent);
    }
    check.get();
    if (members[i].error().empty()) board.Show(address, 100);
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

void VerifyOptions::AddTo(CLI::App& command) {
  command.add_option("scope", scope, "DATABASE.COLLECTION or DATABASE; by default the whole set");
  AddRateLimit(command, docs_per_second);
}

bool Verify::Run() const {
  CheckScope(options.scope);
  Client client(Uri());
  ProgressDisplay display;
  const Verification result = options.Check(client, display);
  Print(result.ToDocument(), Table(result.rows) + (result.passed ? "Passed.\n" : "FAILED.\n"));
  return result.passed;
}

bson::Document Verification::ToDocument() const {
  return Command("ok", passed).Add("checks", checks.view().AsArray()).Finish();
}

Verification VerifyOptions::Check(Client& client, ProgressDisplay& display) const {
  bool passed = true;
  bson::Builder checks;
  std::vector<Row> rows = {{"COLLECTION", "MEMBER", "POSITION", "RESULT"}};
  Agenda agenda(client, scope);
  while (const std::optional<Namespace> next = agenda.Next()) {
    const Namespace& ns = *next;
    display.Say("Verifying " + ns.Full());
    // Before the pin, a build may yet end. After it, a member that lags has heard of each.
    std::map<std::string, std::string> building;
    NoteBuilds(client, ns, building);
    const int64_t position = client::PinSnapshot(client);
    const std::string leader_address = client.Leader();
    const std::vector<Findings> members = Examine(client, {ns, position, docs_per_second}, display);
    NoteBuilds(client, ns, building);
    const auto leader = std::ranges::find(members, leader_address, &Findings::address);
    if (leader == members.end()) Fail(Code::kNodeNotFound, "the leader left the set meanwhile");
    if (leader->validation.code == Code::kNamespaceNotFound && ns.Full() != scope) {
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
  return {passed, checks.Finish(), std::move(rows)};
}

}  // namespace underway::cli
