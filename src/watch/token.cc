#include "watch/token.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>

#include "base/error.h"

namespace underway::watch {
namespace {

constexpr Code kMalformedToken{40647};
constexpr uint8_t kTimeTag = 0x82;
constexpr uint8_t kFormat = 0x55;
constexpr size_t kBytes = 31;

}  // namespace

Token Token::Parse(bson::View document) {
  const bson::Value data = document["_data"];
  if (!data.is(bson::Type::kString)) Fail(kMalformedToken, "a resume token needs the string _data");
  const std::string text(data.AsString());
  if (text.size() % 2 != 0 || !std::ranges::all_of(text, absl::ascii_isxdigit)) {
    Fail(Code::kFailedToParse, "the resume token is not hexadecimal");
  }
  const std::string bytes = absl::HexStringToBytes(text);
  Reader in(bytes);
  const bool has_rest = bytes.size() == kBytes + sizeof rest;
  if ((bytes.size() != kBytes && !has_rest) || in.Fixed<uint8_t>() != kTimeTag ||
      bytes.back() != kFormat) {
    Fail(Code::kChangeStreamFatalError, "the resume token was not found: it is not Underway's");
  }
  return {LoadBigEndian64(in.Take(8).data()), Position(LoadBigEndian64(in.Take(8).data())),
          LoadBigEndian32(in.Take(4).data()), in.Fixed<uint8_t>(),
          LoadBigEndian64(in.Take(8).data()), has_rest ? LoadBigEndian64(in.Take(8).data()) : 0};
}

void Token::AddTo(bson::Builder& out, std::string_view name) const {
  char text[2 * (kBytes + sizeof rest)];
  char* end = text;
  const auto put = [&end](auto big_endian) {
    for (int shift = 8 * sizeof big_endian - 4; shift >= 0; shift -= 4) {
      *end++ = "0123456789ABCDEF"[(big_endian >> shift) & 15];
    }
  };
  put(kTimeTag);
  put(time);
  put(position.number());
  put(number);
  put(part);
  put(history_id);
  if (rest != 0) put(rest);
  put(kFormat);
  out.Open(name).Add("_data", std::string_view(text, end)).Close();
}

}  // namespace underway::watch
