#include "client/uri.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <charconv>
#include <optional>

#include "base/error.h"

namespace underway::client {
namespace {

constexpr std::string_view kScheme = "mongodb://";
constexpr std::string_view kDefaultPort = "27017";

// Removes and returns what precedes the first `separator`, which goes too.
std::string_view TakeUntil(std::string_view& text, char separator) {
  const std::string_view taken = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), taken.size() + 1));
  return taken;
}

std::optional<uint32_t> ToNumber(std::string_view text, int base = 10) {
  uint32_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number, base);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return number;
}

std::string Unescape(std::string_view text) {
  std::string plain(text);
  for (size_t at = plain.find('%'); at != std::string::npos; at = plain.find('%', at + 1)) {
    const auto byte = at + 3 <= plain.size() ? ToNumber(plain.substr(at + 1, 2), 16) : std::nullopt;
    if (!byte) Fail(Code::kFailedToParse, "a % in the URI must be written %25");
    plain.replace(at, 3, 1, static_cast<char>(*byte));
  }
  return plain;
}

std::string Lower(std::string_view text) {
  std::string lower(text);
  for (char& c : lower) c = static_cast<char>(std::tolower(static_cast<unsigned char>(c)));
  return lower;
}

std::string ParseHost(std::string_view host) {
  const size_t colon = host.ends_with(']') ? std::string_view::npos : host.rfind(':');
  const std::string_view name = host.substr(0, colon);
  const std::string_view port = name == host ? kDefaultPort : host.substr(colon + 1);
  const auto number = ToNumber(port);
  const bool odd = std::ranges::any_of(name, [](unsigned char c) { return c <= ' ' || c > '~'; });
  if (name.empty() || odd || !number || *number == 0 || *number > UINT16_MAX) {
    Fail(Code::kFailedToParse, "each host in the URI must be NAME or NAME:PORT");
  }
  return fmt::format("{}:{}", Lower(name), *number);
}

bool ParseFlag(std::string_view name, std::string_view value) {
  if (value == "true" || value == "false") return value == "true";
  Fail(Code::kFailedToParse, "the URI option {} must be true or false", name);
}

std::chrono::milliseconds ParseMillis(std::string_view name, std::string_view value) {
  const auto number = ToNumber(value);
  if (!number || *number == 0) {
    Fail(Code::kFailedToParse, "the URI option {} must be a positive number", name);
  }
  return std::chrono::milliseconds(*number);
}

// Options that an application's URI often has, and that ask for what we do anyway.
bool AlreadyHolds(std::string_view key, std::string_view value) {
  return key == "appname" || key == "heartbeatfrequencyms" || (key == "w" && value == "majority") ||
         (key == "authmechanism" && value == "SCRAM-SHA-256") ||
         ((key == "retrywrites" || key == "retryreads" || key == "journal") && value == "true");
}

void SetOption(Uri& uri, std::string_view name, const std::string& value) {
  const std::string key = Lower(name);
  if (key == "replicaset") {
    uri.set_name = value;
  } else if (key == "directconnection") {
    uri.direct = ParseFlag(name, value);
  } else if (key == "authsource") {
    uri.auth_database = value;
  } else if (key == "tls" || key == "ssl") {
    uri.tls = ParseFlag(name, value);
  } else if (key == "tlscafile") {
    uri.ca_file = value;
  } else if (key == "connecttimeoutms") {
    uri.connect_timeout = ParseMillis(name, value);
  } else if (key == "serverselectiontimeoutms") {
    uri.selection_timeout = ParseMillis(name, value);
  } else if (!AlreadyHolds(key, value)) {
    Fail(Code::kFailedToParse, "the URI option {} is not supported", name);
  }
}

// "user:password", or nothing. The last @ counts, so that no part of a password passes for a host.
std::string_view UserInfo(std::string_view rest) {
  const size_t at = rest.rfind('@');
  return at == std::string_view::npos ? std::string_view() : rest.substr(0, at);
}

}  // namespace

Uri Uri::Parse(std::string_view text) {
  if (!text.starts_with(kScheme)) Fail(Code::kFailedToParse, "a URI must begin with {}", kScheme);
  text.remove_prefix(kScheme.size());
  Uri uri;
  if (std::string_view info = UserInfo(text); !info.empty()) {
    if (info.find_first_of("/?@") != std::string_view::npos) {
      Fail(Code::kFailedToParse, "write / ? and @ within a part of the URI as %2F, %3F and %40");
    }
    text.remove_prefix(info.size() + 1);
    uri.user = Unescape(TakeUntil(info, ':'));
    uri.password = Unescape(info);
  }
  std::string_view path = TakeUntil(text, '?');
  std::string_view hosts = TakeUntil(path, '/');
  do {
    uri.hosts.push_back(ParseHost(TakeUntil(hosts, ',')));
  } while (!hosts.empty());
  if (!path.empty()) uri.auth_database = Unescape(path);
  while (!text.empty()) {
    std::string_view option = TakeUntil(text, '&');
    const std::string_view name = TakeUntil(option, '=');
    SetOption(uri, name, Unescape(option));
  }
  uri.tls = uri.tls || !uri.ca_file.empty();
  if (uri.direct && uri.hosts.size() > 1) {
    Fail(Code::kFailedToParse, "directConnection needs exactly one host");
  }
  return uri;
}

std::string_view PasswordIn(std::string_view text) {
  const size_t scheme = text.find("://");
  if (scheme == std::string_view::npos) return {};
  std::string_view info = UserInfo(text.substr(scheme + 3));
  TakeUntil(info, ':');
  return info;
}

}  // namespace underway::client
