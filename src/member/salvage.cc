#include "member/salvage.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/logging.h"
#include "bson/key.h"
#include "member/store_machine.h"
#include "replica/apply_thread.h"
#include "store/batch.h"
#include "store/records.h"

namespace underway::member {
namespace {

namespace fs = std::filesystem;
using store::DamagedStore;
using store::KeyRange;
using store::Step;

constexpr size_t kStepBytes = 4 << 20;

// The log goes on with a large change whose earlier pieces did not read.
struct PiecesLost {};

std::vector<KeyRange> Overlaps(const std::vector<KeyRange>& some,
                               const std::vector<KeyRange>& others) {
  std::vector<KeyRange> both;
  for (const KeyRange& one : some) {
    for (const KeyRange& other : others) {
      KeyRange overlap{std::max(one.begin, other.begin), std::min(one.end, other.end)};
      if (overlap.begin < overlap.end) both.push_back(std::move(overlap));
    }
  }
  return both;
}

store::Totals CountStored(const store::CollectionView& collection) {
  store::Totals stored;
  for (auto cursor = collection.ScanDocuments({}, store::Direction::kForward, store::Access::kBulk);
       cursor.Valid(); cursor.Next()) {
    ++stored.count;
    stored.bytes += std::ssize(cursor.value());
  }
  return stored;
}

// Apply's prepared work must not outlast a change that it knows nothing of, so each stretch of the
// log has an applier of its own.
struct Machine {
  explicit Machine(store::Store& store) : applier(store), machine(store, applier, {}) {}

  apply::Applier applier;
  StoreMachine machine;
};

class Salvager {
 public:
  Salvager(store::Store& store, const SalvageInput& input) : store_(store), input_(input) {}

  void BeginAs(const DamagedStore::Records& records) {
    for (const HistoryStart& start : records.history_starts) {
      store_.Run([&](Step& step) { step.SetPosition(start.position - 1); });
      store_.Run([&](Step& step) { step.SetHistory({.id = start.id}); });
    }
    store_.Run([&](Step& step) {
      step.SetCatalog(records.catalog);
      step.SetPosition(records.position);
      step.SetHistory(records.history);
      step.SetStamp(records.stamp);
    });
    store_.Run([&](Step& step) {
      for (const auto& [id, totals] : records.totals) {
        step.AddTotals(id, totals);
        step.SetPartial(id);
        partial_.insert(id);
      }
    });
  }

  void ReplayTo(Position end) {
    Machine replay(store_);
    History history = store_.Current()->history();
    for (Position at; (at = store_.Current()->position()) < end;) {
      std::vector<raft::Entry> entries = input_.read_after(at, history);
      std::erase_if(entries, [&](const raft::Entry& entry) { return entry.position > end; });
      if (entries.empty() || entries.front().position != at + 1) {
        Fail(Code::kOperationFailed, "no log has entry {}", at + 1);
      }
      try {
        replica::ApplyEntries(entries, history, replay.machine);
      } catch (const Error& error) {
        const bool is_misfit = error.code() == Code::kInternalError;
        if (is_misfit && MayLackPieces()) throw PiecesLost();
        throw;
      }
    }
    store_.Settle();
  }

  void TakeFrom(const DamagedStore& source) {
    if (source.records().history.id != store_.Current()->history().id) {
      Fail(Code::kOperationFailed, "{} is of another history", source.directory().string());
    }
    if (!session_holes_ || !session_holes_->empty()) TakeSessions(source);
    std::erase_if(partial_, [&](catalog::CollectionId id) {
      if (store_.Current()->FindCollection(id) == nullptr) return true;
      TakeDocuments(source, id);
      return Absent(id) == store::Totals();
    });
  }

  // Also makes the totals those of what there is.
  std::vector<std::string> WriteOffLosses() {
    std::vector<std::string> losses;
    for (const catalog::CollectionId id : partial_) {
      const std::shared_ptr<const store::Snapshot> snapshot = store_.Current();
      const store::CollectionView* collection = snapshot->FindCollection(id);
      const store::Totals absent = collection != nullptr ? Absent(id) : store::Totals();
      if (absent == store::Totals()) continue;
      if (absent.count <= 0) {
        Fail(Code::kDataCorruptionDetected, "the members' copies of {} disagree",
             collection->definition().ns);
      }
      losses.push_back(fmt::format("{} of the {} documents of {}", absent.count,
                                   collection->count(), collection->definition().ns));
      store_.Run([&](Step& step) { step.AddTotals(id, {-absent.count, -absent.bytes}); });
    }
    if (session_holes_ && !session_holes_->empty()) {
      losses.emplace_back("some records of recent writes and of statements that run as jobs");
    }
    return losses;
  }

 private:
  bool MayLackPieces() const {
    return session_holes_ &&
           !Overlaps(*session_holes_, {KeyRange::Within(store::records::kPieceBase)}).empty();
  }

  store::Totals Absent(catalog::CollectionId id) const {
    const std::shared_ptr<const store::Snapshot> snapshot = store_.Current();
    const store::CollectionView& collection = *snapshot->FindCollection(id);
    const store::Totals stored = CountStored(collection);
    return {collection.count() - stored.count, collection.bytes() - stored.bytes};
  }

  // Gathers what `read` passes to its argument, and has `write` put each pair into a step. No step
  // gets one key twice.
  void WriteAll(const auto& read, const auto& write) {
    std::map<std::string, std::string> waiting;
    size_t bytes = 0;
    const auto drain = [&] {
      for (bytes = 0; !waiting.empty();) {
        store_.Run([&](Step& step) {
          while (!waiting.empty() && step.batch().bytes() < kStepBytes) {
            write(step, waiting.begin()->first, waiting.begin()->second);
            waiting.erase(waiting.begin());
          }
        });
      }
    };
    read([&](std::string_view key, std::string_view value) {
      waiting.emplace(key, value);
      bytes += key.size() + value.size();
      if (bytes >= kStepBytes) drain();
    });
    drain();
  }

  void TakeDocuments(const DamagedStore& source, catalog::CollectionId id) {
    const auto read = [&](const auto& add) {
      source.ReadDocuments(
          id, [&](bson::View document) { add(bson::Key(document["_id"]), document.bytes()); });
    };
    WriteAll(read, [&](Step& step, std::string_view id_key, std::string_view document) {
      const store::CollectionView* collection = step.before().FindCollection(id);
      if (store::Record stored; collection->FindById(id_key, stored)) return;
      step.batch().Change(
          {.collection = collection, .id_key = id_key, .document = bson::View(document)});
    });
  }

  void TakeSessions(const DamagedStore& source) {
    const auto read = [&](const auto& add) {
      const std::vector<KeyRange> holes = source.ReadSessions(add);
      session_holes_ = session_holes_ ? Overlaps(*session_holes_, holes) : holes;
    };
    WriteAll(read, [](Step& step, std::string_view key, std::string_view value) {
      key.starts_with(store::records::kPieceBase)
          ? step.batch().SetPiece(key.substr(1), value)
          : step.batch().SetSessionRecord(key.substr(1), value);
    });
  }

  store::Store& store_;
  const SalvageInput& input_;
  std::set<catalog::CollectionId> partial_;
  // Nothing counts these records, so they are whole only once each key has read in some store.
  std::optional<std::vector<KeyRange>> session_holes_;
};

Salvaged SalvageFrom(std::span<const std::unique_ptr<DamagedStore>> sources,
                     const SalvageInput& input, const fs::path& checkpoint,
                     const fs::path& scratch) {
  store::Store store({.directory = scratch});
  Salvager salvager(store, input);
  salvager.BeginAs(sources.front()->records());
  int set_version = input.set_version;
  for (const std::unique_ptr<DamagedStore>& source : sources) {
    salvager.ReplayTo(source->records().position);
    salvager.TakeFrom(*source);
    set_version = std::max(set_version, source->LeastSetVersion());
  }
  salvager.ReplayTo(input.end);

  Salvaged salvaged{.losses = salvager.WriteOffLosses()};
  Machine last(store);
  last.machine.FollowSetVersion([&] { return set_version; });
  salvaged.has_unique_indexes = last.machine.Has(replica::Completeness::kUniqueIndexes);
  salvaged.position = last.machine.Checkpoint(checkpoint);
  salvaged.cluster_time = store.Current()->ReadStamp().ClusterTime(salvaged.position);
  return salvaged;
}

}  // namespace

Salvaged Salvage(SalvageInput input, const fs::path& checkpoint, const fs::path& scratch) {
  std::ranges::sort(input.stores, {}, [](const auto& each) { return each->records().position; });
  for (auto first = input.stores.begin(); first != input.stores.end(); ++first) {
    try {
      return SalvageFrom({first, input.stores.end()}, input, checkpoint, scratch);
    } catch (const PiecesLost&) {
      LogWarning("{} is left out: it has lost a part of a large change that was under way",
                 (*first)->directory().string());
      fs::remove_all(scratch);
    }
  }
  Fail(Code::kDataCorruptionDetected, "none of the stores can be used");
}

}  // namespace underway::member
