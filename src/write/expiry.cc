#include "write/expiry.h"

#include <deque>
#include <future>

#include "base/logging.h"
#include "base/metrics.h"
#include "bson/builder.h"
#include "bson/key.h"
#include "collation/spec.h"
#include "index/spec.h"
#include "runtime/task.h"
#include "write/rules/block_limits.h"
#include "write/rules/blocks.h"
#include "write/rules/restore_hold.h"

namespace underway::write {
namespace {

constexpr auto kPassInterval = std::chrono::seconds(1);
// A round asks for the time, so members far apart get through one batch in each round trip.
constexpr size_t kBatchDocuments = 2000;
constexpr size_t kBatchesInFlight = 4;
constexpr size_t kBatchBytes = 4 << 20;
// For a collection that a statement holds. The other collections may wait meanwhile.
constexpr auto kLongestHold = std::chrono::milliseconds(500);

metrics::Counter expired("underway_expired_documents_total", "Documents that TTL indexes deleted.");
metrics::Gauge spread("underway_expiry_delay_seconds",
                      "How late documents expire, because the clocks that answer disagree.");

// The keys of the dates before `cutoff_ms`.
store::KeyRange DatesBefore(int64_t cutoff_ms, bool descending) {
  const auto key = [descending](int64_t ms) {
    std::string bytes;
    bson::AppendKey(bytes, bson::Builder().Add("", bson::Date{ms}).Finish()[""], descending);
    return bytes;
  };
  if (!descending) return {key(INT64_MIN), key(cutoff_ms)};
  return {key(cutoff_ms - 1), store::PrefixEnd(key(INT64_MIN))};
}

// A statement's guard, which names the very _id, and its filter, which has the index's collation.
bson::Document FilterFor(bson::Value id, const catalog::IndexSpec& spec, int64_t cutoff_ms) {
  bson::Builder filter;
  filter.Open("guard").Open("_id").Add("$eq", id).Close().Close();
  filter.Open("filter").OpenArray("$and").PushOpen();
  filter.Open(spec.key.view().front().name).Add("$lt", bson::Date{cutoff_ms}).Close().Close();
  if (spec.partial_filter) filter.Push(spec.partial_filter->view());
  return filter.Close().Close().Finish();
}

class Expiry {
 public:
  Expiry(store::Store& store, replica::Replica& replica, Writer& writer)
      : store_(store), replica_(replica), writer_(writer) {}

  void operator()(const std::stop_token& stop) {
    do {
      Round(stop);
    } while (!resume_at_.empty() && !stop.stop_requested());
    while (!in_flight_.empty()) EndOldest();
  }

 private:
  // A batch that the writer has. It borrows all this until its outcome has come.
  struct Deletion {
    std::string ns;
    catalog::IndexId index = 0;
    std::vector<bson::Document> filters;
    Operation operation;
    std::future<Outcome> outcome;
  };

  // One batch for each index, so that a long backlog in one delays no other. Those without a
  // backlog are looked at once in each interval.
  void Round(const std::stop_token& stop) {
    block_limits_.Enforce(store_.Current()->catalog(), writer_);
    const catalog::Catalog::Collections expiring = store_.Current()->catalog().expiring;
    const std::map<catalog::IndexId, std::string> backlog = std::exchange(resume_at_, {});
    const bool all = backlog.empty() || Clock::now() >= next_pass_;
    if (all) next_pass_ = Clock::now() + kPassInterval;
    if (expiring.empty() || replica_.WritableTerm() == 0) return spread.Set(0);
    const std::optional<int64_t> reached_ms = AskReached();
    if (!reached_ms) return;
    const runtime::Task task(store_.scheduler(), runtime::Priority::kUpkeep,
                             {.cancelled = [&stop] { return stop.stop_requested(); }});
    std::optional<std::vector<catalog::CollectionId>> held;
    for (const auto& [ns, definition] : expiring) {
      for (const catalog::Index& index : definition->indexes) {
        if (stop.stop_requested() || replica_.WritableTerm() == 0) return;
        if (!index.spec.expire_after_seconds || index.state != catalog::IndexState::kCommitted)
          continue;
        const auto behind = backlog.find(index.id);
        if (behind == backlog.end() && !all) continue;
        // One collection's trouble is no reason for the others to wait.
        try {
          if (!held) held = HeldCollectionIds(*store_.Current());
          if (std::ranges::binary_search(*held, definition->id)) continue;
          Delete(definition, index,
                 Choose(*definition, index, *reached_ms,
                        behind == backlog.end() ? "" : behind->second));
        } catch (const Error& error) {
          PutOff(ns, index.id, error);
        }
      }
    }
  }

  // The time that a majority's clocks have reached, if they say.
  std::optional<int64_t> AskReached() {
    const auto answer = std::make_shared<std::promise<std::optional<SetTime>>>();
    replica_.AskTime([answer](std::optional<SetTime> time) { answer->set_value(time); });
    const std::optional<SetTime> time = answer->get_future().get();
    if (!time || !time->reached_ms) return std::nullopt;
    spread.Set((time->latest_ms - *time->reached_ms) / 1000);
    return time->reached_ms;
  }

  // The filters of the next batch, which begins no earlier than the entry `from`.
  std::vector<bson::Document> Choose(const catalog::Collection& definition,
                                     const catalog::Index& index, int64_t reached_ms,
                                     const std::string& from) {
    const std::shared_ptr<const store::Snapshot> snapshot = store_.Current();
    const store::CollectionView* collection = snapshot->FindCollection(definition.id);
    const store::IndexView* view =
        collection != nullptr ? collection->CompleteIndex(index.id) : nullptr;
    const Blocks blocks(snapshot->catalog(), definition.ns);
    if (view == nullptr || blocks.CoverAll()) return {};
    const int64_t cutoff_ms = reached_ms - *index.spec.expire_after_seconds * 1000;
    store::KeyRange range =
        DatesBefore(cutoff_ms, index::IsDescending(index.spec.key.view().front().value));
    range.begin = std::max(range.begin, from);
    std::vector<bson::Document> filters;
    store::Record record;
    size_t bytes = 0;
    for (store::Cursor entry = collection->ScanIndex(*view, range); entry.Valid(); entry.Next()) {
      if (filters.size() == kBatchDocuments || bytes >= kBatchBytes) {
        resume_at_[index.id] = entry.key();
        break;
      }
      runtime::Yield();
      if (!collection->Fetch(entry.doc_key(), record) || blocks.Cover(record.document())) continue;
      bytes += record.bytes().size();
      bytes += filters.emplace_back(FilterFor(record.document()["_id"], index.spec, cutoff_ms))
                   .bytes()
                   .size();
    }
    runtime::Yield();
    return filters;
  }

  void Delete(const std::shared_ptr<const catalog::Collection>& definition,
              const catalog::Index& index, std::vector<bson::Document> filters) {
    if (filters.empty()) return;
    const runtime::Task::Suspension writes;
    if (in_flight_.size() == kBatchesInFlight) EndOldest();
    Deletion& deletion = *in_flight_.emplace_back(
        std::make_shared<Deletion>(definition->ns, index.id, std::move(filters)));
    Request request{.ns = definition->ns,
                    .verb = Verb::kDelete,
                    .ordered = false,
                    .longest_wait = kLongestHold,
                    .only_under = definition};
    for (const bson::Document& filter : deletion.filters) {
      request.statements.push_back({.filter = filter["filter"].AsView(),
                                    .collation = collation::SpecOf(index.spec.collator),
                                    .guard = filter["guard"].AsView()});
    }
    const auto done = std::make_shared<std::promise<Outcome>>();
    deletion.outcome = done->get_future();
    writer_.Write(std::move(request), deletion.operation,
                  [done](Outcome outcome) { done->set_value(std::move(outcome)); });
  }

  void EndOldest() {
    const std::shared_ptr<Deletion> deletion = std::move(in_flight_.front());
    in_flight_.pop_front();
    const Outcome outcome = deletion->outcome.get();
    for (const StatementResult& result : outcome.results) expired.Add(result.matched);
    if (outcome.overloaded) {
      PutOff(deletion->ns, deletion->index,
             {Code::kOperationFailed, "too many writes are waiting"});
    } else if (outcome.error && outcome.error->code() != Code::kConflictingOperationInProgress) {
      PutOff(deletion->ns, deletion->index, *outcome.error);
    }
  }

  // Until the next pass.
  void PutOff(const std::string& ns, catalog::IndexId index, const Error& error) {
    resume_at_.erase(index);
    LogInfo("documents of {} expire later: {}", ns, error.what());
  }

  store::Store& store_;
  replica::Replica& replica_;
  Writer& writer_;
  std::map<catalog::IndexId, std::string> resume_at_;  // Of the indexes with a backlog.
  std::deque<std::shared_ptr<Deletion>> in_flight_;
  Deadline next_pass_;
  BlockLimits block_limits_;
};

}  // namespace

std::unique_ptr<runtime::Periodic> ExpireDocuments(store::Store& store, replica::Replica& replica,
                                                   Writer& writer) {
  return std::make_unique<runtime::Periodic>(store.scheduler(), "expiry", kPassInterval,
                                             Expiry(store, replica, writer));
}

}  // namespace underway::write
