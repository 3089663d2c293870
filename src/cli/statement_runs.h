// Learns from the list of jobs whether a statement ran, after its reply was lost.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "client/client.h"

namespace underway::cli {

class StatementRuns {
 public:
  // Before the statement is first sent.
  StatementRuns(client::Client& client, std::string ns, uint64_t digest);

  // The entry of a run that has begun since. Without one, no request that was sent will ever run.
  // It waits while one that may be this statement's is still looking for its matches. It throws
  // if the list cannot tell.
  std::optional<bson::Document> Find() const;

 private:
  bson::Document List(const std::string& member) const;
  void RequireLead(const std::string& member) const;
  std::optional<bson::Document> FindIn(bson::View listing) const;

  client::Client& client_;
  const std::string ns_;
  const uint64_t digest_;
  int64_t last_earlier_id_ = 0;
  std::set<std::string, std::less<>> earlier_requests_;
};

}  // namespace underway::cli
