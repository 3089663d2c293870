// Reads Extended JSON in two passes: plain JSON into BSON, and then each wrapper, such as
// {"$date": ...}, into its value. A value that BSON cannot hold as it was written is an error.
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/time/time.h>

#include <algorithm>
#include <charconv>
#include <nlohmann/json.hpp>
#include <optional>
#include <regex>

#include "base/error.h"
#include "bson/builder.h"
#include "bson/decimal.h"
#include "bson/json.h"

namespace underway::bson {
namespace {

[[noreturn]] void Refuse(std::string_view why) { Fail(Code::kFailedToParse, "bad JSON: {}", why); }

// Nothing unless all of `text` is a number that T can hold.
template <class T>
std::optional<T> Number(std::string_view text, auto... base) {
  T number{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number, base...);
  return error == std::errc() && end == text.end() ? std::optional(number) : std::nullopt;
}

class PlainReader : public nlohmann::json_sax<nlohmann::json> {
 public:
  Document Finish() { return out_.Finish(); }

  bool null() override { return Add(Value::Null()); }
  bool boolean(bool value) override { return Add(value); }
  bool string(std::string& text) override { return Add(std::string_view(text)); }
  bool binary(binary_t& /*bytes*/) override { return false; }
  bool number_integer(int64_t value) override {
    return std::in_range<int32_t>(value) ? Add(static_cast<int32_t>(value)) : Add(value);
  }
  bool number_unsigned(uint64_t value) override {
    if (!std::in_range<int64_t>(value)) Refuse(fmt::format("{} is out of range", value));
    return number_integer(static_cast<int64_t>(value));
  }
  // An integer comes here if it is too large.
  bool number_float(double value, const std::string& text) override {
    if (text.find_first_of(".eE") == std::string::npos || !Number<double>(text)) {
      Refuse(text + " is out of range");
    }
    return Add(value);
  }
  bool key(std::string& name) override {
    if (name.find('\0') != std::string::npos) Refuse("a field's name cannot hold a zero byte");
    name_ = std::move(name);
    return true;
  }
  bool start_object(size_t /*size*/) override { return Open(false); }
  bool start_array(size_t /*size*/) override { return Open(true); }
  bool end_object() override { return Close(); }
  bool end_array() override { return Close(); }
  bool parse_error(size_t /*offset*/, const std::string& /*token*/,
                   const nlohmann::json::exception& error) override {
    const std::string_view message = error.what();
    Refuse(message.substr(message.find(' ') + 1));  // It begins with the library's id for it.
  }

 private:
  std::string NextName() {
    std::optional<size_t>& index = levels_.back();
    return index ? std::to_string((*index)++) : name_;
  }
  bool Add(auto value) {
    if (levels_.empty()) Refuse("it must be one document");
    out_.Add(NextName(), value);
    return true;
  }
  bool Open(bool array) {
    if (levels_.size() == kMaxMessageDepth) Refuse("it is nested too deeply");
    if (!levels_.empty()) array ? out_.OpenArray(NextName()) : out_.Open(NextName());
    levels_.push_back(array ? std::optional<size_t>(0) : std::nullopt);
    return true;
  }
  bool Close() {
    levels_.pop_back();
    if (!levels_.empty()) out_.Close();
    return true;
  }

  Builder out_;
  std::string name_;
  std::vector<std::optional<size_t>> levels_;  // For an array, its next index.
};

// Without the zeros at either end.
std::string SignificantDigits(std::string_view numeral) {
  std::string digits(numeral.substr(0, numeral.find_first_of("eE")));
  std::erase_if(digits, [](char c) { return !absl::ascii_isdigit(c); });
  digits.erase(0, digits.find_first_not_of('0'));
  return digits.erase(digits.find_last_not_of('0') + 1);
}

OwnedValue ValueOf(auto value) { return OwnedValue(Builder().Add("", value).Finish()[""]); }

// An object of plain JSON, which may stand for a value of another type.
class Wrapper {
 public:
  explicit Wrapper(View object) : object_(object) {}

  // Nothing if it is an ordinary document.
  std::optional<OwnedValue> Unwrap() const {
    for (const auto& [name, value] : object_) {
      if (!name.starts_with('$')) continue;
      if (auto unwrapped = WithSecondField(name, value)) return unwrapped;
      if (auto unwrapped = Alone(name, value)) {
        Require(object_.Count() == 1, "no other field");
        return unwrapped;
      }
    }
    return std::nullopt;
  }

 private:
  std::optional<OwnedValue> WithSecondField(std::string_view name, Value value) const;
  std::optional<OwnedValue> Alone(std::string_view name, Value value) const;

  void Require(bool holds, std::string_view what) const {
    if (!holds) Refuse(fmt::format("{} must have {}", ToJson(object_), what));
  }
  std::string_view Text(Value value) const {
    Require(value.is(Type::kString), "its value in a string");
    return value.AsString();
  }
  std::pair<Value, Value> Pair(Value value, const char* first, const char* second) const {
    const View fields = value.is(Type::kDocument) ? value.AsView() : View();
    Require(fields.Count() == 2 && !fields[first].missing() && !fields[second].missing(),
            fmt::format("an object of {} and {}", first, second));
    return {fields[first], fields[second]};
  }
  template <class T>
  T NumberIn(std::string_view text, auto... base) const {
    const std::optional<T> number = Number<T>(text, base...);
    Require(number.has_value(), "a number that its type can hold");
    return number.value_or(0);
  }
  std::string Unhex(std::string_view text, size_t bytes) const {
    Require(text.size() == 2 * bytes && std::ranges::all_of(text, absl::ascii_isxdigit),
            fmt::format("{} hexadecimal digits", 2 * bytes));
    return absl::HexStringToBytes(std::string(text));
  }

  OwnedValue ToDecimal(std::string_view text) const {
    const std::optional<Decimal> parsed = Decimal::FromString(text);
    const Decimal number = parsed.value_or(Decimal());
    Require(parsed && SignificantDigits(number.ToString()) == SignificantDigits(text),
            "a number such as 0.19, in range and of at most 34 digits");
    return number.ToValue();
  }

  OwnedValue ToDate(Value value) const {
    if (value.is(Type::kDocument)) {
      const OwnedValue millis = Wrapper(value.AsView()).Unwrap().value_or(OwnedValue());
      Require(millis.type() == Type::kInt64, "a time or a $numberLong");
      return OwnedValue::Date(millis.value().AsInt64());
    }
    if (value.IsNumber()) return OwnedValue::Date(NumberIn<int64_t>(ToJson(value)));
    static const std::regex form(
        R"(\d{4}-\d\d-\d\dT\d\d:\d\d(:[0-5]\d(\.\d{1,3}0{0,6})?)?(Z|[+-]\d\d:?\d\d))");
    const std::string text(Text(value));
    std::smatch parts;
    absl::Time time;
    Require(std::regex_match(text, parts, form) &&
                absl::ParseTime(parts[1].matched ? "%Y-%m-%dT%H:%M:%E*S%Ez" : "%Y-%m-%dT%H:%M%Ez",
                                text, &time, nullptr),
            "a time that exists, such as 2027-01-08T13:05:00.250Z");
    return OwnedValue::Date(absl::ToUnixMillis(time));
  }

  OwnedValue ToBinary(Value base64, Value subtype_text) const {
    constexpr uint8_t kOldSubtype = 2;  // It repeats its length.
    const std::string text(Text(base64));
    std::string bytes;
    Require(absl::Base64Unescape(text, &bytes) && absl::Base64Escape(bytes) == text,
            "its bytes in padded base64");
    const auto subtype = NumberIn<uint8_t>(Text(subtype_text), 16);
    if (subtype == kOldSubtype) bytes.insert(0, SizeField(bytes.size()));
    return ValueOf(Binary{bytes, subtype});
  }

  OwnedValue ToUuid(std::string text) const {
    static const std::regex form(R"(\w{8}(-\w{4}){3}-\w{12})");
    Require(std::regex_match(text, form), "a UUID with its hyphens");
    std::erase(text, '-');
    return ValueOf(Binary{Unhex(text, 16), 4});
  }

  OwnedValue ToRegex(std::string_view pattern, std::string_view flags) const {
    Require(pattern.find('\0') == std::string_view::npos, "no zero byte");
    Require(flags.find_first_not_of("ilmsux") == std::string_view::npos, "options among ilmsux");
    std::string sorted(flags);
    std::ranges::sort(sorted);
    return {Type::kRegex, std::string(pattern) + '\0' + sorted + '\0'};
  }

  static std::string SizeField(size_t size) {
    return std::string(OwnedValue::Int32(static_cast<int32_t>(size)).value().bytes());
  }

  const View object_;
};

// $elemMatch takes operators, and no value.
std::optional<OwnedValue> UnwrapField(std::string_view name, View object) {
  if (name == "$elemMatch" && !object["$regex"].missing()) return std::nullopt;
  return Wrapper(object).Unwrap();
}

Document UnwrapFields(View plain) {
  Builder out;
  for (const auto& [name, value] : plain) {
    if (value.is(Type::kArray)) {
      out.Add(name, UnwrapFields(value.AsView()).view().AsArray());
    } else if (!value.is(Type::kDocument)) {
      out.Add(name, value);
    } else if (const std::optional<OwnedValue> unwrapped = UnwrapField(name, value.AsView())) {
      out.Add(name, unwrapped->value());
    } else {
      out.Add(name, UnwrapFields(value.AsView()).view());
    }
  }
  return out.Finish();
}

std::optional<OwnedValue> Wrapper::WithSecondField(std::string_view name, Value value) const {
  if (name == "$regex" && value.is(Type::kString)) {  // Beside other fields, it is the operator.
    if (object_.Count() == 1) return ToRegex(Text(value), "");
    if (object_.Count() == 2 && object_["$options"].is(Type::kString)) {
      return ToRegex(Text(value), Text(object_["$options"]));
    }
  }
  if (name == "$binary" && object_.Count() == 2) return ToBinary(value, object_["$type"]);
  if (name == "$code" && object_.Count() == 2 && object_["$scope"].is(Type::kDocument)) {
    std::string bytes(OwnedValue::String(Text(value)).value().bytes());
    bytes += UnwrapFields(object_["$scope"].AsView()).bytes();
    return OwnedValue(Type::kCodeWithScope, SizeField(sizeof(int32_t) + bytes.size()) + bytes);
  }
  return std::nullopt;
}

std::optional<OwnedValue> Wrapper::Alone(std::string_view name, Value value) const {
  const auto string_of = [this](Value text) {
    return std::string(OwnedValue::String(Text(text)).value().bytes());
  };
  if (name == "$numberInt") return OwnedValue::Int32(NumberIn<int32_t>(Text(value)));
  if (name == "$numberLong") return OwnedValue::Int64(NumberIn<int64_t>(Text(value)));
  if (name == "$numberDouble") return OwnedValue::Double(NumberIn<double>(Text(value)));
  if (name == "$numberDecimal") return ToDecimal(Text(value));
  if (name == "$date") return ToDate(value);
  if (name == "$oid") return OwnedValue(Type::kObjectId, Unhex(Text(value), 12));
  if (name == "$uuid") return ToUuid(std::string(Text(value)));
  if (name == "$symbol") return OwnedValue(Type::kSymbol, string_of(value));
  if (name == "$code") return OwnedValue(Type::kCode, string_of(value));
  if (name == "$binary") {
    const auto [base64, subtype] = Pair(value, "base64", "subType");
    return ToBinary(base64, subtype);
  }
  if (name == "$regularExpression") {
    const auto [pattern, options] = Pair(value, "pattern", "options");
    return ToRegex(Text(pattern), Text(options));
  }
  if (name == "$timestamp") {
    const auto [seconds, increment] = Pair(value, "t", "i");
    return ValueOf(Timestamp{uint64_t{NumberIn<uint32_t>(ToJson(seconds))} << 32 |
                             NumberIn<uint32_t>(ToJson(increment))});
  }
  if (name == "$dbPointer") {
    const auto [ns, id] = Pair(value, "$ref", "$id");
    Require(id.is(Type::kDocument) && id.AsView().Count() == 1, "an $oid as its $id");
    return OwnedValue(Type::kDbPointer, string_of(ns) + Unhex(Text(id.AsView()["$oid"]), 12));
  }
  if (name == "$minKey" || name == "$maxKey") {
    Require(value.Identical(OwnedValue::Int32(1)), "the value 1");
    return OwnedValue(name == "$minKey" ? Type::kMinKey : Type::kMaxKey, "");
  }
  if (name == "$undefined") {
    Require(value.Identical(OwnedValue::Bool(true)), "the value true");
    return OwnedValue(Type::kUndefined, "");
  }
  return std::nullopt;
}

}  // namespace

Document FromJson(std::string_view text) {
  // The parser would take it for the end.
  if (text.find('\0') != std::string_view::npos) Refuse("it holds a zero byte");
  PlainReader reader;
  CHECK(nlohmann::json::sax_parse(text, &reader));
  return UnwrapFields(reader.Finish());
}

}  // namespace underway::bson
