// `underway user create`, so that a locked set can be deployed with no other tool.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "cli/commands.h"
#include "cli/key_option.h"
#include "cli/options.h"
#include "client/client.h"

namespace underway::cli {
namespace {

struct CreateUser : SetOptions {
  void AddTo(CLI::App& command) {
    command.add_option("name", name, "It logs in on the database admin")->required();
    command.add_option("roles", roles, "Such as readWrite@shop; admin alone is every right")
        ->required();
    command.add_option("--new-password-file", new_password_file, "Holds the new user's password")
        ->required()
        ->check(CLI::ExistingPath);
    key.AddTo(command);
    SetOptions::AddTo(command);
  }

  bson::Document Request() const {
    bson::Builder command = client::Command("createUser", name);
    command.Add("pwd", ReadPassword(new_password_file)).OpenArray("roles");
    for (const std::string& role : roles) {
      const size_t at = role.find('@');
      command.PushOpen().Add("role", role.substr(0, at));
      command.Add("db", at == std::string::npos ? "admin" : role.substr(at + 1)).Close();
    }
    return command.Close().Finish();
  }

  bool Run() const {
    const client::Uri set = Uri();
    client::Client client(set);
    const std::string leader = client.Leader();
    try {
      key.Run(client, leader, Request());  // Once: a repeat would find the name taken.
    } catch (const Error& error) {
      if (error.code() != Code::kUnauthorized || !set.user.empty()) throw;
      Fail(error.code(), "the leader, {}, refused: {}. Only the first user needs no login", leader,
           error.what());
    }
    return PrintDone(fmt::format("Created the user {}.", name));
  }

  std::string name;
  std::vector<std::string> roles;
  std::string new_password_file;
  KeyOption key;
};

}  // namespace

void AddUser(CLI::App& app) {
  CLI::App& user = AddSubcommand(app, "user", "Create users, the first one included");
  Add<CreateUser>(user, "create", "Create a user; drivers have the commands that change one");
}

}  // namespace underway::cli
