// `underway member add|remove|step-down|force`.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <thread>

#include "bson/fields.h"
#include "cli/commands.h"
#include "cli/key_option.h"
#include "cli/options.h"
#include "client/client.h"

namespace underway::cli {
namespace {

using client::Client;
using client::Command;
using Hosts = std::vector<std::string>;

struct Configuration {
  std::string name;
  int64_t version = 0;
  Hosts hosts;
};

Configuration ReadConfiguration(Client& client, const std::string& address) {
  const bson::Document reply =
      client.RunOn(address, "admin", Command("replSetGetConfig", 1).Finish());
  const bson::View config = bson::ToDocument(bson::Field(reply, "config"));
  Configuration result{std::string(bson::ToString(bson::Field(config, "_id"))),
                       bson::ToInteger(bson::Field(config, "version"))};
  for (const bson::Element& member : bson::ToArray(bson::Field(config, "members"))) {
    result.hosts.emplace_back(bson::ToString(bson::Field(bson::ToDocument(member), "host")));
  }
  return result;
}

// `edited` has the version that it was made from.
bson::Builder ReconfigCommand(const Configuration& edited) {
  bson::Builder command;
  command.Open("replSetReconfig").Add("_id", edited.name);
  command.Add("version", edited.version + 1).OpenArray("members");
  for (size_t i = 0; i < edited.hosts.size(); ++i) {
    command.PushOpen().Add("_id", static_cast<int32_t>(i)).Add("host", edited.hosts[i]).Close();
  }
  command.Close().Close();
  return command;
}

std::string MembersText(const Hosts& hosts) {
  return fmt::format("The members are {}.", fmt::join(hosts, ", "));
}

class Change : public SetOptions {
 public:
  explicit Change(bool adds) : adds_(adds) {}

  void AddTo(CLI::App& command) {
    command.add_option("address", address_, "The member's HOST:PORT")->required();
    SetOptions::AddTo(command);
  }

  bool Run() const {
    Client client(Uri());
    Configuration config;
    bool asked = false;  // After that, finding the change made means that it worked.
    client.Retry([&] {
      const std::string leader = client.Leader();
      if (asked) RequireNotUndone(ReadConfiguration(client, leader), config.version);
      do {
        config = ReadConfiguration(client, leader);
        const bool listed = std::erase(config.hosts, address_) > 0;
        if (adds_) config.hosts.push_back(address_);
        if (!adds_ && !listed && !asked) {
          Fail(Code::kNodeNotFound, "{} is not a member. {}", address_, MembersText(config.hosts));
        }
        asked = true;
      } while (!Request(client, leader, config));
    });
    return PrintDone(MembersText(config.hosts));
  }

 private:
  // An attempt whose outcome is unknown may have taken effect, and another command may have undone
  // it since. That takes two versions. To ask again would then undo that later command.
  void RequireNotUndone(const Configuration& now, int64_t asked_from) const {
    const bool listed = std::ranges::count(now.hosts, address_) > 0;
    if (listed == adds_ || now.version < asked_from + 2) return;
    Fail(Code::kOperationFailed,
         "the change is not in effect, and a later request may have replaced it. {}",
         MembersText(now.hosts));
  }

  // False if it failed for a configuration that has changed since it was read.
  bool Request(Client& client, const std::string& leader, const Configuration& edited) const {
    try {
      client.RunOn(leader, "admin", ReconfigCommand(edited).Finish());
      return true;
    } catch (const Error& error) {
      if (error.code() == Code::kExceededTimeLimit) {
        if (LostAnotherMember(client, leader, edited)) return false;
        // The leader has waited long enough already, so this must not be retried.
        throw Error(Code::kOperationFailed, error.what());
      }
      if (error.code() != Code::kNewReplicaSetConfigurationIncompatible ||
          !VersionMoves(client, leader, edited.version)) {
        throw;
      }
      return false;
    }
  }

  // As when the leader has given up on what an earlier `member add` left behind.
  bool LostAnotherMember(Client& client, const std::string& leader,
                         const Configuration& edited) const {
    const Hosts now = ReadConfiguration(client, leader).hosts;
    if (adds_ && std::ranges::count(now, address_) == 0) return false;
    return std::ranges::any_of(edited.hosts, [&](const std::string& host) {
      return host != address_ && std::ranges::count(now, host) == 0;
    });
  }

  // The configuration that a member shows can trail the one that it acts on by a moment.
  static bool VersionMoves(Client& client, const std::string& leader, int64_t version) {
    const auto until = Clock::now() + std::chrono::seconds(1);
    while (ReadConfiguration(client, leader).version == version) {
      if (Clock::now() > until) return false;
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
    }
    return true;
  }

  bool adds_;
  std::string address_;
};

struct StepDown : SetOptions {
  void AddTo(CLI::App& command) {
    command.add_option("--to", target, "The next leader; by default the member furthest on");
    SetOptions::AddTo(command);
  }

  bool Run() const {
    Client client(Uri());
    const std::string old = client.Leader();
    if (old == target) return PrintDone(old + " leads already.");
    constexpr int32_t kSeconds = 60;  // The argument that MongoDB requires.
    bson::Builder command = Command("replSetStepDown", kSeconds);
    if (!target.empty()) command.Add("target", target);
    client.RunOn(old, "admin", command.Finish());  // Once: a repeat would depose the successor.
    std::string leader;
    client.Retry([&] {
      leader = client.Leader();
      if (leader == old) Fail(Code::kExceededTimeLimit, "{} still leads", old);
    });
    if (!target.empty() && leader != target) {
      Fail(Code::kOperationFailed, "{} took over, not {}", leader, target);
    }
    return PrintDone(leader + " leads.");
  }

  std::string target;
};

struct Force : SetOptions {
  void AddTo(CLI::App& command) {
    command.add_option("survivors", survivors, "Their HOST:PORT. The newest of their logs is kept")
        ->required();
    command
        .add_flag("--accept-data-loss", accepts_loss,
                  "Acknowledged writes that none of them holds are lost")
        ->required();
    key.AddTo(command);
    SetOptions::AddTo(command);
  }

  bool Run() const {
    if (!accepts_loss) throw CLI::ValidationError("forcing a set needs --accept-data-loss");
    Client client(Uri());
    const client::TopologyView view = client.topology()->Settled();
    if (view.leader) {
      Fail(Code::kIllegalOperation, "{} still leads the set: use `member remove`, which is safe",
           view.servers[*view.leader].address);
    }
    for (const std::string& survivor : survivors) {
      if (view.Reaches(survivor)) continue;
      Fail(Code::kNodeNotFound, "{} is not a member that answers ({})", survivor, view.Describe());
    }
    auto [sponsor, config] = FirstToAnswer(client);
    config.hosts = survivors;
    bson::Builder command = ReconfigCommand(config);
    // While it replays a configuration from before it joined, the sponsor names no set.
    client::Uri own = Uri();
    own.hosts = {sponsor};
    own.direct = true;
    own.set_name.clear();
    Client direct(own);
    key.Run(direct, sponsor, command.Add("force", true).Finish());
    client.Leader();
    return PrintDone(MembersText(survivors) +
                     " Any acknowledged write that only the other members held is lost.");
  }

  // A survivor with an empty or an old disk may not know the login.
  std::pair<std::string, Configuration> FirstToAnswer(Client& client) const {
    for (size_t i = 0;; ++i) {
      try {
        return {survivors[i], ReadConfiguration(client, survivors[i])};
      } catch (const Error& error) {
        const bool refused = error.code() == Code::kNotPrimaryOrSecondary ||
                             error.code() == Code::kAuthenticationFailed;
        if (!refused || i + 1 == survivors.size()) throw;
      }
    }
  }

  Hosts survivors;
  KeyOption key;
  bool accepts_loss = false;
};

}  // namespace

void AddMember(CLI::App& app) {
  CLI::App& member = AddSubcommand(app, "member", "Change a set's members or its leader");
  Add(member, "add", "Add a running member, and wait until it votes", Change(true));
  Add(member, "remove", "Remove a member", Change(false));
  Add<StepDown>(member, "step-down", "Hand leadership to another member");
  Add<Force>(member, "force", "After a majority is lost for good, make the survivors the set");
}

}  // namespace underway::cli
