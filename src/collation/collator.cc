#include "collation/collator.h"

#include <absl/container/fixed_array.h>
#include <fmt/format.h>
#include <unicode/ucol.h>
#include <unicode/uiter.h>
#include <unicode/ustring.h>

#include <algorithm>

#include "base/check.h"
#include "base/coding.h"
#include "base/memory_account.h"
#include "collation/ascii_keys.h"
#include "collation/costly_keys.h"
#include "collation/mark_runs.h"
#include "collation/work.h"

namespace underway::collation {
namespace {

using bson::Type;
using bson::Value;

constexpr size_t kKeyStartBytes = 128;
// A key is made here, encoded, and copied by whoever keeps it.
constexpr size_t kKeyCopies = 3;

bool IsString(Value value) { return value.is(Type::kString) || value.is(Type::kSymbol); }
bool IsNested(Value value) { return value.is(Type::kDocument) || value.is(Type::kArray); }

bool IsAscii(std::string_view text) {
  return std::ranges::all_of(text, [](unsigned char byte) { return byte < 0x80; });
}

// ICU must not be given it as it is. Without an Unlimited, Charge has refused it.
bool IsPastLimit(std::string_view text) { return Unlimited::on() && HasTooManyMarks(text); }

int Sign(std::strong_ordering order) { return int{order > 0} - int{order < 0}; }

// The first bytes of the sort key, for which ICU reads only as much of the text as it needs.
std::string KeyStart(const UCollator* icu, std::string_view text) {
  UCharIterator characters;
  uiter_setUTF8(&characters, text.data(), static_cast<int32_t>(text.size()));
  uint32_t state[2] = {};
  std::string start(kKeyStartBytes, '\0');
  UErrorCode status = U_ZERO_ERROR;
  start.resize(ucol_nextSortKeyPart(
      icu, &characters, state, reinterpret_cast<uint8_t*>(start.data()), kKeyStartBytes, &status));
  CHECK(U_SUCCESS(status));
  return start;
}

}  // namespace

void Collator::Close::operator()(UCollator* icu) const { ucol_close(icu); }

Collator::Collator(Icu icu, bson::Document spec) : icu_(std::move(icu)), spec_(std::move(spec)) {
  const bool looks_back = spec_["backwards"].AsBool() || spec_["alternate"].AsString() == "shifted";
  // A language's own rules may join letters, as in the Czech "ch".
  UErrorCode status = U_ZERO_ERROR;
  const char* const rules = ucol_getLocaleByType(icu_.get(), ULOC_ACTUAL_LOCALE, &status);
  const bool standard = rules != nullptr && (*rules == '\0' || std::string_view(rules) == "root");
  if (!standard || looks_back || spec_["numericOrdering"].AsBool() ||
      spec_["strength"].AsInt32() > 3)
    return;
  ascii_ = std::make_unique<AsciiKeys>([this](std::string_view text) {
    std::string key;
    AppendSortKey(text, key);
    return key;
  });
}

Collator::~Collator() = default;

// ICU's version of one collator has not always changed with its keys, so the library's counts too.
std::string Collator::KeyVersion() const {
  UVersionInfo rules;
  ucol_getVersion(icu_.get(), rules);
  return fmt::format("ICU " U_ICU_VERSION " rules {}", fmt::join(rules, "."));
}

int Collator::Compare(Value a, Value b) const {
  if (IsNested(a) && a.type() == b.type()) {
    return CompareFields(a.AsView(), b.AsView(), a.is(Type::kDocument));
  }
  if (!IsString(a) || !IsString(b)) return bson::Compare(a, b);
  return CompareStrings(a.AsString(), b.AsString());
}

// ICU's own comparison passes over the start that both strings share. Outside ASCII it may then
// begin within a number or a run of marks, and give an order that is not even transitive.
int Collator::CompareStrings(std::string_view a, std::string_view b) const {
  if (a == b) return 0;
  Charge(a);
  Charge(b);
  if (IsAscii(a) && IsAscii(b)) {
    UErrorCode status = U_ZERO_ERROR;
    const int order = ucol_strcollUTF8(icu_.get(), a.data(), static_cast<int32_t>(a.size()),
                                       b.data(), static_cast<int32_t>(b.size()), &status);
    CHECK(U_SUCCESS(status));
    return order;
  }
  if (a.size() + b.size() > 4 * kKeyStartBytes && !IsPastLimit(a) && !IsPastLimit(b)) {
    const int order = Sign(KeyStart(icu_.get(), a) <=> KeyStart(icu_.get(), b));
    if (order != 0) return order;
  }
  std::string left, right;
  AppendSortKey(a, left);
  AppendSortKey(b, right);
  return Sign(left <=> right);
}

// As bson::Compare. Folding both would cost their whole size, however early they differ.
int Collator::CompareFields(bson::View a, bson::View b, bool named) const {
  auto left = a.begin();
  auto right = b.begin();
  for (; left != a.end() && right != b.end(); ++left, ++right) {
    int order = Sign(RankOf(left->value.type()) <=> RankOf(right->value.type()));
    if (order == 0 && named) order = Sign(left->name <=> right->name);
    if (order == 0) order = Compare(left->value, right->value);
    if (order != 0) return order;
  }
  return Sign((left != a.end()) <=> (right != b.end()));
}

// With the zero that ends it. Malformed UTF-8 counts as U+FFFD, as in a comparison.
void Collator::AppendSortKey(std::string_view text, std::string& out) const {
  if (ascii_ && ascii_->Append(text, out)) return;
  Charge(text);
  MemoryCharge memory;
  const auto charge = [&](size_t key_bytes) {
    if (!Unlimited::on()) memory.Set(sizeof(UChar) * text.size() + kKeyCopies * key_bytes);
  };
  charge(0);
  constexpr UChar32 kReplacement = 0xfffd;
  const auto bytes = static_cast<int32_t>(text.size());
  absl::FixedArray<UChar, 256> wide(text.size() + 1);
  int32_t length = 0;
  UErrorCode status = U_ZERO_ERROR;
  u_strFromUTF8WithSub(wide.data(), bytes + 1, &length, text.data(), bytes, kReplacement, nullptr,
                       &status);
  CHECK(U_SUCCESS(status));
  if (IsPastLimit(text)) {
    const std::u16string_view units(wide.data(), length);
    const std::optional<std::string> key = KeyOfMarkRuns(icu_.get(), units);
    return void(out += key ? *key : CostlyKey(icu_.get(), spec_.bytes(), units));
  }
  const size_t start = out.size();
  const auto write = [&](int32_t room) {
    charge(start + room);
    out.resize(start + room);
    return ucol_getSortKey(icu_.get(), wide.data(), length,
                           reinterpret_cast<uint8_t*>(out.data() + start), room);
  };
  const int32_t guess = 2 * bytes + 16;
  const int32_t size = write(guess);
  CHECK(size > 0);
  if (size > guess) write(size);
  out.resize(start + size);
}

void Collator::AppendFolded(Value value, std::string& out) const {
  if (!IsString(value) && !IsNested(value)) return void(out += value.bytes());
  const size_t start = out.size();
  PutFixed<uint32_t>(out, 0);
  if (IsString(value)) {
    AppendSortKey(value.AsString(), out);
    return StoreAt(&out[start], static_cast<uint32_t>(out.size() - start - sizeof(uint32_t)));
  }
  for (const auto& [name, field] : value.AsView()) {
    PutFixed(out, field.type());
    out.append(name).push_back('\0');
    AppendFolded(field, out);
  }
  out.push_back('\0');
  StoreAt(&out[start], static_cast<uint32_t>(out.size() - start));
}

Value Collator::Fold(Value value, std::string& buffer) const {
  if (!HasString(value)) return value;
  buffer.clear();
  AppendFolded(value, buffer);
  return {value.type(), buffer};
}

bool HasString(Value value) {
  return IsString(value) ||
         (IsNested(value) && std::ranges::any_of(value.AsView(), HasString, &bson::Element::value));
}

}  // namespace underway::collation
