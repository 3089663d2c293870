// $regexMatch, $regexFind and $regexFindAll.
#include "expr/function.h"
#include "expr/regex.h"
#include "expr/utf8.h"

namespace underway::expr {
namespace {

using bson::Type;
using bson::Value;

struct Search {
  std::string_view text;
  Regex regex;
};

// Document after document asks for the same few patterns.
Regex Compile(std::string_view pattern, std::string_view options) {
  struct Compiled {
    std::string pattern;
    std::string options;
    std::optional<Regex> regex;
  };
  constexpr size_t kCachedPatterns = 16;
  thread_local Compiled cache[kCachedPatterns];
  Compiled& slot = cache[std::hash<std::string_view>()(pattern) % kCachedPatterns];
  if (!slot.regex || slot.pattern != pattern || slot.options != options) {
    slot = {std::string(pattern), std::string(options), Regex(pattern, options, Code{51111})};
  }
  return *slot.regex;
}

// Nothing if the input or the pattern is null.
std::optional<Search> Prepare(const Call& call) {
  const Value input = call[0];
  const Value regex = call[1];
  const Value given_options = call[2];
  std::string_view options = given_options.IsNullish() ? "" : call.ToString(given_options, 51106);
  std::string_view pattern;
  if (regex.is(Type::kRegex)) {
    pattern = regex.RegexPattern();
    if (!regex.RegexOptions().empty()) {
      if (!given_options.IsNullish()) Fail(Code{51107}, "{} got its options twice", call.name());
      options = regex.RegexOptions();
    }
  } else if (!regex.IsNullish()) {
    pattern = call.ToString(regex, 51105);
  }
  if (!input.IsNullish()) call.ToString(input, 51104);
  if (regex.IsNullish()) return std::nullopt;
  Regex compiled = Compile(pattern, options);
  if (input.IsNullish()) return std::nullopt;
  return Search{input.AsString(), std::move(compiled)};
}

Value Describe(const Call& call, const Regex::Captures& captures, size_t index) {
  Writer groups(call.arena());
  for (const auto& group : std::span(captures).subspan(1)) {
    groups.Push(group ? call.arena().String(*group) : Value::Null());
  }
  Writer match(call.arena());
  match.Add("match", call.arena().String(*captures[0]));
  match.Add("idx", call.MakeCount(index));
  match.Add("captures", groups.FinishArray());
  return match.FinishDocument();
}

Value Match(const Call& call) {
  const std::optional<Search> search = Prepare(call);
  return Bool(search && search->regex.Matches(search->text));
}

Value Find(const Call& call) {
  const std::optional<Search> search = Prepare(call);
  const auto captures = search ? search->regex.Find(search->text) : std::nullopt;
  if (!captures) return Value::Null();
  return Describe(call, *captures, CountCodePoints({search->text.data(), (*captures)[0]->data()}));
}

Value FindAll(const Call& call) {
  Writer matches(call.arena());
  const std::optional<Search> search = Prepare(call);
  if (!search) return matches.FinishArray();
  const std::string_view text = search->text;
  size_t offset = 0;
  size_t index = 0;  // of `offset`, in code points
  do {
    call.arena().Work((text.size() - offset) / 256);  // PCRE2 checks the rest of the UTF-8.
    const auto captures = search->regex.Find(text, offset);
    if (!captures) break;
    const std::string_view match = *(*captures)[0];
    const size_t begin = std::max<size_t>(match.data() - text.data(), offset);
    index += CountCodePoints(text.substr(offset, begin - offset));
    matches.Push(Describe(call, *captures, index));
    const size_t length = match.empty() ? CodePointBytes(text.substr(begin), 1) : match.size();
    index += CountCodePoints(text.substr(begin, length));
    offset = begin + length;
  } while (offset < text.size());
  return matches.FinishArray();
}

constexpr Function kFunctions[] = {
    Named("$regexMatch", Match, 2, "input regex options"),
    Named("$regexFind", Find, 2, "input regex options"),
    Named("$regexFindAll", FindAll, 2, "input regex options"),
};

}  // namespace

std::span<const Function> RegexFunctions() { return kFunctions; }

}  // namespace underway::expr
