#include "write/statements/pipeline_reader.h"

#include <condition_variable>
#include <deque>
#include <mutex>

#include "aggregate/pipeline.h"
#include "aggregate/views.h"
#include "replica/space.h"
#include "write/services.h"

namespace underway::write {
namespace {

// With this much ready, the pipeline gives up its thread.
constexpr size_t kAheadBytes = 2 << 20;
constexpr auto kMoment = std::chrono::milliseconds(2);

std::optional<catalog::CollectionId> IdOf(const catalog::Catalog& catalog, std::string_view ns) {
  if (const catalog::Collection* collection = catalog.Find(ns)) return collection->id;
  return catalog.views.Find(ns) != nullptr ? std::optional<catalog::CollectionId>(0) : std::nullopt;
}

}  // namespace

void NoteSources(StatementDefinition& definition, const catalog::Catalog& catalog) {
  MergeDefinition& merge = definition.merge;
  for (const std::string& ns :
       aggregate::SourcesOf(catalog, merge.from, merge.stages, definition.collator)) {
    if (const auto id = IdOf(catalog, ns)) merge.sources[ns] = *id;
  }
}

struct PipelineReader::State {
  State(Services& services, StatementDefinition definition)
      : services(services), definition(std::move(definition)) {}

  void Run();
  Chunk Read();
  void FailWith(const Error& failure);

  Services& services;
  const StatementDefinition definition;
  Operation operation;
  std::unique_ptr<query::Stream> results;  // Only Run uses it.

  std::mutex mutex;
  std::condition_variable changed;
  std::deque<Chunk> ready;
  size_t ready_bytes = 0;
  std::optional<Error> error;
  bool is_idle = true;  // Run has more to do, and is neither queued nor running.

  std::optional<Searches::Listing> listing;  // Of `results`. Last, since it can call FailWith.
};

PipelineReader::Chunk PipelineReader::State::Read() {
  operation.Check();
  if (!results) {
    aggregate::Options options{definition.Variables(), definition.hint["hint"]};
    if (definition.merge.may_spill)
      options.sort_options.spill_directory = services.options.spill_directory;
    const std::shared_ptr<const store::Snapshot> snapshot = services.store.Current();
    for (const auto& [ns, id] : definition.merge.sources) {
      if (IdOf(snapshot->catalog(), ns) != id)
        Fail(Code::kQueryPlanKilled, "{} was dropped or renamed before the $merge had read it", ns);
    }
    results = aggregate::Open(snapshot, definition.merge.from, definition.merge.stages, options);
    // To run afresh might meet the same trouble for ever.
    listing.emplace(services.searches, snapshot, [this] {
      FailWith(replica::NearlyFull("the $merge cannot keep its snapshot"));
    });
  }
  Chunk chunk;
  while (chunk.results.size() < Pacer::kShortEntry) {
    const std::optional<bson::View> result = results->Next(operation);
    if (!result) {
      chunk.is_last = true;
      results.reset();
      listing.reset();
      break;
    }
    chunk.results += result->bytes();
    ++chunk.count;
  }
  return chunk;
}

void PipelineReader::State::FailWith(const Error& failure) {
  const std::lock_guard lock(mutex);
  if (!error) error = failure;
  operation.Kill();
  changed.notify_one();
}

void PipelineReader::State::Run() {
  const runtime::Turn turn(services.turns, {kStatementJobs});
  operation.MarkRefusable();
  operation.SetInline(false);
  const Operation::Scope scope(operation);
  try {
    for (;;) {
      Chunk chunk = Read();
      const std::lock_guard lock(mutex);
      changed.notify_one();
      ready_bytes += chunk.results.size();
      if (ready.emplace_back(std::move(chunk)).is_last) return;
      is_idle = ready_bytes >= kAheadBytes;
      if (is_idle) return;
    }
  } catch (const Error& failure) {
    FailWith(failure);
  } catch (const std::exception& unexpected) {
    FailWith({Code::kInternalError, unexpected.what()});
  }
}

PipelineReader::PipelineReader(Services& services, const StatementDefinition& definition)
    : state_(std::make_shared<State>(services, definition)) {}

PipelineReader::~PipelineReader() { state_->operation.Kill(); }

std::optional<PipelineReader::Chunk> PipelineReader::Take() {
  State& state = *state_;
  std::unique_lock lock(state.mutex);
  if (state.is_idle && state.ready_bytes < kAheadBytes / 2) {
    state.is_idle = false;
    lock.unlock();
    state.services.pipelines.Post([shared = state_] { shared->Run(); });
    lock.lock();
  }
  state.changed.wait_for(lock, kMoment, [&] { return state.error || !state.ready.empty(); });
  if (state.error) throw Error(*state.error);
  if (state.ready.empty()) return std::nullopt;
  Chunk chunk = std::move(state.ready.front());
  state.ready.pop_front();
  state.ready_bytes -= chunk.results.size();
  return chunk;
}

}  // namespace underway::write
