#include "command/fetch_first.h"

#include "base/metrics.h"
#include "bson/key.h"
#include "command/fetch_queue.h"
#include "command/service.h"
#include "engine/table_reads.h"
#include "member/member.h"
#include "store/documents/cached_documents.h"
#include "store/store.h"
#include "write/writer.h"

namespace underway::command {
namespace {

constexpr size_t kMostIdBytes = 256;

metrics::Counter fetches("underway_early_fetches_total",
                         "Documents that were fetched before their request ran.");

// Missing unless the request has one filter, and that has a plain `_id`.
bson::Value NamedId(const Request& request) {
  const std::string_view name = request.command->name;
  bson::Value filter;
  if (name == "find") filter = request.body["filter"];
  if (name == "findAndModify") filter = request.body["query"];
  if (name != "insert" && request.batch.size() == 1) filter = request.batch[0]["q"];
  if (!filter.is(bson::Type::kDocument)) return {};
  const bson::Value id = filter.AsView()["_id"];
  const bool plain = !id.is(bson::Type::kDocument) && !id.is(bson::Type::kArray);
  return plain && id.bytes().size() <= kMostIdBytes ? id : bson::Value();
}

}  // namespace

void FetchFirst(Call& call, void (*next)(Call&)) {
  if (!engine::ExpectsDisk()) return next(call);
  const Request& request = call.request();
  const bson::Value id = NamedId(request);
  const bson::Value name = request.body.front().value;
  if (id.bytes().empty() || !name.is(bson::Type::kString) || !call.member().replica().CanRead()) {
    return next(call);
  }
  store::Store& store = call.member().store();
  const std::shared_ptr<const store::Snapshot> snapshot = store.Current();
  const auto* collection = snapshot->Find(fmt::format("{}.{}", request.database, name.AsString()));
  std::string id_key = bson::Key(id);
  Service& service = call.service();
  // Overload control has not judged these requests yet, so only a few may wait here.
  if (collection == nullptr || store::CachedDocuments(*collection).HasId(id_key) ||
      service.fetches().waiting() >= service.options().max_queued_requests / 4) {
    return next(call);
  }
  engine::NoteDiskExpected();
  fetches.Add();
  write::Writer* writer = request.command->kind == Kind::kWrite ? &call.member().writer() : nullptr;
  if (writer != nullptr) writer->AddWaiting(1);
  const auto resume = call.Await<bool>([next](Call& call, bool needed_disk) {
    if (needed_disk) engine::NoteDiskNeeded();
    next(call);
  });
  service.fetches().Add({collection->definition().id, std::move(id_key)},
                        [writer, resume](bool needed_disk) {
                          if (writer != nullptr) writer->AddWaiting(-1);
                          resume(needed_disk);
                        });
}

}  // namespace underway::command
