#include "apply/applier.h"

#include <algorithm>
#include <mutex>
#include <optional>
#include <vector>

#include "apply/leftover_thread.h"
#include "apply/net_changes.h"
#include "apply/pieces.h"
#include "apply/pins.h"
#include "base/metrics.h"
#include "base/pool.h"
#include "base/prefetch.h"
#include "catalog/change.h"
#include "effect/entry.h"
#include "store/finished_indexes.h"

namespace underway::apply {
namespace {

using store::Step;

// A step ends once its entries reach this size, so that memtables and jobs get their turn.
constexpr size_t kStepBytes = 4 << 20;
// Entries that turn out to write more than this do not share a step.
constexpr int64_t kMaxSharedStepBytes = 32 << 20;
// More shares than threads, so that a slow thread holds up little.
constexpr size_t kSharesPerThread = 4;
// With few cores a helper only takes a request's, so it waits until apply is far behind.
constexpr int kManyCores = 8;
constexpr size_t kLeastShare = 200;
constexpr size_t kLeastShareOnFewCores = 1000;

metrics::Counter applied_writes("underway_applied_writes_total", "Documents written by apply.");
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

// That bound holds only while a key has each byte of its document at most once. Paths can overlap,
// a collated key can be far longer than its string, and a term shorter than any element.
bool MayOutweigh(const store::BoundTarget& bound) {
  const index::KeyGenerator* generator = bound.function->generator();
  return generator != nullptr && (!generator->decodable() || generator->text() != nullptr);
}

size_t LeastShare(const store::Store& store) {
  return store.scheduler().machine().threads() < kManyCores ? kLeastShareOnFewCores : kLeastShare;
}

// Another core has just written each entry.
void PrefetchEntry(std::string_view payload) {
  constexpr size_t kMostBytes = 1280;
  Prefetch(payload.data(), std::min(payload.size(), kMostBytes));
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
  struct StepTooLarge {};

  State(store::Store& applied_to, int threads, size_t share)
      : store(applied_to),
        helpers("apply-helper", threads - 1),
        least_share(share),
        leftovers(applied_to) {
    LoadStamp();
  }

  void LoadStamp() {
    const std::shared_ptr<const store::Snapshot> snapshot = store.Current();
    changed_at = snapshot->position();
    stored_stamp = snapshot->ReadStamp();
    stamps.Reset(stored_stamp);
  }

  // `position` is that of the entry in hand, or of the one before it.
  Stamp StampAt(Position position) const {
    return position == in_hand ? stamps.last() : stamp_before;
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
    try {
      WriteStep(0, end, measures_run && boundaries.size() > 1 ? kMaxSharedStepBytes : INT64_MAX);
    } catch (const StepTooLarge&) {
      // The leader has limited what each entry writes.
      boundaries.back() = end;
      for (size_t first = 0; const Boundary& boundary : boundaries) {
        WriteStep(std::exchange(first, boundary.parts), boundary, INT64_MAX);
      }
    }
    ClearRun();
  }

  void ClearRun() {
    run.clear();
    boundaries.clear();
    measures_run = false;
    run_bytes = 0;
    before_run.reset();
  }

  // Throws StepTooLarge, with nothing written, if it would write over `most_bytes`.
  void WriteStep(size_t first_part, const Boundary& end, int64_t most_bytes) {
    const auto start = Clock::now();
    store.Run([&](Step& step) {
      changes.Clear();
      for (const effect::Writes& writes : std::span(run).first(end.parts).subspan(first_part)) {
        if (writes.pieces != 0) pieces.Commit(writes, step);
        changes.Add(writes, step);
        applied_writes.Add(static_cast<int64_t>(writes.writes.size()));
      }
      const bool fits = WriteChanges(step, most_bytes);
      changes.Clear();  // Its records must not outlive their snapshot.
      if (!fits) throw StepTooLarge{};
      Advance(step, end.position, end.stamp);
    });
    step_time.Record(Clock::now() - start);
    leftovers.Observe();
    applied = end.position;
  }

  bool WriteChanges(Step& step, int64_t most_bytes) {
    std::atomic<int64_t> room = most_bytes;
    const size_t shares =
        std::min(changes.size() / least_share, (helpers.most_threads() + 1) * kSharesPerThread);
    if (shares < 2 || helpers.most_threads() == 0) {
      changes.Fill(step.batch(), 0, 1, room);
      return room >= 0;
    }
    std::vector<std::unique_ptr<store::Batch>> batches(shares);
    const auto write = [&](size_t share) {
      step.WriteAhead(*std::exchange(batches[share], nullptr));
    };
    const bool may_give_up = most_bytes != INT64_MAX;
    helpers.ParallelFor(shares, [&](size_t share) {
      batches[share] = std::make_unique<store::Batch>(step.before());
      changes.Fill(*batches[share], share, shares, room);
      if (!may_give_up) write(share);
    });
    if (may_give_up && room >= 0) helpers.ParallelFor(shares, write);
    return room >= 0;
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
    boundaries.push_back({run.size(), position, stamps.last()});
    if (commits_pieces || run_bytes >= kStepBytes) FinishRun(position);
  }

  void TakeTransaction(Position position, effect::Transaction transaction, size_t logged_bytes) {
    run_bytes += logged_bytes;
    for (effect::Writes& part : transaction.parts) Gather(std::move(part));
    boundaries.push_back({run.size(), position, stamps.last()});
    if (run_bytes >= kStepBytes) FinishRun(position);
  }

  void Gather(effect::Writes writes) {
    if (run.empty()) before_run = store.Current();
    const store::CollectionView* collection = before_run->FindCollection(writes.collection);
    const size_t indexes = collection != nullptr ? collection->definition().indexes.size() : 0;
    for (const effect::Write& write : writes.writes) run_bytes += IndexWeight(write, indexes);
    measures_run = measures_run || (collection != nullptr &&
                                    std::ranges::any_of(collection->targets(), MayOutweigh));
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

  // False if the entry must wait for room.
  bool Take(const Committed& committed, const HasRoom& has_room) {
    const Position position = in_hand = committed.position;
    stamp_before = stamps.last();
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
      return true;
    }
    effect::Entry entry = effect::Decode(committed.payload);
    const auto* commit = std::get_if<effect::Writes>(&entry.body);
    if (commit != nullptr && commit->pieces != 0) {
      FinishRun(position - 1);
      store.Settle();
      if (!has_room(pieces.CommitBytes(*store.Current()))) return false;
    }
    if (const auto stamp = effect::StampOf(committed.payload)) stamps.Add(position, *stamp);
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
                   [](effect::Tick&) {},
                   [&](effect::Transaction& transaction) {
                     TakeTransaction(position, std::move(transaction), committed.payload.size());
                   },
               },
               entry.body);
    return true;
  }

  void Announce(std::span<const Committed> entries) {
    const std::lock_guard lock(listeners_mutex);
    for (const EntriesListener& listener : entries_listeners) listener(entries);
  }

  store::Store& store;
  Pool helpers;
  const size_t least_share;
  Position applied = 0;
  History history;  // Of the entries since then.
  Position in_hand = 0;
  std::atomic<Position> changed_at;  // No later entry has changed what readers see.
  RecentStamps stamps;
  Stamp stamp_before;  // The entry in hand.
  Stamp stored_stamp;
  std::vector<effect::Writes> run;
  std::vector<Boundary> boundaries;
  size_t run_bytes = 0;
  bool measures_run = false;  // `run_bytes` does not bound what it writes.
  std::shared_ptr<const store::Snapshot> before_run;
  NetChanges changes;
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
  Position position = s.applied = s.store.Current()->position();
  size_t count = 0;
  for (const Committed& committed : entries) {
    CHECK(committed.position == position + 1);
    if (count != 0 && s.applied == position && !has_room(0)) break;
    if (&committed != &entries.back()) PrefetchEntry((&committed)[1].payload);
    if (!s.Take(committed, has_room)) break;
    ++position;
    ++count;
    if (position != finished.awaited()) continue;
    s.FinishRun(position);
    finished.Restore();
  }
  s.FinishRun(position);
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

void Applier::DropPins() { state_->pins.Clear(); }
Pins& Applier::pins() { return state_->pins; }

}  // namespace underway::apply
