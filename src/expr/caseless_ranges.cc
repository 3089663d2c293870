#include "expr/caseless_ranges.h"

#include <algorithm>
#include <bit>
#include <charconv>
#include <cstring>
#include <mutex>
#include <set>
#include <string>
#include <utility>

#include "base/error.h"

namespace underway::expr {
namespace {

using bson::Type;

constexpr uint64_t kMaxCharacters = 50'000'000;  // They take about half a second.

std::mutex exempt_mutex;

std::set<std::string, std::less<>>& Exempt() {
  static auto& patterns = *new std::set<std::string, std::less<>>;
  return patterns;
}

// Whether it has the option i, or may turn it on.
bool MayBeCaseless(std::string_view pattern, std::string_view options) {
  for (size_t at = pattern.find("(?"); at != std::string_view::npos;
       at = pattern.find("(?", at + 1)) {
    const std::string_view rest = pattern.substr(at + 2);
    if (rest.substr(0, rest.find_first_not_of("^imnsxJU")).find('i') != std::string_view::npos) {
      return true;
    }
  }
  return options.find('i') != std::string_view::npos;
}

// Takes one character, as itself or by its number. Other escapes count as their backslash.
uint32_t TakeCodePoint(std::string_view& text) {
  for (const auto& [opening, base] : {std::pair("\\x{", 16), {"\\o{", 8}, {"\\N{U+", 16}}) {
    const size_t end = text.starts_with(opening) ? text.find('}') : std::string_view::npos;
    if (end == std::string_view::npos) continue;
    uint32_t point = 0;
    std::from_chars(text.data() + std::strlen(opening), text.data() + end, point, base);
    text.remove_prefix(end + 1);
    return point;
  }
  const auto lead = static_cast<uint8_t>(text.front());
  const size_t size = std::clamp<size_t>(std::countl_one(lead), 1, text.size());
  uint32_t point = lead & (0xff >> size);
  for (const char byte : text.substr(1, size - 1)) point = point << 6 | (byte & 0x3f);
  text.remove_prefix(size);
  return point;
}

bool IsTooWide(std::string_view pattern, std::string_view options) {
  constexpr uint32_t kLastCodePoint = 0x10ffff;
  if (pattern.find('[') == std::string_view::npos || !MayBeCaseless(pattern, options)) return false;
  uint64_t characters = 0;
  for (uint32_t first = 0, last = 0; !pattern.empty();) {
    const uint32_t point = std::min(TakeCodePoint(pattern), kLastCodePoint);
    if (last == '-' && point > first) characters += point - first;
    first = std::exchange(last, point);
  }
  return characters > kMaxCharacters;
}

[[noreturn]] void FailTooWide(Code invalid) {
  Fail(invalid, "Regular expression is invalid: its caseless ranges span over {} characters",
       kMaxCharacters);
}

// Empty unless it is a string, or the $literal of one.
std::string_view TextOf(bson::Value value) {
  if (value.is(Type::kDocument)) value = value.AsView()["$literal"];
  return value.is(Type::kString) ? value.AsString() : std::string_view();
}

bool HasFields(bson::Value value) { return value.is(Type::kDocument) || value.is(Type::kArray); }

bool IsComputed(bson::Value value) { return HasFields(value) || TextOf(value).starts_with('$'); }

// How expressions use patterns or options that they take from other expressions.
enum class Computed { kNone, kAsWritten, kCaseless };

Computed ComputedIn(bson::View document) {
  Computed most = Computed::kNone;
  const bson::Value regex = document["regex"], options = document["options"];
  if (!document["input"].missing() && !regex.missing() &&
      (IsComputed(regex) || IsComputed(options))) {
    const bool caseless = IsComputed(options) || MayBeCaseless("", TextOf(options));
    most = caseless ? Computed::kCaseless : Computed::kAsWritten;
  }
  for (const auto& [name, value] : document) {
    if (HasFields(value)) most = std::max(most, ComputedIn(value.AsView()));
  }
  return most;
}

// In the forms of a filter, an expression and a JSON Schema, at any depth. Where patterns are
// computed, any string may end up as one.
void ForEachTooWide(bson::View document, Computed computed,
                    void (*visit)(std::string_view pattern)) {
  for (const auto& [name, value] : document) {
    std::string_view pattern;
    std::string_view options;
    if (value.is(Type::kRegex)) {
      pattern = value.RegexPattern();
      options = value.RegexOptions();
    }
    const bool is_pattern = name == "$regex" || name == "regex" || name == "pattern";
    if (pattern.empty() && (is_pattern || computed != Computed::kNone)) pattern = TextOf(value);
    if (options.empty() && is_pattern) {
      options = TextOf(document[name == "$regex" ? "$options" : "options"]);
    }
    if (IsTooWide(pattern, computed == Computed::kCaseless ? "i" : options)) visit(pattern);
    if (IsTooWide(name, "")) visit(name);  // Of patternProperties.
    if (HasFields(value)) ForEachTooWide(value.AsView(), computed, visit);
  }
}

}  // namespace

void CheckCaselessRanges(std::string_view pattern, std::string_view options, Code invalid) {
  if (!IsTooWide(pattern, options)) return;
  const std::lock_guard lock(exempt_mutex);
  if (!Exempt().contains(pattern)) FailTooWide(invalid);
}

void CheckNewPatterns(bson::View definition) {
  ForEachTooWide(definition, ComputedIn(definition),
                 [](std::string_view) { FailTooWide(Code{51091}); });
}

void ExemptStoredPatterns(bson::View definition) {
  ForEachTooWide(definition, ComputedIn(definition), [](std::string_view pattern) {
    const std::lock_guard lock(exempt_mutex);
    Exempt().emplace(pattern);
  });
}

}  // namespace underway::expr
