#include "apply/applier.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <mutex>
#include <optional>
#include <vector>

#include "apply/leftover_thread.h"
#include "apply/pieces.h"
#include "apply/pins.h"
#include "apply/recent_positions.h"
#include "apply/step_writer.h"
#include "base/logging.h"
#include "base/metrics.h"
#include "base/prefetch.h"
#include "base/set_time.h"
#include "catalog/change.h"
#include "effect/entry.h"
#include "runtime/scheduler.h"
#include "store/indexes/finished_indexes.h"

namespace underway::apply {
namespace {

using store::Step;

constexpr std::chrono::milliseconds kLeastWeighingRest{500};
// A transaction lasts up to a minute, and streams get another to read it.
constexpr std::chrono::minutes kEventsAheadTime{2};
// A step ends once its entries reach this size, so that memtables and jobs get their turn.
constexpr size_t kStepBytes = 4 << 20;
// The check between steps leaves room for a step of this size.
constexpr uint64_t kSmallStepBytes = 256 << 10;
// With few cores a helper only takes a request's, so it waits until apply is far behind.
constexpr int kManyCores = 8;
constexpr size_t kLeastShare = 200;
constexpr size_t kLeastShareOnFewCores = 1000;

metrics::Counter applied_writes("underway_applied_writes_total", "Documents written by apply.");
metrics::Counter forced_keys(
    "underway_large_commit_forced_keys_total",
    "Keys of large changes whose rest was written in one step, for the next.");
metrics::Histogram step_time("underway_apply_step_seconds", "Time to apply one run of writes.");

// What a write may cost in index entries, beyond its place in the log. A delete is small, but must
// take its whole document out of every index. And an index repeats the document key, or a long
// field, for each element of an array, so its entries can take a 24th of a document's size squared.
size_t IndexWeight(const effect::Write& write, size_t indexes) {
  constexpr size_t kWorstToWeight = store::kMaxEntryBytes * 4 / kStepBytes;
  const size_t logged = write.document.bytes().size();
  const size_t size = std::max<size_t>(write.old_bytes, logged);
  return size - logged + indexes * size * size / 24 / kWorstToWeight;
}

size_t LeastShare(const store::Store& store) {
  return store.scheduler().machine().threads() < kManyCores ? kLeastShareOnFewCores : kLeastShare;
}

// Another core has just written each entry.
void PrefetchEntry(std::string_view payload) {
  constexpr size_t kMostBytes = 1280;
  Prefetch(payload.data(), std::min(payload.size(), kMostBytes));
}

// Queries do without the index until a job has built it again.
void GiveUp(store::IndexOfCollection index, Position position, Step& step) {
  const catalog::Collection& definition = step.before().FindCollection(index.first)->definition();
  if (index.second == store::kNextCopy) {
    LogWarning("log entry {} is too costly for the migration of {}: it starts again", position,
               definition.ns);
    return step.AbandonCopy(index.first);
  }
  const store::Target* target = step.layout(index.first).live.FindIndex(index.second);
  if (target == nullptr) return;
  LogWarning("log entry {} is too costly for the index {} of {}: it is built again", position,
             definition.FindIndex(index.second)->spec.name, definition.ns);
  step.AbandonIndex(target->prefix);
}

// Null if the change is refused or changes nothing.
std::shared_ptr<const catalog::Catalog> Changed(const catalog::Catalog& before,
                                                const catalog::Change& change, int64_t wall_ms) {
  auto after = std::make_shared<catalog::Catalog>(before);
  try {
    return catalog::Apply(*after, change, wall_ms).changed ? after : nullptr;
  } catch (const Error&) {
    return nullptr;
  }
}

}  // namespace

struct Applier::State {
  // Where an entry of the run ends.
  struct Boundary {
    size_t parts;
    Position position;
    Stamp stamp;
  };
  // Each ends a step that has written nothing.
  struct StepTooLarge {};
  struct NoRoom {
    uint64_t bytes;
  };
  struct Excess {
    store::IndexOfCollection index;
  };

  State(store::Store& applied_to, int threads, size_t share)
      : store(applied_to), writer(threads, share), leftovers(applied_to) {
    LoadStamp();
  }

  void LoadStamp() {
    const std::shared_ptr<const store::Snapshot> snapshot = store.Current();
    changed_at = snapshot->position();
    stored_stamp = snapshot->ReadStamp();
    stamps.Reset(stored_stamp);
    wanted_bytes = 0;
  }

  // `position` is that of the entry in hand, or of the one before it.
  Stamp StampAt(Position position) const {
    return position == in_hand ? stamp_in_hand : stamp_before;
  }
  void Advance(Step& step, Position position) { Advance(step, position, StampAt(position)); }

  void Advance(Step& step, Position position, Stamp stamp) {
    step.SetPosition(position);
    step.SetHistory(history);
    if (std::exchange(stored_stamp, stamp) != stamp) step.SetStamp(stamp);
  }

  // Applies the run of writes gathered so far, which reaches up to `through`.
  void FinishRun(Position through) {
    if (through == applied) return;
    const Boundary end{run.size(), through, StampAt(through)};
    if (boundaries.size() <= 1) {
      WriteAlone(0, end, kSmallStepBytes);
    } else if (!WriteTogether(end)) {
      boundaries.back() = end;
      for (size_t first = 0; const Boundary& boundary : boundaries) {
        WriteAlone(std::exchange(first, boundary.parts), boundary, 0);
      }
    }
    ClearRun();
  }

  void ClearRun() {
    run.clear();
    boundaries.clear();
    run_bytes = 0;
    before_run.reset();
  }

  // False, with nothing written, if the entries are too much for one step or for the disk.
  bool WriteTogether(const Boundary& end) try {
    WriteStep(0, end, /*alone=*/false, kSmallStepBytes, {});
    return true;
  } catch (const StepTooLarge&) {
    return false;
  } catch (const NoRoom&) {
    return false;
  }

  void WriteAlone(size_t first_part, const Boundary& end, uint64_t unasked_bytes) {
    for (store::GivenUp given_up;;) {
      try {
        WriteStep(first_part, end, /*alone=*/true, unasked_bytes, given_up);
        if (!given_up.empty()) TellListeners();
        return;
      } catch (const Excess& excess) {
        given_up.push_back(excess.index);
      }
    }
  }

  void WriteStep(size_t first_part, const Boundary& end, bool alone, uint64_t unasked_bytes,
                 const store::GivenUp& given_up) {
    const auto start = Clock::now();
    const auto parts = std::span(run).first(end.parts).subspan(first_part);
    const bool commits_pieces = !parts.empty() && parts.back().pieces != 0;
    store.Run([&](Step& step) {
      const absl::Cleanup clear = [this] {
        writer.Clear();  // Its records must not outlive their snapshot.
        pieces.Abandon();
      };
      Weight weight;
      if (commits_pieces) weight = pieces.Prepare(parts.back(), step, given_up);
      if (weight.excess) throw Excess{*weight.excess};
      for (const effect::Writes& writes : parts) writer.Add(writes, step);
      std::optional<Weight> own = writer.Prepare(step, given_up);
      if (!own && !alone) throw StepTooLarge{};
      if (!own) own = writer.Weigh(step, given_up);
      if (own->excess) throw Excess{*own->excess};
      const uint64_t bytes = weight.bytes + own->bytes;
      if (bytes > unasked_bytes && !(*has_room)(bytes)) throw NoRoom{bytes};
      if (commits_pieces) pieces.Commit(step);
      writer.Write(step, given_up);
      for (const store::IndexOfCollection& index : given_up) GiveUp(index, end.position, step);
      Advance(step, end.position, end.stamp);
    });
    for (const effect::Writes& writes : parts) applied_writes.Add(std::ssize(writes.writes));
    step_time.Record(Clock::now() - start);
    leftovers.Observe();
    applied = end.position;
  }

  void ChangeCatalog(Position position, const catalog::Change& change, int64_t wall_ms) {
    FinishRun(position - 1);
    auto catalog = Changed(store.Current()->catalog(), change, wall_ms);
    if (!catalog) return;
    store.Run([&](Step& step) {
      step.SetCatalog(std::move(catalog));
      Advance(step, position);
    });
    applied = position;
    TellListeners();
  }

  void TellListeners() {
    const std::shared_ptr<const store::Snapshot> snapshot = store.Current();
    const std::lock_guard lock(listeners_mutex);
    for (const Listener& listener : listeners) listener(snapshot);
  }

  // Under the lock, so that whoever sees the position also finds the pin.
  void Pin(Position position, const effect::Pin& pin) {
    FinishRun(position - 1);
    const std::lock_guard lock(pinning_mutex);
    FinishRun(position);
    pins.Add(pin, store.Current());
  }

  void TakeWrites(Position position, effect::Writes writes, size_t logged_bytes) {
    const bool commits_pieces = writes.pieces != 0;
    run_bytes += logged_bytes;
    Gather(std::move(writes));
    boundaries.push_back({run.size(), position, stamp_in_hand});
    if (commits_pieces || run_bytes >= kStepBytes) FinishRun(position);
  }

  void TakeTransaction(Position position, effect::Transaction transaction, size_t logged_bytes) {
    run_bytes += logged_bytes;
    for (effect::Writes& part : transaction.parts) Gather(std::move(part));
    boundaries.push_back({run.size(), position, stamp_in_hand});
    if (run_bytes >= kStepBytes) FinishRun(position);
  }

  void Gather(effect::Writes writes) {
    if (run.empty()) before_run = store.Current();
    const store::CollectionView* collection = before_run->FindCollection(writes.collection);
    const size_t indexes = collection != nullptr ? collection->definition().indexes.size() : 0;
    for (const effect::Write& write : writes.writes) run_bytes += IndexWeight(write, indexes);
    run.push_back(std::move(writes));
  }

  void TakePiece(Position position, const effect::Piece& piece, std::string_view payload) {
    FinishRun(position - 1);
    store.Run([&](Step& step) {
      pieces.Add(piece, payload, step);
      Advance(step, position);
    });
    applied = position;
  }

  void Take(const Committed& committed) {
    const Position position = in_hand = committed.position;
    stamp_before = stamp_in_hand;
    if (committed.history != history) {
      FinishRun(position - 1);
      history = committed.history;
    }
    if (!committed.verified.empty()) {
      ChangeCatalog(position, catalog::LapseVotes{MemberId(committed.verified)}, 0);
    }
    // A new term begins with such an entry, and never commits the last one's pieces.
    if (committed.payload.empty()) {
      store.finished_indexes().OnTermStart(position);
      pieces.Forget();
      return;
    }
    effect::Entry entry = effect::Decode(committed.payload);
    const auto* commit = std::get_if<effect::Writes>(&entry.body);
    if (commit != nullptr && commit->pieces != 0) {
      FinishRun(position - 1);
      forced_keys.Add(static_cast<int64_t>(store.SettlingKeys()));
      store.Settle();
    }
    if (const auto stamp = effect::StampOf(committed.payload)) {
      stamps.Add(position, *stamp);
      stamp_in_hand = {std::max(stamp_in_hand.wall_ms, stamp->wall_ms),
                       std::max(stamp_in_hand.time_base, stamp->time_base)};
    }
    if (!std::holds_alternative<effect::Tick>(entry.body)) {
      changed_at.store(position, std::memory_order_release);
    }
    std::visit(Overloaded{
                   [&](effect::Writes& writes) {
                     TakeWrites(position, std::move(writes), committed.payload.size());
                   },
                   [&](effect::Piece& piece) { TakePiece(position, piece, committed.payload); },
                   [&](catalog::Change& change) { ChangeCatalog(position, change, entry.wall_ms); },
                   [&](effect::Pin& pin) { Pin(position, pin); },
                   [&](effect::Tick& tick) {
                     if (!tick.events_ahead.empty()) events_ahead.Add(position);
                   },
                   [&](effect::Transaction& transaction) {
                     TakeTransaction(position, std::move(transaction), committed.payload.size());
                   },
               },
               entry.body);
  }

  void Announce(std::span<const Committed> entries) {
    const std::lock_guard lock(listeners_mutex);
    for (const EntriesListener& listener : entries_listeners) listener(entries);
  }

  store::Store& store;
  StepWriter writer;
  const HasRoom* has_room = nullptr;  // Of the call at hand.
  uint64_t wanted_bytes = 0;          // By the next entry, which found no room.
  Deadline weigh_again_at;
  Position applied = 0;
  History history;  // Of the entries since then.
  Position in_hand = 0;
  std::atomic<Position> changed_at;  // No later entry has changed what readers see.
  RecentStamps stamps;
  RecentPositions events_ahead{kEventsAheadTime};
  Stamp stamp_in_hand;  // `stamps` may be ahead of it after a refusal.
  Stamp stamp_before;
  Stamp stored_stamp;
  std::vector<effect::Writes> run;
  std::vector<Boundary> boundaries;
  size_t run_bytes = 0;
  std::shared_ptr<const store::Snapshot> before_run;
  Pieces pieces;
  LeftoverThread leftovers;

  std::mutex pinning_mutex;
  Pins pins;
  std::mutex listeners_mutex;
  std::vector<Listener> listeners;
  std::vector<EntriesListener> entries_listeners;
};

Applier::Applier(store::Store& store, int threads, size_t least_share)
    : state_(std::make_unique<State>(
          store, std::min(threads != 0 ? threads : store.scheduler().machine().threads(), 8),
          least_share != 0 ? least_share : LeastShare(store))) {}

Applier::~Applier() = default;

size_t Applier::Apply(std::span<const Committed> entries, const HasRoom& has_room) {
  State& s = *state_;
  s.ClearRun();
  s.leftovers.Observe();  // The store may have been installed anew.
  store::FinishedIndexes& finished = s.store.finished_indexes();
  const Position first = s.applied = s.store.Current()->position();
  // The entry may come to need less, as when a job discards its copy for it.
  if (s.wanted_bytes != 0 && Clock::now() < s.weigh_again_at && !has_room(s.wanted_bytes)) return 0;
  s.wanted_bytes = 0;
  const Clock::time_point began = Clock::now();
  s.has_room = &has_room;
  s.stamp_in_hand = s.stored_stamp;
  try {
    Position position = first;
    for (const Committed& committed : entries) {
      CHECK(committed.position == position + 1);
      if (position != first && s.applied == position && !has_room(0)) break;
      if (&committed != &entries.back()) PrefetchEntry((&committed)[1].payload);
      s.Take(committed);
      if (++position != finished.awaited()) continue;
      s.FinishRun(position);
      finished.Restore();
    }
    s.FinishRun(position);
  } catch (const State::NoRoom& lack) {
    s.wanted_bytes = lack.bytes;
    const Clock::time_point now = Clock::now();
    s.weigh_again_at = now + kLeastWeighingRest + 2 * (now - began);
    s.ClearRun();
  }
  const size_t count = s.applied.number() - first.number();
  if (count != 0) s.Announce(entries.first(count));
  return count;
}

void Applier::OnInstalled() {
  state_->LoadStamp();
  state_->Announce({});
}

void Applier::OnEntries(EntriesListener listener) {
  const std::lock_guard lock(state_->listeners_mutex);
  state_->entries_listeners.push_back(std::move(listener));
}

const RecentStamps& Applier::stamps() const { return state_->stamps; }

Position Applier::FirstEventsAhead() const { return state_->events_ahead.First(); }

bool Applier::HasFreshEventsAhead(std::string_view payload) {
  const std::optional<Stamp> stamp = effect::StampOf(payload);
  if (!stamp || std::chrono::milliseconds(SetMillis() - stamp->wall_ms) > kEventsAheadTime)
    return false;
  const effect::Entry entry = effect::Decode(payload);
  const auto* tick = std::get_if<effect::Tick>(&entry.body);
  return tick != nullptr && !tick->events_ahead.empty();
}

std::shared_ptr<const store::Snapshot> Applier::UnchangedSince(Position position) const {
  std::shared_ptr<const store::Snapshot> snapshot = state_->store.Current();
  const bool same = state_->changed_at.load() <= position && position <= snapshot->position();
  return same ? snapshot : nullptr;
}

void Applier::OnCatalogChange(Listener listener) {
  const std::lock_guard lock(state_->listeners_mutex);
  state_->listeners.push_back(std::move(listener));
}

std::shared_ptr<const store::Snapshot> Applier::Pinned(Position position) const {
  const std::lock_guard lock(state_->pinning_mutex);
  return state_->pins.Find(position);
}

std::shared_ptr<const store::Snapshot> Applier::PinnedSince(Position position) const {
  return state_->pins.FindSince(position);
}

Pins& Applier::pins() { return state_->pins; }

}  // namespace underway::apply
