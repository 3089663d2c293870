#include "bench/side_tables.h"

#include <algorithm>

#include "bench/load.h"
#include "bson/json.h"

namespace underway::bench {
namespace {

using client::Client;
using client::Command;
using client::Namespace;

constexpr int kMaxRows = 2'000'000;
constexpr int kBatchRows = 5000;
constexpr int kMaxElements = 50'000;
constexpr int kRowsPerFirm = 500;
constexpr int kLeastFirms = 30;

int RowsFor(int64_t documents) { return static_cast<int>(std::min<int64_t>(documents, kMaxRows)); }

void AddIndex(Client& client, const Namespace& ns, std::string_view field) {
  CreateIndex(client, ns, Command("name", field).Open("key").Add(field, 1).Close().Finish());
}

void InsertRows(Client& client, const Namespace& ns, int count, size_t memo_bytes) {
  const std::string memo(memo_bytes, 'x');
  for (int first = 0; first < count; first += kBatchRows) {
    bson::Builder insert = Command("insert", ns.collection);
    insert.OpenArray("documents");
    for (int i = first; i < std::min(count, first + kBatchRows); ++i) {
      const int64_t shuffled = i * int64_t{7919} % count;
      insert.PushOpen()
          .Add("_id", i)
          .Add("status", int{i % 50 == 0})
          .Add("day", i * int64_t{1000} / count);
      insert.Add("at", i).Add("code", shuffled).Add("memo", memo);
      insert.OpenArray("due").Push(shuffled + count).Push(shuffled).Close().Close();
    }
    client.Write(ns.database, insert.Close().Finish());
  }
}

void DeleteRows(Client& client, const Namespace& ns, int count) {
  for (int first = 0; first < count; first += kBatchRows) {
    const std::string range =
        fmt::format(R"([{{"q": {{"_id": {{"$gte": {}, "$lt": {}}}}}, "limit": 0}}])", first,
                    std::min(count, first + kBatchRows));
    client.Run(ns.database, Command("delete", ns.collection)
                                .Add("deletes", bson::FromJson(range).view().AsArray())
                                .Finish());
  }
}

}  // namespace

SideTables LoadSideTables(Client& client, const Namespace& beside, int64_t documents) {
  const auto named = [&](std::string_view name) {
    Namespace ns = beside;
    ns.collection += fmt::format("_bench_{}", name);
    return ns;
  };
  SideTables tables{named("rows"), named("queue"), named("sparse"), named("wide")};
  const int count = RowsFor(documents);
  for (int i = 0; i < std::max(count / kRowsPerFirm, kLeastFirms); ++i) {
    tables.firms.push_back(named(fmt::format("firm{}", i)));
  }
  DropSideTables(client, tables);
  for (const char* field : {"status", "day", "at", "due"}) AddIndex(client, tables.rows, field);
  InsertRows(client, tables.rows, count, 400);

  AddIndex(client, tables.wide, "skus");
  bson::Builder insert = Command("insert", tables.wide.collection);
  insert.OpenArray("documents").PushOpen().Add("_id", 0).OpenArray("skus");
  for (int i = 0; i < std::min(count / 10, kMaxElements); ++i) insert.Push(i);
  client.Write(beside.database, insert.Close().Close().Close().Finish());
  return tables;
}

void DrainQueue(Client& client, const SideTables& tables, int64_t documents) {
  const int count = RowsFor(documents);
  InsertRows(client, tables.queue, count, 100);
  DeleteRows(client, tables.queue, count - 1);
}

void CreateFirms(Client& client, const SideTables& tables) {
  for (const Namespace& ns : tables.firms) {
    client.Run(ns.database, Command("create", ns.collection).Finish());
  }
}

void LoadSparseTable(Client& client, const SideTables& tables, int64_t documents) {
  const int count = RowsFor(documents);
  InsertRows(client, tables.sparse, count, 100);
  DeleteRows(client, tables.sparse, count - count / 100);
}

void DropSideTables(Client& client, const SideTables& tables) {
  std::vector<Namespace> all = tables.firms;
  all.insert(all.end(), {tables.rows, tables.queue, tables.sparse, tables.wide});
  for (const Namespace& ns : all) {
    RunAllowing(Code::kNamespaceNotFound, client, ns, Command("drop", ns.collection).Finish());
  }
}

}  // namespace underway::bench
