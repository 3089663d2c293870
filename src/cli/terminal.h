// What commands print. Results go to standard output, progress to standard error.
//
// Text that came from a server passes through Printable, so no name can drive the terminal.
#pragma once

#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "base/types.h"
#include "client/jobs.h"

namespace underway::cli {

// Control characters become escapes. With `keep_newlines`, all but that one.
std::string Printable(std::string_view text, bool keep_newlines = false);
// For an error, which may quote a URI that was given in the wrong place.
std::string WithoutPassword(std::string message);
void PrintText(std::string_view text);
void PrintJson(bson::View document);

void AddStrings(bson::Builder& out, std::string_view name, const std::vector<std::string>& texts);

using Row = std::vector<std::string>;
// One line for each row, in aligned columns.
std::string Table(const std::vector<Row>& rows);

std::string Bar(double percent);
// "42s", "3m05s", "6h10m".
std::string Duration(double seconds);

// Such as "held by write cap", for the name of one of that job's activities.
std::string ActivityText(std::string_view activity, bson::View job);

// One member's part in a job: phase, bar, time left, backlog, checkpoint age, and what holds it up.
Row JobRow(const client::MemberJobs& member, int64_t id);

// "copying, 42%, 3m05s left", from a member's replSetGetStatus. Empty unless it is catching up.
std::string CatchUpText(bson::View status);

// Lines of progress. A terminal redraws them in place. A file or pipe gets a line again only when
// its phase changes, or after half a minute. Thread-safe.
class ProgressDisplay {
 public:
  struct Line {
    Row cells;  // The first one names it.
    std::string phase;
  };

  ProgressDisplay();

  void Show(const std::vector<Line>& lines);
  void ShowJob(int64_t id, const client::SetJobs& members);
  // Prints below the lines shown so far, which stay as they are.
  void Say(std::string_view text);

 private:
  struct Logged {
    std::string phase;
    Deadline again;
  };

  const bool terminal_;
  std::mutex mutex_;
  size_t drawn_ = 0;
  std::map<std::string, Logged> logged_;
};

}  // namespace underway::cli
