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
constexpr size_t kSortDiscount =
    8;  // A step of ICU's sort is that much quicker than one of a search.
constexpr size_t kSafeBytes = 512;  // No text of this size has too many marks.
// Of KeyOfMarkRuns.
constexpr size_t kSplitWork = 256 << 10;
constexpr size_t kSplitWorkPerByte = 32;

char32_t TakePoint(std::string_view text, size_t& at) {
  const auto* const bytes = reinterpret_cast<const uint8_t*>(text.data());
  UChar32 point = 0;
  U8_NEXT_OR_FFFD(bytes, at, text.size(), point);  // NOLINT(bugprone-inc-dec-in-conditions)
  return point;
}

class Run {
 public:
  void Add(char32_t mark) {
    ++marks_;
    searches_ += size_t{SearchesItsRun(mark)};
    ordered_ &= last_class_ <= LeadClass(mark);
    last_class_ = TrailClass(mark);
    split_ += size_t{last_class_ != LeadClass(mark)};
  }

  // A collator that normalizes sorts the run anew each time that a search comes back from its end.
  size_t Work() const {
    if (marks_ <= kFreeMarks) return 0;
    const size_t extra = marks_ - kFreeMarks;
    const size_t sorted = std::min(extra + split_, 2 * kMaxMarkRun);  // Lest the product overflow.
    return extra * (extra + 1) / 2 + (ordered_ ? 0 : searches_ * sorted * sorted / kSortDiscount);
  }

 private:
  size_t marks_ = 0;
  size_t searches_ = 0;
  size_t split_ = 0;  // Those that decompose into marks of two classes.
  uint8_t last_class_ = 0;
  bool ordered_ = true;
};

size_t WorkOfMarks(std::string_view text) {
  size_t work = 0;
  Run run;
  for (size_t at = 0; at < text.size();) {
    if (const char32_t point = TakePoint(text, at); IsMark(point)) {
      run.Add(point);
    } else {
      work += std::exchange(run, {}).Work();
    }
  }
  return work + run.Work();
}

bool CanSplitRuns(std::string_view text) {
  for (size_t at = 0; at < text.size();) {
    if (!CanSplitRunsWith(TakePoint(text, at))) return false;
  }
  return true;
}

}  // namespace

bool HasTooManyMarks(std::string_view text) {
  return text.size() > kSafeBytes && WorkOfMarks(text) > kMaxMarkWork;
}

size_t Work(std::string_view text) {
  const size_t of_marks = WorkOfMarks(text);
  if (of_marks <= kMaxMarkWork) return text.size() + of_marks;
  if (!Unlimited::on() || !CanSplitRuns(text)) return kRefusedWork;
  return kSplitWork + kSplitWorkPerByte * text.size();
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
                      "row, and fewer if it has several such runs or they are out of order",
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
