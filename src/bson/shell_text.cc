#include "bson/shell_text.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "bson/decimal.h"
#include "bson/json.h"

namespace underway::bson {
namespace {

constexpr uint8_t kUuidSubtype = 4;

std::string DoubleText(double number) {
  const std::string text = fmt::format("{:.16g}", number);
  return text.find_first_of(".en") == std::string::npos ? text + ".0" : text;
}

std::string BinaryText(Value value) {
  const auto subtype = static_cast<uint8_t>(value.bytes()[4]);
  const std::string hex = Hex(value.AsBinary());
  if (subtype != kUuidSubtype || value.AsBinary().size() != 16) {
    return fmt::format("BinData({}, {})", subtype, absl::AsciiStrToUpper(hex));
  }
  return fmt::format(R"~(UUID("{}-{}-{}-{}-{}"))~", hex.substr(0, 8), hex.substr(8, 4),
                     hex.substr(12, 4), hex.substr(16, 4), hex.substr(20));
}

std::string ContainerText(Value value) {
  const bool array = value.is(Type::kArray);
  std::string text;
  for (const auto& [name, item] : value.AsView()) {
    text += text.empty() ? " " : ", ";
    if (!array) text.append(name).append(": ");
    text += ToShellText(item);
  }
  if (!text.empty()) text += ' ';
  return array ? "[" + text + "]" : "{" + text + "}";
}

}  // namespace

std::string ToShellText(Value value) {
  switch (value.type()) {
    case Type::kDocument:
    case Type::kArray:
      return ContainerText(value);
    case Type::kString:
    case Type::kSymbol:
      return fmt::format("\"{}\"", value.AsString());
    case Type::kCode:
      return std::string(value.AsString());
    case Type::kDouble:
      return DoubleText(value.AsDouble());
    case Type::kDecimal:
      return Decimal::FromValue(value).ToString();
    case Type::kBinary:
      return BinaryText(value);
    case Type::kObjectId:
      return fmt::format("ObjectId('{}')", Hex(value.bytes()));
    case Type::kDate:
      return fmt::format("new Date({})", value.AsDate());
    case Type::kTimestamp:
      return fmt::format("Timestamp({}, {})", value.AsTimestamp() >> 32,
                         value.AsTimestamp() & UINT32_MAX);
    case Type::kRegex:
      return fmt::format("/{}/{}", value.RegexPattern(), value.RegexOptions());
    case Type::kUndefined:
      return "undefined";
    case Type::kMinKey:
      return "MinKey";
    case Type::kMaxKey:
      return "MaxKey";
    default:
      return ToJson(value);
  }
}

}  // namespace underway::bson
