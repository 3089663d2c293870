#include <fcntl.h>
#include <fmt/core.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <cstdio>
#include <exception>
#include <iostream>
#include <ranges>

#include "cli/commands.h"
#include "cli/options.h"
#include "cli/terminal.h"
#include "client/uri.h"

// Read by jemalloc. Caches and memtables are probed at random, so small pages miss the TLB each
// time. Each arena rounds its memory up to huge pages, so there are few. A virtual machine can take
// milliseconds to supply one, so freed memory is kept long enough for the next memtables. Even
// small requests may split a large free block, such as those of cli/page_warmer.h. Requests and
// documents take a kilobyte or two, of which the usual slabs and threads' caches hold only a few.
extern "C" const char* const malloc_conf =
    "thp:always,metadata_thp:auto,narenas:4,dirty_decay_ms:120000,lg_extent_max_active_fit:63,"
    "slab_sizes:512-2048:15";

namespace {

constexpr int kExitFailure = 1;
constexpr int kExitUsage = 2;

// Leaves C++ types and validators out of --help.
class PlainHelp : public CLI::Formatter {
 public:
  std::string make_option_opts(const CLI::Option* option) const override {
    if (option->get_positional() || option->get_expected_max() == 0) return "";
    const std::string type = option->get_type_name();
    return type.find("INT") != std::string::npos || type.starts_with("FLOAT") ? " N" : " TEXT";
  }

  std::string make_option_desc(const CLI::Option* option) const override {
    std::string text = option->get_description();
    const std::string fallback = option->get_default_str();
    if (option->get_required()) {
      if (!option->get_positional()) text += " (required)";
    } else if (option->get_expected_max() == 1 && !fallback.empty()) {
      text += " [" + fallback + "]";
    }
    if (!option->get_envname().empty()) text += " [$" + option->get_envname() + "]";
    return text;
  }
};

// Otherwise a file or a socket would take the number of a closed one, and get the log's lines.
void FillStandardStreams() {
  for (int stream = 0; stream < 3; ++stream) {
    if (fcntl(stream, F_GETFD) < 0 && open("/dev/null", O_RDWR) != stream) std::_Exit(kExitFailure);
  }
}

// Members, generators and fleets all need more files than the usual soft limit.
void RaiseFileLimit() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
}

// Returns them last first, as the parser wants, and blots any URI's password out of the original,
// which process listings show.
std::vector<std::string> TakeArguments(int argc, char** argv) {
  std::vector<std::string> arguments;
  for (int i = argc - 1; i > 0; --i) {
    arguments.emplace_back(argv[i]);
    const std::string_view password = underway::client::PasswordIn(argv[i]);
    if (!password.empty()) std::fill_n(argv[i] + (password.data() - argv[i]), password.size(), 'x');
  }
  return arguments;
}

// The parser takes `--flag=` for `--flag`, so `--insecure=$UNSET` would turn the flag on. For any
// other option it would take the next argument as the value. And commands take an empty value for
// a missing one, so `--partial "$UNSET"` would index everything.
void RefuseEmptyValues(const std::vector<std::string>& last_first) {
  if (std::ranges::count(last_first, "") > 0) throw CLI::ValidationError("an argument is empty");
  for (const std::string& argument : last_first | std::views::reverse) {
    if (argument == "--") return;
    if (argument.starts_with("--") && argument.find('=') == argument.size() - 1) {
      throw CLI::ValidationError(argument + " has no value after the =");
    }
  }
}

// The parser would read 03600 in base 8.
void ReadIntegersAsDecimal(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const std::string type = option->get_type_name();
    if (!type.starts_with("INT") && !type.starts_with("UINT")) continue;
    option->transform([](std::string text) {
      const size_t first = std::min(text.find_first_not_of(" \t+-"), text.size());
      while (first + 1 < text.size() && text[first] == '0') text.erase(first, 1);
      return text;
    });
  }
  for (CLI::App* each : command.get_subcommands({})) ReadIntegersAsDecimal(*each);
}

}  // namespace

int main(int argc, char** argv) {
  using namespace underway::cli;
  FillStandardStreams();
  std::signal(SIGPIPE, SIG_IGN);
  RaiseFileLimit();

  CLI::App app("A replicated document database that keeps serving while it changes.", "underway");
  app.set_version_flag("--version", "underway " UNDERWAY_VERSION);
  app.formatter(std::make_shared<PlainHelp>());
  app.failure_message([](const CLI::App* command, const CLI::Error& error) {
    return WithoutPassword(CLI::FailureMessage::simple(command, error));
  });
  app.require_subcommand(1);
  app.option_defaults()->always_capture_default();
  app.footer("Exit codes: 0 done, 1 failed, 2 wrong command line.");
  for (const auto add : {AddServe, AddDev, AddStatus, AddIndex, AddMigrate, AddStatements, AddJobs,
                         AddExpiry, AddMember, AddUser, AddFleet, AddFirm, AddDashboard, AddBackup,
                         AddArchive, AddMirror, AddBench, AddDemo})
    add(app);
  ReadIntegersAsDecimal(app);

  std::vector<std::string> arguments = TakeArguments(argc, argv);
  const bool json = std::ranges::count(arguments, "--json") != 0;
  try {
    RefuseEmptyValues(arguments);
    app.parse(std::move(arguments));
    return 0;
  } catch (const CLI::RuntimeError& failure) {
    return failure.get_exit_code();
  } catch (const CLI::ParseError& error) {
    if (app.exit(error) == 0) return 0;
    if (json) PrintJsonFailure(underway::Code::kInvalidOptions, error.what());
    return kExitUsage;
  } catch (const std::exception& error) {
    std::cerr << "underway: " + Printable(WithoutPassword(error.what())) + '\n';
    return kExitFailure;
  }
}
