// `underway index verify`. Every member checks the snapshot at one pinned log position.
//
// A collection passes only if every member ran the check, found nothing, and agrees with the
// leader on the documents and on each index's size. A check that could not run does not pass.
#pragma once

#include "cli/options.h"
#include "cli/terminal.h"

namespace underway::cli {

struct Verification {
  bson::Document ToDocument() const;

  bool passed = false;
  bson::Document checks;  // An array.
  std::vector<Row> rows;  // With a heading.
};

struct VerifyOptions {
  void AddTo(CLI::App& command);
  Verification Check(client::Client& client, ProgressDisplay& display) const;

  std::string scope;
  int64_t docs_per_second = 0;
};

struct Verify : SetOptions {
  void AddTo(CLI::App& command) {
    options.AddTo(command);
    SetOptions::AddTo(command);
  }
  bool Run() const;

  VerifyOptions options;
};

}  // namespace underway::cli
