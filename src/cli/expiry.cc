// `underway expiry resume`.
#include "cli/commands.h"
#include "cli/options.h"
#include "client/client.h"

namespace underway::cli {
namespace {

struct Resume : SetOptions {
  bool Run() const {
    client::Client client(Uri());
    client.Run("admin", client::Command("resumeExpiry", 1).Finish());
    return PrintDone("Documents expire again.");
  }
};

}  // namespace

void AddExpiry(CLI::App& app) {
  Add<Resume>(AddSubcommand(app, "expiry", "Steer the TTL indexes"), "resume",
              "Let the TTL indexes of a restored set delete documents");
}

}  // namespace underway::cli
