// Creating, renaming, dropping and listing collections and databases.
#include <map>

#include "base/coding.h"
#include "catalog/unfinished_output.h"
#include "collation/spec.h"
#include "command/access/trusted_collections.h"
#include "command/client.h"
#include "command/cursors/batches.h"
#include "command/handlers/collection_options.h"
#include "command/handlers/formats.h"
#include "command/handlers/sources.h"
#include "command/handlers/system_collections.h"
#include "command/handlers/views.h"
#include "command/handlers/writes.h"
#include "command/service.h"
#include "filter/filter.h"
#include "index/spec.h"
#include "store/snapshot.h"
#include "write/catalog_outcome.h"

namespace underway::command {
namespace {

// A dump holds a collection's options, and mongorestore sends them with `create`. The format and
// the tenant field are in a comment there, which MongoDB ignores, so that the dump restores into
// that too.
constexpr std::string_view kFormatInComment = "underwayFormat";

bson::View DumpedFormat(bson::View create) {
  const bson::Value comment = create["comment"];
  if (!comment.is(bson::Type::kDocument)) return {};
  return bson::Optional(comment.AsView(), kFormatInComment, bson::ToDocument)
      .value_or(bson::View());
}

// A set that cannot have one yet restores the dump without it.
std::string DumpedTenantField(const Call& call) {
  const auto field =
      bson::Optional(DumpedFormat(call.request().body), "tenantField", bson::ToString);
  const bool usable =
      field && IsTenantField(*field) && call.member().replica().AllMembersRead(kSetVersion9);
  return usable ? std::string(*field) : "";
}

void CreateChecked(Call& call) {
  const Arguments& arguments = call.arguments();
  if (arguments.Has("viewOn") || arguments.Has("pipeline")) return CreateView(call);
  const collation::Collator* const collator = ParseCollation(call);
  // mongorestore repeats what listCollections said.
  if (arguments.Has("idIndex")) {
    const Arguments id_index("idIndex", arguments.Document("idIndex"),
                             {"v", "key", "name", "ns", "collation"});
    if (!index::SameKeyPattern(id_index.Document("key"), IdIndexDefinition()["key"].AsView())) {
      Fail(Code::kBadValue, "idIndex must have the key {{_id: 1}}");
    }
    if (collation::Parse(id_index.Document("collation"), collator) != collator) {
      Fail(Code::kBadValue, "idIndex must have the collection's collation");
    }
  }
  catalog::CreateCollection change{.ns = call.request().Namespace(), .collator = collator};
  change.keeps_images = ParseKeepsImages(call);
  change.validation = ParseValidation(call);
  change.tenant_field = ParseTenantField(call).value_or(DumpedTenantField(call));
  if (arguments.Has("storageFormat") || arguments.Has("clusterBy")) {
    change.format = ParseFormat(call, arguments["storageFormat"]);
  } else if (const bson::View dumped = DumpedFormat(call.request().body); !dumped.empty()) {
    change.format = ParseFormat(call, Field(dumped, "storageFormat"), Field(dumped, "clusterBy"));
  }
  // The change cannot tell the simple collation from none, which accepts any.
  write::Precondition is_simple;
  if (collator == nullptr && !arguments.Document("collation").empty()) {
    is_simple = [ns = change.ns](const catalog::Catalog& catalog) {
      const catalog::Collection* existing = catalog.Find(ns);
      if (existing != nullptr && existing->collator != nullptr) {
        Fail(Code::kNamespaceExists, "{} exists with other options", ns);
      }
    };
  }
  ChangeCatalog(call, std::move(change), nullptr, std::move(is_simple));
}

void Create(Call& call) { call.CheckThen(CheckValidator, CreateChecked); }

std::string WritableNamespace(const Call& call, const bson::Element& field) {
  const std::string_view ns = ToString(field);
  if (!IsName(ns)) Fail(Code::kInvalidNamespace, "invalid namespace: '{}'", ns);
  catalog::CheckNamespace(ns);
  call.Require(auth::Level::kWrite, DatabaseOf(ns));
  RequireChangeOfTrusted(call, ns);
  return std::string(ns);
}

void Rename(Call& call) {
  catalog::RenameCollection change{WritableNamespace(call, call.request().body.front()),
                                   WritableNamespace(call, call.arguments()["to"]),
                                   call.arguments().Flag("dropTarget"), /*leaves_errors=*/true};
  ChangeCatalog(call, std::move(change));
}

void Drop(Call& call) {
  const std::string ns = call.request().Namespace();
  if (const catalog::Collection* collection = call.snapshot()->catalog().Find(ns)) {
    AddCount(call.reply().Add("ns", ns), "nIndexesWas",
             std::ssize(collection->indexes) + int{!collection->lists_id_index()});
  } else if (IsOnView(call, ns)) {
    call.reply().Add("ns", ns);
  }
  ChangeCatalog(call, catalog::DropCollection{ns, /*keeps_name=*/true});
}

void DropDatabase(Call& call) {
  call.reply().Add("dropped", call.request().database);
  ChangeCatalog(call,
                catalog::DropDatabase{std::string(call.request().database), /*keeps_names=*/true});
}

bson::Document DescribeCollection(const store::CollectionView& collection, uint64_t set_hash,
                                  const catalog::Format& by_default) {
  std::string uuid;
  PutFixed(uuid, set_hash);
  PutBigEndian64(uuid, collection.definition().id);
  bson::Builder out;
  out.Add("name", CollectionOf(collection.definition().ns)).Add("type", "collection");
  out.Open("options").AddAll(write::CollectionOptions(collection.definition()));
  const std::string& tenant_field = collection.definition().tenant_field;
  if (const catalog::Format& format = collection.definition().format;
      format != catalog::Format() || format != by_default || !tenant_field.empty()) {
    AddFormat(out.Open("comment").Open(kFormatInComment), format);
    if (!tenant_field.empty()) out.Add("tenantField", tenant_field);
    out.Close().Close();
  }
  out.Close().Open("info").Add("readOnly", false);
  if (!tenant_field.empty()) out.Add("tenantField", tenant_field);
  if (catalog::UnfinishedOutput::Parse(CollectionOf(collection.definition().ns))) {
    out.Add("unfinishedOutput", collection.definition().output_owner != 0);
  }
  AddFormat(out.Add("uuid", bson::Binary{uuid, kUuidSubtype}), collection.definition().format);
  return out.Close().Add("idIndex", index::DescribeIdIndex(collection.definition())).Finish();
}

bson::Document DescribeView(std::string_view ns, bson::View definition) {
  bson::Builder out;
  out.Add("name", CollectionOf(ns)).Add("type", "view").Add("options", definition);
  return out.Open("info").Add("readOnly", true).Close().Finish();
}

void ListCollections(Call& call) {
  const Request& request = call.request();
  const auto filter = filter::Filter::Parse(call.arguments().Document("filter"));
  const uint64_t set_hash = Checksum(call.service().topology().Current()->status.set_id);
  if (!call.arguments().Flag("nameOnly")) call.client().dumps = true;
  call.service().users().staged().NoteListing(call.member().replica().WritableTerm(),
                                              call.client().connection().peer().number);
  std::vector<bson::Document> found;
  // That is how applications ask whether one collection exists.
  const bson::Value name = filter.spec()["name"];
  const std::string prefix =
      fmt::format("{}.{}", request.database, name.is(bson::Type::kString) ? name.AsString() : "");
  const auto offer = [&](bson::Document entry) {
    call.op().Tick();
    if (!filter.Matches(entry)) return;
    if (call.arguments().Flag("nameOnly")) {
      entry = bson::Builder().Add("name", entry["name"]).Add("type", entry["type"]).Finish();
    }
    found.push_back(std::move(entry));
  };
  // A dump fails at a collection that it may list but not read.
  const bool sees_trusted = call.Allows(auth::Level::kBackup, auth::kAdminDatabase);
  for (const store::CollectionView& collection : call.snapshot()->collections(prefix)) {
    if (!sees_trusted && IsTrusted(collection.definition().ns)) continue;
    offer(DescribeCollection(collection, set_hash, call.snapshot()->catalog().default_format));
  }
  const catalog::Catalog& catalog = call.snapshot()->catalog();
  for (const std::string& ns : catalog.ViewNames(prefix))
    offer(DescribeView(ns, *catalog.views.Find(ns)));
  // Only dumps need these. A program that lists names goes on to treat each as its own collection.
  if (request.database == auth::kAdminDatabase && !call.arguments().Flag("nameOnly")) {
    for (const std::string_view system : DumpedSystemCollections(call)) {
      bson::Builder entry;
      entry.Add("name", system).Add("type", "collection").Open("options").Close();
      found.push_back(entry.Open("info").Add("readOnly", true).Close().Finish());
      if (!filter.Matches(found.back())) found.pop_back();
    }
  }
  ReplyWithList(call, request.NamespaceOf("$cmd.listCollections"), std::move(found));
}

// A user sees the databases that it may read.
void RefuseIncompleteDump(Call& call) {
  for (const auto& [ns, collection] : call.snapshot()->catalog().collections) {
    if (!catalog::IsReserved(ns) || !call.Allows(auth::Level::kMonitor, DatabaseOf(ns))) continue;
    Fail(
        Code::kIllegalOperation,
        "a dump of all databases would leave out {}, since mongodump passes over config and local. "
        "Rename it into another database, or dump each database with --db",
        ns);
  }
}

void ListDatabases(Call& call) {
  if (call.client().driver.is_mongodump) RefuseIncompleteDump(call);
  const bool name_only = call.arguments().Flag("nameOnly");
  std::map<std::string_view, int64_t> bytes_by_database;
  if (!DumpedSystemCollections(call).empty()) bytes_by_database[auth::kAdminDatabase] = 0;
  for (const store::CollectionView& collection : call.snapshot()->collections()) {
    const std::string_view database = DatabaseOf(collection.definition().ns);
    if (!call.Allows(auth::Level::kMonitor, database)) continue;
    call.op().Tick();
    bytes_by_database[database] += name_only ? 0 : StoredBytes(collection).total();
  }
  for (const auto& [ns, view] : call.snapshot()->catalog().views) {
    if (call.Allows(auth::Level::kMonitor, DatabaseOf(ns)))
      bytes_by_database.emplace(DatabaseOf(ns), 0);
  }
  const auto filter = filter::Filter::Parse(call.arguments().Document("filter"));
  int64_t total = 0;
  call.reply().OpenArray("databases");
  for (const auto& [name, bytes] : bytes_by_database) {
    bson::Builder builder;
    builder.Add("name", name);
    if (!name_only) builder.Add("sizeOnDisk", bytes).Add("empty", false);
    const bson::Document entry = builder.Finish();
    if (!filter.Matches(entry)) continue;
    call.reply().Push(entry.view());
    total += bytes;
  }
  call.reply().Close();
  if (!name_only) call.reply().Add("totalSize", total).Add("totalSizeMb", total >> 20);
}

}  // namespace

std::vector<Command> CollectionCommands() {
  return {
      // Dumps hold those from `flags` on, which change nothing here.
      {"create",
       Create,
       Kind::kChange,
       Need::kWrite,
       {"idIndex", "storageFormat", "clusterBy", "validator", "validationLevel", "validationAction",
        "viewOn", "pipeline", "collation", "changeStreamPreAndPostImages", "tenantField", "flags",
        "storageEngine", "indexOptionDefaults"}},
      // No collection is temporary, so stayTemp changes nothing.
      {"renameCollection",
       Rename,
       Kind::kChange,
       Need::kLogin,
       {"to", "dropTarget", "stayTemp"},
       "",
       kOnAdmin},
      {"drop", Drop, Kind::kChange, Need::kWrite},
      {"dropDatabase", DropDatabase, Kind::kChange, Need::kAdmin},
      {"listCollections",
       ListCollections,
       Kind::kRead,
       Need::kMonitor,
       {"filter", "nameOnly", "authorizedCollections", "cursor"}},
      {"listDatabases",
       ListDatabases,
       Kind::kRead,
       Need::kLogin,
       {"filter", "nameOnly", "authorizedDatabases"},
       "",
       kOnAdmin},
  };
}

}  // namespace underway::command
