#include "job/open_builds.h"

namespace underway::job {

void OpenBuilds::Observe(Term term, const catalog::Catalog& catalog) {
  const std::lock_guard lock(mutex_);
  if (term != term_) builds_.clear();
  term_ = term;
  if (term == 0) return;
  std::erase_if(builds_,
                [&](const auto& build) { return catalog.FindJob(build.first) == nullptr; });
  for (const auto& [id, job] : catalog.jobs) {
    if (job.running()) builds_.try_emplace(id, false);
  }
}

void OpenBuilds::Mark(catalog::JobId build, bool unanswered) {
  const std::lock_guard lock(mutex_);
  if (const auto found = builds_.find(build); found != builds_.end()) found->second = unanswered;
}

bool OpenBuilds::RanIn(Term term, catalog::JobId build) const {
  const std::lock_guard lock(mutex_);
  return term == term_ && builds_.contains(build);
}

bool OpenBuilds::IsUnansweredReplacement(catalog::JobId build) const {
  const std::lock_guard lock(mutex_);
  const auto found = builds_.find(build);
  return found != builds_.end() && found->second;
}

}  // namespace underway::job
