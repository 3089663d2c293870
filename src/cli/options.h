// Command-line options that several commands share.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "bson/value.h"
#include "client/client.h"
#include "client/uri.h"

namespace CLI {
class App;
}

namespace underway::cli {

// The first line of the file. Throws if it is empty or cannot be read.
std::string ReadPassword(const std::string& path);

// How to log in and how to print.
struct CommonOptions {
  void AddTo(CLI::App& command);
  // Instead, for a command that logs in nowhere.
  void AddJson(CLI::App& command);
  // Fills in a password that the URI lacks, from the file or else $UNDERWAY_PASSWORD.
  client::Uri WithPassword(client::Uri uri) const;
  void Print(bson::View result, std::string_view text) const;
  // Prints a success that has only this to say, and returns true.
  bool PrintDone(std::string_view message) const;

  std::string password_file;
  bool json = false;
};

// The same, for a command that talks to one set.
struct SetOptions : CommonOptions {
  void AddTo(CLI::App& command);
  client::Uri Uri() const { return WithPassword(client::Uri::Parse(uri)); }
  std::vector<client::Uri> Sets() const { return {Uri()}; }

  std::string uri = "mongodb://127.0.0.1:27017";
};

// The same, for a command that talks to every set of a file.
struct FleetOptions : CommonOptions {
  void AddTo(CLI::App& command);
  std::vector<client::Uri> Sets() const;

  std::string path;
};

// Of "DATABASE.COLLECTION". Throws CLI::ValidationError unless a collection can have that name.
client::Namespace ParseNamespace(std::string_view text);
// The same for a scope, which may also be a DATABASE, or empty for the whole set.
void CheckScope(const std::string& scope);

// Checks an option that names a folder. It refuses the address of an object store or of another
// machine, which would be taken for a local folder with an odd name.
std::string LocalPath(const std::string& text);

void AddNoWait(CLI::App& command, bool& no_wait);
void AddRateLimit(CLI::App& command, int64_t& docs_per_second);

// Runs `work` when the command is chosen. If it returns false, having said why, the exit code is 1.
// If it throws under --json, standard output gets {ok: false, code, error}.
void OnRun(CLI::App& command, std::function<bool()> work);
void PrintJsonFailure(Code code, const char* why);

CLI::App& AddSubcommand(CLI::App& parent, const std::string& name, const std::string& summary);

// Adds a command whose options and work are those of a struct with AddTo(App&) and bool Run().
template <class Command>
void Add(CLI::App& parent, const std::string& name, const std::string& summary,
         Command initial = {}) {
  const auto command = std::make_shared<Command>(std::move(initial));
  CLI::App& app = AddSubcommand(parent, name, summary);
  command->AddTo(app);
  OnRun(app, [command] { return command->Run(); });
}

}  // namespace underway::cli
