#include "command/early_read.h"

#include "apply/unapplied_writes.h"
#include "base/metrics.h"
#include "bson/key.h"
#include "member/member.h"
#include "store/store.h"

namespace underway::command {
namespace {

using apply::UnappliedWrites;

constexpr size_t kMostIdBytes = 256;

metrics::Counter early_reads("underway_early_reads_total",
                             "Reads that were answered before their client's time was applied.");

// Missing unless the answer depends on one document alone, and on no chosen snapshot.
bson::Value OnlyId(const Request& request) {
  if (request.command->name != "find" || request.snapshot_read || request.in_transaction ||
      request.at_cluster_time != 0 || request.at_position != 0 ||
      !request.body.front().value.is(bson::Type::kString)) {
    return {};
  }
  const bson::Value filter = request.arguments["filter"].value;
  if (!filter.is(bson::Type::kDocument)) return {};
  bson::Value id;
  for (const bson::Element& field : filter.AsView()) {
    if (field.name != "_id" || !id.missing()) return {};
    id = field.value;
  }
  using enum bson::Type;
  const bool plain =
      id.is(kInt32) || id.is(kInt64) || id.is(kObjectId) || id.is(kString) || id.is(kBinary);
  return plain && id.bytes().size() <= kMostIdBytes ? id : bson::Value();
}

}  // namespace

EarlyRead JudgeEarlyRead(Call& call, uint64_t time) {
  const Request& request = call.request();
  const bson::Value id = OnlyId(request);
  if (id.missing()) return {};
  const UnappliedWrites& unapplied = call.member().unapplied();
  const UnappliedWrites::Horizon horizon = unapplied.horizon();
  std::shared_ptr<const store::Snapshot> snapshot = call.member().store().Current();
  const catalog::Collection* collection = snapshot->catalog().Find(request.Namespace());
  if (collection == nullptr) return {};
  // Under a collation, strings with other bytes are equal to this one.
  if (id.is(bson::Type::kString) &&
      (collection->collator != nullptr || request.arguments.Has("collation"))) {
    return {};
  }
  switch (unapplied.Judge(horizon, snapshot->position(), time, collection->id, bson::Key(id))) {
    case UnappliedWrites::Verdict::kUntouched:
      early_reads.Add();
      call.set_snapshot(std::move(snapshot));
      call.set_least_time(time);
      return {.allowed = true};
    case UnappliedWrites::Verdict::kNotYetKnown:
      return {.known_up_to = horizon.position};
    case UnappliedWrites::Verdict::kMustWait:
      break;
  }
  return {};
}

}  // namespace underway::command
