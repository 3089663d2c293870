// `underway member add|set|remove|step-down|force`.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <condition_variable>
#include <thread>

#include "bson/fields.h"
#include "cli/commands.h"
#include "cli/key_option.h"
#include "cli/options.h"
#include "cli/set_configuration.h"
#include "cli/terminal.h"
#include "client/client.h"

namespace underway::cli {
namespace {

using client::Client;
using client::Command;
using Hosts = std::vector<std::string>;

// Shows how far a new member is with catching up, for as long as this lives.
class JoinProgress {
 public:
  JoinProgress(const Client& client, std::string address)
      : client_(client.topology()), address_(std::move(address)) {}

 private:
  void Watch(const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    const auto stopped = [&] { return stop.stop_requested(); };
    while (!std::condition_variable_any().wait_for(lock, stop, std::chrono::seconds(1), stopped)) {
      try {
        if (client_.topology()->Current().Reaches(address_)) Show();
      } catch (const Error&) {
        continue;  // It may not know the login yet. The leader says if it never joins.
      }
    }
  }

  void Show() {
    const std::string text =
        CatchUpText(client_.RunOn(address_, "admin", Command("replSetGetStatus", 1).Finish()));
    if (!text.empty()) display_.Show({{{address_, text}, text.substr(0, text.find(','))}});
  }

  Client client_;
  const std::string address_;
  ProgressDisplay display_;
  std::jthread thread_{[this](const std::stop_token& stop) { Watch(stop); }};
};

class Change : public SetOptions {
 public:
  enum class Verb : uint8_t { kAdd, kSet, kRemove };

  explicit Change(Verb verb) : verb_(verb) {}

  void AddTo(CLI::App& command) {
    command.add_option("address", address_, "The member's HOST:PORT")->required();
    if (verb_ != Verb::kRemove) placement_.AddTo(command);
    SetOptions::AddTo(command);
  }

  bool Run() const {
    if (verb_ == Verb::kSet && placement_.empty()) {
      throw CLI::ValidationError("give --priority, --votes, --hidden, --visible or --tag");
    }
    Client client(Uri());
    std::optional<JoinProgress> progress;
    if (verb_ != Verb::kRemove) progress.emplace(client, address_);
    SetConfiguration config;
    bool asked = false;  // After that, finding the change made means that it worked.
    client.Retry([&] {
      const std::string leader = client.Leader();
      if (asked) RequireNotUndone(SetConfiguration::Read(client, leader), config);
      do {
        config = SetConfiguration::Read(client, leader);
        Edit(config, asked);
        asked = true;
      } while (!Request(client, leader, config));
    });
    if (verb_ == Verb::kAdd && !config.Find(address_)->votes) AwaitService(client);
    progress.reset();
    return PrintDone(config.Text());
  }

 private:
  void Edit(SetConfiguration& config, bool asked) const {
    const std::optional<ConfiguredMember> listed = config.Find(address_);
    if (!listed && (verb_ == Verb::kSet || (verb_ == Verb::kRemove && !asked))) {
      Fail(Code::kNodeNotFound, "{} is not a member. {}", address_, config.Text());
    }
    if (verb_ == Verb::kRemove) return config.Put(address_, std::nullopt);
    config.Put(address_, placement_.AppliedTo(listed.value_or(ConfiguredMember{address_})));
  }

  // The leader does not wait for a member without a vote.
  void AwaitService(const Client& client) const {
    constexpr std::chrono::seconds kPatience{30};
    for (Deadline give_up = Clock::now() + kPatience; Clock::now() < give_up;) {
      for (const client::Server& server : client.topology()->Current().servers) {
        if (server.address != address_) continue;
        if (server.serves()) return;
        if (server.answers() && server.knows_leader) give_up = Clock::now() + kPatience;
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(50));
    }
    Fail(
        Code::kOperationFailed,
        "{} was added, and has not joined: start it with --members naming the voters, or remove it",
        address_);
  }

  // An attempt whose outcome is unknown may have taken effect, and another command may have undone
  // it since. That takes two versions. To ask again would then undo that later command.
  void RequireNotUndone(const SetConfiguration& now, const SetConfiguration& asked) const {
    if (now.Find(address_) == asked.Find(address_) || now.version < asked.version + 2) return;
    Fail(Code::kOperationFailed,
         "the change is not in effect, and a later request may have replaced it. {}", now.Text());
  }

  // False if it failed for a configuration that has changed since it was read.
  bool Request(Client& client, const std::string& leader, const SetConfiguration& edited) const {
    try {
      client.RunOn(leader, "admin", edited.ReconfigCommand().Finish());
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
                         const SetConfiguration& edited) const {
    const SetConfiguration now = SetConfiguration::Read(client, leader);
    if (verb_ != Verb::kRemove && !now.Find(address_)) return false;
    return std::ranges::any_of(edited.members, [&](const ConfiguredMember& member) {
      return member.host != address_ && !now.Find(member.host);
    });
  }

  // The configuration that a member shows can trail the one that it acts on by a moment.
  static bool VersionMoves(Client& client, const std::string& leader, int64_t version) {
    const auto until = Clock::now() + std::chrono::seconds(1);
    while (SetConfiguration::Read(client, leader).version == version) {
      if (Clock::now() > until) return false;
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
    }
    return true;
  }

  Verb verb_;
  std::string address_;
  PlacementOptions placement_;
};

struct StepDown : SetOptions {
  void AddTo(CLI::App& command) {
    command.add_option("--to", target, "The next leader; by default the fittest member");
    SetOptions::AddTo(command);
  }

  bool Run() const {
    Client client(Uri());
    const std::string old = client.Leader();
    if (old == target) return PrintDone(old + " leads already.");
    constexpr int32_t kSeconds = 60;  // Before a higher priority brings the lead back.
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
    config.members.clear();
    for (const std::string& survivor : survivors) config.members.push_back({survivor});
    bson::Builder command = config.ReconfigCommand();
    // While it replays a configuration from before it joined, the sponsor names no set.
    client::Uri own = Uri();
    own.hosts = {sponsor};
    own.direct = true;
    own.set_name.clear();
    Client direct(own);
    key.Run(direct, sponsor, command.Add("force", true).Finish());
    client.Leader();
    return PrintDone(config.Text() +
                     " Any acknowledged write that only the other members held is lost.");
  }

  // A survivor with an empty or an old disk may not know the login.
  std::pair<std::string, SetConfiguration> FirstToAnswer(Client& client) const {
    for (size_t i = 0;; ++i) {
      try {
        return {survivors[i], SetConfiguration::Read(client, survivors[i])};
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
  Add(member, "add", "Add a running member, and wait until it has joined",
      Change(Change::Verb::kAdd));
  Add(member, "set", "Change a member's priority, vote, visibility or tags",
      Change(Change::Verb::kSet));
  Add(member, "remove", "Remove a member", Change(Change::Verb::kRemove));
  Add<StepDown>(member, "step-down", "Hand leadership to another member");
  Add<Force>(member, "force", "After a majority is lost for good, make the survivors the set");
}

}  // namespace underway::cli
