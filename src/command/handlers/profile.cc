// What queries and firms cost on this member, and the threshold of its log of slow requests.
#include "query/profile.h"

#include "collation/spec.h"
#include "command/handlers/sources.h"
#include "command/service.h"
#include "index/keys.h"
#include "store/snapshot.h"

namespace underway::command {
namespace {

constexpr int64_t kDefaultShapes = 100;
constexpr int64_t kDefaultFirms = 100;
constexpr size_t kMaxReplyBytes = 8 << 20;

// Paths are whatever bytes a client sent, and drivers refuse a reply that is not UTF-8.
bool IsPresentable(const query::Shape& shape) {
  return IsText(shape.text) && std::ranges::all_of(shape.advice, [](const auto& advice) {
           return std::ranges::all_of(advice.key.view(), IsText, &bson::Element::name);
         });
}

// Cut short before a second array, if the collection's first document has two on those paths: no
// index can hold such a document.
query::Advice WithoutParallelArrays(query::Advice advice, const store::CollectionView& collection) {
  if (advice.key.view().Count() < 2) return advice;
  const store::Cursor first = collection.ScanDocuments();
  bson::Document key;
  index::Keys keys;
  for (const bson::Element& field : first.Valid() ? advice.key.view() : bson::View()) {
    bson::Document longer = bson::Builder().AddAll(key).Add(field).Finish();
    index::KeyGenerator(longer).Generate(first.document(), keys);
    if (keys.unindexable() == index::Unindexable::kParallelArrays) {
      advice.key = std::move(key);
      break;
    }
    key = std::move(longer);
  }
  return advice;
}

// The index, ready or not, that follows the advice already.
void AddExisting(bson::Builder& out, const store::CollectionView& collection,
                 const query::Advice& advice, const collation::Collator* collator) {
  const catalog::Collection& definition = collection.definition();
  if (definition.collator == collator && advice.IsServedBy(IdIndexDefinition()["key"].AsView())) {
    out.Add("existing", "_id_");
    return;
  }
  for (const catalog::Index& index : definition.indexes) {
    if (index.spec.partial_filter || index.spec.collator != collator ||
        !advice.IsServedBy(index.spec.key))
      continue;
    out.Add("existing", index.spec.name).Add("hidden", index.spec.hidden);
    return;
  }
}

void AddShape(bson::Builder& out, const store::CollectionView& collection,
              const query::ShapeProfile& profile) {
  constexpr std::chrono::microseconds kMicro{1};
  const query::Cost& cost = profile.cost;
  out.Add("ns", profile.ns).Add("shape", profile.shape->text).Add("plan", profile.plan);
  out.Add("count", cost.count).Add("totalMicros", cost.time / kMicro);
  out.Add("maxMicros", cost.longest / kMicro).Add("keysExamined", cost.work.keys_examined);
  out.Add("docsExamined", cost.work.documents_examined).Add("docsReturned", cost.work.returned);
  out.OpenArray("indexes");
  const collation::Collator* const collator = profile.shape->collator;
  for (const query::Advice& general : profile.shape->advice) {
    const query::Advice advice = WithoutParallelArrays(general, collection);
    AddExisting(out.PushOpen().Add("key", advice.key.view()), collection, advice, collator);
    if (collator != nullptr) out.Add("collation", collation::SpecOf(collator));
    out.Close();
  }
  out.Close();
}

// A user sees the shapes on collections that it may read.
void ListQueryShapes(Call& call) {
  if (call.op().is_inline()) return call.RunIn(call.service().status_pool(), ListQueryShapes);
  int64_t left = call.arguments().Count("limit").value_or(kDefaultShapes);
  const std::string_view scope = call.arguments().Optional("ns", bson::ToString).value_or("");
  bson::Builder& reply = call.reply().OpenArray("shapes");
  for (const query::ShapeProfile& profile : query::ShapeProfiles()) {
    const std::string_view database = DatabaseOf(profile.ns);
    if (!scope.empty() && scope != profile.ns && scope != database) continue;
    const store::CollectionView* collection = call.snapshot()->Find(profile.ns);
    if (collection == nullptr || !call.Allows(auth::Level::kRead, database)) continue;
    if (!IsPresentable(*profile.shape)) continue;
    if (left-- == 0 || reply.size() > kMaxReplyBytes) break;
    AddShape(reply.PushOpen(), *collection, profile);
    reply.Close();
  }
  reply.Close();
}

// A user sees the firms of the databases that it may read.
void ListFirms(Call& call) {
  if (call.op().is_inline()) return call.RunIn(call.service().status_pool(), ListFirms);
  int64_t left = call.arguments().Count("limit").value_or(kDefaultFirms);
  const Tenants& tenants = call.service().tenants();
  std::vector<Tenants::Listed> firms = tenants.List();
  std::ranges::sort(firms, std::greater(), [](const auto& firm) { return firm.cost.time; });
  bson::Builder& reply = call.reply();
  reply.Add("millis", (Clock::now() - tenants.since()) / std::chrono::milliseconds(1));
  reply.Add("hasTenantField", !call.snapshot()->catalog().tenanted.empty()).OpenArray("firms");
  for (const auto& [tenant, cost] : firms) {
    if (!call.Allows(auth::Level::kRead, tenant->database)) continue;
    if (left-- == 0) break;
    reply.PushOpen().Add("db", tenant->database).AddAll(bson::View(tenant->value));
    reply.Add("micros", cost.time / std::chrono::microseconds(1)).Add("reads", cost.reads);
    reply.Add("writes", cost.writes).Close();
  }
  reply.Close();
}

// As in MongoDB, the threshold is the whole member's, whichever database the command runs in.
void Profile(Call& call) {
  const int64_t level = ToInteger(call.request().body.front());
  if (level != 0 && level != -1) Unsupported("a profiling level above 0 (see listQueryShapes)");
  AddCount(call.reply().Add("was", 0), "slowms", query::SlowThreshold().count());
  if (const std::optional<int64_t> ms = call.arguments().Count("slowms")) {
    call.Require(auth::Level::kAdmin, auth::kAdminDatabase);
    query::SetSlowThreshold(std::chrono::milliseconds(std::min<int64_t>(*ms, INT32_MAX)));
  }
}

}  // namespace

std::vector<Command> ProfileCommands() {
  return {
      {"listQueryShapes",
       ListQueryShapes,
       Kind::kLocal,
       Need::kLogin,
       {"limit", "ns"},
       "",
       kOnAdmin},
      {"listFirms", ListFirms, Kind::kLocal, Need::kLogin, {"limit"}, "", kOnAdmin},
      {"profile", Profile, Kind::kLocal, Need::kLogin, {"slowms"}},
  };
}

}  // namespace underway::command
