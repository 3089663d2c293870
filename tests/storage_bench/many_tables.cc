// Times what grows with the number of tables, on tiny ones. A store of 2 TB has about 25,000.
#include <CLI/CLI.hpp>
#include <thread>

#include "store/documents/document_scan.h"
#include "support/applied_store.h"
#include "support/temp_dir.h"

namespace underway {
namespace {

constexpr const char* kNs = "bench.invoices";
constexpr const char* kOtherNs = "bench.other";
constexpr int kTablesPerIngest = 16;
constexpr int kRepeats = 20;

using Millis = std::chrono::duration<double, std::milli>;

class Bench {
 public:
  explicit Bench(int tables) {
    Open();
    db_->Change(catalog::CreateCollection{kOtherNs, {}});
    db_->Change(catalog::CreateCollection{kNs, {}});
    const catalog::CollectionId id = db_->Current()->Find(kNs)->definition().id;
    store().Run([&](store::Step& step) {
      step.BeginCopy(id, {});
      target_ = step.layout(id).next->documents().prefix;
    });
    while (tables_ < tables) Ingest();
  }

  void Run() {
    Time("ingest", kRepeats, [&] { Ingest(); });
    Time("barrier", kRepeats, [&] { store().Barrier(); });
    Time("list for a scan", kRepeats,
         [&] { const store::DocumentSource source(store(), target_, column::Paths::Whole()); });
    Time("split in 256", 1, [&] { db_->Current()->SplitPoints(target_, {}, 256); });
    Time("statistics", kRepeats, [&] { store().statistics(); });
    Time("checkpoint", 1, [&] { store().Checkpoint(dir_.path() / "checkpoint"); });

    db_.reset();
    const Clock::time_point began = Clock::now();
    Open();
    fmt::print("{:<16}{:>9.1f} ms\n", "open", Millis(Clock::now() - began).count());

    const catalog::CollectionId id = db_->Current()->Find(kNs)->definition().id;
    Time("free", 1, [&] {
      store().Run([&](store::Step& step) { step.AbandonCopy(id); });
      while (!store().FreeGarbage()) continue;
    });
  }

 private:
  store::Store& store() { return db_->store(); }
  void Open() { db_.emplace(store::Options{.directory = dir_.path() / "store"}, 1); }

  void Ingest() {
    std::vector<store::TableWriter> tables;
    for (int i = 0; i < kTablesPerIngest; ++i) {
      store::TableWriter& table = tables.emplace_back(store(), target_);
      table.Add(fmt::format("\3{:016}", tables_++), "value");
      table.Finish();
    }
    store().Ingest(tables);
  }

  // Prints the mean time of `work`, and the longest of the small writes that go on beside it.
  void Time(std::string_view name, int times, const std::function<void()>& work) {
    Millis longest{};
    std::jthread writer([&](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(std::chrono::microseconds(200))) {
        const Clock::time_point began = Clock::now();
        db_->Put(kOtherNs, R"({"_id": 1})");
        longest = std::max<Millis>(longest, Clock::now() - began);
      }
    });
    const Clock::time_point began = Clock::now();
    for (int i = 0; i < times; ++i) work();
    const Millis mean = (Clock::now() - began) / times;
    writer = {};
    fmt::print("{:<16}{:>9.1f} ms{:>9.1f} ms for the longest write\n", name, mean.count(),
               longest.count());
  }

  test::TempDir dir_;
  std::optional<test::AppliedStore> db_;
  store::Prefix target_;
  int tables_ = 0;
};

}  // namespace
}  // namespace underway

int main(int argc, char** argv) {
  int tables = 25'000;
  CLI::App app("Times a store of many tables, in a directory under $TMPDIR.");
  app.add_option("--tables", tables)->capture_default_str();
  CLI11_PARSE(app, argc, argv);
  underway::Bench(tables).Run();
}
