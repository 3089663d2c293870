#include "cli/options.h"

#include <CLI/CLI.hpp>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <map>
#include <mutex>
#include <system_error>

#include "base/error.h"
#include "base/text.h"
#include "catalog/change.h"
#include "cli/terminal.h"
#include "fleet/fleet_file.h"

namespace underway::cli {
namespace {

void ReportFailure(const CLI::App& command, Code code, const char* why) {
  const CLI::Option* json = command.get_option_no_throw("--json");
  if (json != nullptr && *json && json->as<bool>()) PrintJsonFailure(code, why);
}

// The first line. A password is printable ASCII, so no mark or line end can be part of one.
std::string PasswordIn(std::string_view text, std::string_view source) {
  if (IsUtf16(text) || text.find('\0') != std::string_view::npos) {
    Fail(Code::kInvalidOptions,
         "{} looks like UTF-16, by its byte-order mark or zero bytes: save it as UTF-8", source);
  }
  text = WithoutByteOrderMark(text);
  return std::string(text.substr(0, text.find_first_of("\r\n")));
}

}  // namespace

std::string ReadPassword(const std::string& path) {
  // A pipe can be read only once, and one password serves every URI.
  static std::mutex mutex;
  static std::map<std::string, std::string> passwords;
  const std::lock_guard lock(mutex);
  std::string& password = passwords[path];
  if (!password.empty()) return password;
  std::ifstream file(path);
  std::string line;
  if (!file || std::getline(file, line).bad()) FailErrno("read " + path);
  password = PasswordIn(line, path);
  if (password.empty()) Fail(Code::kInvalidOptions, "the first line of {} holds no password", path);
  return password;
}

void CommonOptions::AddTo(CLI::App& command) {
  command
      .add_option("--password-file", password_file,
                  "Holds the password of the URI's user; $UNDERWAY_PASSWORD also works")
      ->check(CLI::ExistingPath);
  AddJson(command);
}

void CommonOptions::AddJson(CLI::App& command) {
  command.add_flag("--json", json, "Print the result as JSON");
}

client::Uri CommonOptions::WithPassword(client::Uri uri) const {
  if (uri.user.empty() || !uri.password.empty()) return uri;
  if (!password_file.empty()) {
    uri.password = ReadPassword(password_file);
  } else if (const char* password = std::getenv("UNDERWAY_PASSWORD")) {
    uri.password = PasswordIn(password, "$UNDERWAY_PASSWORD");
  }
  if (uri.password.empty()) {
    Fail(Code::kInvalidOptions, "no password for {}: use --password-file or $UNDERWAY_PASSWORD",
         uri.user);
  }
  return uri;
}

void CommonOptions::Print(bson::View result, std::string_view text) const {
  json ? PrintJson(result) : PrintText(text);
}

bool CommonOptions::PrintDone(std::string_view message) const {
  Print(client::Command("ok", true).Add("message", message).Finish(), Printable(message) + "\n");
  return true;
}

void SetOptions::AddTo(CLI::App& command) {
  command.add_option("--uri", uri, "The set, as mongodb://[USER@]HOST:PORT,...[/?OPTIONS]")
      ->envname("UNDERWAY_URI");
  CommonOptions::AddTo(command);
}

void FleetOptions::AddTo(CLI::App& command) {
  command.add_option("--sets", path, "A file with one set's URI on each line")
      ->required()
      ->check(CLI::ExistingFile);
  CommonOptions::AddTo(command);
}

std::vector<client::Uri> FleetOptions::Sets() const {
  std::vector<client::Uri> sets = fleet::ReadFleet(path);
  for (client::Uri& set : sets) set = WithPassword(std::move(set));
  return sets;
}

client::Namespace ParseNamespace(std::string_view text) try {
  client::Namespace ns = client::Namespace::Parse(text);
  catalog::CheckNamespace(text);
  return ns;
} catch (const Error& error) {
  throw CLI::ValidationError(Printable(error.what()));
}

void CheckScope(const std::string& scope) {
  if (!scope.empty()) ParseNamespace(scope.find('.') != std::string::npos ? scope : scope + ".c");
}

// As for scp and rclone, a colon before the first slash makes an address. The exceptions are the
// colons of a time of day, and a folder that is already there.
std::string LocalPath(const std::string& text) {
  const std::string first = text.substr(0, text.find('/'));
  const size_t colon = first.find(':');
  if (colon == std::string::npos) return "";
  const auto is_digit = [&](size_t at) {
    return at < first.size() && first[at] >= '0' && first[at] <= '9';
  };
  const bool is_time = is_digit(colon - 2) && is_digit(colon - 1) && is_digit(colon + 1) &&
                       is_digit(colon + 2) && !is_digit(colon + 3);
  std::error_code unreadable;
  if (is_time || (!first.ends_with(':') && std::filesystem::exists(first, unreadable))) return "";
  return fmt::format(
      "{}:... is an address, and only a local folder will do. Copy to and from an object store "
      "with "
      "a tool such as rclone, as docs/archives.md shows. For a folder of that name, put ./ first",
      Printable(first.substr(0, colon)));
}

void AddNoWait(CLI::App& command, bool& no_wait) {
  command.add_flag("--no-wait", no_wait, "Start the work and return; `jobs watch` follows it");
}

void AddRateLimit(CLI::App& command, int64_t& docs_per_second) {
  command
      .add_option("--docs-per-second", docs_per_second,
                  "The most documents that each member works through in a second; 0 is unlimited")
      ->check(CLI::NonNegativeNumber);
}

void PrintJsonFailure(Code code, const char* why) {
  bson::Builder failure = client::Command("ok", false);
  PrintJson(failure.Add("code", CodeName(code)).Add("error", WithoutPassword(why)).Finish());
}

void OnRun(CLI::App& command, std::function<bool()> work) {
  command.callback([&command, work = std::move(work)] {
    try {
      if (!work()) throw CLI::RuntimeError(1);
    } catch (const Error& error) {
      ReportFailure(command, error.code(), error.what());
      throw;
    } catch (const std::system_error& error) {  // As std::filesystem and std::thread throw.
      ReportFailure(command, Code::kOperationFailed, error.what());
      throw;
    }
  });
}

CLI::App& AddSubcommand(CLI::App& parent, const std::string& name, const std::string& summary) {
  // A subcommand inherits the parent's greatest number of subcommands, but not the least.
  return *parent.require_subcommand(1)->add_subcommand(name, summary);
}

}  // namespace underway::cli
