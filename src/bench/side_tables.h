// Collections for the kinds of query that invoices do not show. Each has about as many documents,
// or has had, as there are invoices, up to 2 million.
#pragma once

#include <cstdint>
#include <vector>

#include "client/client.h"

namespace underway::bench {

struct SideTables {
  // 98% have status 0, each day has a thousandth, and `due` is an array. Only `code` has no index.
  client::Namespace rows;
  client::Namespace queue;               // All but the last deleted.
  client::Namespace sparse;              // All but a hundredth deleted.
  client::Namespace wide;                // One document, with an index of up to 50,000 elements.
  std::vector<client::Namespace> firms;  // Empty ones, a 500th as many as a table has rows.
};

// Their names begin with that of `beside`. It replaces those of an earlier run.
SideTables LoadSideTables(client::Client& client, const client::Namespace& beside,
                          int64_t documents);
// These two come just before their use, since compaction soon removes what the deletes leave.
void DrainQueue(client::Client& client, const SideTables& tables, int64_t documents);
void LoadSparseTable(client::Client& client, const SideTables& tables, int64_t documents);
void CreateFirms(client::Client& client, const SideTables& tables);
void DropSideTables(client::Client& client, const SideTables& tables);

}  // namespace underway::bench
