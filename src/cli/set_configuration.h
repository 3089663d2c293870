// A set's configuration, as `underway member` reads, edits and sends it.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "bson/builder.h"
#include "client/client.h"

namespace CLI {
class App;
}

namespace underway::cli {

struct ConfiguredMember {
  // Its host, and any setting that is not the default.
  std::string Text() const;
  bool operator==(const ConfiguredMember&) const = default;

  std::string host;
  double priority = 1;
  bool votes = true;
  bool hidden = false;
  std::map<std::string, std::string> tags;
};

struct SetConfiguration {
  static SetConfiguration Read(client::Client& client, const std::string& address);

  std::optional<ConfiguredMember> Find(const std::string& host) const;
  // Replaces, adds, or with nothing removes that member.
  void Put(const std::string& host, const std::optional<ConfiguredMember>& member);
  bson::Builder ReconfigCommand() const;
  std::string Text() const;

  std::string name;
  int64_t version = 0;  // As it was read.
  std::vector<ConfiguredMember> members;
};

// `--priority`, `--votes`, `--hidden` and `--tag`.
class PlacementOptions {
 public:
  void AddTo(CLI::App& command);
  bool empty() const { return !priority_ && !votes_ && !hidden_ && tags_.empty(); }
  ConfiguredMember AppliedTo(ConfiguredMember member) const;

 private:
  std::optional<double> priority_;
  std::optional<int> votes_;
  std::optional<bool> hidden_;
  std::vector<std::string> tags_;
};

}  // namespace underway::cli
