#include "cli/statement_runs.h"

#include <algorithm>
#include <thread>

#include "bson/fields.h"

namespace underway::cli {
namespace {

constexpr std::string_view kForgotten = "the list of jobs may have forgotten this statement";

}  // namespace

StatementRuns::StatementRuns(client::Client& client, std::string ns, uint64_t digest)
    : client_(client), ns_(std::move(ns)), digest_(digest) {
  const bson::Document listing = List(client_.Leader());
  for (const bson::Element& job : ToArray(Field(listing, "jobs")))
    last_earlier_id_ = std::max(last_earlier_id_, ToInteger(Field(ToDocument(job), "id")));
  for (const bson::Element& request : ToArray(Field(listing, "openRequests")))
    earlier_requests_.emplace(request.value.bytes());
}

bson::Document StatementRuns::List(const std::string& member) const {
  return client_.RunOn(member, "admin", client::Command("listJobs", 1).Add("all", true).Finish());
}

// Any member lists its jobs, but one that has lost the lead may lack a run that still commits.
void StatementRuns::RequireLead(const std::string& member) const {
  const client::Namespace ns = client::Namespace::Parse(ns_);
  bson::Builder find = client::Command("find", ns.collection);
  find.Open("filter").Open("_id").OpenArray("$in").Close().Close().Close();
  if (client::Cursor(client_, ns.database, find.Finish()).address() != member) {
    Fail(Code::kPrimarySteppedDown, "{} no longer leads", member);
  }
}

std::optional<bson::Document> StatementRuns::FindIn(bson::View listing) const {
  std::string doubt;
  if (bson::ExactInteger(listing["jobsForgottenBefore"]) > last_earlier_id_) doubt = kForgotten;
  for (const bson::Element& entry : ToArray(Field(listing, "jobs"))) {
    const bson::View job = ToDocument(entry);
    const int64_t id = ToInteger(Field(job, "id"));
    if (id <= last_earlier_id_) continue;
    if (IsTruthy(job["earlierJobsForgotten"])) doubt = kForgotten;
    const std::string_view kind = ToString(Field(job, "kind"));
    if (ToString(Field(job, "ns")) != ns_ || (kind != "update" && kind != "delete")) continue;
    // A record that an earlier release stored may have no digest.
    const int64_t digest = bson::ExactInteger(job["digest"]).value_or(0);
    if (digest == static_cast<int64_t>(digest_)) return bson::Document(job);
    if (digest == 0) doubt = fmt::format("job {} may be this statement", id);
  }
  if (doubt.empty()) return std::nullopt;
  Fail(Code::kIllegalOperation,
       "the reply was lost, and {}. Check its documents before you run it again", doubt);
}

std::optional<bson::Document> StatementRuns::Find() const {
  const auto may_be_own = [this](const bson::Element& request) {
    return ToString(Field(ToDocument(request), "ns")) == ns_ &&
           !earlier_requests_.contains(request.value.bytes());
  };
  const std::string leader = client_.Leader();
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(250))) {
    const bson::Document before = List(leader);
    RequireLead(leader);
    if (std::optional<bson::Document> run = FindIn(List(leader))) return run;
    if (std::ranges::none_of(ToArray(Field(before, "openRequests")), may_be_own))
      return std::nullopt;
  }
}

}  // namespace underway::cli
