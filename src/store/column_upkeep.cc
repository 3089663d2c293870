#include "store/column_upkeep.h"

#include <condition_variable>

#include "base/logging.h"
#include "base/pool.h"
#include "runtime/task.h"
#include "store/column_output.h"
#include "store/database.h"
#include "store/table_file.h"

namespace underway::store {
namespace {

// In intervals.
constexpr int kSurveyEvery = 10;
constexpr int kPauseAfterFailure = 60;

class Upkeep {
 public:
  Upkeep(std::stop_token stop, Clock::duration interval)
      : stop_(std::move(stop)), interval_(interval) {}

  // False if the store is closing.
  bool Wait() {
    std::mutex unshared;
    std::unique_lock lock(unshared);
    std::condition_variable_any().wait_for(lock, stop_, interval_, [] { return false; });
    return !stop_.stop_requested();
  }

  // False if it should not be tried again soon.
  bool CoverAll(Database& database) {
    ColumnFiles& columns = database.columns();
    std::vector<ColumnFiles::Table> tables = columns.Uncovered();
    std::erase_if(tables, [&](const auto& table) { return columns.Open(table) != nullptr; });
    bool all = true;
    for (const ColumnFiles::Table& table : tables) {
      if (Interrupted(database) || !columns.HasRoom()) break;
      try {
        all = Cover(database, table) && all;
      } catch (const Error& error) {
        if (!columns.Exists(table.name)) continue;  // A compaction has replaced it.
        LogWarning("table {} has no columns yet: {}", table.name, error.what());
        all = false;
      }
    }
    return all;
  }

 private:
  bool Interrupted(const Database& database) const {
    return stop_.stop_requested() || database.stopped();
  }

  bool Cover(Database& database, const ColumnFiles::Table& table) {
    ColumnFiles& columns = database.columns();
    // No write waits for this, so it takes only what requests leave, and spares the kernel's cache.
    const runtime::Task task(
        database.scheduler(), runtime::Priority::kJob,
        {.copies_data = true, .cancelled = [&] { return Interrupted(database); }});
    ColumnOutput output(columns);
    const std::string path = columns.TablePath(table);
    for (TableFile rows(*database.db().GetFileSystem(), path, table.bytes, {}); rows.valid();
         rows.Next()) {
      output.Add(rows.key(), rows.deleted() ? std::nullopt : std::optional(rows.value()),
                 rows.offset());
      runtime::Yield();
      // A job is finished sooner if it has the disk to itself.
      while (database.postponer().has_jobs() && !Interrupted(database)) {
        columns.MakeRoom();
        Wait();
      }
      if (Interrupted(database)) return true;
    }
    if (!columns.Exists(table.name)) return true;
    output.Finish(path, table.bytes);
    columns.Add(table, output.written());
    return output.written().has_value();
  }

  const std::stop_token stop_;
  const Clock::duration interval_;
};

}  // namespace

std::jthread KeepColumns(std::function<std::shared_ptr<Database>()> current,
                         Clock::duration interval) {
  return std::jthread([current = std::move(current), interval](std::stop_token stop) {
    NameThread("columns");
    Upkeep upkeep(std::move(stop), interval);
    for (int64_t round = 0, next_try = 0; round == 0 || upkeep.Wait(); ++round) {
      const std::shared_ptr<Database> database = current();
      if (round % kSurveyEvery == 0) database->columns().Survey();
      if (round >= next_try && !upkeep.CoverAll(*database)) next_try = round + kPauseAfterFailure;
      database->columns().MakeRoom();
    }
  });
}

}  // namespace underway::store
