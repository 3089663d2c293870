#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <cstdio>
#include <exception>

#include "cli/commands.h"

namespace {

constexpr int kExitFailure = 1;
constexpr int kExitUsage = 2;

}  // namespace

int main(int argc, char** argv) {
  using namespace underway::cli;
  std::signal(SIGPIPE, SIG_IGN);

  CLI::App app("A replicated document database that keeps serving while it changes.", "underway");
  app.set_version_flag("--version", "underway " UNDERWAY_VERSION);
  app.require_subcommand(1);
  app.option_defaults()->always_capture_default();
  app.footer("Exit codes: 0 done, 1 failed, 2 wrong command line.");
  AddServe(app);

  try {
    app.parse(argc, argv);
    return 0;
  } catch (const CLI::RuntimeError& failure) {
    return failure.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kExitUsage;
  } catch (const std::exception& error) {
    fmt::print(stderr, "underway: {}\n", error.what());
    return kExitFailure;
  }
}
