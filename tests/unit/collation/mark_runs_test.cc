#include "collation/mark_runs.h"

#include <gtest/gtest.h>
#include <unicode/ucol.h>
#include <unicode/uniset.h>
#include <unicode/usetiter.h>

#include <algorithm>
#include <memory>
#include <random>
#include <vector>

#include "collation/costly_keys.h"

namespace underway::collation {
namespace {

using Icu = std::unique_ptr<UCollator, decltype(&ucol_close)>;

Icu Open(const char* locale, bool normalizes, UColAttributeValue strength) {
  UErrorCode status = U_ZERO_ERROR;
  Icu icu(ucol_open(locale, &status), &ucol_close);
  ucol_setAttribute(icu.get(), UCOL_NORMALIZATION_MODE, normalizes ? UCOL_ON : UCOL_OFF, &status);
  ucol_setAttribute(icu.get(), UCOL_STRENGTH, strength, &status);
  EXPECT_TRUE(U_SUCCESS(status));
  return icu;
}

std::vector<std::u16string> ContractionsWithMarks(const UCollator* icu) {
  icu::UnicodeSet all;
  UErrorCode status = U_ZERO_ERROR;
  ucol_getContractionsAndExpansions(icu, all.toUSet(), nullptr, /*addPrefixes=*/1, &status);
  std::vector<std::u16string> found;
  for (icu::UnicodeSetIterator each(all); each.next() != 0;) {
    const std::u16string text(each.getString().getBuffer(), each.getString().length());
    const auto fits = [](char16_t unit) {
      return !U16_IS_SURROGATE(unit) && CanSplitRunsWith(unit);
    };
    if (std::ranges::any_of(text, IsMark) && std::ranges::all_of(text, fits)) found.push_back(text);
  }
  return found;
}

std::u16string Repeated(std::u16string_view piece, int times) {
  std::u16string text;
  while (times-- > 0) text += piece;
  return text;
}

// Each part of a text breaks up one contraction with marks, and with characters of its own.
TEST(MarkRuns, HaveTheKeysThatIcuMakes) {
  constexpr std::u16string_view kOthers =
      u"\u0f71\u0f71\u0f71\u0f72\u0f73\u0f74\u0f80\u0f7a\u0307\u0301\u0344\u0316\u0334\u1039\u103a"
      u"\u1ec7\uac01\ufffe 1";
  std::mt19937 random(1226);
  for (const char* locale : {"en", "vi", "lt", "bo", "my", "hr", "hu", "si", "th", "ja", "fr_CA"}) {
    for (const bool normalizes : {false, true}) {
      for (const UColAttributeValue strength : {UCOL_TERTIARY, UCOL_IDENTICAL}) {
        const Icu icu = Open(locale, normalizes, strength);
        const std::vector<std::u16string> contractions = ContractionsWithMarks(icu.get());
        std::u16string text;
        for (int part = 0; part < 1000; ++part) {
          const std::u16string& whole = contractions[random() % contractions.size()];
          for (const char16_t unit : whole) {
            text += unit;
            while (random() % 3 != 0) {
              const std::u16string_view from = random() % 3 == 0 ? whole : kOthers;
              text += from[random() % from.size()];
            }
          }
        }
        EXPECT_TRUE(KeyOfMarkRuns(icu.get(), text) == SortKey(icu.get(), text))
            << locale << " " << normalizes << " " << strength;
      }
    }
  }
}

// Each would keep ICU for many minutes, so the test's time limit caps the work.
TEST(MarkRuns, AreQuickToKey) {
  const auto texts = [](int times) {
    return std::vector{u"\u0fb2" + Repeated(u"\u0f71", times) + Repeated(u"\u0f72", times),
                       Repeated(u"\u0f73", times), u"a" + Repeated(u"\u0301\u0316", times),
                       Repeated(u"\u0307", times) + u"\u0334\u0301"};
  };
  for (const bool normalizes : {false, true}) {
    const Icu icu = Open("lt", normalizes, UCOL_IDENTICAL);
    for (const std::u16string& text : texts(300))
      EXPECT_TRUE(KeyOfMarkRuns(icu.get(), text) == SortKey(icu.get(), text));
    for (const std::u16string& text : texts(100'000))
      EXPECT_GT(KeyOfMarkRuns(icu.get(), text).value_or("").size(), text.size());
  }
}

TEST(MarkRuns, AreSearchedOnlyByTheListedMarks) {
  for (const char* locale : {"en", "vi", "lt", "bo", "dz", "my", "si", "th", "km", "hi", "ar"}) {
    const Icu icu = Open(locale, /*normalizes=*/true, UCOL_TERTIARY);
    for (const std::u16string& text : ContractionsWithMarks(icu.get()))
      EXPECT_TRUE(!IsMark(text.front()) || !IsMark(text.back()) || SearchesItsRun(text.front()));
  }
}

TEST(MarkRuns, AreLeftToIcuIfItWouldReadThemBackwards) {
  const Icu icu = Open("ja", /*normalizes=*/true, UCOL_TERTIARY);
  for (const char16_t* text : {u"\u304b\u3099\u30fc", u"\u304c", u"\u0f71\U0001e001\u0619"})
    EXPECT_EQ(KeyOfMarkRuns(icu.get(), text), std::nullopt);
}

}  // namespace
}  // namespace underway::collation
