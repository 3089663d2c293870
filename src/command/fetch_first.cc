#include "command/fetch_first.h"

#include "base/metrics.h"
#include "bson/key.h"
#include "command/service.h"
#include "engine/block_reads.h"
#include "member/member.h"
#include "store/documents/cached_documents.h"
#include "store/documents/cold_fetch.h"
#include "store/store.h"
#include "write/writer.h"

namespace underway::command {
namespace {

constexpr size_t kMostIdBytes = 256;
// Most fetches take one. With a tiny cache, one might lose a block before it has the next.
constexpr int kMostRounds = 8;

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

// The request's own reads follow, so the fetch may give up at any point.
void Advance(Call& call, const std::shared_ptr<store::ColdFetch>& fetch, int round,
             void (*next)(Call&)) {
  engine::Misses misses;
  const bool ended = [&] {
    const engine::Misses::Scope noting(&misses);
    return fetch->Advance();
  }();
  engine::BlockReads& reads = *engine::BlockReads::Current();
  if (ended || round == kMostRounds || !reads.Takes(misses)) return next(call);
  if (round == 0) fetches.Add();
  const bool writes = call.request().command->kind == Kind::kWrite;
  write::Writer* writer = writes ? &call.member().writer() : nullptr;
  if (writer != nullptr) writer->AddWaiting(1);
  auto resume = call.AwaitEnd<bool>([fetch, round, next](Call& call, bool succeeded) {
    succeeded ? Advance(call, fetch, round + 1, next) : next(call);
  });
  reads.Read(std::move(misses), [writer, resume = std::move(resume)](bool succeeded) {
    if (writer != nullptr) writer->AddWaiting(-1);
    resume(succeeded);
  });
}

}  // namespace

void FetchFirst(Call& call, void (*next)(Call&)) {
  engine::BlockReads& reads = *engine::BlockReads::Current();
  if (!reads.expects_misses()) return next(call);
  reads.NoteRequest();
  const Request& request = call.request();
  const bson::Value id = NamedId(request);
  const bson::Value name = request.body.front().value;
  if (id.bytes().empty() || !name.is(bson::Type::kString) || !call.member().replica().CanRead()) {
    return next(call);
  }
  std::shared_ptr<const store::Snapshot> snapshot = call.member().store().Current();
  const auto* collection = snapshot->Find(fmt::format("{}.{}", request.database, name.AsString()));
  std::string id_key = bson::Key(id);
  if (collection == nullptr || store::CachedDocuments(*collection).HasId(id_key)) return next(call);
  Advance(call,
          std::make_shared<store::ColdFetch>(std::move(snapshot), *collection, std::move(id_key)),
          0, next);
}

}  // namespace underway::command
