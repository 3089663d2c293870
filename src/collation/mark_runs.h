// ICU's own sort key for a text with long runs of combining marks, in n log n time.
//
// ICU is quadratic in two places. It puts a run in canonical order by insertion, and each mark that
// can begin a contraction searches the rest of its run. So both are done here, and ICU gets a text
// in which each contraction is contiguous and a character without weight ends every search.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

struct UCollator;

namespace underway::collation {

// The combining classes with which the character's decomposition begins and ends.
uint8_t LeadClass(char32_t point);
uint8_t TrailClass(char32_t point);

// Such a character may be reordered, or passed over in the search for a contraction.
inline bool IsMark(char32_t point) { return point >= U'\u0300' && LeadClass(point) != 0; }

// Whether, in some locale, this mark searches the rest of its run for one to form a contraction
// with.
inline bool SearchesItsRun(char32_t mark) {
  return std::u32string_view(U"\u0307\u0f71\u0f73\u0f75\u0f7a\u0f7c\u0f81").find(mark) !=
         std::u32string_view::npos;
}

// False for a mark that makes ICU read backwards in ways which are not reproduced here.
bool CanSplitRunsWith(char32_t point);

// As ucol_getSortKey, with the zero that ends it. Nothing unless CanSplitRunsWith holds for the
// whole text, which must be valid UTF-16.
std::optional<std::string> KeyOfMarkRuns(const UCollator* icu, std::u16string_view text);

}  // namespace underway::collation
