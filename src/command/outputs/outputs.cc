#include "command/outputs/outputs.h"

#include <absl/cleanup/cleanup.h>

#include "aggregate/pipeline.h"
#include "aggregate/views.h"
#include "collation/spec.h"
#include "command/access/trusted_collections.h"
#include "command/cursors/batches.h"
#include "command/handlers/collection_options.h"
#include "command/handlers/job_requests.h"
#include "command/handlers/writes.h"
#include "command/outputs/merge_stage.h"
#include "command/outputs/output_writer.h"
#include "command/service.h"
#include "index/spec.h"
#include "member/member.h"
#include "store/store.h"
#include "write/statements/pipeline_reader.h"
#include "write/statements/statement_record.h"
#include "write/transactions/transaction.h"

namespace underway::command {
namespace {

using Mode = OutputWriter::Mode;
using Documents = std::vector<bson::Document>;

constexpr size_t kBatchDocuments = 4000;
constexpr size_t kBatchBytes = 2 << 20;

// The request's own bytes go with its reply, which may come first.
struct Task {
  aggregate::Options Options() const {
    return {expr::Variables::FromLet(let, collator), hint, sort_options};
  }

  bool merges = false;
  write::MergeDefinition pipeline;  // Of a $out, only its source and its stages.
  std::string into;
  bson::Document let;
  bson::OwnedValue hint;
  query::SortOptions sort_options;
  const collation::Collator* collator = nullptr;
  std::shared_ptr<write::MergeTurns::Turn> turn;  // Of an atomic $merge, once it has one.
};

bson::View LastStage(const Arguments& arguments) {
  bson::Value last;
  if (const bson::Value stages = arguments["pipeline"].value; stages.is(bson::Type::kArray)) {
    for (const bson::Element& stage : stages.AsView()) last = stage.value;
  }
  return last.is(bson::Type::kDocument) ? last.AsView() : bson::View();
}

Documents NextBatch(query::Stream& results, Operation& op) {
  Documents batch;
  for (size_t bytes = 0; bytes < kBatchBytes && batch.size() < kBatchDocuments;) {
    const std::optional<bson::View> result = results.Next(op);
    if (!result) break;
    bytes += batch.emplace_back(*result).bytes().size();
  }
  return batch;
}

// All that its replacement inherits.
bson::Document Inheritance(const catalog::Collection* collection,
                           const catalog::Format& by_default) {
  // A write may create the target meanwhile, and that one has nothing to pass on either.
  catalog::Collection plain{};
  plain.format = by_default;
  if (collection == nullptr) collection = &plain;
  bson::Builder out;
  out.Push(collection->validation)
      .Push(collection->keeps_images)
      .Push(collection->tenant_field)
      .Push(collection->format.cluster_by);
  for (const catalog::Index& index : collection->indexes) {
    if (index.state != catalog::IndexState::kCommitted) {
      Fail(Code::kConflictingOperationInProgress,
           "$out cannot replace {} while its index '{}' is built", collection->ns, index.spec.name);
    }
    out.Push(index::Describe(index.spec)).Push(index.preparation != 0);
  }
  return out.Finish();
}

// A user may have put another collection in its place.
void DropUnfinished(member::Member& member, const std::string& ns) {
  member.writer().Change(
      catalog::DropCollection{ns}, [](const auto&) {},
      [ns](const catalog::Catalog& catalog) {
        const catalog::Collection* collection = catalog.Find(ns);
        if (collection == nullptr || collection->output_owner == 0)
          Fail(Code::kNamespaceNotFound, "{} is no unfinished result", ns);
      });
}

// One that is prepared to become unique is built as a unique one. That refuses duplicates, and
// waits for the members that must be able to enforce it.
void CopyIndexes(const catalog::Collection& from, const std::string& ns, OutputWriter& writer) {
  catalog::StartBuild build{ns};
  for (const catalog::Index& index : from.indexes) {
    build.specs.emplace_back(index.spec).unique = index.RefusesDuplicates();
  }
  writer.AwaitIndexes(ns, writer.Change(build));
  const catalog::Catalog built = writer.member().store().Current()->catalog();
  for (const catalog::Index& index : from.indexes) {
    if (index.preparation == 0) continue;
    const catalog::Collection* to = built.Find(ns);
    const catalog::Index* copy = to != nullptr ? to->FindIndex(index.spec.name) : nullptr;
    for (const auto uniqueness : {catalog::Uniqueness::kNone, catalog::Uniqueness::kPrepared}) {
      writer.Change(catalog::SetUniqueness{ns, copy != nullptr ? copy->id : 0, uniqueness});
    }
  }
}

void Out(const Task& task, OutputWriter& writer) {
  const aggregate::Options options = task.Options();
  store::Store& store = writer.member().store();
  auto results =
      aggregate::Open(store.Current(), task.pipeline.from, task.pipeline.stages, options);
  const catalog::Catalog before = store.Current()->catalog();
  before.RefuseView(task.into);
  const catalog::Collection* old = before.Find(task.into);
  const catalog::Format by_default = before.default_format;
  const bson::Document inherited = Inheritance(old, by_default);
  const std::string ns = writer.CreateUnfinished(
      old != nullptr
          ? catalog::CreateCollection{task.into, old->format, old->keeps_images, old->validation,
                                      old->collator, 0, old->tenant_field}
          : catalog::CreateCollection{task.into});
  absl::Cleanup drop = [&] { DropUnfinished(writer.member(), ns); };
  const auto id_in = [ns](const catalog::Catalog& catalog) {
    if (const catalog::Collection* collection = catalog.Find(ns)) return collection->id;
    Fail(Code::kQueryPlanKilled, "the unfinished result of $out was dropped");
  };
  const catalog::CollectionId id = id_in(store.Current()->catalog());
  for (Documents batch; !(batch = NextBatch(*results, writer.op())).empty();) {
    writer.Write(Mode::kInsert, ns, std::move(batch));
  }
  results.reset();
  if (old != nullptr && !old->indexes.empty()) CopyIndexes(*old, ns, writer);
  writer.Change(
      catalog::RenameCollection{ns, task.into, /*drop_target=*/true},
      [=, into = task.into](const catalog::Catalog& catalog) {
        if (id_in(catalog) != id || Inheritance(catalog.Find(into), by_default) != inherited) {
          Fail(Code::kConflictingOperationInProgress,
               "the indexes or options of {} have changed during $out", into);
        }
      });
  std::move(drop).Cancel();
}

// Runs `work` in a transaction, and again after a conflict.
void Transact(OutputWriter& writer, const std::function<void()>& work) {
  for (Deadline give_up = kNoDeadline;;) {
    try {
      writer.Begin();
      work();
      return writer.Commit();
    } catch (const Error& error) {
      give_up = std::min(give_up, Clock::now() + write::kLongestWait);
      if (error.code() != Code::kWriteConflict || Clock::now() > give_up) throw;
    }
  }
}

std::unique_ptr<query::Stream> OpenMerge(const Task& task, const write::MergeRule& rule,
                                         const aggregate::Options& options,
                                         const std::shared_ptr<const store::Snapshot>& snapshot) {
  snapshot->catalog().RefuseView(task.into);
  rule.UniqueIndex(snapshot->catalog().Find(task.into));
  return aggregate::Open(snapshot, task.pipeline.from, task.pipeline.stages, options);
}

void Merge(const Task& task, OutputWriter& writer) {
  const aggregate::Options options = task.Options();
  const write::MergeRule rule(task.pipeline, task.into, options.variables);
  Transact(writer, [&] {
    const auto results = OpenMerge(task, rule, options, writer.Read());
    for (Documents batch; !(batch = NextBatch(*results, writer.op())).empty();) {
      for (std::span<const bson::Document> rest = batch; !rest.empty();) {
        MergeWrites writes = PlanMerge(rule, rest, writer.Read(), writer.op());
        writer.Write(rule.replaces() ? Mode::kReplace : Mode::kUpdate, task.into,
                     std::move(writes.updates));
        writer.Write(Mode::kInsert, task.into, std::move(writes.inserts));
        rest = rest.subspan(writes.results);
      }
    }
  });
}

// Checks the whole pipeline first, so that a mistake in it leaves neither a job nor a collection.
void StartJob(const Task& task, OutputWriter& writer, std::function<void(write::Outcome)> done) {
  writer.ConfirmLead();
  store::Store& store = writer.member().store();
  const aggregate::Options options = task.Options();
  OpenMerge(task, write::MergeRule(task.pipeline, task.into, options.variables), options,
            store.Current());
  write::StatementDefinition definition(
      write::Verb::kUpdate, {.hint = task.hint, .bypasses_validator = writer.bypasses_validator()},
      task.let, options.variables);
  definition.merge = task.pipeline;
  write::NoteSources(definition, store.Current()->catalog());
  write::CheckSize(definition);
  for (;;) {
    const std::shared_ptr<const store::Snapshot> snapshot = store.Current();
    if (const catalog::Collection* target = snapshot->catalog().Find(task.into)) {
      return writer.member().writer().statement_jobs().StartMerge(
          writer.term(), *target, std::move(definition), writer.caller(), writer.op(),
          std::move(done));
    }
    writer.Change(catalog::CreateCollection{task.into});
  }
}

// The error that `work` ends with, as its client must hear it.
std::optional<Error> Perform(OutputWriter& writer, absl::FunctionRef<void()> work) try {
  const Operation::Scope scope(writer.op());
  work();
  return std::nullopt;
} catch (const Error& error) {
  // Drivers would take either of the first two for a request that has changed nothing.
  if (error.code() == Code::kNotWritablePrimary ||
      writer.member().replica().WritableTerm() != writer.term()) {
    return Error(Code::kInterruptedDueToReplStateChange,
                 "leadership ended during the pipeline, whose outcome is unknown");
  }
  if (IsOverload(error) && writer.has_committed()) return UnknownOutcome(error.what());
  if (error.code() != Code::kTransactionTooLarge && error.code() != Code::kNoSuchTransaction)
    return error;
  return Error(Code::kTransactionTooLarge,
               fmt::format("the $merge is too large or too slow to be atomic, and has changed "
                           "nothing. One may change {} "
                           "documents, of {} MiB, within a minute. Add comment: \"{}\" to run it "
                           "as a job, which is not atomic",
                           write::Transaction::kMaxDocuments, write::Transaction::kMaxBytes >> 20,
                           write::kRunAsJob));
} catch (const std::exception& unexpected) {
  return Error(Code::kInternalError, unexpected.what());
}

Task Parse(Call& call) {
  const Request& request = call.request();
  const Arguments& arguments = call.arguments();
  const bson::Element stage = LastStage(arguments).front();
  Task task{.merges = stage.name == "$merge",
            .pipeline = {.may_spill = arguments.Flag("allowDiskUse", true)},
            .let = bson::Document(arguments.Document("let")),
            .hint = bson::OwnedValue(arguments.Hint())};
  task.sort_options = call.service().SortOptions(task.pipeline.may_spill);
  std::string& from = task.pipeline.from;
  if (request.in_transaction)
    Fail(Code::kOperationNotSupportedInTransaction, "{} cannot run in a transaction", stage.name);
  if (request.snapshot_read || request.at_position != 0)
    Unsupported(fmt::format("{} at an earlier snapshot", stage.name));
  if (arguments.Flag("explain")) Unsupported(fmt::format("explain of {}", stage.name));
  if (LastStage(arguments).Count() != 1) Fail(Code{40323}, "a stage must have exactly one field");
  bson::Builder stages;
  const bson::View all = arguments.Array("pipeline");
  size_t left = all.Count();
  for (const bson::Element& each : all) {
    if (--left > 0) stages.Push(each.value);
  }
  task.pipeline.stages = stages.Finish();
  if (request.body.front().value.IsNumber()) {
    if (!aggregate::BeginsWithDocuments(task.pipeline.stages))
      Unsupported(fmt::format("{} in {{aggregate: 1}} without $documents", stage.name));
    from = request.NamespaceOf(kNoCollection);
  } else {
    catalog::CheckNamespace(from = request.Namespace());
  }
  task.collator = collation::Parse(arguments.Document("collation"),
                                   aggregate::DefaultCollator(call.snapshot()->catalog(), from));
  const bool replaces = !task.merges;
  task.into =
      replaces ? OutputNamespace(stage, request.database) : MergeTarget(stage, request.database);
  call.Require(auth::Level::kRead, request.database);
  call.Require(arguments.Flag("bypassDocumentValidation") ? auth::Level::kAdmin
               : replaces                                 ? auth::Level::kWrite
                                                          : auth::Level::kEdit,
               DatabaseOf(task.into));
  RequireChangeOfTrusted(call, task.into);
  if (task.merges) ParseMerge(stage, task.pipeline);
  return task;
}

// `position` is that of its last write, which is later than all that it read.
void Answer(Call& call, std::string_view from, Position position) {
  bson::Builder& cursor = call.reply().Open("cursor");
  cursor.OpenArray("firstBatch").Close().Add("id", int64_t{0}).Add("ns", from).Close();
  call.set_position(position != 0 ? position : call.member().store().Current()->position());
  AwaitWriteConcern(call);
}

}  // namespace

void NoteOutputStage(Request& request) {
  const std::string_view name = LastStage(request.arguments).front().name;
  if (name != "$out" && name != "$merge") return;
  static const Command kWriting{request.command->name,
                                [](Call& call) { call.service().outputs().Run(call); },
                                Kind::kChange, Need::kLogin, request.command->fields};
  // As any write, a job outlasts its client's connection and its member's shutdown.
  static const Command kJob{request.command->name,
                            [](Call& call) { call.service().outputs().RunAsJob(call); },
                            Kind::kWrite,
                            Need::kLogin,
                            request.command->fields,
                            "",
                            kAudited};
  const bool is_job = name == "$merge" && AsksForJob(request) && !request.txn_number;
  request.command = is_job ? &kJob : &kWriting;
}

void Outputs::Admit(Call& call) const {
  call.op().MarkRefusable();
  if (pool_.queued() >= call.service().options().max_queued_requests)
    throw OverloadError("too many pipelines wait to write");
}

void Outputs::Run(Call& call) {
  Admit(call);
  const auto task = std::make_shared<Task>(Parse(call));
  const auto writer = std::make_shared<OutputWriter>(call);
  call.set_may_have_effect(true);
  call.op().SetInline(false);
  // It keeps the call, and so its operation.
  const Done done = call.Await<std::optional<Error>>(
      [from = task->pipeline.from, writer](Call& call, const std::optional<Error>& error) {
        // A commit or a rename goes on when the time to wait for it has run out.
        const bool late = error && error->code() == Code::kMaxTimeMSExpired;
        call.set_may_have_effect(late || writer->has_committed());
        if (error) throw Error(*error);
        Answer(call, from, writer->position());
      });
  call.Own(task);
  const auto run = [this, queued = std::weak_ptr(task), writer, done, client = call.client_id(),
                    tenant = call.op().tenant()] {
    const std::shared_ptr<Task> task = queued.lock();
    if (!task) return;
    const runtime::Turn turn(member_.writer().turns(), {client, tenant});
    const std::optional<Error> error =
        Perform(*writer, [&] { task->merges ? Merge(*task, *writer) : Out(*task, *writer); });
    writer->Abort();
    done(error);
  };
  if (!task->merges) return pool_.Post(run);
  // It waits for its turn without a thread.
  pool_.Post([this, queued = std::weak_ptr(task), writer, done, run] {
    const std::shared_ptr<Task> task = queued.lock();
    if (!task) return;
    const std::optional<Error> error = Perform(*writer, [&] {
      task->turn = member_.writer().statement_jobs().TakeMergeTurn(writer->term(), task->into);
      if (!task->turn->IsBehindPaused()) return;
      Fail(Code::kConflictingOperationInProgress,
           "an earlier $merge into {} is paused: resume or abort its job", task->into);
    });
    if (error) return done(error);
    writer->set_turn(task->turn);
    task->turn->Await([this, run] { pool_.Post(run); });
  });
}

void Outputs::RunAsJob(Call& call) {
  Admit(call);
  const auto task = std::make_shared<const Task>(Parse(call));
  write::StatementTurns& open = member_.writer().statement_turns();
  const ListingFence::OpenRequest request{
      .ns = task->into, .started_ms = SetMillis(), .merges = true};
  const std::shared_ptr<const void> listed(
      nullptr, [&open, number = open.List(request)](const void*) { open.Unlist(number); });
  if (const auto refusal = call.acknowledged() ? RefusalOfLateJob(call, request) : std::nullopt) {
    throw Error(*refusal);
  }
  const auto writer = std::make_shared<OutputWriter>(call);
  call.op().SetInline(false);
  const auto done = call.Await<write::Outcome>(
      [from = task->pipeline.from](Call& call, const write::Outcome& outcome) {
        const write::StatementResult result =
            outcome.results.empty() ? write::StatementResult() : outcome.results.front();
        call.set_may_have_effect(result.modified != 0);
        if (const auto& error = outcome.error ? outcome.error : result.error) throw Error(*error);
        Answer(call, from, outcome.position);
      });
  // Once it has left the queue, only the job can tell what it has changed.
  const auto is_claimed = std::make_shared<std::atomic<bool>>();
  call.IfAbandoned([is_claimed](Call&, const Error& reason) {
    if (!is_claimed->exchange(true)) throw Error(reason);
    return false;
  });
  pool_.Post([task, writer, listed, is_claimed, done] {
    if (is_claimed->exchange(true)) return;
    const auto ended = [listed, done](write::Outcome outcome) { done(std::move(outcome)); };
    if (auto error = Perform(*writer, [&] { StartJob(*task, *writer, ended); })) {
      done({.error = std::move(error)});
    }
  });
}

void Outputs::Sweep() {
  const Term term = member_.replica().WritableTerm();
  if (term == 0 || std::exchange(swept_, term) == term) return;
  const auto snapshot = member_.store().Current();
  for (const auto& [ns, collection] : snapshot->catalog().collections) {
    if (collection->output_owner == 0 || collection->output_owner == OutputOwner(term)) continue;
    // A mirror into this set may have taken an empty one for its copy.
    const auto is_mirrored = [&name = ns](const auto& item) {
      const catalog::WriteBlock& block = item.second;
      return block.incoming && block.scope.where.empty() && block.scope.Covers(name);
    };
    if (std::ranges::any_of(snapshot->catalog().write_blocks, is_mirrored)) continue;
    DropUnfinished(member_, ns);
  }
}

}  // namespace underway::command
