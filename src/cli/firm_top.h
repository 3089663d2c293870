// `underway firm top`: the firms that have lately cost a set most.
#pragma once

#include "cli/options.h"

namespace underway::cli {

struct FirmTop : SetOptions {
  void AddTo(CLI::App& command);
  bool Run() const;

  size_t limit = 20;
  std::string order = "time";
  double seconds = 0;
};

}  // namespace underway::cli
