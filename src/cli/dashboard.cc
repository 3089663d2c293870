// `underway dashboard`: serves the page for one set or a fleet, until SIGINT or SIGTERM.
#include "web/dashboard.h"

#include <CLI/CLI.hpp>
#include <list>

#include "bson/json.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "cli/set_watcher.h"
#include "cli/stop_signals.h"
#include "fleet/fleet_file.h"
#include "fleet/schema_file.h"
#include "tls/address.h"

namespace underway::cli {
namespace {

struct Dashboard : SetOptions {
  void AddTo(CLI::App& command) {
    command.add_option("--listen", listen, "HOST:PORT of the page");
    command.add_option("--sets", sets_file, "A file with one set's URI on each line, for --uri")
        ->check(CLI::ExistingFile);
    command
        .add_option("--schema", schema_file,
                    "The file to show drift from; by default the first set's schema")
        ->check(CLI::ExistingFile);
    command.add_option("--page-password-file", page_password_file, "Holds the page's password")
        ->check(CLI::ExistingPath);
    command.add_option("--tls-certificate-key-file", tls.certificate_key_file,
                       "PEM certificate and key, to serve HTTPS");
    command.add_flag("--insecure", insecure, "Listen beyond loopback without a password and TLS");
    SetOptions::AddTo(command);
  }

  bool Run() const {
    const StopSignals stop(tls.enabled() ? OnHangUp::kReloadCertificates : OnHangUp::kDie);
    const bool loopback = tls::IsLoopback(listen);
    std::optional<std::string> password;
    if (!page_password_file.empty()) password = ReadPassword(page_password_file);
    if (!loopback && !(password && tls.enabled()) && !insecure) {
      Fail(Code::kInvalidOptions,
           "{} is reachable from other machines: give --page-password-file and "
           "--tls-certificate-key-file, or --insecure to let anyone see the page",
           listen);
    }
    std::list<SetWatcher> watchers;
    for (client::Uri& set : sets_file.empty() ? std::vector{Uri()} : fleet::ReadFleet(sets_file)) {
      watchers.emplace_back(WithPassword(std::move(set)));
    }
    if (!schema_file.empty()) fleet::ReadSchema(schema_file);  // A wrong file fails at the start.
    const auto sets_json = [&] {
      bson::Builder out;
      std::shared_ptr<const fleet::Schema> wanted;
      try {  // The file changes with each roll-out.
        wanted = schema_file.empty()
                     ? watchers.front().schema()
                     : std::make_shared<fleet::Schema>(fleet::ReadSchema(schema_file));
      } catch (const Error& error) {
        out.Add("schemaError", error.what());
      }
      out.OpenArray("sets");
      for (const SetWatcher& watcher : watchers) out.Push(watcher.Describe(wanted.get()));
      return bson::ToJson(out.Close().Finish());
    };
    const web::Server server({.address = listen,
                              .tls = tls.enabled() ? tls::Config::ForServer(tls) : nullptr,
                              .only_loopback_names = loopback && !password},
                             web::Dashboard(sets_json, password));
    PrintDone(fmt::format("{}://{}/", tls.enabled() ? "https" : "http", listen));
    stop.Wait();
    return true;
  }

  std::string listen = "127.0.0.1:8017";
  std::string sets_file;
  std::string schema_file;
  std::string page_password_file;
  tls::Options tls;
  bool insecure = false;
};

}  // namespace

void AddDashboard(CLI::App& app) {
  Add<Dashboard>(app, "dashboard", "Serve a read-only web page for one set or a fleet");
}

}  // namespace underway::cli
