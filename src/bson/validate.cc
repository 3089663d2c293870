// The one gate for untrusted BSON. libbson's validator recurses without a bound, so a deeply nested
// message would overflow the stack, and its iterator takes three times as long as this walk. A fuzz
// test holds the two to the same verdicts.
#include "bson/validate.h"

#include <bit>

#include "base/error.h"

namespace underway::bson {
namespace {

constexpr size_t kLengthBytes = sizeof(uint32_t);
constexpr char kOldBinarySubtype = 2;  // It repeats its length.

[[noreturn, gnu::noinline]] void FailMalformed() {
  Fail(Code::kInvalidBSON, "the BSON is malformed");
}

[[noreturn, gnu::noinline]] void FailTooDeep(int max_depth) {
  Fail(Code::kOverflow, "BSON may nest at most {} levels", max_depth);
}

void Require(bool holds) {
  if (!holds) FailMalformed();
}

size_t LengthAt(std::string_view bytes) {
  Require(bytes.size() >= kLengthBytes);
  return Load<uint32_t>(bytes.data());
}

// These return the size of what `bytes` begin with.
[[gnu::always_inline]] inline size_t NameSize(std::string_view bytes) {
  constexpr uint64_t kOnes = 0x0101010101010101;
  size_t size = 0;
  for (; size + sizeof kOnes <= bytes.size(); size += sizeof kOnes) {
    const auto word = Load<uint64_t>(&bytes[size]);
    const uint64_t zeros = (word - kOnes) & ~word & (kOnes << 7);  // The lowest bit is exact.
    if (zeros != 0) return size + std::countr_zero(zeros) / 8 + 1;
  }
  while (size < bytes.size() && bytes[size] != '\0') ++size;
  Require(size < bytes.size());
  return size + 1;
}

size_t StringSize(std::string_view bytes) {
  const size_t size = kLengthBytes + LengthAt(bytes);
  Require(size > kLengthBytes && size <= bytes.size() && bytes[size - 1] == '\0');
  return size;
}

size_t BinarySize(std::string_view bytes) {
  const size_t length = LengthAt(bytes);
  Require(kLengthBytes + 1 + length <= bytes.size());
  if (bytes[kLengthBytes] == kOldBinarySubtype) {
    Require(kLengthBytes + LengthAt(bytes.substr(kLengthBytes + 1, length)) == length);
  }
  return kLengthBytes + 1 + length;
}

size_t DocumentSize(std::string_view bytes, int depth, int max_depth);

[[gnu::always_inline]] inline size_t CheckedSize(Type type, std::string_view bytes, int depth,
                                                 int max_depth) {
  switch (type) {
    case Type::kInt32:
      return sizeof(int32_t);
    case Type::kDouble:
    case Type::kDate:
    case Type::kInt64:
      return sizeof(int64_t);
    case Type::kString:
    case Type::kCode:
    case Type::kSymbol:
      return StringSize(bytes);
    case Type::kDocument:
    case Type::kArray:
      return DocumentSize(bytes, depth + 1, max_depth);
    case Type::kBinary:
      return BinarySize(bytes);
    case Type::kBool:
      Require(!bytes.empty() && (bytes[0] == 0 || bytes[0] == 1));
      return 1;
    case Type::kRegex: {
      const size_t pattern = NameSize(bytes);
      return pattern + NameSize(bytes.substr(pattern));
    }
    case Type::kDbPointer:
      return StringSize(bytes) + ValueSize(Type::kObjectId, nullptr);
    case Type::kCodeWithScope: {
      const size_t size = LengthAt(bytes);
      const size_t code = kLengthBytes + StringSize(bytes.substr(kLengthBytes));
      Require(size == code + DocumentSize(bytes.substr(code), depth + 1, max_depth));
      return size;
    }
    default:
      Require((type > Type::kMissing && type <= Type::kDecimal) || type == Type::kMaxKey ||
              type == Type::kMinKey);
      return ValueSize(type, bytes.data());  // Its type alone gives it.
  }
}

size_t FrameSize(std::string_view bytes) {
  const size_t size = LengthAt(bytes);
  Require(size > kLengthBytes && size <= bytes.size() && bytes[size - 1] == '\0');
  return size;
}

[[gnu::always_inline]] inline Element TakeField(std::string_view& rest, int depth, int max_depth) {
  const auto type = static_cast<Type>(rest[0]);
  rest.remove_prefix(1);
  const std::string_view name(rest.data(), NameSize(rest) - 1);
  rest.remove_prefix(name.size() + 1);
  const size_t size = CheckedSize(type, rest, depth, max_depth);
  Require(size <= rest.size());
  const Value value(type, {rest.data(), size});
  rest.remove_prefix(size);
  return {name, value};
}

size_t DocumentSize(std::string_view bytes, int depth, int max_depth) {
  if (depth > max_depth) FailTooDeep(max_depth);
  const size_t size = FrameSize(bytes);
  std::string_view rest(bytes.data() + kLengthBytes, size - kLengthBytes - 1);
  while (!rest.empty()) TakeField(rest, depth, max_depth);
  return size;
}

}  // namespace

std::string_view UncheckedFieldsOf(std::string_view document) {
  Require(FrameSize(document) == document.size());
  return document.substr(kLengthBytes, document.size() - kLengthBytes - 1);
}

Element TakeValidField(std::string_view& fields) { return TakeField(fields, 1, kMaxMessageDepth); }

View Validate(std::string_view bytes, int max_depth) {
  Require(DocumentSize(bytes, 1, max_depth) == bytes.size());
  return View(bytes);
}

}  // namespace underway::bson
