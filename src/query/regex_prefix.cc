#include "query/regex_prefix.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace underway::query {
namespace {

constexpr size_t kNone = std::string_view::npos;

bool Take(std::string_view& pattern, std::string_view start) {
  if (!pattern.starts_with(start)) return false;
  pattern.remove_prefix(start.size());
  return true;
}

// After \Q: the text up to \E, which is taken too.
std::string_view TakeQuoted(std::string_view& pattern) {
  const std::string_view quoted = pattern.substr(0, pattern.find("\\E"));
  pattern.remove_prefix(quoted.size());
  Take(pattern, "\\E");
  return quoted;
}

// Whether every match passes through the start of `pattern`, which lies in `open` groups: they must
// have no other branch, and close only at the end. False too for syntax that can hide a
// parenthesis.
bool StartIsRequired(std::string_view pattern, size_t open) {
  if (open == 0 && pattern.find('|') == kNone) return true;
  for (size_t depth = 0; !pattern.empty();) {
    for (const char* unclear : {"[", "(?#", "(*", "(?C", "\\c"}) {
      if (pattern.starts_with(unclear)) return open == 0 && pattern.find('|') == kNone;
    }
    if (pattern.starts_with("(?") &&
        pattern.substr(0, pattern.find_first_of(":)")).find('x') != kNone)
      return false;
    if (Take(pattern, "\\Q")) {
      TakeQuoted(pattern);
      continue;
    }
    const char next = pattern.front();
    if (depth == 0 && (next == '|' || next == ')')) return pattern.find_first_not_of(')') == kNone;
    depth += next == '(' ? 1 : 0;
    depth -= next == ')' ? 1 : 0;
    pattern.remove_prefix(std::min<size_t>(next == '\\' ? 2 : 1, pattern.size()));
  }
  return true;
}

// Takes (?flags) and (?flags: as other languages put them first. Returns how many groups that
// opens.
size_t TakeFlags(std::string_view& pattern, std::string& options) {
  size_t open = 0;
  while (pattern.starts_with("(?")) {
    const size_t end = pattern.find_first_not_of("imsx-^", 2);
    if (end == kNone || (pattern[end] != ':' && pattern[end] != ')')) break;
    const std::string_view flags = pattern.substr(2, end - 2);
    options += flags.substr(0, flags.find('-'));
    open += pattern[end] == ':' ? 1 : 0;
    pattern.remove_prefix(end + 1);
  }
  return open;
}

}  // namespace

std::string RegexPrefix(std::string_view pattern, std::string_view options) {
  constexpr std::string_view kSpecial = "^$.[]()*+?{}\\|";
  std::string flags(options);
  const size_t open = TakeFlags(pattern, flags);
  const bool anchored = Take(pattern, "\\A") || (flags.find('m') == kNone && Take(pattern, "^"));
  if (!anchored || flags.find_first_of("ix") != kNone || !StartIsRequired(pattern, open)) return "";
  std::string prefix;
  while (!pattern.empty()) {
    if (Take(pattern, "\\Q")) {
      prefix += TakeQuoted(pattern);
      continue;
    }
    const bool escaped =
        pattern.size() > 1 && pattern[0] == '\\' && !absl::ascii_isalnum(pattern[1]);
    if (!escaped && kSpecial.find(pattern[0]) != kNone) break;
    prefix += pattern[escaped ? 1 : 0];
    pattern.remove_prefix(escaped ? 2 : 1);
  }
  // A quantifier can make the last character optional, even from behind a comment or the end of a
  // quotation. The character may take several bytes.
  for (const char* optional : {"*", "?", "{", "(?#", "\\E"}) {
    if (!pattern.starts_with(optional)) continue;
    while (!prefix.empty() && (prefix.back() & 0xc0) == 0x80) prefix.pop_back();
    if (!prefix.empty()) prefix.pop_back();
  }
  return prefix;
}

}  // namespace underway::query
