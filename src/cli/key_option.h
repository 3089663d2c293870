// `--key-file`, for the commands that a member grants only to holders of the key.
#pragma once

#include <string>

#include "cli/options.h"
#include "client/client.h"

namespace underway::cli {

class KeyOption {
 public:
  void AddTo(CLI::App& command);
  // Runs an admin command on one member, with a proof of the key if one was given.
  bson::Document Run(client::Client& client, const std::string& address, bson::View command) const;

 private:
  std::string file_;
};

}  // namespace underway::cli
