#include "collation/mark_runs.h"

#include <unicode/uchar.h>
#include <unicode/ucol.h>
#include <unicode/uniset.h>
#include <unicode/unorm2.h>
#include <unicode/usetiter.h>
#include <unicode/utf16.h>

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <queue>
#include <set>
#include <utility>
#include <vector>

#include "base/check.h"
#include "collation/costly_keys.h"

namespace underway::collation {
namespace {

constexpr char32_t kGraphemeJoiner = 0x34f;  // No mark, without weight, and in no contraction.
constexpr char kLevelSeparator = 1;

std::u32string ToPoints(std::u16string_view text) {
  std::u32string points;
  for (size_t at = 0; at < text.size();) {
    char32_t point = 0;
    U16_NEXT(text, at, text.size(), point);  // NOLINT(bugprone-inc-dec-in-conditions)
    points += point;
  }
  return points;
}

void AppendUnits(std::u32string_view points, std::u16string& out) {
  for (const char32_t point : points) {
    if (U_IS_BMP(point)) {
      out += static_cast<char16_t>(point);
    } else {
      out += {U16_LEAD(point), U16_TRAIL(point)};
    }
  }
}

// Unicode's normalization form D.
std::u32string Decompose(std::u32string_view text) {
  UErrorCode status = U_ZERO_ERROR;
  const UNormalizer2* const form = unorm2_getNFDInstance(&status);
  std::u32string out;
  for (const char32_t point : text) {
    char16_t parts[32];
    const int32_t size = unorm2_getDecomposition(form, static_cast<UChar32>(point), parts,
                                                 std::size(parts), &status);
    CHECK(U_SUCCESS(status));
    out += size < 0 ? std::u32string{point} : ToPoints({parts, static_cast<size_t>(size)});
  }
  for (auto end = out.begin(); end != out.end();) {
    const auto run = std::find_if(end, out.end(), IsMark);
    end = std::find_if_not(run, out.end(), IsMark);
    std::ranges::stable_sort(run, end, {}, u_getCombiningClass);
  }
  return out;
}

// What a collator with `normalization` reads. It decomposes only a run that is out of order or has
// a composite Tibetan vowel, and with it a letter before it that ends in a mark.
std::u32string Normalize(std::u32string_view text) {
  std::u32string out;
  while (!text.empty()) {
    size_t size = 0;
    bool ordered = true;
    for (uint8_t before = 0; size < text.size(); before = TrailClass(text[size++])) {
      const char32_t point = text[size];
      if (size > 0 && (before == 0 || !IsMark(point))) break;
      ordered &= before <= LeadClass(point) && point != 0xf73 && point != 0xf75 && point != 0xf81;
    }
    const std::u32string_view segment = text.substr(0, size);
    out += ordered ? std::u32string(segment) : Decompose(segment);
    text.remove_prefix(size);
  }
  return out;
}

// Divides a text into contractions and single characters, as in step S2.1 of the Unicode Collation
// Algorithm, and puts a joiner before each that begins with a mark or has passed over one.
class Splitter {
 public:
  Splitter(const UCollator* icu, std::u32string text) : text_(std::move(text)) {
    icu::UnicodeSet all;
    UErrorCode status = U_ZERO_ERROR;
    ucol_getContractionsAndExpansions(icu, all.toUSet(), nullptr, /*addPrefixes=*/0, &status);
    CHECK(U_SUCCESS(status));
    for (icu::UnicodeSetIterator each(all); each.next() != 0;) {
      const icu::UnicodeString& units = each.getString();
      std::u32string points = ToPoints({units.getBuffer(), static_cast<size_t>(units.length())});
      if (points.size() == 2 && IsMark(points[0])) pairs_.emplace_back(points[0], points[1]);
      for (size_t size = 1; size < points.size(); ++size) starts_.emplace(points, 0, size);
      contractions_.insert(std::move(points));
    }
    class_before_.resize(text_.size());
    for (size_t at = 1; at < text_.size(); ++at) SetClassBefore(at, TrailClass(text_[at - 1]));
  }

  std::u16string Split() && {
    std::u16string out;
    for (size_t at = 0; at < text_.size(); at = Next(at)) {
      std::u32string unit{text_[at]};
      bool apart = IsMark(text_[at]);
      if (starts_.contains(unit)) {
        at = MatchAdjacent(at, unit);
        const size_t adjacent = unit.size();
        MatchLaterMarks(at, unit);
        apart |= unit.size() > adjacent;  // Or it might complete a contraction that begins earlier.
      }
      if (apart) out += kGraphemeJoiner;
      AppendUnits(unit, out);
    }
    return out;
  }

 private:
  static constexpr char32_t kTaken = UCHAR_MAX_VALUE + 1;  // By a contraction that began earlier.

  size_t Next(size_t at) const {
    return std::min(text_.find_first_not_of(kTaken, at + 1), text_.size());
  }

  bool IsUnblocked(size_t at) const {
    return text_[at] != kTaken && class_before_[at] < LeadClass(text_[at]);
  }

  void SetClassBefore(size_t at, uint8_t value) {
    class_before_[at] = value;
    for (const auto& [first, second] : pairs_) {
      if (second == text_[at] && IsUnblocked(at)) partners_[first].push(at);
    }
  }

  // Extends `unit`, which is the character at `at`, and returns the place of its new end.
  size_t MatchAdjacent(size_t at, std::u32string& unit) const {
    std::u32string tried = unit;
    for (size_t next = Next(at); next < text_.size() && starts_.contains(tried);
         next = Next(next)) {
      tried += text_[next];
      if (!contractions_.contains(tried)) continue;
      unit = tried;
      at = next;
    }
    return at;
  }

  // Takes the marks that extend `unit` out of the run which follows `end`.
  void MatchLaterMarks(size_t end, std::u32string& unit) {
    const size_t skipped = Next(end);
    run_end_ = std::max(run_end_, skipped);
    while (run_end_ < text_.size() && IsMark(text_[run_end_])) ++run_end_;
    const bool one_mark = unit.size() == 1 && IsMark(unit[0]);
    for (size_t at = one_mark ? FirstPartner(unit[0], skipped) : Next(skipped);
         at < run_end_ && starts_.contains(unit); at = Next(at)) {
      if (!IsUnblocked(at) || !contractions_.contains(unit + text_[at])) continue;
      unit += std::exchange(text_[at], kTaken);
      if (Next(at) < run_end_) SetClassBefore(Next(at), class_before_[at]);
    }
  }

  size_t FirstPartner(char32_t mark, size_t after) {
    auto& places = partners_[mark];
    while (!places.empty() && (places.top() <= after || !IsUnblocked(places.top()))) places.pop();
    return places.empty() ? text_.size() : places.top();
  }

  std::u32string text_;
  std::vector<uint8_t> class_before_;  // Of the nearest character before each that is not taken.
  size_t run_end_ = 0;                 // Nothing from here on is taken.
  std::set<std::u32string> contractions_;
  std::set<std::u32string> starts_;                   // Their proper prefixes.
  std::vector<std::pair<char32_t, char32_t>> pairs_;  // Those of two, of which the first is a mark.
  // By the first of a pair, the places where a second is or was unblocked.
  std::map<char32_t, std::priority_queue<size_t, std::vector<size_t>, std::greater<>>> partners_;
};

// The last level of strength 5 encodes each character of the decomposed text by its distance from
// the one before. So it can be put together from the keys of short pieces that overlap by one.
void AppendIdenticalLevel(const UCollator* icu, std::u32string_view decomposed, std::string& out) {
  constexpr size_t kPiece = 32;
  const auto level = [&](size_t from, size_t to) {
    std::u16string piece;
    AppendUnits(decomposed.substr(from, to - from), piece);
    std::string key = SortKey(icu, piece);
    key.pop_back();
    return key.substr(key.rfind(kLevelSeparator) + 1);
  };
  out += kLevelSeparator;
  for (size_t at = 0; at < decomposed.size(); at += kPiece) {
    const size_t from = at == 0 ? 0 : at - 1;
    out += level(from, at + kPiece).substr(level(from, at).size());
  }
}

}  // namespace

uint8_t LeadClass(char32_t point) {
  return u_getIntPropertyValue(static_cast<UChar32>(point), UCHAR_LEAD_CANONICAL_COMBINING_CLASS);
}

uint8_t TrailClass(char32_t point) {
  return u_getIntPropertyValue(static_cast<UChar32>(point), UCHAR_TRAIL_CANONICAL_COMBINING_CLASS);
}

bool CanSplitRunsWith(char32_t point) {
  // Japanese weighs some characters by whether a voicing mark stands before them. And ICU sorts a
  // run with a mark of two UTF-16 units differently when it comes back to it from its end.
  constexpr uint8_t kVoicingClass = 8;
  const uint8_t trail = TrailClass(point);
  return trail == 0 || (trail != kVoicingClass && U_IS_BMP(point));
}

std::optional<std::string> KeyOfMarkRuns(const UCollator* icu, std::u16string_view text) {
  const std::u32string points = ToPoints(text);
  if (!std::ranges::all_of(points, CanSplitRunsWith)) return std::nullopt;
  UErrorCode status = U_ZERO_ERROR;
  const bool normalizes = ucol_getAttribute(icu, UCOL_NORMALIZATION_MODE, &status) == UCOL_ON;
  const bool identical = ucol_getStrength(icu) == UCOL_IDENTICAL;
  const std::unique_ptr<UCollator, decltype(&ucol_close)> plain(ucol_clone(icu, &status),
                                                                &ucol_close);
  ucol_setAttribute(plain.get(), UCOL_NORMALIZATION_MODE, UCOL_OFF, &status);
  if (identical) ucol_setAttribute(plain.get(), UCOL_STRENGTH, UCOL_QUATERNARY, &status);
  CHECK(U_SUCCESS(status));
  const std::u16string split = Splitter(icu, normalizes ? Normalize(points) : points).Split();
  std::string key = SortKey(plain.get(), split);
  if (identical) {
    key.pop_back();
    AppendIdenticalLevel(icu, Decompose(points), key);
    key += '\0';
  }
  return key;
}

}  // namespace underway::collation
