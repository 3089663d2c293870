// String expressions. Changes of case affect ASCII letters only.
#include <cstring>

#include <algorithm>

#include "expr/date_text.h"
#include "expr/function.h"
#include "expr/number_text.h"
#include "expr/utf8.h"

namespace underway::expr {
namespace {

using bson::Type;
using bson::Value;

constexpr size_t kNotFound = std::string_view::npos;

// Linear in the sizes of both, which string_view::find is not.
size_t Find(std::string_view text, std::string_view wanted, size_t from) {
  const void* found = memmem(text.data() + from, text.size() - from, wanted.data(), wanted.size());
  return found == nullptr ? kNotFound : static_cast<const char*>(found) - text.data();
}

// The older operators take null as "", and spell out numbers and dates.
std::string_view Coerce(const Call& call, Value value) {
  if (value.is(Type::kString) || value.is(Type::kSymbol)) return value.AsString();
  if (value.IsNullish()) return "";
  if (value.is(Type::kDouble)) {  // To six digits, unlike $toString.
    return call.arena().String(fmt::format("{:g}", Number(value).ToDouble())).AsString();
  }
  if (value.IsNumber()) return call.arena().String(FormatNumber(Number(value))).AsString();
  if (!value.is(Type::kDate)) call.Reject(16007, "a string", value);
  return call.arena().String(FormatDate(value.AsDate(), kIsoFormat, {})).AsString();
}

void Append(const Call& call, std::string& text, std::string_view more) {
  call.arena().CheckRoom(text.size() + more.size());
  text += more;
}

Value Concat(const Call& call) {
  absl::InlinedVector<std::string_view, 8> parts;
  for (size_t i = 0; i < call.size(); ++i) {
    const Value part = call[i];
    if (part.IsNullish()) return Value::Null();
    parts.push_back(call.ToString(part, 16702));
  }
  std::string text;
  for (const std::string_view part : parts) Append(call, text, part);
  return call.arena().String(text);
}

template <bool kUpper>
Value ChangeCase(const Call& call, Value operand) {
  std::string text(Coerce(call, operand));
  for (char& c : text) {
    if (kUpper ? c >= 'a' && c <= 'z' : c >= 'A' && c <= 'Z') c ^= 0x20;
  }
  return call.arena().String(text);
}

Value StrCaseCmp(const Call& call) {
  const std::string_view left = ChangeCase<true>(call, call[0]).AsString();
  return call.Make(std::clamp(left.compare(ChangeCase<true>(call, call[1]).AsString()), -1, 1));
}

Value SubstrBytes(const Call& call) {
  const std::string_view text = Coerce(call, call[0]);
  const std::optional<int64_t> begin = call.ToNumber(call[1], 16034).Truncate();
  const std::optional<int64_t> length = call.ToNumber(call[2], 16035).Truncate();
  if (!begin || *begin < 0) Fail(Code{50752}, "{} needs a start that is not negative", call.name());
  if (*begin >= std::ssize(text)) return call.arena().String("");
  // A negative length means the rest.
  const std::string_view part = text.substr(*begin, static_cast<size_t>(length.value_or(-1)));
  const size_t end = *begin + part.size();
  const bool bad_start = IsContinuationByte(text[*begin]);
  if (bad_start || (end < text.size() && IsContinuationByte(text[end]))) {
    Fail(Code{bad_start ? 28656 : 28657}, "{} would split a UTF-8 character", call.name());
  }
  return call.arena().String(part);
}

Value SubstrCp(const Call& call) {
  std::string_view text = Coerce(call, call[0]);
  const Value begin = call[1];
  const Value length = call[2];
  text.remove_prefix(
      CodePointBytes(text, call.ToIndex(begin, begin.IsNumber() ? 34451 : 34450, 34455)));
  const size_t count = call.ToIndex(length, length.IsNumber() ? 34453 : 34452, 34454);
  return call.arena().String(text.substr(0, CodePointBytes(text, count)));
}

template <bool kCodePoints>
Value IndexOf(const Call& call) {
  const Value input = call[0];
  if (input.IsNullish()) return Value::Null();
  const std::string_view text = call.ToString(input, kCodePoints ? 40093 : 40091);
  const std::string_view wanted = call.ToString(call[1], kCodePoints ? 40094 : 40092);
  size_t begin = call.has(2) ? call.ToIndex(call[2], 40096, 40097) : 0;
  size_t end = call.has(3) ? call.ToIndex(call[3], 40096, 40097) : kAnyNumber;
  if (begin > end || begin > (kCodePoints ? CountCodePoints(text) : text.size())) {
    return call.Make(-1);
  }
  if (kCodePoints) {
    begin = CodePointBytes(text, begin);
    end = CodePointBytes(text, end);
    // Even an empty string is found only at a code point.
    if (begin == end && !text.empty()) return call.Make(-1);
    // Here the end bounds where a match begins, not where it ends.
    if (!wanted.empty()) end += wanted.size() - 1;
  }
  const size_t found = Find(text.substr(0, end), wanted, begin);
  if (found == kNotFound) return call.Make(-1);
  return call.MakeCount(kCodePoints ? CountCodePoints(text.substr(0, found)) : found);
}

Value Split(const Call& call) {
  const Value input = call[0];
  const Value second = call[1];
  if (input.IsNullish() || second.IsNullish()) return Value::Null();
  const std::string_view text = call.ToString(input, 40085);
  const std::string_view separator = call.ToString(second, 40086);
  if (separator.empty()) Fail(Code{40087}, "$split needs a separator that is not empty");
  Writer parts(call.arena());
  for (size_t begin = 0, end = 0; end != kNotFound; begin = end + separator.size()) {
    end = Find(text, separator, begin);
    parts.Push(bson::OwnedValue::String(text.substr(begin, end - begin)));
  }
  return parts.FinishArray();
}

template <bool kLeft, bool kRight>
Value Trim(const Call& call) {
  using std::literals::operator""sv;
  constexpr std::string_view kWhitespace =
      "\0 \t\n\v\f\r\u00a0\u1680\u2000\u2001\u2002\u2003\u2004\u2005\u2006\u2007\u2008\u2009\u200a"sv;
  const Value input = call[0];
  if (input.IsNullish()) return Value::Null();
  std::string_view text = call.ToString(input, 50699);
  const Value given = call[1];
  if (call.has(1) && given.IsNullish()) return Value::Null();
  std::string_view characters = call.has(1) ? call.ToString(given, 50700) : kWhitespace;
  const auto trimmed = [&](std::string_view character) {
    call.arena().Work(1 + characters.size() / 64);
    return Find(characters, character, 0) != kNotFound;
  };
  while (kLeft && !text.empty() && trimmed(text.substr(0, CodePointBytes(text, 1)))) {
    text.remove_prefix(CodePointBytes(text, 1));
  }
  while (kRight && !text.empty()) {
    size_t last = text.size() - 1;
    while (last > 0 && IsContinuationByte(text[last])) --last;
    if (!trimmed(text.substr(last))) break;
    text = text.substr(0, last);
  }
  return call.arena().String(text);
}

template <bool kAll>
Value Replace(const Call& call) {
  const Value operands[] = {call[0], call[1], call[2]};
  for (int i = 0; i < 3; ++i) {
    if (!operands[i].IsNullish()) call.ToString(operands[i], 51746 - i);
  }
  if (std::ranges::any_of(operands, &Value::IsNullish)) return Value::Null();
  std::string_view text = operands[0].AsString();
  const std::string_view wanted = operands[1].AsString();
  std::string result;
  for (size_t found = 0; (found = Find(text, wanted, 0)) != kNotFound;) {
    Append(call, result, text.substr(0, found));
    Append(call, result, operands[2].AsString());
    text.remove_prefix(found + wanted.size());
    if (!kAll || (wanted.empty() && text.empty())) break;
    if (wanted.empty()) {  // It matches between every two characters.
      result += text.substr(0, CodePointBytes(text, 1));
      text.remove_prefix(CodePointBytes(text, 1));
    }
  }
  Append(call, result, text);
  return call.arena().String(result);
}

Value StrLenBytes(const Call& call) { return call.MakeCount(call.ToString(call[0], 34473).size()); }

Value StrLenCp(const Call& call) {
  return call.MakeCount(CountCodePoints(call.ToString(call[0], 34471)));
}

Value BinarySize(const Call& call) {
  const Value value = call[0];
  if (value.IsNullish()) return Value::Null();
  return call.MakeCount(
      (value.is(Type::kBinary) ? value.AsBinary() : call.ToString(value, 51276)).size());
}

constexpr Function kFunctions[] = {
    {"$concat", Concat, 0, kAnyNumber},
    {"$toUpper", [](const Call& call) { return ChangeCase<true>(call, call[0]); }},
    {"$toLower", [](const Call& call) { return ChangeCase<false>(call, call[0]); }},
    {"$strcasecmp", StrCaseCmp, 2, 2},
    {"$substr", SubstrBytes, 3, 3},
    {"$substrBytes", SubstrBytes, 3, 3},
    {"$substrCP", SubstrCp, 3, 3},
    {"$indexOfBytes", IndexOf<false>, 2, 4},
    {"$indexOfCP", IndexOf<true>, 2, 4},
    {"$strLenBytes", StrLenBytes},
    {"$strLenCP", StrLenCp},
    {"$binarySize", BinarySize},
    {"$split", Split, 2, 2},
    Named("$trim", Trim<true, true>, 1, "input chars"),
    Named("$ltrim", Trim<true, false>, 1, "input chars"),
    Named("$rtrim", Trim<false, true>, 1, "input chars"),
    Named("$replaceOne", Replace<false>, 3, "input find replacement"),
    Named("$replaceAll", Replace<true>, 3, "input find replacement"),
};

}  // namespace

std::span<const Function> StringFunctions() { return kFunctions; }

}  // namespace underway::expr
