#include "bench/audit.h"

#include <fmt/ranges.h>

#include <array>
#include <map>

#include "bench/load.h"
#include "bson/fields.h"
#include "bson/json.h"

namespace underway::bench {
namespace {

using client::Client;
using client::Command;

constexpr std::array kSums = {"count", "total", "paid", "rev"};
using Sums = std::array<int64_t, kSums.size()>;
using Totals = std::map<Firm, Sums>;

void ResolveDoubts(Client& client, SharedState& shared) {
  for (const Handle& write : shared.Doubts()) {
    bson::Builder find = Command("find", shared.ns.collection);
    shared.invoices.AddId(find.Open("filter"), write.version.id);
    find.Close();
    Revision found = kAbsent;
    client.ForEach(shared.ns.database, find.Finish(), [&](bson::View row) {
      found = static_cast<Revision>(bson::ToInteger(bson::Field(row, "rev")));
    });
    if (const auto mismatch = shared.ledger.Resolve(write, found)) shared.tally.Wrong(*mismatch);
  }
}

Totals Expected(SharedState& shared) {
  Totals totals;
  for (Firm firm = 1; firm <= shared.invoices.dataset().firms; ++firm) {
    shared.ledger.ForEachLive(firm, [&](Version version) {
      const Sums one = {1, shared.invoices.Total(version.id),
                        shared.invoices.MutableFieldsOf(version).paid, version.revision};
      Sums& sums = totals[firm];
      for (size_t i = 0; i < sums.size(); ++i) sums[i] += one[i];
    });
  }
  return totals;
}

Totals Stored(Client& client, const SharedState& shared, const std::string& address) {
  const auto pipeline = bson::FromJson(R"([{"$group": {"_id": "$firm", "count": {"$sum": 1},
      "total": {"$sum": "$total"}, "paid": {"$sum": "$paid"}, "rev": {"$sum": "$rev"}}}])");
  bson::Builder aggregate = Command("aggregate", shared.ns.collection);
  aggregate.Add("pipeline", pipeline.view().AsArray()).Add("cursor", bson::View());
  Totals totals;
  client.ForEachOn(address, shared.ns.database, aggregate.Finish(), [&](bson::View row) {
    const auto firm = static_cast<Firm>(bson::ToInteger(bson::Field(row, "_id")));
    if (!shared.firms.Has(firm) && shared.firms.share() < 1) return;  // Another generator's.
    for (size_t i = 0; i < kSums.size(); ++i) {
      totals[firm][i] = bson::ToInteger(bson::Field(row, kSums[i]));
    }
  });
  return totals;
}

void Compare(const Totals& stored, const Totals& expected) {
  const auto [ours, theirs] = std::ranges::mismatch(expected, stored);
  if (ours == expected.end() && theirs == stored.end()) return;
  const auto describe = [](const Totals& totals, Totals::const_iterator at) {
    return at == totals.end() ? "no more firms"
                              : fmt::format("{} for firm {}", at->second, at->first);
  };
  Fail(Code::kDataCorruptionDetected, "the sums {} are {}, but the generator has {}", kSums,
       describe(stored, theirs), describe(expected, ours));
}

std::vector<std::string> Validate(Client& client, const SharedState& shared,
                                  const std::string& address) {
  const bson::Document reply =
      client.RunOn(address, shared.ns.database, Command("validate", shared.ns.collection).Finish());
  if (!bson::IsTruthy(reply["valid"])) {
    Fail(Code::kDataCorruptionDetected, "validate found {}", bson::ToJson(reply["errors"]));
  }
  std::vector<std::string> indexes;
  for (const auto& index : bson::ToDocument(bson::Field(reply, "keysPerIndex"))) {
    indexes.emplace_back(index.name);
  }
  return indexes;
}

}  // namespace

std::vector<MemberAudit> Audit(Client& client, SharedState& shared, bool validate) {
  ResolveDoubts(client, shared);
  const Totals expected = Expected(shared);
  const std::vector<client::Server> members = client.topology()->Settled().Members();
  std::vector<MemberAudit> audits(members.size());
  client::InParallel(client.topology(), members.size(), [&](size_t i, Client& auditor) {
    MemberAudit& audit = audits[i];
    audit.address = members[i].address;
    try {
      CatchUp(auditor, shared.ns, audit.address);
      const Totals stored = Stored(auditor, shared, audit.address);
      audit.firms = std::ssize(stored);
      for (const auto& [firm, sums] : stored) audit.documents += sums[0];
      Compare(stored, expected);
      if (validate) audit.indexes = Validate(auditor, shared, audit.address);
    } catch (const Error& error) {
      audit.problem = error.what();
    }
  });
  return audits;
}

}  // namespace underway::bench
