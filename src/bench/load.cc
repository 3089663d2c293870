#include "bench/load.h"

#include "bson/fields.h"
#include "bson/json.h"

namespace underway::bench {
namespace {

using client::Client;
using client::Command;

constexpr int kBatchBytes = 1 << 20;
constexpr std::chrono::milliseconds kPollInterval{20};

std::string LabelCollection(const SharedState& shared) { return shared.ns.collection + "_dataset"; }

// The first few of these. Updates move the entries of the second and the fifth.
constexpr std::array<std::string_view, Dataset::kMaxIndexes> kIndexes = {
    R"({"name": "latest", "key": {"firm": 1, "issued": -1}})",
    R"({"name": "by_status", "key": {"firm": 1, "status": 1, "issued": -1}})",
    R"({"name": "by_number", "key": {"firm": 1, "number": 1}, "unique": true})",
    R"({"name": "by_customer", "key": {"firm": 1, "customer.id": 1, "issued": -1}})",
    R"({"name": "by_due", "key": {"firm": 1, "due": 1}})",
    R"({"name": "by_sku", "key": {"firm": 1, "lines.sku": 1}})",
    R"({"name": "by_name", "key": {"firm": 1, "customer.name": 1}})",
    R"({"name": "by_total", "key": {"firm": 1, "total": -1}})",
    R"({"name": "by_check", "key": {"check": 1}, "unique": true})",
    R"({"name": "by_currency", "key": {"currency": 1, "issued": 1}})",
};

// Earlier releases know the usual label too.
bson::Document Label(const Dataset& dataset, bool complete) {
  bson::Builder label = Command("_id", 1);
  label.Add("version", 1)
      .Add("seed", dataset.seed)
      .Add("documents", int64_t{dataset.documents})
      .Add("documentBytes", dataset.document_bytes)
      .Add("firms", dataset.firms)
      .Add("complete", complete);
  if (dataset.ids != Ids::kInteger || dataset.indexes != 1) {
    label.Add("ids", static_cast<int>(dataset.ids)).Add("indexes", dataset.indexes);
  }
  return label.Finish();
}

// Whether it has a label's fields, whatever the settings.
bool IsLabel(bson::View document) {
  const bson::Document model = Label({.indexes = document["indexes"].missing() ? 1 : 0}, false);
  return document["_id"].Identical(model["_id"]) &&
         std::ranges::equal(document, model.view(), {}, &bson::Element::name, &bson::Element::name);
}

// The one with the greatest _id. Empty if there is none.
bson::Document LastDocument(Client& client, const SharedState& shared,
                            const std::string& collection) {
  bson::Builder find = Command("find", collection);
  find.Open("sort").Add("_id", -1).Close().Add("limit", 1);
  bson::Document last;
  client.ForEach(shared.ns.database, find.Finish(),
                 [&](bson::View row) { last = bson::Document(row); });
  return last;
}

void WriteLabel(Client& client, const SharedState& shared, bool complete) {
  bson::Builder update = Command("update", LabelCollection(shared));
  update.OpenArray("updates").PushOpen().Open("q").Add("_id", 1).Close();
  update.Add("u", Label(shared.invoices.dataset(), complete).view()).Add("upsert", true);
  client.Write(shared.ns.database, update.Close().Close().Finish());
}

void InsertAll(Client& client, const SharedState& shared, int threads,
               const LoadProgress& progress) {
  const Dataset& dataset = shared.invoices.dataset();
  const uint64_t batch = std::max(1, kBatchBytes / dataset.document_bytes);
  std::atomic<uint64_t> next = 1;
  std::mutex mutex;
  uint64_t stored = 0;
  client::InParallel(client.topology(), threads, [&](size_t, Client& loader) {
    std::string invoice;
    for (uint64_t first; (first = next.fetch_add(batch)) <= dataset.documents;) {
      const uint64_t end = std::min(first + batch, uint64_t{dataset.documents} + 1);
      bson::Builder insert = Command("insert", shared.ns.collection);
      insert.OpenArray("documents");
      for (uint64_t id = first; id < end; ++id) {
        invoice.clear();
        shared.invoices.Append(invoice, {static_cast<InvoiceId>(id), 1});
        insert.Push(bson::View(invoice));
      }
      loader.Write(shared.ns.database, insert.Close().Finish());
      const std::lock_guard lock(mutex);
      progress(stored += end - first);
    }
  });
}

void LoadAfresh(Client& client, SharedState& shared, const LoadOptions& options,
                const LoadProgress& progress) {
  WriteLabel(client, shared, false);
  const client::Namespace& ns = shared.ns;
  RunAllowing(Code::kNamespaceNotFound, client, ns, Command("drop", ns.collection).Finish());
  bson::Builder create = Command("create", ns.collection);
  if (shared.peer.underway || options.format != 1) create.Add("storageFormat", options.format);
  if (options.format == 2) create.Add("clusterBy", "firm");
  RunAllowing(Code::kNamespaceExists, client, ns, create.Finish());
  InsertAll(client, shared, options.threads, progress);

  for (const std::string_view json : std::span(kIndexes).first(shared.invoices.dataset().indexes)) {
    const bson::Document index = bson::FromJson(json);
    CreateIndex(client, ns, index);
    AwaitIndexEverywhere(client, shared, index);
  }
  WriteLabel(client, shared, true);
  const uint64_t documents = shared.invoices.dataset().documents;
  for (uint64_t id = 1; id <= documents; ++id) shared.AddExisting({static_cast<InvoiceId>(id), 1});
}

// A cursor dies with its member, so the whole scan is repeated.
void Scan(Client& client, const SharedState& shared, const LoadOptions& options, bson::View command,
          const Client::Visit& visit) {
  client.Retry([&] {
    if (options.read_from.empty()) return client.ForEach(shared.ns.database, command, visit);
    client.ForEachOn(options.read_from, shared.ns.database, command, visit);
  });
}

// By id. Only integers are in the order of the invoices, so other ids take one reader.
std::vector<Revision> ReadInOneScan(Client& client, const SharedState& shared,
                                    const LoadOptions& options) {
  bson::Builder find = Command("find", shared.ns.collection);
  find.Open("projection").Add("rev", 1).Add("number", 1).Close();
  std::vector<Revision> revisions;
  Scan(client, shared, options, find.Finish(), [&](bson::View row) {
    const size_t id = Invoices::IdOf(row);
    revisions.resize(std::max(revisions.size(), id + 1));
    revisions[id] = static_cast<Revision>(bson::ToInteger(bson::Field(row, "rev")));
  });
  return revisions;
}

std::vector<Revision> ReadInSlices(Client& client, const SharedState& shared,
                                   const LoadOptions& options) {
  const int threads = options.threads;
  const bson::Document last = LastDocument(client, shared, shared.ns.collection);
  std::vector<Revision> revisions(
      static_cast<InvoiceId>(bson::ExactInteger(last["_id"]).value_or(0)) + 1UL);
  client::InParallel(client.topology(), threads, [&](size_t slice, Client& reader) {
    const auto bound = [&](size_t i) { return 1 + (revisions.size() - 1) * i / threads; };
    bson::Builder find = Command("find", shared.ns.collection);
    find.Open("filter").Open("_id").Add("$gte", bound(slice)).Add("$lt", bound(slice + 1));
    find.Close().Close().Open("projection").Add("rev", 1).Close();
    Scan(reader, shared, options, find.Finish(), [&](bson::View row) {
      revisions.at(bson::ToInteger(bson::Field(row, "_id"))) =
          static_cast<Revision>(bson::ToInteger(bson::Field(row, "rev")));
    });
  });
  return revisions;
}

// Earlier traffic is taken on trust: the ledger starts from one member's revisions.
void ReadBack(Client& client, SharedState& shared, const LoadOptions& options) {
  if (!options.read_from.empty()) CatchUp(client, shared.ns, options.read_from);
  const std::vector<Revision> revisions = shared.invoices.dataset().ids == Ids::kInteger
                                              ? ReadInSlices(client, shared, options)
                                              : ReadInOneScan(client, shared, options);
  for (size_t id = 1; id < revisions.size(); ++id) {
    if (revisions[id] != kAbsent) shared.AddExisting({static_cast<InvoiceId>(id), revisions[id]});
  }
}

bool IsReadyOn(Client& client, const SharedState& shared, const std::string& address,
               bson::View index) {
  bson::Builder list = Command("listIndexes", shared.ns.collection);
  // MongoDB lists unfinished indexes too. This makes it wrap them, so that they have no `name`.
  if (!shared.peer.underway) list.Add("includeBuildUUIDs", true);
  bool ready = false;
  try {
    client.ForEachOn(address, shared.ns.database, list.Finish(), [&](bson::View listed) {
      ready = ready || listed["name"].Identical(index["name"]);
    });
  } catch (const Error& error) {
    if (!client::MayRetry(error) && error.code() != Code::kNamespaceNotFound) throw;
  }
  return ready;
}

void CatchUpOnce(Client& client, const client::Namespace& ns, const std::string& address) {
  const auto probe = [&](uint64_t after) {
    bson::Builder find = Command("find", ns.collection);
    find.Open("filter").Add("_id", 0).Close().Open("readConcern").Add("level", "majority");
    if (after != 0) find.Add("afterClusterTime", bson::Timestamp{after});
    return find.Close().Finish();
  };
  const uint64_t now = client::OperationTime(client.Run(ns.database, probe(0)));
  client.RunOn(address, ns.database, probe(now));
}

}  // namespace

bool Prepare(Client& client, SharedState& shared, const LoadOptions& options,
             const LoadProgress& progress) {
  const bson::Document label = LastDocument(client, shared, LabelCollection(shared));
  if (label.empty() ? !LastDocument(client, shared, shared.ns.collection).empty()
                    : !IsLabel(label)) {
    Fail(Code::kNamespaceExists,
         "{}.{} holds data that is not the benchmark's: choose another name", shared.ns.database,
         label.empty() ? shared.ns.collection : LabelCollection(shared));
  }
  const bool reuses = options.reuse && bson::IsTruthy(label["complete"]);
  if (reuses && label != Label(shared.invoices.dataset(), true)) {
    Fail(Code::kInvalidOptions, "cannot reuse {}, which was loaded with other settings: {}",
         shared.ns.Full(), bson::ToJson(label.view()));
  }
  if (!reuses && shared.firms.share() < 1) {
    Fail(Code::kInvalidOptions, "several generators must reuse data that one of them has loaded");
  }
  if (!reuses) LoadAfresh(client, shared, options, progress);
  if (reuses && options.reads_back) ReadBack(client, shared, options);
  for (const client::Server& server : client.topology()->Settled().Members()) {
    // One that has failed is not waited for: reads carry a cluster time that it must reach.
    client.Retry([&] {
      if (client.topology()->Current().Reaches(server.address) && server.serves()) {
        CatchUpOnce(client, shared.ns, server.address);
      }
    });
  }
  return !reuses;
}

void CatchUp(Client& client, const client::Namespace& ns, const std::string& address) {
  client.Retry([&] { CatchUpOnce(client, ns, address); });
}

void RunAllowing(Code harmless, Client& client, const client::Namespace& ns, bson::View command) {
  try {
    client.Run(ns.database, command);
  } catch (const Error& error) {
    if (error.code() != harmless) throw;
  }
}

void CreateIndex(Client& client, const client::Namespace& ns, bson::View index) {
  bson::Builder create = Command("createIndexes", ns.collection);
  create.OpenArray("indexes").Push(index).Close();
  if (client.IsReplicated()) create.Add("commitQuorum", "majority");
  client.Run(ns.database, create.Finish());
}

void AwaitIndexEverywhere(Client& client, const SharedState& shared, bson::View index) {
  for (const client::Server& server : client.topology()->Settled().Members()) {
    while (client.topology()->Current().Reaches(server.address) &&
           !IsReadyOn(client, shared, server.address, index)) {
      std::this_thread::sleep_for(kPollInterval);
    }
  }
}

void DropIndexIfPresent(Client& client, const client::Namespace& ns, bson::View index) {
  RunAllowing(Code::kIndexNotFound, client, ns,
              Command("dropIndexes", ns.collection).Add("index", index["name"]).Finish());
}

}  // namespace underway::bench
