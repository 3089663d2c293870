#include "command/handlers/mirroring.h"

#include <map>

#include "base/set_version.h"
#include "bson/record.h"
#include "collation/spec.h"
#include "command/cursors/batches.h"
#include "command/handlers/collection_options.h"
#include "command/handlers/reads.h"
#include "command/handlers/sources.h"
#include "command/handlers/system_collections.h"
#include "command/handlers/writes.h"
#include "command/service.h"
#include "event/document.h"
#include "filter/filter.h"
#include "index/spec.h"
#include "member/member.h"
#include "query/departed.h"
#include "query/id_read_ahead.h"
#include "store/snapshot.h"
#include "write/sessions/sessions.h"

namespace underway::command {
namespace {

constexpr int64_t kMaxSplitParts = 1024;
constexpr size_t kResultsBatchBytes = 256 << 10;

// A whole collection passes through, so it leaves the cache to others.
class IdRange : public query::Stream {
 public:
  IdRange(std::shared_ptr<const store::Snapshot> snapshot, const store::CollectionView& collection,
          store::KeyRange range, query::Blocks blocks = {})
      : snapshot_(std::move(snapshot)),
        collection_(collection),
        range_(std::move(range)),
        blocks_(std::move(blocks)) {}

  std::optional<bson::View> Next(Operation& op) override {
    const filter::Filter* const departed = blocks_.Remains();
    std::optional<bson::View> document = NextStored(op);
    while (document && departed != nullptr && departed->Matches(*document))
      document = NextStored(op);
    return document;
  }

  size_t Park() override {
    record_ = {};
    if (cursor_ && cursor_->Valid()) {
      range_.begin.assign(cursor_->key()).push_back('\0');
      cursor_.reset();
    }
    return 0;
  }

 private:
  std::optional<bson::View> NextStored(Operation& op) {
    op.Tick();
    const bool clustered = collection_.format().version == 2;
    if (!cursor_) {
      cursor_ = clustered ? collection_.ScanIds(range_)
                          : collection_.ScanDocuments(range_, store::Direction::kForward,
                                                      store::Access::kBulk);
    } else if (cursor_->Valid()) {
      cursor_->Next();
    }
    if (!cursor_->Valid()) return std::nullopt;
    if (!clustered) return cursor_->document();
    if (const std::optional<bson::View> read = read_ahead_.Find(*cursor_, op)) return read;
    if (!collection_.Fetch(std::string(cursor_->value()).append(cursor_->key()), record_)) {
      Fail(Code::kDataCorruptionDetected, "the _id index names a missing document");
    }
    return record_.document();
  }

  const std::shared_ptr<const store::Snapshot> snapshot_;
  const store::CollectionView& collection_;
  store::KeyRange range_;
  const query::Blocks blocks_;
  std::optional<store::Cursor> cursor_;
  query::IdReadAhead read_ahead_{collection_, store::Direction::kForward};
  store::Record record_;
};

std::string BoundOf(const Arguments& arguments, std::string_view name) {
  const bson::View bound = arguments.Document(name);
  if (bound.empty()) return "";
  if (bound.Count() != 1 || bound.front().name != "_id") {
    Unsupported(fmt::format("{} on an index other than _id", name));
  }
  return bson::Key(bound.front().value);
}

void SplitIds(Call& call) {
  call.op().RequirePool();
  const store::CollectionView& collection = call.Collection(call.request().Namespace());
  const int64_t parts = std::min(call.arguments().Count("parts").value_or(0), kMaxSplitParts);
  bson::Builder& reply = call.reply().OpenArray("ids");
  for (std::string& key : collection.IdSplitPoints(parts)) {
    IdRange rest(call.snapshot(), collection, {std::move(key)});
    if (const auto first = rest.Next(call.op())) reply.Push((*first)["_id"]);
  }
  reply.Close();
}

// The leader judges it before it logs the change, so the log's entry is as it always was.
write::Precondition HasEpoch(const Call& call, const std::string& name) {
  const auto expected = call.arguments().Optional("ifEpoch", bson::ToInteger);
  if (!expected) return nullptr;
  return [name, expected = *expected](const catalog::Catalog& catalog) {
    const catalog::WriteBlock* block = catalog.write_blocks.Find(name);
    if (const int64_t epoch = block != nullptr ? block->epoch : -1; epoch != expected)
      Fail(Code::kUserWritesBlocked, "the write block's epoch is {}, not {}", epoch, expected);
  };
}

void SetWriteBlock(Call& call) {
  const bson::Element definition = call.request().body.front();
  CheckDefinition(definition);
  const Arguments known(definition.name, ToDocument(definition),
                        {"name", "epoch", "scope", "incoming", "limitMS", "movedTo", "emptied"});
  const Arguments scope("scope", known.Document("scope"), {"db", "except", "where", "keys"});
  const std::string name(ToString(known["name"]));
  const auto block = bson::record::Get<catalog::WriteBlock>(definition);
  catalog::CheckFirm(block.scope);
  if ((block.moved_to || block.emptied || !block.scope.keys.empty()) &&
      !call.member().replica().AllMembersRead(kSetVersion9)) {
    Fail(Code::kIllegalOperation, "movedTo, emptied and keys need release 0.7.0 on every member");
  }
  ChangeCatalog(call, catalog::SetWriteBlock{name, block}, nullptr, HasEpoch(call, name));
}

void LiftWriteBlock(Call& call) {
  const std::string name(ToString(call.request().body.front()));
  ChangeCatalog(call, catalog::SetWriteBlock{name}, nullptr, HasEpoch(call, name));
}

void ListWriteBlocks(Call& call) {
  std::vector<bson::Document> blocks;
  for (const auto& [name, block] : call.snapshot()->catalog().write_blocks) {
    bson::Builder out;
    bson::record::PutFields(out, block);
    blocks.push_back(out.Finish());
  }
  call.reply().Add("knowsDepartures", call.member().replica().AllMembersRead(kSetVersion9));
  ReplyWithList(call, call.request().NamespaceOf("$cmd.listWriteBlocks"), std::move(blocks));
}

// Whether the document in a result is among the data that moves. A projection may have left out
// the firm, and an old result does not name its collection. Those are looked up by their `_id`.
class MovingData {
 public:
  MovingData(Call& call, catalog::Scope scope) : call_(call), scope_(std::move(scope)) {
    catalog::CheckFirm(scope_);
    for (const store::CollectionView& collection : call.snapshot()->collections()) {
      if (scope_.Covers(collection.definition().ns)) collections_.emplace_back(collection);
    }
  }

  bool Has(bson::View image, std::string_view ns) const {
    if (scope_ == catalog::Scope()) return true;
    if (!ns.empty() && (!scope_.Covers(ns) || scope_.where.empty())) return scope_.Covers(ns);
    if (!scope_.where.empty()) {
      const std::string_view path = scope_.KeyIn(ns);
      if (!image[path.substr(0, path.find('.'))].missing()) return IsOfFirm(image, ns);
    }
    if (image["_id"].missing()) return false;
    store::Record record;
    for (const store::CollectionView& collection : collections_) {
      call_.op().Tick();
      if (!ns.empty() && collection.definition().ns != ns) continue;
      const std::string key = bson::Key(image["_id"]);
      if (collection.FindById(key, record) &&
          IsOfFirm(record.document(), collection.definition().ns))
        return true;
    }
    return false;
  }

 private:
  bool IsOfFirm(bson::View document, std::string_view ns) const {
    return filter::Filter::Parse(scope_.WhereIn(ns)).Matches(document);
  }

  Call& call_;
  const catalog::Scope scope_;
  store::Snapshot::Views collections_;
};

// A key holds its user's UUID, which is another in each set. So the user's name goes along.
void ExportWriteResults(Call& call) {
  call.op().RequirePool();
  std::map<std::string, std::string_view> names;
  for (const auto& [id, user] : call.snapshot()->catalog().users) {
    names[auth::User::Decode(user).uuid] = id;
  }
  bson::Builder& reply = call.reply().OpenArray("results");
  const auto from = call.arguments().Optional("from", bson::ToBinary);
  store::Cursor cursor = call.snapshot()->ScanSessionRecords({std::string(from.value_or(""))});
  const MovingData moving(
      call, bson::record::GetFields<catalog::Scope>(call.arguments().Document("scope")));
  for (bool is_first = true; cursor.Valid(); cursor.Next()) {
    call.op().Tick();
    const std::string_view part = write::ExportedPart(cursor.key(), cursor.value());
    if (part.empty()) continue;
    const std::string record =
        write::WithholdImages(part, std::bind_front(&MovingData::Has, &moving));
    // A large record travels alone.
    if (!std::exchange(is_first, false) && reply.size() + record.size() > kResultsBatchBytes) break;
    reply.PushOpen().Add("key", bson::Binary{cursor.key()}).Add("record", bson::Binary{record});
    reply.Add("user", names[std::string(cursor.key().substr(kUuidBytes, kUuidBytes))]).Close();
  }
  reply.Close();
  if (cursor.Valid()) reply.Add("next", bson::Binary{cursor.key()});
}

void ImportWriteResults(Call& call) {
  std::vector<std::pair<std::string, std::string>> results;
  std::map<std::string_view, std::string> uuids;
  for (const bson::Element& element : ToArray(call.request().body.front())) {
    const Arguments result("a result", ToDocument(element), {"key", "record", "user"});
    std::string key(ToBinary(result["key"]));
    const auto [uuid, added] = uuids.try_emplace(ToString(result["user"]));
    if (const auto* user = added ? call.snapshot()->catalog().users.Find(uuid->first) : nullptr) {
      uuid->second = auth::User::Decode(*user).uuid;
    }
    if (!uuid->second.empty() && key.size() > 2 * kUuidBytes) {
      key.replace(kUuidBytes, kUuidBytes, uuid->second);
    }
    results.emplace_back(std::move(key), ToBinary(result["record"]));
  }
  const auto stage = [results = std::move(results)](write::Draft& draft) {
    for (const auto& [key, record] : results) write::StageImported(draft, key, record);
  };
  call.member().writer().LogRecords(stage, call.AwaitSuccess([](Call&) {}));
}

}  // namespace

std::string_view PassOf(const Request& request) {
  const bson::Value comment = request.comment;
  if (!comment.is(bson::Type::kDocument)) return {};
  const bson::Value pass = comment.AsView()[catalog::kPassInComment];
  return pass.is(bson::Type::kString) ? pass.AsString() : "";
}

bool AsksForDeparted(const Request& request) {
  return request.comment.is(bson::Type::kDocument) &&
         IsTruthy(request.comment.AsView()[catalog::kWithDepartedInComment]);
}

void CheckCollectionUuid(Call& call, std::string_view ns) {
  const catalog::Collection* collection = call.snapshot()->catalog().Find(ns);
  const uint64_t set_hash = Checksum(call.service().topology().Current()->status.set_id);
  if (collection == nullptr || event::CollectionUuid(set_hash, collection->id) !=
                                   ToBinary(call.arguments()["collectionUUID"])) {
    Fail(Code::kCollectionUUIDMismatch, "Collection UUID does not match that specified");
  }
}

std::unique_ptr<query::Stream> OpenIdRange(Call& call, std::string_view ns) {
  store::KeyRange range{BoundOf(call.arguments(), "min"), BoundOf(call.arguments(), "max")};
  const bson::Value hint = call.arguments().Hint();
  const bson::View id_index = IdIndexDefinition();
  if (!hint.Identical(id_index["name"]) &&
      !(hint.is(bson::Type::kDocument) &&
        index::SameKeyPattern(hint.AsView(), id_index["key"].AsView()))) {
    Fail(Code::kBadValue, "min and max need a hint of the _id index");
  }
  if (!range.end.empty() && range.begin >= range.end) {
    Fail(Code::kBadValue, "min must come before max");
  }
  call.snapshot()->catalog().RefuseView(ns);
  const query::Blocks blocks =
      AsksForDeparted(call.request()) ? query::Blocks() : query::BlocksOn(*call.snapshot(), ns);
  if (blocks.HasDepartures()) {
    blocks.RefuseDeparted(filter::Filter::Parse(call.arguments().Document("filter"),
                                                VariablesOf(call.arguments(), nullptr)));
  }
  const store::CollectionView* collection = call.snapshot()->Find(ns);
  if (collection == nullptr) return QueryOver(StreamOf({}), call.arguments());
  if (collection->definition().collator != nullptr ||
      collation::Parse(call.arguments().Document("collation")) != nullptr) {
    Unsupported("min or max with a collation");
  }
  return QueryOver(
      std::make_unique<IdRange>(call.snapshot(), *collection, std::move(range), blocks),
      call.arguments());
}

std::vector<Command> MirroringCommands() {
  const auto admin = [](std::string_view name, void (*handler)(Call&), Kind kind,
                        std::vector<std::string_view> fields = {}) {
    return Command{name, handler, kind, Need::kAdmin, std::move(fields), "", kOnAdmin};
  };
  return {
      {"splitIds", SplitIds, Kind::kRead, Need::kRead, {"parts"}},
      admin("setWriteBlock", SetWriteBlock, Kind::kChange, {"ifEpoch"}),
      admin("liftWriteBlock", LiftWriteBlock, Kind::kChange, {"ifEpoch"}),
      admin("listWriteBlocks", ListWriteBlocks, Kind::kRead, {"cursor"}),
      admin("exportWriteResults", ExportWriteResults, Kind::kRead, {"from", "scope"}),
      admin("importWriteResults", ImportWriteResults, Kind::kChange),
  };
}

}  // namespace underway::command
