#include "job/build.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/logging.h"
#include "job/drain.h"
#include "job/sample.h"
#include "job/warm_up.h"
#include "store/finished_indexes.h"

namespace underway::job {
namespace {

// What a round may take past its interval, to write its output.
constexpr runtime::Seconds kSaveTime{1.5};

}  // namespace

Builder::Builder(const Environment& env, const Work& work, SwitchTurn turn)
    : env_(env),
      store_(env.store),
      work_(work),
      turn_(std::move(turn)),
      files_(FilesOf(store_, work.record, /*compress=*/migrating())),
      saver_(env) {
  if (!Resume()) Begin();
  Start();
}

void Builder::Start() {
  unflushed_ = MayHoldRuns();
  // Once this ends, the scan may read table files alone.
  if (state_.phase != Phase::kDrain && !unflushed_) saver_.Start();
  flushed_mark_ = mark_;
  outpaced_at_ = state_.tally.documents + state_.tally.documents / 4;
  env_.progress.Rewind(state_.phase, state_.tally);
}

bool Builder::Advance() {
  Bind();
  try {
    NextRound();
  } catch (const DamagedSegment& damage) {
    Redo(damage);
  } catch (const WrongColumns& wrong) {
    LogError("job {} scans again, and reads whole documents: {}", work_.job, wrong.what());
    DistrustColumns();
  } catch (const Error& error) {
    // Past the scan, what the store finds damaged is the job's own side buffer or copy.
    if (error.code() == Code::kDataCorruptionDetected && state_.scan_left.empty()) {
      Abandon();
    }
    throw;
  }
  return !complete_;
}

void Builder::Close() {
  if (HeldBytes(state_.runs.runs) > 0) Save();
  saver_.Wait();
  if (!complete_) return;
  if (warming_.valid()) warming_.get();
  if (migrating()) DropComparison();
  for (const std::string& name : files_.List()) store_.files().Remove(name);
}

bool Builder::Resume() {
  const std::shared_ptr<const store::Snapshot> snapshot = store_.Current();
  const std::vector<store::Target> unfinished =
      Unfinished(FindCollection(*snapshot, work_.collection));
  if (unfinished.empty()) return false;
  std::optional<Checkpoint> saved = DecodeCheckpoint(snapshot->JobRecord(work_.record));
  if (!saved || !std::ranges::all_of(unfinished, [&](const store::Target& target) {
        return std::ranges::count(saved->targets, target.prefix) == 1;
      })) {
    LogWarning("job {} has no checkpoint that this release can read, and starts again", work_.job);
    Abandon();
    return false;
  }
  if (saved->phase == Phase::kScan && std::ranges::any_of(unfinished, [&](const auto& target) {
        return snapshot->Scan(target.prefix).Valid();
      })) {
    LogInfo("job {} starts again, since a crash took back what its tables rest on", work_.job);
    Abandon();
    return false;
  }
  state_ = std::move(*saved);
  state_.job = work_.job;
  mark_ = unfinished.front().skip_from;
  LogInfo("job {} resumes at {:.1f}%", work_.job, state_.tally.Percent());
  return true;
}

void Builder::Begin() {
  env_.progress.Rewind(Phase::kQueued, {});
  const std::shared_ptr<const store::Snapshot> snapshot = store_.Current();
  const store::CollectionView& found = FindCollection(*snapshot, work_.collection);
  // A copy's documents decide for all of its targets what is skipped.
  if (!migrating() || !found.layout().next) mark_ = stages_.First(env_, found, migrating());
  store_.Run([&](store::Step& step) {
    const store::CollectionView& collection = FindCollection(step.before(), work_.collection);
    const catalog::Collection& definition = collection.definition();
    if (migrating()) {
      if (definition.migration != work_.job) Fail(Code::kIndexBuildAborted, "the job has ended");
      if (!collection.layout().next) step.BeginCopy(definition.id, definition.format);
    } else {
      for (const catalog::Index& index : definition.indexes) {
        if (index.job != work_.job || collection.CompleteIndex(index.id) != nullptr) continue;
        step.BeginIndex(definition.id, index.id);
      }
    }
    BeginPass(step);
    if (migrating()) FillIfSmall(step);
  });
  LogInfo("job {} begins, over {} documents", work_.job, state_.tally.documents);
}

// Of every target that is buffering. A migration may have none, if the indexes of its last pass
// were dropped.
void Builder::BeginPass(store::Step& step) {
  const store::CollectionView& collection = FindCollection(step.before(), work_.collection);
  if (migrating()) step.ExtendCopy(work_.collection);
  state_ = {.job = work_.job, .tally = env_.progress.Read().tally, .serial = state_.serial};
  state_.tally.documents = collection.count();
  for (const store::Target& target :
       UnfinishedTargets(collection.definition(), step.layout(work_.collection), work_)) {
    state_.merge_left.Add(SlotRange(state_.targets.size()));
    state_.targets.push_back(target.prefix);
  }
  if (state_.targets.empty()) {
    if (!migrating()) Fail(Code::kIndexBuildAborted, "the job has ended");
    state_.phase = Phase::kDrain;
    return;
  }
  state_.scan_left = RangeSet(AllKeys());
  state_.drain_left = state_.merge_left;
  SetMark(step);
  step.PutJobRecord(work_.record, Encode(state_));
}

// Apply does the same for a small collection's index, so no job meets one.
void Builder::FillIfSmall(store::Step& step) {
  const catalog::Collection& definition =
      FindCollection(step.before(), work_.collection).definition();
  const store::Layout& layout = step.layout(work_.collection);
  if (mark_ || state_.targets.empty() || env_.throttle.rate() != 0 ||
      !step.Fill(definition, *layout.next, UnfinishedTargets(definition, layout, work_))) {
    return;
  }
  ForEachTarget(step, &store::Step::BeginDrain);
  state_.phase = Phase::kDrain;
  state_.scan_left = state_.merge_left = state_.drain_left = {};
  state_.tally.scanned = state_.tally.documents;
  step.PutJobRecord(work_.record, Encode(state_));
}

std::vector<store::Target> Builder::Unfinished(const store::CollectionView& collection) const {
  return UnfinishedTargets(collection.definition(), collection.layout(), work_);
}

void Builder::Abandon() {
  const std::shared_ptr<const store::Snapshot> snapshot = store_.Current();
  const store::CollectionView& collection = FindCollection(*snapshot, work_.collection);
  Work discard{Work::Kind::kDiscard, work_.record, work_.collection};
  for (const store::Target& target :
       migrating() ? collection.layout().next->targets : Unfinished(collection)) {
    discard.discarded.push_back(target.prefix);
  }
  if (migrating()) DropComparison();
  Discard(store_, discard);
}

// Finds each target as it now is, and gives up the work of those that were dropped.
void Builder::Bind() {
  const std::shared_ptr<const store::Snapshot> snapshot = store_.Current();
  const store::CollectionView& collection = FindCollection(*snapshot, work_.collection);
  const std::vector<store::Target> earlier =
      std::exchange(targets_, std::vector<store::Target>(state_.targets.size()));
  source_ = {.snapshot = [this] { return pinned_ ? pinned_ : store_.Current(); },
             .flushed = [this] { return !pinned_ && saver_.saved(); },
             .collection = work_.collection};
  source_.targets.functions.resize(state_.targets.size());
  if (migrating()) source_.targets.new_copy = collection.layout().next;
  for (size_t slot = 0; slot < state_.targets.size(); ++slot) {
    if (const store::BoundTarget* bound = collection.FindTarget(state_.targets[slot])) {
      targets_[slot] = bound->target;
      source_.targets.functions[slot] = bound->function;
    } else if (earlier.empty() || earlier[slot].prefix) {
      needs_barrier_ = true;
      pass_.reset();
      state_.merge_left.Remove(SlotRange(slot));
      state_.drain_left.Remove(SlotRange(slot));
    }
  }
  if (!state_.targets.empty() && Unfinished(collection).empty()) {
    Fail(Code::kIndexBuildAborted, "the job's indexes were dropped");
  }
  if (!state_.whole_documents) source_.paths = source_.targets.Paths();
  if (!state_.scan_left.empty() && !scan_cuts_) {
    RangeSet left = state_.scan_left;
    scan_cuts_ = PlanScan(env_, collection, left);
    if (!mark_) state_.scan_left = std::move(left);
    needs_barrier_ = true;
  }
}

void Builder::NextRound() {
  if (state_.phase == Phase::kDrain) return state_.drain_left.empty() ? Conclude() : Drain();
  const bool scanning = !state_.scan_left.empty();
  if (!scanning && state_.phase == Phase::kScan) return Freeze();
  FanIn fan_in = FanInOf(env_.options);
  if (!scanning && state_.tally.entries != 0) {
    // The merge trims its runs, and that is no reason to rewrite them.
    fan_in.small_runs = fan_in.runs;
  } else if (env_.throttle.rate() == 0) {  // Under a limit, the pace says nothing of the disk.
    fan_in.runs = std::min(fan_in.runs, speed_.most_runs().value_or(fan_in.runs));
  }
  if (state_.runs.NeedsConsolidation(fan_in, scanning)) return Consolidate();
  scanning ? Scan() : Merge();
}

bool Builder::MayHoldRuns() const {
  return !migrating() && state_.phase == Phase::kScan && state_.tally.scanned == 0 &&
         env_.throttle.rate() == 0 &&
         FirstRoundShare(env_, FindCollection(*store_.Current(), work_.collection), false) >= 1;
}

void Builder::Scan() {
  if (state_.phase == Phase::kScan) env_.progress.SetPhase(Phase::kScan);
  SaveIfOverdue();
  PinIfOutpaced();
  const RangeSet reach = ScanReach();
  RangeSet left = reach;
  source_.hold = MayHoldRuns();
  ScanRound(env_, source_, files_, *scan_cuts_, speed_, buffers_, left, state_.runs);
  state_.scan_left.Remove(reach);
  state_.scan_left.Add(left);
  if (state_.scan_left.empty()) pinned_.reset();
  if (mark_) return RaiseMark(env_.progress.Read().tally.scanned - state_.tally.scanned);
  if (state_.scan_left.empty() && state_.phase == Phase::kScan) return Freeze();
  Save();
  // An ingest outlives a crash, so the snapshots that its entries came from must too.
  if (state_.phase == Phase::kMerge) saver_.Wait();
}

bool Builder::Outpaced() const { return env_.progress.Read().tally.scanned > outpaced_at_; }

// Not while there is a mark: the snapshot would lack later changes past it, as the buffer does.
void Builder::PinIfOutpaced() {
  if (pinned_ || mark_ || !Outpaced()) return;
  pinned_ = store_.Current();
  needs_barrier_ = true;
  LogInfo("job {} is outpaced by inserts, and scans the rest at one snapshot", work_.job);
}

RangeSet Builder::ScanReach() {
  if (flushed_mark_ && !state_.scan_left.Overlaps({"", *flushed_mark_})) {
    saver_.Wait();
    flushed_mark_ = mark_;
  }
  RangeSet reach = state_.scan_left;
  if (flushed_mark_) reach.Remove({*flushed_mark_, AllKeys().end});
  return reach;
}

// Saves the round, with a higher mark if the scan is near this one.
void Builder::RaiseMark(uint64_t round_documents) {
  const std::shared_ptr<const store::Snapshot> snapshot = store_.Current();
  const store::CollectionView& collection = FindCollection(*snapshot, work_.collection);
  // What was inserted past the mark is the scan's to read.
  env_.progress.Set(&Tally::documents,
                    std::max<uint64_t>(state_.tally.documents, collection.count()));
  Mark next = Outpaced() ? Mark()
                         : stages_.Next(collection, *mark_, state_.scan_left,
                                        env_.progress.Read().tally, round_documents);
  if (next == mark_) return Save();
  Mark earlier = std::exchange(mark_, std::move(next));
  Save([&](store::Step& step) { SetMark(step); });
  flushed_mark_ = std::move(earlier);
  if (!mark_) scan_cuts_.reset();  // Now the scan has a last key.
}

void Builder::SetMark(store::Step& step) const {
  ForEachTarget(step, [&](store::Step& s, store::Prefix target) { s.SkipFrom(target, mark_); });
}

void Builder::Freeze() {
  state_.phase = Phase::kMerge;
  env_.progress.Set(&Tally::documents, env_.progress.Read().tally.scanned);
  const Edit freeze = [&](store::Step& step) {
    ForEachTarget(step, &store::Step::Freeze);
    if (!step.has_leftovers()) exact_at_ = step.before().position();
  };
  if (HeldBytes(state_.runs.runs) == 0) return Save(freeze);
  Record(freeze);
  if (!unflushed_) saver_.FollowWithBarrier();
}

void Builder::Consolidate() {
  if (state_.tally.rewrite_scale == 0) {
    env_.progress.Set(&Tally::rewrite_scale, state_.tally.documents * targets_.size() + 1);
  }
  if (!pass_) pass_.emplace(env_, files_, speed_, buffers_, state_.runs.consolidation->inputs);
  SaveIfOverdue();
  pass_->Consolidate(state_.runs);
  if (!state_.runs.consolidation) pass_.reset();
  Save();
}

void Builder::Merge() {
  env_.progress.SetPhase(Phase::kMerge);
  if (env_.progress.Read().tally.entries == 0) {
    env_.progress.Set(&Tally::entries, EntryCount(state_.runs.runs));
  }
  if (!pass_) pass_.emplace(env_, files_, speed_, buffers_, state_.runs.runs);
  SaveIfOverdue();
  pass_->Merge(targets_, state_.merge_left, state_.runs,
               unflushed_ ? store::Store::Flush::kSkip : store::Store::Flush::kFirst);
  // Under a limit, scanning held runs again would take longer than a crash may cost.
  if (!state_.merge_left.empty()) return env_.throttle.rate() == 0 ? SaveAsItIs() : Save();

  state_.phase = Phase::kDrain;
  state_.runs = {};
  pass_.reset();
  env_.progress.Set(&Tally::merged, env_.progress.Read().tally.entries);
  // No barrier yet: most drains end within a round, and the one at the end serves both.
  Record([&](store::Step& step) { ForEachTarget(step, &store::Step::BeginDrain); });
}

void Builder::Drain() {
  env_.progress.SetPhase(Phase::kDrain);
  if (env_.progress.Read().tally.side_records == 0) {
    const std::shared_ptr<const store::Snapshot> snapshot = store_.Current();
    uint64_t records = 0;
    for (const store::Target& target : targets_) {
      if (target.side) records += CountSideRecords(*snapshot, target.side);
    }
    env_.progress.Set(&Tally::side_records, records);
  }
  SaveIfOverdue();
  DrainRound(env_, targets_, state_.drain_left);
  state_.drain_left.empty() ? Conclude() : Save();
}

// Everything is drained.
void Builder::Conclude() {
  if (!migrating()) return Finish();
  if (!FindCollection(*store_.Current(), work_.collection).layout().MissingIndexes().empty()) {
    return NextPass();
  }
  if (!comparison_) {
    if (!state_.targets.empty()) Record({});  // So that it does not drain again.
    env_.progress.SetPhase(Phase::kVerify);
    comparison_.emplace(env_, work_.collection);
  }
  if (comparison_->Advance()) return;
  WarmBeforeSwitch(env_, work_.collection);
  if (!turn_.await()) return;
  Finish([this, before = store_.Current()] {
    warming_ =
        std::async(std::launch::async, WarmAfterSwitch, std::cref(env_), before, work_.collection);
    turn_.end();
  });
}

void Builder::DropComparison() {
  comparison_.reset();
  store::DurableSnapshot::Remove(store_, work_.collection);
}

void Builder::NextPass() {
  DropComparison();
  env_.progress.BeginPass();
  store_.Run([&](store::Step& step) {
    ForEachTarget(step, &store::Step::Complete);
    BeginPass(step);
  });
  store_.Barrier();  // The scan reads table files alone.
  LogInfo("job {} copies the indexes that were built meanwhile", work_.job);
  scan_cuts_.reset();
  targets_.clear();
  Start();
}

void Builder::Finish(const std::function<void()>& before_barrier) {
  env_.progress.Complete();
  store_.Run([&](store::Step& step) {
    ForEachTarget(step, &store::Step::Complete);
    if (migrating()) step.Switch(work_.collection);
    step.DeleteJobRecord(work_.record);
  });
  before_barrier();
  if (!unflushed_ || !exact_at_ ||
      !store_.finished_indexes().Save(work_.collection, state_.targets, *exact_at_)) {
    store_.Barrier();
  }
  complete_ = true;
  LogInfo("job {} is complete on this member", work_.job);
}

// The lost run's documents go back to the scan. What is merged stays: it was read whole.
void Builder::Redo(const DamagedSegment& damage) {
  const Run lost = state_.runs.Lose(damage.id());
  LogWarning("job {} scans {} documents again: {}", work_.job, lost.documents, damage.what());
  ScanAgain(lost.sources, lost.documents);
}

void Builder::DistrustColumns() {
  store_.DiscardColumns({Code::kDataCorruptionDetected, "a build found wrong columns"});
  if (state_.phase != Phase::kScan) {  // Tables may have been ingested.
    Abandon();
    throw WrongColumns();
  }
  state_.whole_documents = true;
  state_.runs = {};
  buffers_ = {};
  ScanAgain(RangeSet(AllKeys()), state_.tally.scanned);
}

void Builder::ScanAgain(const RangeSet& keys, uint64_t documents) {
  state_.scan_left.Add(keys);
  state_.tally.scanned -= std::min(state_.tally.scanned, documents);
  env_.progress.Rewind(Phase::kScan, state_.tally);
  scan_cuts_.reset();
  pass_.reset();
  Save();
}

// A target may be dropped at any moment, so this asks the step which remain.
void Builder::ForEachTarget(store::Step& step,
                            const std::function<void(store::Step&, store::Prefix)>& change) const {
  FindCollection(step.before(), work_.collection);
  for (const store::Prefix target : state_.targets) {
    if (step.layout(work_.collection).Find(target) != nullptr) change(step, target);
  }
}

// Stores the checkpoint, in one step with `edit`, and returns it encoded.
std::string Builder::Record(const Edit& edit) {
  state_.tally = env_.progress.Read().tally;
  ++state_.serial;
  std::string encoded = Encode(state_.WithoutHeldRuns());
  store_.Run([&](store::Step& step) {
    if (edit) edit(step);
    step.PutJobRecord(work_.record, encoded);
  });
  return encoded;
}

void Builder::Save(const Edit& edit) {
  if (state_.runs.WriteOut(files_)) pass_.reset();  // Its readers hold them too.
  SaveAsItIs(edit);
}

// Held runs stay in memory.
void Builder::SaveAsItIs(const Edit& edit) {
  std::string encoded = Record(edit);
  saver_.Wait();  // So that the last checkpoint's file is among the unnamed.
  if (!edit) flushed_mark_ = mark_;
  std::vector<std::string> unnamed = state_.runs.Unnamed(files_);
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
  const auto overdue = [&] {
    const runtime::Seconds age(env_.progress.Read().checkpoint_age_seconds.value_or(0));
    return age > env_.options.checkpoint_interval + kSaveTime;
  };
  if (overdue()) saver_.Wait();
  if (!overdue()) return;
  SaveAsItIs();
  saver_.Wait();
}

void Discard(store::Store& store, const Work& work) {
  store.Run([&](store::Step& step) {
    const store::CollectionView* collection = step.before().FindCollection(work.collection);
    for (const store::Prefix prefix : work.discarded) {
      const store::BoundTarget* bound = collection ? collection->FindTarget(prefix) : nullptr;
      if (bound == nullptr) continue;
      bound->live ? step.AbandonIndex(prefix) : step.AbandonCopy(work.collection);
    }
    step.DeleteJobRecord(work.record);
  });
  store.Barrier();
  for (const std::string& name : FilesOf(store, work.record).List()) store.files().Remove(name);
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
