// `underway dev`: a local set that runs until it is interrupted.
#include "cli/commands.h"
#include "cli/local_set.h"
#include "cli/options.h"
#include "cli/stop_signals.h"
#include "cli/terminal.h"

namespace underway::cli {
namespace {

struct Dev : LocalSet::Options {
  bool Run() const {
    const StopSignals stop;
    const auto interrupted = [&] { return stop.CameWithin(std::chrono::milliseconds(100)); };

    ProgressDisplay display;
    LocalSet set(*this);
    if (!set.AwaitHealthy(interrupted)) return set.Stop();
    PrintText(set.uri() + "\n");
    display.Say(fmt::format("The members' logs are in {}. Ctrl-C stops them.", dir.string()));
    while (!interrupted()) {
      for (const std::string& ending : set.Reap()) display.Say(ending);
      if (!set.AnyRunning()) return false;
    }
    return set.Stop();
  }
};

}  // namespace

void AddDev(CLI::App& app) {
  Add<Dev>(app, "dev", "Run a set on this machine, and print its URI once it takes writes");
}

}  // namespace underway::cli
