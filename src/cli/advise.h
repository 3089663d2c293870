// `underway index advise`: the indexes that a set or a fleet lacks, and those that it does not use.
#pragma once

#include <string>

#include "cli/options.h"

namespace underway::cli {

struct AdviceOptions {
  void AddTo(CLI::App& command);
  // Sums over the sets. An index is unused only if it is so in all of them.
  bool Run(const std::vector<client::Uri>& sets, const CommonOptions& options) const;

  std::string scope;
  size_t limit = 10;
};

// `Where` is SetOptions or FleetOptions.
template <class Where>
struct Advise : Where {
  void AddTo(CLI::App& command) {
    advice.AddTo(command);
    Where::AddTo(command);
  }
  bool Run() const { return advice.Run(this->Sets(), *this); }

  AdviceOptions advice;
};

}  // namespace underway::cli
