#include "store/columns/upkeep.h"

#include <algorithm>
#include <iterator>

#include "base/logging.h"
#include "base/pool.h"
#include "engine/table_file.h"
#include "runtime/task.h"
#include "store/columns/output.h"
#include "store/database.h"

namespace underway::store {
namespace {

// In intervals.
constexpr int kSurveyEvery = 10;
constexpr int kPauseAfterFailure = 60;

class Upkeep {
 public:
  Upkeep(std::stop_token stop, Clock::duration interval)
      : stop_(std::move(stop)), interval_(interval) {}

  // False if it should not be tried again soon.
  bool CoverAll(Database& database) {
    ColumnFiles& columns = database.columns();
    std::vector<ColumnFiles::Table> tables = columns.Uncovered();
    std::erase_if(tables, [&](const auto& table) { return columns.Open(table) != nullptr; });
    std::ranges::move(columns.Outdated(), std::back_inserter(tables));
    bool all = true;
    for (const ColumnFiles::Table& table : tables) {
      if (Interrupted(database) || !columns.HasRoom()) break;
      try {
        all = Cover(database, table) && all;
      } catch (const Error& error) {
        if (!columns.Exists(table.name)) continue;  // A compaction has replaced it.
        LogWarning("table {} has no columns yet: {}", table.name, error.what());
        if (error.code() == Code::kDataCorruptionDetected) {
          database.Recheck(columns.TablePath(table));
        }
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
    for (engine::TableFile rows(*database.db().GetFileSystem(), path, table.bytes, {});
         rows.valid(); rows.Next()) {
      if (rows.is_overlay()) {
        output.AddOverlay(rows.key(), rows.value(), rows.offset());
      } else {
        output.Add(rows.key(), rows.deleted() ? std::nullopt : std::optional(rows.value()),
                   rows.offset());
      }
      runtime::Yield();
      // A job is finished sooner if it has the disk to itself.
      while (database.postponer().has_jobs() && !Interrupted(database)) {
        columns.MakeRoom();
        Sleep(stop_, interval_);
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

std::unique_ptr<runtime::Periodic> KeepColumns(
    const std::function<std::shared_ptr<Database>()>& current, Clock::duration interval) {
  const auto work = [current, interval, round = int64_t{0},
                     next_try = int64_t{0}](const std::stop_token& stop) mutable {
    const std::shared_ptr<Database> database = current();
    if (round % kSurveyEvery == 0) database->columns().Survey();
    if (round >= next_try && !Upkeep(stop, interval).CoverAll(*database))
      next_try = round + kPauseAfterFailure;
    database->columns().MakeRoom();
    ++round;
  };
  return std::make_unique<runtime::Periodic>(current()->scheduler(), "columns", interval, work);
}

}  // namespace underway::store
