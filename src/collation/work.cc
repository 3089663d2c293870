#include "collation/work.h"

#include <fmt/format.h>
#include <unicode/uchar.h>
#include <unicode/utf8.h>

#include <algorithm>

#include "base/operation.h"

namespace underway::collation {
namespace {

constexpr size_t kFreeMarks = 8;  // No language stacks more.
constexpr size_t kMaxMarkWork = (kMaxMarkRun - kFreeMarks) * (kMaxMarkRun - kFreeMarks + 1) / 2;
constexpr UChar32 kFirstMark = 0x300;

// Such a character may be reordered, or passed over in the search for a contraction.
bool IsMark(UChar32 point) {
  return point >= kFirstMark &&
         u_getIntPropertyValue(point, UCHAR_LEAD_CANONICAL_COMBINING_CLASS) != 0;
}

}  // namespace

size_t Work(std::string_view text) {
  const auto* const bytes = reinterpret_cast<const uint8_t*>(text.data());
  size_t of_marks = 0;
  size_t run = 0;
  for (size_t at = 0; at < text.size();) {
    UChar32 point = 0;
    U8_NEXT(bytes, at, text.size(), point);  // NOLINT(bugprone-inc-dec-in-conditions)
    run = IsMark(point) ? run + 1 : 0;
    if (run > kFreeMarks) of_marks += run - kFreeMarks;
  }
  return of_marks > kMaxMarkWork ? kRefusedWork : text.size() + of_marks;
}

size_t Work(bson::Value value) {
  using bson::Type;
  if (value.is(Type::kString) || value.is(Type::kSymbol)) return Work(value.AsString());
  if (!value.is(Type::kDocument) && !value.is(Type::kArray)) return 0;
  size_t work = 0;
  for (const bson::Element& field : value.AsView()) work += Work(field.value);
  return std::min(work, kRefusedWork);
}

Error TooManyMarksError() {
  return {Code::kBadValue,
          fmt::format("a string has too many combining marks for a collation: it may have {} in a "
                      "row, and fewer if it has several such runs",
                      kMaxMarkRun)};
}

void Charge(std::string_view text) {
  if (text.size() < kWorkPerTick || Unlimited::on()) return;
  const size_t work = Work(text);
  if (work >= kRefusedWork) throw TooManyMarksError();
  if (Operation* const op = Operation::Current())
    op->Tick(static_cast<int64_t>(work / kWorkPerTick));
}

}  // namespace underway::collation
