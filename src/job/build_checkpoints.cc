// How a Builder saves its progress, and what a restart keeps of it.
#include <set>
#include <utility>

#include "job/build.h"

namespace underway::job {
namespace {

// What a round may take past its interval, to write its output.
constexpr runtime::Seconds kSaveTime{1.5};

}  // namespace

// Stores the checkpoint, in one step with `edit`, and returns it encoded.
std::string Builder::Record(const Edit& edit) {
  state_.tally = env_.progress.Read().tally;
  ++state_.serial;
  Checkpoint saved = state_.WithoutHeldRuns();
  saved.tally.scanned -= std::min(saved.tally.scanned, unwritten_.documents());
  std::string encoded = Encode(saved);
  store_.Run([&](store::Step& step) {
    if (edit) edit(step);
    step.PutJobRecord(work_.record, encoded);
  });
  return encoded;
}

void Builder::Save(const Edit& edit) {
  {
    // Held runs can be hundreds of megabytes, so they are paced like any others.
    const runtime::Task task(store_.scheduler(), runtime::Priority::kJob, env_.TaskOptions());
    if (state_.runs.WriteOut(files_)) pass_.reset();  // Its readers hold them too.
  }
  if (shared_) shared_->KeepOnly(state_.runs.runs);
  std::string encoded = Record(edit);
  saver_.Wait();  // So that the last checkpoint's file is among the unnamed.
  if (!edit) flushed_mark_ = mark_;
  std::vector<std::string> unnamed = state_.runs.Unnamed(files_);
  if (shared_) shared_->Spare(unnamed);
  // The round after a first barrier that began so late may also read the memtables.
  const bool first = std::exchange(unflushed_, false);
  if (std::exchange(needs_barrier_, first) || edit || state_.phase == Phase::kDrain) {
    return saver_.Start(std::move(unnamed));
  }
  saver_.Start(std::move(unnamed), [this, serial = state_.serial, encoded = std::move(encoded)] {
    FileCheckpoint(files_, serial, encoded);
  });
}

// A round does not add to work that has long been unsaved, as after a slow save or slow planning.
void Builder::SaveIfOverdue() {
  // Planning the first round leaves nothing to save: any restart plans again.
  if (!std::exchange(worked_, true) && saver_.saved()) env_.progress.Checkpointed();
  const auto overdue = [&] {
    const runtime::Seconds age(env_.progress.Read().checkpoint_age_seconds.value_or(0));
    // A build that has not flushed yet will probably end without, so it has no save to allow for.
    const runtime::Seconds round = env_.options.checkpoint_interval;
    return age > round + (unflushed_ ? std::max(round, kSaveTime) : kSaveTime);
  };
  if (overdue()) saver_.Wait();
  if (!overdue()) return;
  Save();
  saver_.Wait();
}

void RecoverRuns(store::Store& store) {
  const std::vector<std::string> all = store.files().List();
  std::set<std::string> strays(all.begin(), all.end());
  std::erase_if(strays, [](const std::string& name) { return !name.ends_with(".run"); });
  const std::shared_ptr<const store::Snapshot> snapshot = store.Current();
  const auto builds =
      store::KeyRange::Within(std::string(1, static_cast<char>(RecordKind::kBuild)));
  for (store::Cursor cursor = snapshot->ScanJobRecords(builds); cursor.Valid(); cursor.Next()) {
    const SegmentFiles files = FilesOf(store, cursor.key());
    const std::optional<Checkpoint> saved = LatestCheckpoint(*snapshot, files, cursor.key());
    if (!saved) continue;
    for (const uint64_t id : saved->runs.SegmentIds()) strays.erase(files.Name(id));
    if (saved == DecodeCheckpoint(std::string(cursor.value()))) continue;
    store.Run([&](store::Step& step) { step.PutJobRecord(cursor.key(), Encode(*saved)); });
  }
  if (strays.empty()) return;
  store.Barrier();
  for (const std::string& name : strays) store.files().Remove(name);
}

}  // namespace underway::job
