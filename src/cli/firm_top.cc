#include "cli/firm_top.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "bson/fields.h"
#include "bson/json.h"
#include "bson/key.h"
#include "cli/terminal.h"

namespace underway::cli {
namespace {

using client::Client;
using client::Command;

struct Firm {
  std::string database;
  bson::OwnedValue value;
  int64_t micros = 0;
  int64_t reads = 0;
  int64_t writes = 0;
};
using Firms = std::map<std::pair<std::string, std::string>, Firm>;  // By database and value's key.

// What one member has counted.
struct Counted {
  Firms firms;
  double seconds = 0;
  bool has_tenant_field = false;
};

void Add(Firms& sums, const Firms& more, int64_t times) {
  for (const auto& [key, firm] : more) {
    Firm& sum = sums.try_emplace(key, Firm{firm.database, firm.value}).first->second;
    sum.micros += times * firm.micros;
    sum.reads += times * firm.reads;
    sum.writes += times * firm.writes;
  }
}

std::optional<Counted> Ask(Client& client, const std::string& address) try {
  const bson::Document reply =
      client.RunOn(address, "admin", Command("listFirms", 1).Add("limit", INT32_MAX).Finish());
  Counted counted{.seconds = static_cast<double>(ToInteger(Field(reply, "millis"))) / 1000,
                  .has_tenant_field = IsTruthy(reply["hasTenantField"])};
  for (const bson::Element& element : ToArray(Field(reply, "firms"))) {
    const bson::View firm = ToDocument(element);
    const std::string database(ToString(Field(firm, "db")));
    counted.firms[{database, bson::Key(firm["firm"])}] = {
        database, bson::OwnedValue(firm["firm"]), ToInteger(Field(firm, "micros")),
        ToInteger(Field(firm, "reads")), ToInteger(Field(firm, "writes"))};
  }
  return counted;
} catch (const Error& error) {
  if (!client::MayRetry(error) && error.code() != Code::kCommandNotFound) throw;
  return std::nullopt;
}

// By address. A member that does not answer has nothing.
using Members = std::map<std::string, std::optional<Counted>>;

// Leaves what they count from now on. If a member drops its older counts meanwhile, the two
// readings do not compare, and this returns false.
bool Watch(Client& client, Members& members, double seconds) {
  std::this_thread::sleep_for(std::chrono::duration<double>(seconds));
  bool comparable = true;
  for (auto& [address, counted] : members) {
    const std::optional<Counted> before = std::exchange(counted, Ask(client, address));
    if (!before || !counted) {
      counted.reset();
      continue;
    }
    comparable = comparable && counted->seconds >= before->seconds + seconds / 2;
    Add(counted->firms, before->firms, -1);
    counted->seconds = seconds;
  }
  return comparable;
}

Members Count(Client& client, double seconds) {
  for (int tries = 2;; --tries) {
    Members members;
    for (const client::Server& server : client.topology()->Settled().Members()) {
      members[server.address] = server.serves() ? Ask(client, server.address) : std::nullopt;
    }
    if (seconds == 0 || Watch(client, members, seconds)) return members;
    if (tries == 0) Fail(Code::kExceededTimeLimit, "members kept dropping their counts: try again");
  }
}

}  // namespace

void FirmTop::AddTo(CLI::App& command) {
  command.add_option("--limit", limit, "How many firms to list")->check(CLI::Range(1, 100'000));
  command.add_option("--by", order, "What to rank them by")
      ->check(CLI::IsMember({"time", "reads", "writes"}));
  command.add_option("--seconds", seconds, "Watch for this long, instead of looking back")
      ->check(CLI::Range(0.1, 30.0));
  SetOptions::AddTo(command);
}

bool FirmTop::Run() const {
  Client client(Uri());
  Counted all;
  std::vector<std::string> silent;
  const Members members = Count(client, seconds);
  for (const auto& [address, counted] : members) {
    if (!counted) {
      silent.push_back(address);
      continue;
    }
    Add(all.firms, counted->firms, 1);
    all.seconds = std::max(all.seconds, counted->seconds);
    all.has_tenant_field |= counted->has_tenant_field;
  }
  if (silent.size() == members.size()) {
    Fail(Code::kHostUnreachable, "no member that counts firms has answered");
  }
  std::vector<Firm> firms;
  int64_t micros = 0;
  for (auto& [key, firm] : all.firms) {
    if (firm.micros <= 0 || firm.reads < 0 || firm.writes < 0) continue;
    micros += firm.micros;
    firms.push_back(std::move(firm));
  }
  const auto rank = order == "time"    ? &Firm::micros
                    : order == "reads" ? &Firm::reads
                                       : &Firm::writes;
  std::ranges::stable_sort(firms, std::greater(), rank);
  firms.resize(std::min(firms.size(), limit));

  bson::Builder result = Command("ok", true);
  result.Add("seconds", all.seconds).OpenArray("firms");
  std::vector<Row> rows = {{"DATABASE", "FIRM", "TIME MS", "SHARE", "READS", "WRITES"}};
  for (const Firm& firm : firms) {
    result.PushOpen().Add("db", firm.database).Add("firm", firm.value.value());
    result.Add("micros", firm.micros).Add("reads", firm.reads).Add("writes", firm.writes).Close();
    rows.push_back({firm.database, bson::ToJson(firm.value.value()),
                    fmt::to_string(firm.micros / 1000),
                    fmt::format("{}%", 100 * firm.micros / micros), fmt::to_string(firm.reads),
                    fmt::to_string(firm.writes)});
  }
  AddStrings(result.Close(), "notCounted", silent);
  std::string text =
      !firms.empty() ? fmt::format("In the last {}:\n{}", Duration(all.seconds), Table(rows))
      : all.has_tenant_field
          ? "No request has named a firm.\n"
          : "No collection has a tenant field. Name one with {collMod: \"invoices\", tenantField: "
            "\"firm\"}.\n";
  if (!silent.empty()) {
    text += Printable(fmt::format("The requests of {} are not counted.", fmt::join(silent, ", ")));
    text += "\n";
  }
  Print(result.Finish(), text);
  return true;
}

}  // namespace underway::cli
