// Measures the store and apply alone, on the load generator's invoices and mix.
#include <fcntl.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <thread>

#include "bench/invoices.h"
#include "bson/key.h"
#include "meter.h"
#include "support/applied_store.h"
#include "support/temp_dir.h"

namespace underway {
namespace {

using test::CpuSeconds;
using test::IoCount;

constexpr const char* kNs = "bench.invoices";
constexpr uint64_t kSessions = 1000;

struct Settings {
  uint32_t documents = 2'000'000;
  int format = 1;
  uint64_t cache_mb = 1024;
  int threads = 4;
  size_t writes = 600'000;
  std::vector<size_t> batches = {4, 32, 256, 2048};
  size_t barrier_every = 0;
  double seconds = 2;
};

// Prints what was used since its creation, for each of `count` operations.
class Meter {
 public:
  double seconds() const { return std::chrono::duration<double>(Clock::now() - began_).count(); }

  void Report(std::string_view name, double count, double seconds) const {
    fmt::print("{:<26}{:>10.1f} /s {:>10.2f} us CPU {:>10.0f} B read {:>7.0f} B written\n", name,
               count / seconds, (CpuSeconds(CLOCK_PROCESS_CPUTIME_ID) - cpu_) * 1e6 / count,
               (IoCount("read_bytes:") - read_) / count, (IoCount("wchar:") - written_) / count);
    std::fflush(stdout);
  }

 private:
  Clock::time_point began_ = Clock::now();
  double cpu_ = CpuSeconds(CLOCK_PROCESS_CPUTIME_ID);
  double read_ = IoCount("read_bytes:");
  double written_ = IoCount("wchar:");
};

std::string NumberKey(int64_t number) { return bson::Key(bson::OwnedValue::Int64(number)); }

class Bench {
 public:
  explicit Bench(const Settings& settings) : settings_(settings) { Open(); }

  void Run() {
    Load();
    for (const size_t batch : settings_.batches) Write(batch);
    fmt::print("{:.0f} B on disk for each document of {} B\n",
               static_cast<double>(db_->store().statistics().table_bytes) / Count(),
               db_->Current()->Find(kNs)->bytes() / static_cast<int64_t>(Count()));
    Repeat("skewed _id", [&](const auto& c) { FindOne(c, Skewed()); });
    Repeat("latest ten", [&](const auto& c) { Visit(c, "latest", firms_.Pick(random_), 10); });
    Repeat("oldest due, churned",
           [&](const auto& c) { Visit(c, "due", firms_.Pick(random_), 10); });
    Repeat("any _id", [&](const auto& c) { FindOne(c, 1 + random_.Below(Count())); });
    Repeat("firm's total", [&](const auto& c) { Total(c); });
    Scan();
    DropCaches();
    Repeat("cold _id", [&](const auto& c) { FindOne(c, 1 + random_.Below(Count())); }, 2000);
    DropCaches();
    Repeat("cold firm's total", [&](const auto& c) { Total(c); }, 10);
    DeleteOldest(Count() / 10);
    Repeat("first, after deletes", [](const auto& c) { CHECK(c.ScanDocuments().Valid()); });
  }

 private:
  using Collection = store::CollectionView;

  uint32_t Count() const { return revisions_.size(); }

  // As the load generator picks: half are among the newest 6%.
  uint32_t Skewed() {
    return Count() - static_cast<uint32_t>(std::pow(random_.Fraction(), 4) * Count());
  }

  void Open() {
    db_.emplace(store::Options{.directory = dir_.path(), .cache_bytes = settings_.cache_mb << 20},
                settings_.threads);
  }

  void DropCaches() {
    db_.reset();
    for (const auto& file : std::filesystem::recursive_directory_iterator(dir_.path())) {
      const int fd = open(file.path().c_str(), O_RDONLY);
      posix_fadvise(fd, 0, 0, POSIX_FADV_DONTNEED);
      close(fd);
    }
    Open();
  }

  void Settle() {
    db_->store().Barrier();
    for (double cpu = -1; CpuSeconds(CLOCK_PROCESS_CPUTIME_ID) - cpu > 0.01;) {
      cpu = CpuSeconds(CLOCK_PROCESS_CPUTIME_ID);
      std::this_thread::sleep_for(std::chrono::milliseconds(300));
    }
  }

  std::string Invoice(uint32_t id) const {
    std::string bytes;
    invoices_.Append(bytes, {id, revisions_[id - 1]});
    return bytes;
  }

  std::string NextEntry(bool update) {
    effect::Write write;
    uint32_t id = Count() + 1;
    if (update) {
      id = Skewed();
      write = {.kind = effect::Kind::kUpdate,
               .old_bytes = static_cast<uint32_t>(Invoice(id).size())};
      ++revisions_[id - 1];
    } else {
      revisions_.push_back(1);
    }
    const std::string document = Invoice(id);
    write.document = bson::View(document);
    const std::string session = fmt::format("{:024}", random_.Below(kSessions));
    const std::string result = fmt::format("{:040}", id);
    return effect::Encode({.body = effect::Writes{collection_, {write}, {{session, result}}}});
  }

  void Load() {
    db_->Change(catalog::CreateCollection{
        kNs, settings_.format == 1 ? catalog::Format() : catalog::Format{2, "firm"}});
    db_->CommitIndex(kNs, test::Spec("latest", R"({"firm": 1, "issued": -1})"));
    db_->CommitIndex(kNs, test::Spec("due", R"({"firm": 1, "status": 1, "due": 1})"));
    collection_ = db_->Current()->Find(kNs)->definition().id;
    std::vector<std::string> batch(2000);
    while (Count() < settings_.documents) {
      std::ranges::generate(batch, [&] { return NextEntry(false); });
      db_->Apply(batch);
    }
    Settle();
  }

  // Half inserts, half updates of an indexed field. CPU and bytes include flushes and compactions.
  void Write(size_t batch_size) {
    std::vector batches(settings_.writes / batch_size, std::vector<std::string>(batch_size));
    for (std::vector<std::string>& batch : batches) {
      std::ranges::generate(batch, [&] { return NextEntry(random_.Below(2) == 0); });
    }
    const Meter meter;
    Clock::duration longest{};
    size_t applied = 0;
    for (const std::vector<std::string>& batch : batches) {
      const Deadline began = Clock::now();
      db_->Apply(batch);
      longest = std::max(longest, Clock::now() - began);
      // A job's checkpoints are far enough apart for compaction to catch up.
      if (settings_.barrier_every != 0 && ++applied % settings_.barrier_every == 0) Settle();
    }
    const double seconds = meter.seconds();
    Settle();
    meter.Report(fmt::format("write, batches of {}", batch_size),
                 static_cast<double>(batches.size() * batch_size), seconds);
    fmt::print("{} us for the longest batch\n", longest / std::chrono::microseconds(1));
  }

  void DeleteOldest(uint32_t count) {
    std::vector<std::string> batch;
    for (uint32_t id = 1; id <= count; ++id) {
      const bson::Document key = bson::Builder().Add("_id", int64_t{id}).Finish();
      const effect::Write write{effect::Kind::kDelete, key,
                                static_cast<uint32_t>(Invoice(id).size())};
      batch.push_back(effect::Encode({.body = effect::Writes{collection_, {write}}}));
    }
    db_->Apply(batch);
    Settle();
  }

  // A fixed number of times, or else warmed and for a fixed time.
  void Repeat(std::string_view name, const std::function<void(const Collection&)>& read,
              int times = 0) {
    for (bool warming = times == 0;; warming = false) {
      const Meter meter;
      int count = 0;
      for (; times != 0 ? count < times : meter.seconds() < settings_.seconds; ++count) {
        read(*db_->Current()->Find(kNs));
      }
      if (!warming) return meter.Report(name, count, meter.seconds());
    }
  }

  void Scan() {
    const auto snapshot = db_->Current();
    const Meter meter;
    store::Cursor cursor =
        snapshot->Find(kNs)->ScanDocuments({}, store::Direction::kForward, store::Access::kBulk);
    while (cursor.Valid()) cursor.Next();
    meter.Report("bulk scan", Count(), meter.seconds());
  }

  static void FindOne(const Collection& collection, uint64_t id) {
    store::Record record;
    CHECK(collection.FindById(NumberKey(static_cast<int64_t>(id)), record));
  }

  static int64_t Visit(const Collection& collection, std::string_view name, int firm, int limit) {
    const store::IndexView& index =
        *collection.CompleteIndex(collection.definition().FindIndex(name)->id);
    int64_t total = 0;
    store::Record record;
    for (store::Cursor entry =
             collection.ScanIndex(index, store::KeyRange::Within(NumberKey(firm)));
         entry.Valid(); entry.Next()) {
      CHECK(collection.Fetch(entry.doc_key(), record));
      total += record.document()["total"].AsInt64();
      if (--limit == 0) break;
    }
    return total;
  }

  // Of firms of middle size, in turn.
  void Total(const Collection& collection) {
    const int firm = 50 + totals_++ % 100;
    int64_t total = settings_.format == 1 ? Visit(collection, "latest", firm, INT32_MAX) : 0;
    if (settings_.format == 2) {
      for (store::Cursor cursor =
               collection.ScanDocuments(store::KeyRange::Within(NumberKey(firm)));
           cursor.Valid(); cursor.Next()) {
        total += cursor.document()["total"].AsInt64();
      }
    }
    CHECK(total > 0);
  }

  const Settings settings_;
  const bench::Invoices invoices_{{}};
  const bench::Firms firms_{invoices_.dataset().firms};
  bench::Random random_{1, 1};
  test::TempDir dir_;
  std::optional<test::AppliedStore> db_;
  catalog::CollectionId collection_ = 0;
  std::vector<bench::Revision> revisions_;  // By id, from 1.
  int totals_ = 0;
};

}  // namespace
}  // namespace underway

int main(int argc, char** argv) {
  underway::Settings settings;
  CLI::App app("Measures the store and apply alone, in a directory under $TMPDIR.");
  app.option_defaults()->always_capture_default();
  app.add_option("--documents", settings.documents)->check(CLI::Range(100'000, 1 << 30));
  app.add_option("--format", settings.format)->check(CLI::Range(1, 2));
  app.add_option("--cache-mb", settings.cache_mb);
  app.add_option("--threads", settings.threads, "For apply")->check(CLI::PositiveNumber);
  app.add_option("--writes", settings.writes, "For each size of batch");
  app.add_option("--batches", settings.batches, "Entries in a batch")->check(CLI::PositiveNumber);
  app.add_option("--barrier-every", settings.barrier_every, "Batches; 0 for never");
  app.add_option("--seconds", settings.seconds, "For each kind of read");
  CLI11_PARSE(app, argc, argv);
  underway::Bench(settings).Run();
}
