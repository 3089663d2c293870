#include "cli/key_option.h"

#include <CLI/CLI.hpp>

#include "bson/fields.h"
#include "member/key.h"

namespace underway::cli {

void KeyOption::AddTo(CLI::App& command) {
  command
      .add_option(
          "--key-file", file_,
          "The members' key, which a set with --auth asks for if it has no leader or no user")
      ->check(CLI::ExistingPath);
}

bson::Document KeyOption::Run(client::Client& client, const std::string& address,
                              bson::View command) const {
  if (file_.empty()) return client.RunOn(address, "admin", command);
  const std::string key = member::ReadKey(file_);
  const bson::Document hello = client.RunOn(address, "admin", client::Command("hello", 1).Finish());
  const bson::View version = bson::ToDocument(bson::Field(hello, "topologyVersion"));
  const auto connection = static_cast<int32_t>(bson::ToInteger(bson::Field(hello, "connectionId")));
  bson::Builder proven;
  proven.AddAll(command).Add(
      "keyProof", member::KeyProof(key, bson::Field(version, "processId").value, connection));
  return client.RunOn(address, "admin", proven.Finish());
}

}  // namespace underway::cli
