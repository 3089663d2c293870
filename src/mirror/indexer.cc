#include "mirror/indexer.h"

#include <algorithm>

#include "mirror/schema.h"

namespace underway::mirror {
namespace {

// A duplicate among documents of different moments goes once the mirror has caught up.
constexpr int kMostFailures = 8;
constexpr auto kFirstPause = std::chrono::milliseconds(50);

}  // namespace

Indexer::Indexer(Set source, Set target, Control control, Copier& copier)
    : source_(std::move(source)),
      target_(std::move(target)),
      control_(std::move(control)),
      copier_(copier) {}

void Indexer::Poll() {
  if (running() && outcome_.wait_for(Clock::duration()) == std::future_status::ready) Collect();
  if (running() || Clock::now() < resume_at_) return;
  jobs_.clear();
  overtaken_ = false;
  for (auto& [uuid, collection] : copier_.collections()) {
    if (collection.indexes != IndexState::kStale || !collection.pair.uncopied.empty()) continue;
    collection.indexes = IndexState::kMatching;
    jobs_[uuid] = {collection.pair.ns,
                   {.enforce = enforce_,
                    .hold_expiry = !target_.is_underway,
                    .only_add = !control_.scope.where.empty(),
                    .shared = collection.pair.shared}};
  }
  if (jobs_.empty()) return;
  std::packaged_task<std::optional<Error>(std::stop_token)> task(
      [this](const std::stop_token& stop) { return Run(stop); });
  outcome_ = task.get_future();
  thread_ = std::jthread(std::move(task));
}

// A failure does not count if a collection has changed meanwhile.
void Indexer::Collect() {
  const std::optional<Error> error = outcome_.get();
  for (auto& [uuid, collection] : copier_.collections()) {
    overtaken_ |= collection.indexes == IndexState::kStale && collection.pair.uncopied.empty();
    if (collection.indexes != IndexState::kMatching) continue;
    collection.indexes = error ? IndexState::kStale : IndexState::kMatched;
    if (error) continue;
    collection.pair.indexed = true;
    collection.pair.held_expiry = jobs_.at(uuid).held_expiry;
  }
  if (!error) failures_ = 0;
  if (!error || overtaken_ || client::MayRetry(*error)) return;
  if (++failures_ == kMostFailures) throw Halt("{}", error->what());
  resume_at_ = Clock::now() + kFirstPause * (1 << (failures_ - 1));
}

std::optional<Error> Indexer::Run(const std::stop_token& stop) {
  Link source(source_, stop), target(target_, stop);
  Authorize(target, control_);
  for (auto& [uuid, job] : jobs_) {
    try {
      job.held_expiry = MatchIndexes(source, target, Namespace::Parse(job.ns), job.rules);
    } catch (const Error& error) {
      return Error(error.code(),
                   fmt::format("cannot copy the indexes of {}: {}", job.ns, error.what()));
    }
  }
  return std::nullopt;
}

void Indexer::Invalidate(bool enforce) {
  enforce_ = enforce;
  for (auto& [uuid, collection] : copier_.collections()) collection.indexes = IndexState::kStale;
}

void Indexer::NoteMove(const std::string& ns) {
  overtaken_ = true;
  for (auto& [uuid, collection] : copier_.collections()) {
    if (collection.pair.ns == ns) collection.indexes = IndexState::kStale;
  }
}

bool Indexer::settled() const {
  return !running() && std::ranges::all_of(copier_.collections(), [](const auto& each) {
    return each.second.indexes == IndexState::kMatched;
  });
}

}  // namespace underway::mirror
