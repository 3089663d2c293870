#include "command/fetch_first.h"

#include "base/metrics.h"
#include "bson/key.h"
#include "command/service.h"
#include "engine/table_reads.h"
#include "member/member.h"
#include "store/cached_documents.h"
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

// The request meets any failure again, and reports it.
void Fetch(store::Store& store, catalog::CollectionId id, std::string_view id_key) try {
  Operation operation;  // So that the read counts as a request's, should the disk hang.
  const Operation::Scope scope(operation);
  const std::shared_ptr<const store::Snapshot> snapshot = store.Current();
  store::Record record;
  if (const auto* collection = snapshot->FindCollection(id)) collection->FindById(id_key, record);
} catch (const std::exception&) {  // NOLINT(bugprone-empty-catch)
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
      service.disk_pool().queued() >= service.options().max_queued_requests / 4) {
    return next(call);
  }
  engine::NoteDiskExpected();
  fetches.Add();
  write::Writer& writer = call.member().writer();
  const bool writes = request.command->kind == Kind::kWrite;
  if (writes) writer.AddWaiting(1);
  service.turns().Post(service.disk_pool(), call.client_id(),
                       [&store, &writer, writes, collection = collection->definition().id,
                        id_key = std::move(id_key), done = call.AwaitSuccess(next)] {
                         Fetch(store, collection, id_key);
                         if (writes) writer.AddWaiting(-1);
                         done(std::nullopt);
                       });
}

}  // namespace underway::command
