// What `underway mirror` and `underway firm` share.
#pragma once

#include <string>
#include <vector>

#include "cli/terminal.h"
#include "mirror/run.h"

namespace CLI {
class App;
}

namespace underway::cli {

// --db, --key and --leave.
struct ScopeFlags {
  void AddTo(CLI::App& command);
  // Throws CLI::ValidationError. `where` is empty for every document.
  mirror::Scope Scope(bson::Document where) const;

  std::string database;
  std::vector<std::string> keys;
  mirror::Leaves leaves;
};

mirror::Display ShowMirrorOn(ProgressDisplay& display);
std::string ObstaclesText(const std::vector<mirror::Obstacle>& obstacles);

}  // namespace underway::cli
