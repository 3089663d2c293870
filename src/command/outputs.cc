#include "command/outputs.h"

#include <absl/cleanup/cleanup.h>

#include "aggregate/pipeline.h"
#include "aggregate/views.h"
#include "catalog/unfinished_output.h"
#include "collation/spec.h"
#include "command/batches.h"
#include "command/collection_options.h"
#include "command/merge_stage.h"
#include "command/output_writer.h"
#include "command/service.h"
#include "command/trusted_collections.h"
#include "command/writes.h"
#include "index/spec.h"
#include "member/member.h"
#include "store/store.h"
#include "write/transaction.h"

namespace underway::command {
namespace {

using Mode = OutputWriter::Mode;
using Documents = std::vector<bson::Document>;

constexpr size_t kBatchDocuments = 4000;
constexpr size_t kBatchBytes = 2 << 20;

// The request's own bytes go with its reply, which may come first.
struct Task {
  bson::Element last_stage() const { return stage.view().front(); }

  std::string from;
  std::string into;
  bson::Document stages;  // But for the last.
  bson::Document stage;
  bson::Document let;
  bson::OwnedValue hint;
  query::SortOptions sort_options;
  bool in_batches = false;
  const collation::Collator* collator = nullptr;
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

// All that its replacement inherits. Empty if there is no such collection.
bson::Document Inheritance(const catalog::Collection* collection) {
  if (collection == nullptr) return {};
  bson::Builder out;
  out.Push(collection->validation)
      .Push(collection->keeps_images)
      .Push(collection->format.cluster_by);
  for (const catalog::Index& index : collection->indexes) {
    if (index.state != catalog::IndexState::kCommitted || index.preparation != 0) {
      Fail(Code::kConflictingOperationInProgress,
           "$out cannot replace {} while its index '{}' is built or made unique", collection->ns,
           index.spec.name);
    }
    out.Push(index::Describe(index.spec));
  }
  return out.Finish();
}

void Out(const Task& task, const aggregate::Options& options, OutputWriter& writer) {
  store::Store& store = writer.member().store();
  auto results = aggregate::Open(store.Current(), task.from, task.stages, options);
  const catalog::Catalog before = store.Current()->catalog();
  before.RefuseView(task.into);
  const catalog::Collection* old = before.Find(task.into);
  const bson::Document inherited = Inheritance(old);
  const std::string ns = writer.CreateUnfinished(
      old != nullptr ? catalog::CreateCollection{task.into, old->format, old->keeps_images,
                                                 old->validation, old->collator}
                     : catalog::CreateCollection{task.into});
  absl::Cleanup drop = [&] {
    writer.member().writer().Change(catalog::DropCollection{ns}, [](const auto&) {});
  };
  const auto id_in = [ns](const catalog::Catalog& catalog) {
    if (const catalog::Collection* collection = catalog.Find(ns)) return collection->id;
    Fail(Code::kQueryPlanKilled, "the unfinished result of $out was dropped");
  };
  const catalog::CollectionId id = id_in(store.Current()->catalog());
  for (Documents batch; !(batch = NextBatch(*results, writer.op())).empty();) {
    writer.Write(Mode::kInsert, ns, std::move(batch));
  }
  results.reset();
  if (old != nullptr && !old->indexes.empty()) {
    catalog::StartBuild build{ns};
    for (const catalog::Index& index : old->indexes) build.specs.push_back(index.spec);
    writer.AwaitIndexes(ns, writer.Change(build));
  }
  writer.Change(catalog::RenameCollection{ns, task.into, /*drop_target=*/true},
                [=, into = task.into](const catalog::Catalog& catalog) {
                  if (id_in(catalog) != id || Inheritance(catalog.Find(into)) != inherited) {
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

void Merge(const Task& task, const aggregate::Options& options, OutputWriter& writer) {
  const MergeStage stage(task.last_stage(), task.into, options.variables);
  const auto open = [&](const std::shared_ptr<const store::Snapshot>& snapshot) {
    stage.CheckIndex(*snapshot);
    return aggregate::Open(snapshot, task.from, task.stages, options);
  };
  const auto merge = [&](std::span<const bson::Document> results) {
    while (!results.empty()) {
      MergeStage::Writes writes = stage.Merge(results, writer.Read(), writer.op());
      writer.Write(stage.replaces() ? Mode::kReplace : Mode::kUpdate, task.into,
                   std::move(writes.updates));
      writer.Write(Mode::kInsert, task.into, std::move(writes.inserts));
      results = results.subspan(writes.results);
    }
  };
  if (!task.in_batches) {
    return Transact(writer, [&] {
      const auto results = open(writer.Read());
      for (Documents batch; !(batch = NextBatch(*results, writer.op())).empty();) merge(batch);
    });
  }
  const auto results = open(writer.member().store().Current());
  // It halves with each attempt, so that hot and large documents pass, and grows with each commit.
  size_t portion = kBatchDocuments;
  for (Documents batch; !(batch = NextBatch(*results, writer.op())).empty();) {
    for (std::span<const bson::Document> rest = batch; !rest.empty();) {
      size_t count = 0;
      try {
        Transact(writer, [&] {
          count = std::min(rest.size(), portion);
          portion = (count + 1) / 2;
          merge(rest.first(count));
        });
      } catch (const Error& error) {
        if (error.code() == Code::kTransactionTooLarge && count > 1) continue;
        throw;
      }
      rest = rest.subspan(count);
      portion = 2 * count;
    }
  }
}

std::optional<Error> Perform(const Task& task, OutputWriter& writer) try {
  const Operation::Scope scope(writer.op());
  const aggregate::Options options{expr::Variables::FromLet(task.let, SetMillis(), task.collator),
                                   task.hint, task.sort_options};
  task.last_stage().name == "$out" ? Out(task, options, writer) : Merge(task, options, writer);
  return std::nullopt;
} catch (const Error& error) {
  // Drivers would take either of the first two for a request that has changed nothing.
  if (error.code() == Code::kNotWritablePrimary ||
      writer.member().replica().WritableTerm() != writer.term()) {
    return Error(Code::kInterruptedDueToReplStateChange, "leadership ended during the pipeline");
  }
  if (IsOverload(error) && writer.has_committed()) return UnknownOutcome(error.what());
  if (task.in_batches ||
      (error.code() != Code::kTransactionTooLarge && error.code() != Code::kNoSuchTransaction))
    return error;
  return Error(Code::kTransactionTooLarge,
               fmt::format("the $merge is too large or too slow to be atomic, and has changed "
                           "nothing. One may change {} "
                           "documents, of {} MiB, within a minute. Add comment: \"{}\" to merge in "
                           "batches, which is not atomic",
                           write::Transaction::kMaxDocuments, write::Transaction::kMaxBytes >> 20,
                           write::kRunAsJob));
} catch (const std::exception& unexpected) {
  return Error(Code::kInternalError, unexpected.what());
}

Task Parse(Call& call) {
  const Request& request = call.request();
  const Arguments& arguments = call.arguments();
  Task task{.stage = bson::Document(LastStage(arguments)),
            .let = bson::Document(arguments.Document("let")),
            .hint = bson::OwnedValue(arguments.Hint()),
            .sort_options = call.service().SortOptions(arguments.Flag("allowDiskUse", true)),
            .in_batches = request.comment.Identical(bson::OwnedValue::String(write::kRunAsJob))};
  const bson::Element stage = task.last_stage();
  if (request.in_transaction)
    Fail(Code::kOperationNotSupportedInTransaction, "{} cannot run in a transaction", stage.name);
  if (request.snapshot_read || request.at_position != 0)
    Unsupported(fmt::format("{} at an earlier snapshot", stage.name));
  if (arguments.Flag("explain")) Unsupported(fmt::format("explain of {}", stage.name));
  if (task.stage.view().Count() != 1) Fail(Code{40323}, "a stage must have exactly one field");
  bson::Builder stages;
  const bson::View all = arguments.Array("pipeline");
  size_t left = all.Count();
  for (const bson::Element& each : all) {
    if (--left > 0) stages.Push(each.value);
  }
  task.stages = stages.Finish();
  if (request.body.front().value.IsNumber()) {
    if (!aggregate::BeginsWithDocuments(task.stages))
      Unsupported(fmt::format("{} in {{aggregate: 1}} without $documents", stage.name));
    task.from = request.NamespaceOf(kNoCollection);
  } else {
    catalog::CheckNamespace(task.from = request.Namespace());
  }
  task.collator =
      collation::Parse(arguments.Document("collation"),
                       aggregate::DefaultCollator(call.snapshot()->catalog(), task.from));
  const bool replaces = stage.name == "$out";
  task.into = replaces ? OutputNamespace(stage, request.database)
                       : MergeStage::Into(stage, request.database);
  call.Require(auth::Level::kRead, request.database);
  call.Require(arguments.Flag("bypassDocumentValidation") ? auth::Level::kAdmin
               : replaces                                 ? auth::Level::kWrite
                                                          : auth::Level::kEdit,
               DatabaseOf(task.into));
  RequireChangeOfTrusted(call, task.into);
  RequireSetVersion7(call, stage.name);
  return task;
}

}  // namespace

void NoteOutputStage(Request& request) {
  const std::string_view name = LastStage(request.arguments).front().name;
  if (name != "$out" && name != "$merge") return;
  static const Command kWriting{request.command->name,
                                [](Call& call) { call.service().outputs().Run(call); },
                                Kind::kChange, Need::kLogin, request.command->fields};
  request.command = &kWriting;
}

void Outputs::Run(Call& call) {
  call.op().MarkRefusable();
  const auto task = std::make_shared<const Task>(Parse(call));
  if (pool_.queued() >= call.service().options().max_queued_requests)
    throw OverloadError("too many pipelines wait to write");
  const auto writer = std::make_shared<OutputWriter>(call);
  call.set_may_have_effect(true);
  call.op().SetInline(false);
  // It keeps the call, and so its operation.
  const Done done = call.Await<std::optional<Error>>(
      [from = task->from, writer](Call& call, const std::optional<Error>& error) {
        // A commit or a rename goes on when the time to wait for it has run out.
        const bool late = error && error->code() == Code::kMaxTimeMSExpired;
        call.set_may_have_effect(late || writer->has_committed());
        if (error) throw Error(*error);
        call.reply()
            .Open("cursor")
            .OpenArray("firstBatch")
            .Close()
            .Add("id", int64_t{0})
            .Add("ns", from)
            .Close();
        call.set_snapshot(call.member().store().Current());
        AwaitWriteConcern(call);
      });
  call.Own(task);
  pool_.Post([queued = std::weak_ptr(task), writer, done] {
    const std::shared_ptr<const Task> task = queued.lock();
    if (!task) return;
    const std::optional<Error> error = Perform(*task, *writer);
    writer->Abort();
    done(error);
  });
}

void Outputs::Sweep() {
  const Term term = member_.replica().WritableTerm();
  if (term == 0 || std::exchange(swept_, term) == term) return;
  const auto snapshot = member_.store().Current();
  for (const auto& [ns, collection] : snapshot->catalog().collections) {
    const auto output = catalog::UnfinishedOutput::Parse(CollectionOf(ns));
    if (!output || output->id != collection->id || output->term == term) continue;
    // A mirror's copy of another set's unfinished result is the mirror's to rename or drop.
    const auto is_mirrored = [&name = ns](const auto& item) {
      const catalog::WriteBlock& block = item.second;
      return block.incoming && block.scope.where.empty() && block.scope.Covers(name);
    };
    if (std::ranges::any_of(snapshot->catalog().write_blocks, is_mirrored)) continue;
    member_.writer().Change(catalog::DropCollection{ns}, [](const auto&) {});
  }
}

}  // namespace underway::command
