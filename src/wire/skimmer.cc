#include "wire/skimmer.h"

#include <algorithm>
#include <optional>

#include "base/coding.h"
#include "base/error.h"
#include "wire/message.h"

namespace underway::wire {
namespace {

using bson::Type;

constexpr size_t kMaxExaminedBytes = 4 << 10;
constexpr size_t kMaxKeptValueBytes = 256;
constexpr size_t kLengthBytes = sizeof(uint32_t);

// Nothing if `start` does not tell it yet.
std::optional<size_t> ValueSize(Type type, std::string_view start) {
  const auto stated = [start](size_t more) -> std::optional<size_t> {
    if (start.size() < kLengthBytes) return std::nullopt;
    return std::max(Load<uint32_t>(start.data()) + more, kLengthBytes);
  };
  switch (type) {
    case Type::kBool:
      return 1;
    case Type::kInt32:
      return 4;
    case Type::kDouble:
    case Type::kDate:
    case Type::kTimestamp:
    case Type::kInt64:
      return 8;
    case Type::kObjectId:
      return 12;
    case Type::kDecimal:
      return 16;
    case Type::kDocument:
    case Type::kArray:
    case Type::kCodeWithScope:
      return stated(0);
    case Type::kString:
    case Type::kCode:
    case Type::kSymbol:
      return stated(kLengthBytes);
    case Type::kBinary:
      return stated(kLengthBytes + 1);
    case Type::kDbPointer:
      return stated(kLengthBytes + 12);
    case Type::kRegex:
      return std::ranges::count(start, '\0') == 2 ? std::optional(start.size()) : std::nullopt;
    default:
      return 0;
  }
}

}  // namespace

Skimmer::Skimmer(std::span<const std::string_view> names)
    : names_(names), skip_(kHeaderBytes + sizeof(Header::flags)), budget_(kMaxExaminedBytes) {}

void Skimmer::Feed(std::string_view bytes) {
  while (budget_ > 0 && skip_ < bytes.size()) {
    held_ += bytes[skip_];
    bytes.remove_prefix(std::exchange(skip_, 0) + 1);
    --budget_;
    in_body_ ? ExamineField() : ExamineSection();
  }
  skip_ -= std::min(skip_, bytes.size());
}

void Skimmer::ExamineSection() {
  if (held_.size() <= kLengthBytes) return;
  in_body_ = held_.front() == 0;
  if (!in_body_) skip_ = std::max<size_t>(Load<uint32_t>(&held_[1]), kLengthBytes) - kLengthBytes;
  held_.clear();
}

void Skimmer::ExamineField() {
  const size_t name_end = held_.find('\0');
  if (name_end == 0) budget_ = 0;  // The end of the body.
  if (name_end == 0 || name_end == std::string::npos) return;
  const std::string_view name = std::string_view(held_).substr(1, name_end - 1);
  const std::string_view start = std::string_view(held_).substr(name_end + 1);
  const std::optional<size_t> size = ValueSize(static_cast<Type>(held_.front()), start);
  if (!size) return;
  if (command_.empty()) command_ = name;
  if (*size <= kMaxKeptValueBytes && std::ranges::find(names_, name) != names_.end()) {
    if (start.size() < *size) return;
    fields_ += held_;
  }
  skip_ = *size - start.size();
  held_.clear();
}

bson::Document Skimmer::Fields() const try {
  std::string bytes;
  PutFixed(bytes, static_cast<uint32_t>(kLengthBytes + fields_.size() + 1));
  bytes.append(fields_).push_back('\0');
  return bson::Document(bson::Validate(bytes));
} catch (const Error&) {
  return {};
}

}  // namespace underway::wire
