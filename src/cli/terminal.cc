#include "cli/terminal.h"

#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <cstdio>
#include <iostream>

#include "bson/fields.h"
#include "bson/json.h"

namespace underway::cli {
namespace {

using client::NumberIn;

constexpr std::chrono::seconds kLogInterval{30};

std::vector<std::string> Align(std::vector<Row> rows) {
  std::vector<size_t> widths;
  for (Row& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t i = 0; i < row.size(); ++i) {
      row[i] = Printable(row[i]);
      // A row's last cell may run on, as a long remark does.
      if (i + 1 < row.size()) widths[i] = std::max(widths[i], row[i].size());
    }
  }
  std::vector<std::string> lines;
  for (const Row& row : rows) {
    std::string& line = lines.emplace_back();
    for (size_t i = 0; i < row.size(); ++i) line += fmt::format("{:{}}  ", row[i], widths[i]);
    line.erase(line.find_last_not_of(' ') + 1);
  }
  return lines;
}

void Output(std::string_view text) {
  fmt::print("{}", text);
  if (std::fflush(stdout) != 0) FailErrno("write the result");
}

winsize TerminalSize() {
  winsize size{};
  ioctl(STDERR_FILENO, TIOCGWINSZ, &size);
  return size.ws_col > 1 && size.ws_row > 1 ? size : winsize{.ws_row = 24, .ws_col = 80};
}

std::string Remarks(bson::View job) {
  std::vector<std::string> remarks;
  const bool paused = bson::IsTruthy(job["paused"]);
  if (!client::HasEnded(job)) {
    if (paused) remarks.emplace_back("PAUSED");
    if (const double left = NumberIn(job, "secondsLeft"); left > 0) {
      remarks.push_back(Duration(left) + " left");
    }
    if (const auto activity = bson::Optional(job, "activity", bson::ToString)) {
      remarks.push_back("mostly " + ActivityText(*activity, job));
    }
    remarks.push_back(fmt::format("backlog {:.0f}", NumberIn(job, "backlog")));
    if (job["checkpointAgeSeconds"].IsNumber()) {
      remarks.push_back("checkpoint " + Duration(NumberIn(job, "checkpointAgeSeconds")) + " ago");
    }
    if (const double limit = NumberIn(job, "docsPerSecond"); limit > 0) {
      remarks.push_back(fmt::format("limit {:.0f}/s", limit));
    }
  }
  if (const double resumes = NumberIn(job, "resumes"); resumes > 0) {
    remarks.push_back(fmt::format("resumed {:.0f}x", resumes));
  }
  for (const char* field : {"note", "error"}) {
    const std::string_view text = bson::Optional(job, field, bson::ToString).value_or("");
    if (!text.empty() && !(paused && text == "paused")) remarks.emplace_back(text);
  }
  return fmt::to_string(fmt::join(remarks, ", "));
}

}  // namespace

std::string Printable(std::string_view text, bool keep_newlines) {
  std::string printable;
  for (const unsigned char byte : text) {
    const bool c1 = byte >= 0x80 && byte < 0xa0 && printable.ends_with('\xc2');  // In UTF-8.
    if (c1) printable.pop_back();
    if (c1 || byte == 0x7f || (byte < ' ' && !(keep_newlines && byte == '\n'))) {
      printable += fmt::format("\\x{:02x}", byte);
    } else {
      printable += static_cast<char>(byte);
    }
  }
  return printable;
}

std::string ActivityText(std::string_view activity, bson::View job) {
  if (activity == "other") {
    return NumberIn(job, "docsPerSecond") > 0 ? "held by its rate limit" : "in other waits";
  }
  std::string text(activity);
  std::ranges::replace(text, '_', ' ');
  return text;
}

std::string WithoutPassword(std::string message) {
  const std::string_view password = client::PasswordIn(message);
  if (!password.empty()) message.replace(password.data() - message.data(), password.size(), "xxx");
  return message;
}

void PrintText(std::string_view text) { Output(Printable(text, true)); }

void PrintJson(bson::View document) { Output(bson::ToJson(document) + "\n"); }

void AddStrings(bson::Builder& out, std::string_view name, const std::vector<std::string>& texts) {
  out.OpenArray(name);
  for (const std::string& text : texts) out.Push(text);
  out.Close();
}

std::string Table(const std::vector<Row>& rows) {
  std::string table;
  for (const std::string& line : Align(rows)) table += line + "\n";
  return table;
}

std::string Bar(double percent) {
  constexpr size_t kWidth = 20;
  const double shown = std::floor(std::clamp(percent, 0.0, 100.0));
  const std::string filled(static_cast<size_t>(shown * kWidth / 100), '#');
  return fmt::format("[{:.<{}}] {:3.0f}%", filled, kWidth, shown);
}

std::string Duration(double seconds) {
  const int64_t whole = std::llround(seconds);
  if (whole < 60) return fmt::format("{}s", whole);
  if (whole < 3600) return fmt::format("{}m{:02}s", whole / 60, whole % 60);
  return fmt::format("{}h{:02}m", whole / 3600, whole / 60 % 60);
}

std::string CatchUpText(bson::View status) {
  const auto progress = bson::Optional(status, "catchUp", bson::ToDocument);
  if (!progress) return "";
  const bool timed = !(*progress)["secondsLeft"].missing();
  return fmt::format(
      "{}, {:.0f}%, {}", bson::ToString(bson::Field(*progress, "phase")),
      client::NumberIn(*progress, "percent"),
      timed ? Duration(client::NumberIn(*progress, "secondsLeft")) + " left" : "no headway yet");
}

Row JobRow(const client::MemberJobs& member, int64_t id) {
  Row row = {member.server.address, std::string(RoleName(member.server.role))};
  const bson::View job = member.Find(id);
  if (job.empty()) {
    row.push_back(member.error.empty() ? "has not heard of the job" : member.error);
  } else {
    row.insert(row.end(),
               {std::string(client::PhaseOf(job)), Bar(NumberIn(job, "percent")), Remarks(job)});
  }
  return row;
}

ProgressDisplay::ProgressDisplay() : terminal_(isatty(STDERR_FILENO) != 0) {}

void ProgressDisplay::Show(const std::vector<Line>& lines) {
  std::vector<Row> rows;
  rows.reserve(lines.size());
  for (const Line& line : lines) rows.push_back(line.cells);
  const std::vector<std::string> texts = Align(std::move(rows));

  const std::lock_guard lock(mutex_);
  std::string out;
  if (terminal_) {
    // A line that wraps or scrolls away could not be redrawn.
    const winsize size = TerminalSize();
    if (drawn_ > 0) out = fmt::format("\x1b[{}A", drawn_);
    drawn_ = std::min<size_t>(texts.size(), size.ws_row - 1);
    for (size_t i = 0; i < drawn_; ++i) {
      out += fmt::format("  {:.{}}\x1b[K\n", texts[i], std::max(1, size.ws_col - 3));
    }
    out += "\x1b[J";
  } else {
    for (size_t i = 0; i < lines.size(); ++i) {
      Logged& logged = logged_[lines[i].cells[0]];
      if (logged.phase == lines[i].phase && Clock::now() < logged.again) continue;
      logged = {lines[i].phase, Clock::now() + kLogInterval};
      out += "  " + texts[i] + "\n";
    }
  }
  std::cerr << out;  // Unlike fmt::print, it does not throw: the work matters more than its report.
}

void ProgressDisplay::ShowJob(int64_t id, const client::SetJobs& members) {
  std::vector<Line> lines;
  for (const client::MemberJobs& member : members) {
    const bson::View job = member.Find(id);
    const std::string_view phase = bson::IsTruthy(job["paused"]) ? "paused" : client::PhaseOf(job);
    lines.push_back({JobRow(member, id), std::string(phase)});
  }
  Show(lines);
}

void ProgressDisplay::Say(std::string_view text) {
  const std::lock_guard lock(mutex_);
  drawn_ = 0;
  std::cerr << Printable(text) + '\n';
}

}  // namespace underway::cli
