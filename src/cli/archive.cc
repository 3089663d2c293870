// `underway archive`.
#include "cli/archive.h"

#include <CLI/CLI.hpp>

#include "archive/archiver.h"
#include "archive/instant.h"
#include "archive/restore.h"
#include "archive/setback.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "cli/stop_signals.h"
#include "cli/terminal.h"

namespace underway::cli {
namespace {

namespace fs = std::filesystem;
using archive::FormatInstant;

std::chrono::milliseconds Hours(double count) {
  return std::chrono::ceil<std::chrono::milliseconds>(count * std::chrono::hours(1));
}

archive::Progress ShownOn(ProgressDisplay& display) {
  return [&display](std::string_view phase, uint64_t done, uint64_t total) {
    const double percent = 100.0 * static_cast<double>(done) / static_cast<double>(total);
    display.Show({{{"archive", std::string(phase), Bar(percent)}, std::string(phase)}});
  };
}

struct RunArchive : SetOptions {
  void AddTo(CLI::App& command) {
    command.add_option("directory", directory, "The archive; missing or empty at first")
        ->check(LocalPath)
        ->required();
    command.add_option("--keep-hours", keep_hours, "How far back restores must reach")
        ->check(CLI::Range(0.0, 1e6))
        ->capture_default_str();
    command.add_option("--base-hours", base_hours, "The longest time between two bases")
        ->check(CLI::Range(1e-4, 1e6))
        ->capture_default_str();
    SetOptions::AddTo(command);
  }

  bool Run() const {
    const client::Uri uri = Uri();
    const StopSignals signals(OnHangUp::kReloadCertificates);
    archive::Run({directory, uri, Hours(keep_hours), Hours(base_hours)},
                 [&] { return signals.LogsStopWithin(std::chrono::milliseconds(100)); });
    return PrintDone("The archiver has stopped.");
  }

  fs::path directory;
  double keep_hours = 7 * 24;
  double base_hours = 24;
};

struct Inspect : CommonOptions {
  void AddTo(CLI::App& command) {
    command.add_option("directory", directory, "The archive")->check(LocalPath)->required();
    AddJson(command);
  }

  bool Run() const {
    std::vector<std::string> problems;
    const auto note = [&](const Error& error) { problems.emplace_back(error.what()); };
    const archive::Folder folder(directory);
    ProgressDisplay display;
    archive::DoubtFinder finder(folder);
    const archive::Contents contents =
        reads_files ? archive::Verify(folder, finder, note, ShownOn(display)) : folder.Scan(note);
    std::vector<archive::Range> ranges = contents.Ranges();
    try {
      ranges = archive::RangesSoFar(folder, contents);
    } catch (const Error& error) {
      note(error);
    }
    const std::vector<archive::Range> gaps = contents.Gaps();
    const std::vector<archive::Range> doubts = finder.Find(contents, ranges);
    const std::vector<archive::Range> restorable = archive::Without(ranges, doubts);
    const bool ok = !restorable.empty() && (!reads_files || (problems.empty() && gaps.empty()));

    bson::Builder result = client::Command("ok", ok);
    if (!ranges.empty()) {
      result.Add("earliest", FormatInstant(ranges.front().earliest_ms));
      result.Add("latest", FormatInstant(ranges.back().latest_ms));
    }
    result.Add("bases", uint64_t{contents.bases().size()});
    std::string text = fmt::format("The archive restores {}.\n", archive::Describe(restorable));
    const auto list = [&](std::string_view name, const auto& holes, std::string_view why) {
      result.OpenArray(name);
      for (const archive::Range& hole : holes) {
        const std::string from = FormatInstant(hole.earliest_ms),
                          to = FormatInstant(hole.latest_ms);
        result.PushOpen().Add("from", from).Add("to", to).Close();
        text += fmt::format("It cannot restore the times from {} to {}{}.\n", from, to, why);
      }
      result.Close();
    };
    list("gaps", gaps, "");
    list("doubts", doubts, ", since it cannot tell when they were");
    AddStrings(result, "problems", problems);
    for (const std::string& problem : problems) text += Printable(problem) + "\n";
    Print(result.Finish(), text);
    return ok;
  }

  bool reads_files = false;
  fs::path directory;
};

struct Forget : SetOptions {
  bool Run() const {
    client::Client(Uri()).Run("admin", client::Command("reportArchive", 0).Finish());
    return PrintDone("The set no longer shows an archive's age.");
  }
};

}  // namespace

void RestoreArchive(const fs::path& archive, const std::string& time, const fs::path& directory) {
  ProgressDisplay display;
  archive::Restore(archive::Folder(archive), archive::ParseInstant(time), directory,
                   ShownOn(display));
}

void AddArchive(CLI::App& app) {
  CLI::App& archive = AddSubcommand(app, "archive", "Keep what restores a set to any instant");
  Add<RunArchive>(archive, "run", "Save a live set's log, and bases as needed, until stopped");
  Add<Inspect>(archive, "status", "Show the times that can be restored; fails if there are none");
  Add<Inspect>(archive, "verify", "Read every file; fails for any damage or gap", {{}, true});
  Add<Forget>(archive, "forget", "Tell a set that it is no longer archived");
}

}  // namespace underway::cli
