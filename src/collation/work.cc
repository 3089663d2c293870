#include "collation/work.h"

#include <fmt/format.h>
#include <unicode/utf8.h>

#include <algorithm>

#include "base/operation.h"
#include "collation/mark_runs.h"

namespace underway::collation {
namespace {

constexpr size_t kFreeMarks = 8;  // No language stacks more.
constexpr size_t kMaxMarkWork = (kMaxMarkRun - kFreeMarks) * (kMaxMarkRun - kFreeMarks + 1) / 2;
constexpr size_t kSplitWorkPerByte = 32;  // Of KeyOfMarkRuns.

char32_t TakePoint(std::string_view text, size_t& at) {
  const auto* const bytes = reinterpret_cast<const uint8_t*>(text.data());
  UChar32 point = 0;
  U8_NEXT_OR_FFFD(bytes, at, text.size(), point);  // NOLINT(bugprone-inc-dec-in-conditions)
  return point;
}

size_t WorkOfMarks(std::string_view text) {
  size_t work = 0;
  for (size_t at = 0, run = 0; at < text.size();) {
    run = IsMark(TakePoint(text, at)) ? run + 1 : 0;
    if (run > kFreeMarks) work += run - kFreeMarks;
  }
  return work;
}

bool CanSplitRuns(std::string_view text) {
  for (size_t at = 0; at < text.size();) {
    if (!CanSplitRunsWith(TakePoint(text, at))) return false;
  }
  return true;
}

}  // namespace

bool HasTooManyMarks(std::string_view text) {
  return text.size() > kMaxMarkRun / 2 && WorkOfMarks(text) > kMaxMarkWork;
}

size_t Work(std::string_view text) {
  const size_t of_marks = WorkOfMarks(text);
  if (of_marks <= kMaxMarkWork) return text.size() + of_marks;
  return Unlimited::on() && CanSplitRuns(text) ? kSplitWorkPerByte * text.size() : kRefusedWork;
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
