// `underway index advise`: the indexes that a set lacks, and those that it does not use.
#pragma once

#include <string>

#include "cli/options.h"

namespace underway::cli {

struct Advise : SetOptions {
  void AddTo(CLI::App& command);
  bool Run() const;

  std::string scope;
  size_t limit = 10;
};

}  // namespace underway::cli
