#include "mirror/indexer.h"

#include <algorithm>

#include "mirror/schema.h"

namespace underway::mirror {
namespace {

// A duplicate among documents of different moments goes once the mirror has caught up.
constexpr int kMostFailures = 8;
constexpr auto kFirstPause = std::chrono::milliseconds(50);

}  // namespace

Indexer::Indexer(Set source, Witness& target, Control control, Copier& copier)
    : source_(std::move(source)), target_(target), control_(std::move(control)), copier_(copier) {}

IndexRules Indexer::RulesOf(const Pair& pair) const {
  return {.enforce = enforce_,
          .hold_expiry = !target_.set().is_underway && !control_.returns,
          .only_add = !control_.scope.where.empty(),
          .shared = pair.shared,
          .expirable = pair.found ? bson::Document() : control_.scope.WhereIn(pair.ns)};
}

void Indexer::Poll() {
  if (running() && outcome_.wait_for(Clock::duration()) == std::future_status::ready) Collect();
  DropStale();
  if (running()) return;
  jobs_.clear();
  for (auto& [uuid, collection] : copier_.collections()) {
    if (collection.indexes != IndexState::kStale || !collection.pair.uncopied.empty() ||
        Clock::now() < collection.index_at) {
      continue;
    }
    collection.indexes = IndexState::kMatching;
    jobs_[uuid] = {collection.pair.ns, collection.pair.target_uuid, RulesOf(collection.pair)};
  }
  if (jobs_.empty()) return;
  std::packaged_task<void(std::stop_token)> task(
      [this](const std::stop_token& stop) { Run(stop); });
  outcome_ = task.get_future();
  thread_ = std::jthread(std::move(task));
}

// An index that the source has dropped may refuse a document, which cannot wait for others' builds.
void Indexer::DropStale() {
  for (auto& [uuid, collection] : copier_.collections()) {
    if (collection.indexes == IndexState::kMatched || !collection.failure ||
        collection.failure->error.code() == Code::kCollectionUUIDMismatch) {
      continue;
    }
    Link source(source_), target(target_.set());
    Authorize(target, control_);
    collection.indexes = IndexState::kStale;
    if (!DropStaleIndexes(source, target, Namespace::Parse(collection.pair.ns),
                          collection.pair.target_uuid, RulesOf(collection.pair))) {
      collection.failure->rounds = 0;
    }
  }
}

// A failure does not count if its collection has changed meanwhile.
void Indexer::Collect() {
  outcome_.get();
  for (auto& [uuid, collection] : copier_.collections()) {
    if (collection.indexes != IndexState::kMatching) continue;
    const Job& job = jobs_.at(uuid);
    collection.indexes = job.error ? IndexState::kStale : IndexState::kMatched;
    if (!job.error) {
      collection.index_failures = 0;
      collection.pair.indexed = true;
    } else if (!client::MayRetry(*job.error)) {
      if (++collection.index_failures == kMostFailures) {
        throw Halt("cannot copy the indexes of {}: {}", job.ns, job.error->what());
      }
      collection.index_at = Clock::now() + kFirstPause * (1 << (collection.index_failures - 1));
    }
  }
}

void Indexer::Run(const std::stop_token& stop) {
  Link source(source_, stop), target(target_.set(), stop);
  Authorize(target, control_);
  std::optional<Error> outage;  // It would keep each of the rest waiting too.
  for (auto& [uuid, job] : jobs_) {
    job.error = outage;
    if (outage) continue;
    try {
      const int64_t mark = target_.Mark();
      const auto save = [&, &copy = job.uuid](const Indexes& held) {
        SaveOwnRecord(target, control_, HeldExpiry{copy, held}, copy);
      };
      MatchIndexes(source, target, Namespace::Parse(job.ns), job.uuid, job.rules, save);
      target_.Confirm(mark);
    } catch (const Error& error) {
      job.error = error;
      if (client::MayRetry(error)) outage = error;
    }
  }
}

void Indexer::Invalidate(bool enforce) {
  enforce_ = enforce;
  for (auto& [uuid, collection] : copier_.collections()) collection.indexes = IndexState::kStale;
}

void Indexer::NoteMove(const std::string& ns) {
  for (auto& [uuid, collection] : copier_.collections()) {
    if (collection.pair.ns == ns) collection.indexes = IndexState::kStale;
  }
}

bool Indexer::lasting_settled() const {
  return std::ranges::all_of(copier_.collections(), [&](const auto& each) {
    return each.second.indexes == IndexState::kMatched || copier_.IsFleeting(each.second);
  });
}

bool Indexer::settled() const {
  return !running() && std::ranges::all_of(copier_.collections(), [](const auto& each) {
    return each.second.indexes == IndexState::kMatched;
  });
}

}  // namespace underway::mirror
