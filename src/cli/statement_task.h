// An update or a delete of many documents as a task, for one set or a fleet. See tasks.h.
//
// Invariant: the statement bears repeating, since a failover or a second run sends it again.
#pragma once

#include "cli/tasks.h"

namespace underway::cli {

class DeleteTask {
 public:
  static constexpr unsigned kRisks = kMissingField;

  void AddTo(CLI::App& command);
  bson::Document Run(client::Client& client, const TaskObserver& observer, bool wait) const;
  fleet::Intent Intent() const;
  static bool MayNeedConsent() { return false; }
  void Check() const;

 protected:
  std::string ns_;
  std::string filter_;
  std::optional<std::string> update_;
  int64_t docs_per_second_ = 0;
};

class UpdateTask : public DeleteTask {
 public:
  void AddTo(CLI::App& command);
};

}  // namespace underway::cli
