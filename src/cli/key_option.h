// `--key-file`, for the commands that a member without a leader grants only to holders of the key.
#pragma once

#include <string>

#include "cli/options.h"
#include "client/client.h"

namespace underway::cli {

class KeyOption {
 public:
  void AddTo(CLI::App& command);
  // If a key was given, adds its proof to `command`, which `client` must send to `address` next.
  void Prove(client::Client& client, const std::string& address, bson::Builder& command) const;

 private:
  std::string file_;
};

}  // namespace underway::cli
