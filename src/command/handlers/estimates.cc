// estimateJob: what a build or a migration would take on this member.
#include "aggregate/views.h"
#include "command/handlers/formats.h"
#include "command/service.h"
#include "index/spec.h"
#include "job/engine.h"
#include "job/estimate.h"
#include "member/member.h"
#include "runtime/machine.h"
#include "store/store.h"

namespace underway::command {
namespace {

void Estimate(Call& call) {
  const Arguments& arguments = call.arguments();
  const std::string ns = call.request().Namespace();
  const store::CollectionView& collection = call.Collection(ns);
  if (arguments.Has("index") ? arguments.Has("to") : arguments.Flag("scan")) {
    Fail(Code::kInvalidOptions, "estimateJob takes index or to, and scan only with index");
  }
  const job::DiskRoom room = job::DiskRoom::Of(call.member().store().UpdateLedger());
  job::Estimate estimate;
  if (arguments.Has("index")) {
    const catalog::IndexSpec spec =
        index::ParseSpec(ToDocument(arguments["index"]), false,
                         aggregate::DefaultCollator(call.snapshot()->catalog(), ns));
    estimate = job::EstimateBuild(collection, spec);
    if (arguments.Flag("scan")) {
      call.reply().AddAll(
          call.member().jobs().FindDuplicates(call.snapshot(), ns, spec, call.op()));
    }
  } else if (arguments.Has("to")) {
    estimate = job::EstimateMigration(collection, ParseFormat(call, arguments["to"]), room);
  }
  bson::Builder& reply = call.reply();
  reply.Add("documents", collection.count()).Add("documentBytes", collection.bytes());
  reply.Add("neededBytes", estimate.needed_bytes).Add("leastBytes", estimate.least_bytes);
  reply.Add("freeBytes", room.bytes);
  reply.Add("writtenBytes", estimate.written_bytes).Add("coreSeconds", estimate.core_seconds);
  const runtime::Machine machine = runtime::Machine::Read(call.member().options().directory);
  reply.Add("cores", machine.threads());
  const double cap = machine.disk[static_cast<size_t>(runtime::Direction::kWrite)].bytes;
  if (cap < runtime::kUnlimited) reply.Add("writeBytesPerSecond", cap);
}

void EstimateJob(Call& call) { call.RunIn(call.service().check_pool(), Estimate); }

}  // namespace

std::vector<Command> EstimateCommands() {
  return {{"estimateJob",
           EstimateJob,
           Kind::kInspect,
           Need::kRead,
           {"index", "scan", "to", "clusterBy"}}};
}

}  // namespace underway::command
