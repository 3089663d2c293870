// Measures what column files cost the store, and what they save a scan, on several shapes of data.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <set>
#include <thread>

#include "bench/random.h"
#include "bson/key.h"
#include "meter.h"
#include "shapes.h"
#include "store/documents/document_scan.h"
#include "support/applied_store.h"
#include "support/temp_dir.h"

namespace underway {
namespace {

constexpr const char* kNs = "bench.documents";
constexpr uint32_t kBatch = 500;

struct Settings {
  std::string shape = "invoices";
  uint32_t documents = 1'000'000;
  uint32_t updates = 500'000;
  uint64_t cache_mb = 256;
  size_t pieces = 16;
  int repeats = 3;
  bool columns = true;
};

class Bench {
 public:
  Bench(const Settings& settings, test::Shape shape)
      : settings_(settings), shape_(std::move(shape)), db_(StoreOptions(), 1) {}

  void Run() {
    db_.Change(catalog::CreateCollection{kNs});
    Write("load", settings_.documents, [next = 0U]() mutable { return next++; }, 0);
    Scan(shape_.indexes[0]);
    Write("update", settings_.updates, [&] { return random_.Below(settings_.documents); }, 1);
    const store::Statistics sizes = db_.store().statistics();
    fmt::print("{} B of BSON; tables {} B, columns {:.1f}% more\n",
               db_.Current()->Find(kNs)->bytes() / settings_.documents,
               sizes.table_bytes / settings_.documents,
               100.0 * static_cast<double>(sizes.columns.column_bytes) /
                   static_cast<double>(sizes.table_bytes));
    for (const auto& paths : shape_.indexes) Scan(paths);
    Read();
  }

 private:
  store::Options StoreOptions() const {
    store::Options options{.directory = dir_.path(), .cache_bytes = settings_.cache_mb << 20};
    if (!settings_.columns) options.columns.least_table_bytes = store::ColumnOptions::kNoTable;
    return options;
  }

  // Reports the time of flushes and compactions alone: that of the threads which write no document.
  void Write(std::string_view name, uint32_t count, auto pick, uint32_t revision) {
    const auto others = [] {
      return test::CpuSeconds(CLOCK_PROCESS_CPUTIME_ID) - test::CpuSeconds(CLOCK_THREAD_CPUTIME_ID);
    };
    const double before = others();
    const double written = test::IoCount("wchar:");
    for (uint32_t done = 0; done < count; done += kBatch) {
      std::set<uint32_t> numbers;
      while (numbers.size() < kBatch) numbers.insert(pick());
      std::vector<bson::Document> batch;
      batch.reserve(kBatch);
      for (const uint32_t number : numbers) batch.push_back(shape_.make(number, revision));
      db_.Put(kNs, batch);
    }
    db_.store().Barrier();
    for (double last = -1; others() - last > 0.01;
         std::this_thread::sleep_for(std::chrono::milliseconds(500)))
      last = others();
    fmt::print("{:<44}{:>7.0f} ns of upkeep {:>7.0f} B written\n", name,
               (others() - before) * 1e9 / count, (test::IoCount("wchar:") - written) / count);
  }

  // As a build does: plain values where there are such, and else the document. The best of the
  // repeats.
  void Scan(const std::vector<std::string>& paths) {
    const auto snapshot = db_.Current();
    const store::CollectionView& collection = *snapshot->Find(kNs);
    std::vector<std::string> cuts = collection.SplitPoints({}, settings_.pieces);
    cuts.emplace_back();
    std::vector<column::PlainValue> plain(paths.size());
    double best = 1e9;
    const double read = test::IoCount("rchar:");
    for (int repeat = 0; repeat < settings_.repeats; ++repeat) {
      const double began = test::CpuSeconds(CLOCK_THREAD_CPUTIME_ID);
      const store::DocumentSource source(collection, column::Paths(paths));
      int64_t count = 0;
      store::KeyRange range;
      for (const std::string& cut : cuts) {
        range = {range.end, cut};
        for (store::DocumentScan scan(source, range); scan.Valid(); scan.Next(), ++count) {
          if (!scan.Plain(plain)) CHECK(!scan.document().empty());
        }
      }
      CHECK(count == collection.count());
      best = std::min(best, test::CpuSeconds(CLOCK_THREAD_CPUTIME_ID) - began);
    }
    fmt::print("scan {:<39}{:>7.0f} ns {:>17.1f} B read\n",
               fmt::format("{}", fmt::join(paths, " ")), best * 1e9 / settings_.documents,
               (test::IoCount("rchar:") - read) / settings_.repeats / settings_.documents);
  }

  void Read() {
    std::vector<std::string> keys(100'000);
    for (std::string& key : keys)
      key = bson::Key(shape_.make(random_.Below(settings_.documents), 0)["_id"]);
    const auto snapshot = db_.Current();
    const double began = test::CpuSeconds(CLOCK_THREAD_CPUTIME_ID);
    store::Record record;
    for (const std::string& key : keys) CHECK(snapshot->Find(kNs)->FindById(key, record));
    fmt::print("{:<44}{:>7.0f} ns\n", "read any _id",
               (test::CpuSeconds(CLOCK_THREAD_CPUTIME_ID) - began) * 1e9 /
                   static_cast<double>(keys.size()));
  }

  const Settings settings_;
  const test::Shape shape_;
  test::TempDir dir_;
  test::AppliedStore db_;
  bench::Random random_{1, 1};
};

}  // namespace
}  // namespace underway

int main(int argc, char** argv) {
  underway::Settings settings;
  CLI::App app("Measures column files. TMPDIR says where. Each figure is for one document.");
  app.add_option("--shape", settings.shape, "One of those in shapes.cc");
  app.add_option("--documents", settings.documents, "A multiple of 500");
  app.add_option("--updates", settings.updates);
  app.add_option("--cache-mb", settings.cache_mb);
  app.add_option("--pieces", settings.pieces, "Ranges to cut each scan into");
  app.add_option("--repeats", settings.repeats);
  app.add_flag("--columns,!--no-columns", settings.columns);
  CLI11_PARSE(app, argc, argv);
  for (underway::test::Shape& shape : underway::test::Shapes()) {
    if (shape.name != settings.shape) continue;
    underway::Bench(settings, std::move(shape)).Run();
    return 0;
  }
  return app.exit(CLI::ValidationError("--shape", "no such shape"));
}
