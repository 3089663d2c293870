#include "fleet/fleet_file.h"

#include <algorithm>
#include <array>
#include <fstream>
#include <map>

#include "base/error.h"
#include "base/text.h"

namespace underway::fleet {
namespace {

constexpr std::string_view kBlanks = " \t";
constexpr size_t kMaxSets = 1000;

std::string_view TakeLine(std::string_view& text) {
  const std::string_view line = text.substr(0, text.find_first_of("\r\n"));
  text.remove_prefix(line.size());
  text.remove_prefix(text.starts_with("\r\n") ? 2 : std::min<size_t>(text.size(), 1));
  return line;
}

std::string_view SkipBlanks(std::string_view text) {
  return text.substr(std::min(text.size(), text.find_first_not_of(kBlanks)));
}

// Empty if the line has none.
std::string_view UriOn(std::string_view line) {
  if (line.find('\0') != std::string_view::npos) {
    Fail(Code::kFailedToParse, "it looks like UTF-16: save the file as UTF-8");
  }
  // On any line, as joining two files leaves it.
  line = SkipBlanks(WithoutByteOrderMark(line));
  if (line.starts_with('#')) return {};
  const std::string_view uri = line.substr(0, line.find_first_of(kBlanks));
  const std::string_view rest = SkipBlanks(line.substr(uri.size()));
  if (!rest.empty() && !rest.starts_with('#')) {
    Fail(Code::kFailedToParse, "expected one mongodb:// URI, without spaces");
  }
  if (std::ranges::any_of(uri, [](unsigned char c) { return c < ' ' || c > '~'; })) {
    Fail(Code::kFailedToParse, "it has an invisible or non-ASCII character: remove or %-escape it");
  }
  return uri;
}

}  // namespace

std::vector<client::Uri> ParseFleet(std::string_view text) {
  std::vector<client::Uri> sets;
  std::map<std::string, size_t> line_of_host;
  for (size_t number = 1; !text.empty(); ++number) {
    try {
      const std::string_view uri = UriOn(TakeLine(text));
      if (uri.empty()) continue;
      if (sets.size() == kMaxSets) Fail(Code::kFailedToParse, "more than {} sets", kMaxSets);
      for (const std::string& host : sets.emplace_back(client::Uri::Parse(uri)).hosts) {
        const size_t first = line_of_host.emplace(host, number).first->second;
        if (first != number) Fail(Code::kFailedToParse, "{} is on line {} too", host, first);
      }
    } catch (const Error& error) {
      Fail(Code::kFailedToParse, "line {} of the fleet file: {}", number, error.what());
    }
  }
  if (sets.empty()) Fail(Code::kFailedToParse, "the fleet file lists no set");
  return sets;
}

std::vector<client::Uri> ReadFleet(const std::string& path) {
  return ParseFleet(ReadText(path, 1));
}

std::string ReadText(const std::string& path, size_t most_mib) {
  std::ifstream file(path, std::ios::binary);
  std::string text;
  for (std::array<char, 4096> piece{}; file && text.size() <= most_mib << 20;) {
    text.append(piece.data(), file.read(piece.data(), piece.size()).gcount());
  }
  if (text.size() > most_mib << 20) Fail(Code::kFailedToParse, "{} is over {} MiB", path, most_mib);
  if (!file.eof()) FailErrno("read " + path);
  return text;
}

std::string SetName(const client::Uri& uri) {
  return uri.set_name.empty() ? uri.hosts[0] : uri.set_name + "/" + uri.hosts[0];
}

}  // namespace underway::fleet
