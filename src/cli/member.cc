// `underway member add|remove|step-down|force`.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>

#include "bson/fields.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "client/client.h"

namespace underway::cli {
namespace {

using client::Client;
using client::Command;
using Hosts = std::vector<std::string>;

// Has the member at `address` change its configuration's hosts by `edit`. Returns the new ones.
Hosts Reconfigure(Client& client, const std::string& address, bool force,
                  const std::function<void(Hosts&)>& edit) {
  const bson::Document reply =
      client.RunOn(address, "admin", Command("replSetGetConfig", 1).Finish());
  const bson::View old = bson::ToDocument(bson::Field(reply, "config"));
  Hosts hosts;
  for (const bson::Element& member : bson::ToArray(bson::Field(old, "members"))) {
    hosts.emplace_back(bson::ToString(bson::Field(bson::ToDocument(member), "host")));
  }
  edit(hosts);

  bson::Builder command;
  command.Open("replSetReconfig").Add("_id", old["_id"]);
  command.Add("version", bson::ToInteger(bson::Field(old, "version")) + 1).OpenArray("members");
  for (size_t i = 0; i < hosts.size(); ++i) {
    command.PushOpen().Add("_id", static_cast<int32_t>(i)).Add("host", hosts[i]).Close();
  }
  client.RunOn(address, "admin", command.Close().Close().Add("force", force).Finish());
  return hosts;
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
    Hosts members;
    bool asked = false;  // After that, finding the change made means that it worked.
    const auto edit = [&](Hosts& hosts) {
      const bool listed = std::erase(hosts, address_) > 0;
      if (adds_) hosts.push_back(address_);
      if (!adds_ && !listed && !asked) {
        Fail(Code::kNodeNotFound, "{} is not a member. {}", address_, MembersText(hosts));
      }
      asked = true;
    };
    client.Retry([&] { members = Reconfigure(client, client.Leader(), false, edit); });
    return PrintDone(MembersText(members));
  }

 private:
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
    Reconfigure(client, survivors[0], true, [&](Hosts& hosts) { hosts = survivors; });
    client.Leader();
    return PrintDone(MembersText(survivors) +
                     " Any acknowledged write that only the other members held is lost.");
  }

  Hosts survivors;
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
