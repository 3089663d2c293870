#include "cli/statement_runs.h"

#include <algorithm>
#include <thread>

#include "bson/fields.h"

namespace underway::cli {

StatementRuns::StatementRuns(client::Client& client, std::string ns, uint64_t digest)
    : client_(client), ns_(std::move(ns)), digest_(digest) {
  const bson::Document listing = List();
  for (const bson::Element& job : ToArray(Field(listing, "jobs")))
    last_earlier_id_ = std::max(last_earlier_id_, ToInteger(Field(ToDocument(job), "id")));
  for (const bson::Element& request : ToArray(Field(listing, "openRequests")))
    earlier_requests_.emplace(request.value.bytes());
}

bson::Document StatementRuns::List() const {
  return client_.Run("admin", client::Command("listJobs", 1).Add("all", true).Finish());
}

std::optional<bson::Document> StatementRuns::Find() const {
  const auto may_be_own = [this](const bson::Element& request) {
    return ToString(Field(ToDocument(request), "ns")) == ns_ &&
           !earlier_requests_.contains(request.value.bytes());
  };
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(250))) {
    const bson::Document listing = List();
    for (const bson::Element& entry : ToArray(Field(listing, "jobs"))) {
      const bson::View job = ToDocument(entry);
      if (ToInteger(Field(job, "id")) <= last_earlier_id_ || ToString(Field(job, "ns")) != ns_)
        continue;
      const std::optional<int64_t> digest = bson::ExactInteger(job["digest"]);
      if (digest == static_cast<int64_t>(digest_)) return bson::Document(job);
      if (digest == 0) {  // A leader before 0.6.1 gives an atomic statement none.
        Fail(Code::kIllegalOperation,
             "the reply was lost, and job {} may be this statement. Check its documents before you "
             "run it again",
             ToInteger(Field(job, "id")));
      }
    }
    if (std::ranges::none_of(ToArray(Field(listing, "openRequests")), may_be_own))
      return std::nullopt;
  }
}

}  // namespace underway::cli
