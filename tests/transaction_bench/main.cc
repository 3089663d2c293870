// Issues invoices in transactions, as a stock driver would, on Underway or MongoDB. Each takes its
// firm's next number, and inserts the invoice and two ledger lines. Firms have Zipf skew.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <mutex>
#include <thread>

#include "bench/firms.h"
#include "bench/histogram.h"
#include "bson/fields.h"
#include "client/client.h"

namespace underway {
namespace {

using client::Command;

constexpr const char* kDatabase = "issuing";

class Clerk {
 public:
  Clerk(const client::Dialer& dialer, const std::string& leader, uint64_t number)
      : connection_(dialer.Dial(leader)), random_(1, number) {}

  // As withTransaction does, with its back-off. Returns how many tries it took.
  int Issue(const bench::Firms& firms) {
    const bench::Firm firm = firms.Pick(random_);
    int tries = 1;
    for (double most_ms = 5; !Try(firm); most_ms = std::min(1.5 * most_ms, 500.0), ++tries) {
      std::this_thread::sleep_for(
          std::chrono::duration<double, std::milli>(random_.Fraction() * most_ms));
    }
    return tries;
  }

 private:
  bool Try(bench::Firm firm) {
    ++transaction_;
    bson::Builder next = Command("findAndModify", "counters");
    next.Open("query").Add("_id", firm).Close().Add("new", true).Add("startTransaction", true);
    next.Open("update").Open("$inc").Add("n", 1).Close().Close();
    if (!Send(next)) return false;
    const int64_t number = bson::ToInteger(bson::Field(reply_["value"].AsView(), "n"));

    bson::Builder invoice = Command("insert", "invoices");
    invoice.OpenArray("documents").PushOpen().Add("firm", firm).Add("number", number);
    invoice.Add("total", 100).Add("body", std::string(900, 'x')).Close().Close();
    bson::Builder lines = Command("insert", "ledger");
    lines.OpenArray("documents");
    for (const int amount : {100, -100}) {
      lines.PushOpen().Add("firm", firm).Add("number", number).Add("amount", amount).Close();
    }
    bson::Builder commit = Command("commitTransaction", 1);
    commit.Open("writeConcern").Add("w", "majority").Close();
    return Send(invoice) && Send(lines.Close()) && Send(commit, "admin");
  }

  // False if the transaction must be tried again.
  bool Send(bson::Builder& command, const char* database = kDatabase) {
    Exchange(command, database);
    const auto labels = client::StringsIn(reply_, "errorLabels");
    if (std::ranges::count(labels, "TransientTransactionError") == 0) {
      client::ThrowIfFailed(reply_);
      return true;
    }
    bson::Builder abort = Command("abortTransaction", 1);
    Exchange(abort, "admin");
    return false;
  }

  void Exchange(bson::Builder& command, const char* database) {
    command.Add("lsid", session_.view()).Add("txnNumber", transaction_).Add("autocommit", false);
    reply_ = connection_->Exchange(command.Add("$db", database).Finish(), kNoDeadline);
  }

  const std::unique_ptr<client::Connection> connection_;
  const bson::Document session_ = client::NewSessionId();
  bench::Random random_;
  int64_t transaction_ = 0;
  bson::View reply_;
};

void Prepare(client::Client& client, int firms) {
  bson::Builder counters = Command("insert", "counters");
  counters.OpenArray("documents");
  for (int firm = 1; firm <= firms; ++firm)
    counters.PushOpen().Add("_id", firm).Add("n", 0).Close();
  client.Write(kDatabase, counters.Close().Finish());
  for (const std::string_view collection : {"invoices", "ledger"}) {
    bson::Builder index = Command("createIndexes", collection);
    index.OpenArray("indexes").PushOpen().Add("name", "by_number");
    index.Open("key").Add("firm", 1).Add("number", 1).Close();
    client.Run(kDatabase, index.Add("unique", collection == "invoices").Close().Close().Finish());
  }
}

// Numbers are unique and none passes its counter, so equal totals leave no room for a gap.
void Audit(client::Client& client, int64_t commits) {
  int64_t numbers = 0;
  client.ForEach(kDatabase, Command("find", "counters").Finish(), [&](bson::View counter) {
    numbers += bson::ToInteger(bson::Field(counter, "n"));
  });
  const auto count = [&](const char* collection) {
    bson::Builder command = Command("count", collection);
    command.Open("query").Open("firm").Add("$gt", 0).Close().Close();
    return bson::ToInteger(bson::Field(client.Run(kDatabase, command.Finish()), "n"));
  };
  CHECK(numbers == commits && count("invoices") == commits && count("ledger") == 2 * commits);
}

void Measure(const client::Uri& uri, int firm_count, int clerks, double seconds) {
  client::Client client(uri);
  Prepare(client, firm_count);
  const client::Dialer dialer(uri);
  const std::string leader = client.Leader();
  const bench::Firms firms(firm_count);
  std::mutex mutex;
  bench::Histogram latency;
  int64_t tries = 0;
  const Clock::time_point began = Clock::now();
  const auto elapsed = [&] { return std::chrono::duration<double>(Clock::now() - began).count(); };
  client::InParallel(client.topology(), clerks, [&](size_t number, client::Client&) {
    Clerk clerk(dialer, leader, number);
    while (elapsed() < seconds) {
      const Clock::time_point start = Clock::now();
      const int took = clerk.Issue(firms);
      const std::lock_guard lock(mutex);
      latency.Add((Clock::now() - start) / std::chrono::microseconds(1));
      tries += took;
    }
  });
  const auto commits = static_cast<double>(latency.count());
  const double rate = commits / elapsed();
  Audit(client, static_cast<int64_t>(latency.count()));
  const auto ms = [&](double share) {
    return static_cast<double>(latency.Percentile(share)) / 1000;
  };
  fmt::print("{:.0f} commits/s, p50 {:.1f} ms, p99 {:.1f} ms, {:.2f} tries each\n", rate, ms(0.5),
             ms(0.99), static_cast<double>(tries) / commits);
}

}  // namespace
}  // namespace underway

int main(int argc, char** argv) {
  std::string uri;
  int firms = 9000;
  int clerks = 64;
  double seconds = 10;
  CLI::App app("Issues invoices in transactions, in the database `issuing`, which must be empty.");
  app.add_option("--uri", uri)->required();
  app.add_option("--firms", firms)->capture_default_str();
  app.add_option("--clerks", clerks, "Sessions at once")->capture_default_str();
  app.add_option("--seconds", seconds)->capture_default_str();
  CLI11_PARSE(app, argc, argv);
  underway::Measure(underway::client::Uri::Parse(uri), firms, clerks, seconds);
}
