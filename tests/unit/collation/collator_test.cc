#include "collation/collator.h"

#include <gtest/gtest.h>
#include <unicode/ucol.h>
#include <unistd.h>

#include <fstream>
#include <random>

#include "base/error.h"
#include "base/memory_account.h"
#include "base/operation.h"
#include "bson/builder.h"
#include "bson/json.h"
#include "collation/spec.h"
#include "collation/work.h"

namespace underway::collation {
namespace {

const Collator* Of(const std::string& json) { return Parse(bson::FromJson(json)); }

int RefusalOf(const std::string& json) try {
  Of(json);
  return 0;
} catch (const Error& error) {
  return static_cast<int>(error.code());
}

// Letters that contract and expand, marks in any order, ignored characters and malformed bytes.
std::string RandomText(std::mt19937& random, bool ascii) {
  constexpr size_t kAscii = 16;
  static const std::vector<std::string> pieces = {
      "a",  "A",      "c",      "h",      "H",      "s",      "z",      "l",        "0",
      "1",  "9",      " ",      "-",      "@",      "\1",     {'\0'},   "á",        "å",
      "ß",  "\u0301", "\u0323", "\u0327", "\u00ad", "\u00b7", "\u0e40", "\u0e01",   "\u0e48",
      "か", "カ",     "ー",     "\ufdfa", "\ufffe", "😀",     "\xff",   "\xe2\x82", "\u0902"};
  std::string text;
  for (size_t left = random() % 5; left > 0; --left) {
    text += pieces[random() % (ascii ? kAscii : pieces.size())];
  }
  return text;
}

TEST(Collator, KeysOrderAsValuesCompare) {
  std::mt19937 random(1);
  for (const char* locale : {"en", "da", "cs", "hu", "th", "ja", "vi", "fr_CA", "en_US_POSIX"}) {
    for (const char* options :
         {R"("strength": 1)", R"("strength": 2)", R"("strength": 3)", R"("strength": 5)",
          R"("strength": 1, "caseLevel": true)", R"("caseFirst": "upper")",
          R"("strength": 2, "numericOrdering": true)", R"("strength": 2, "alternate": "shifted")",
          R"("strength": 4, "alternate": "shifted")", R"("normalization": true)"}) {
      const std::string spec = fmt::format(R"({{"locale": "{}", {}}})", locale, options);
      const Collator* const collator = Of(spec);
      for (int i = 0; i < 4000; ++i) {
        const bool ascii = i % 2 == 0;
        const std::string shared = RandomText(random, ascii);
        const auto a = bson::OwnedValue::String(shared + RandomText(random, ascii));
        const auto b = bson::OwnedValue::String(shared + RandomText(random, i % 4 == 0));
        const int by_keys = Key(a, collator).compare(Key(b, collator));
        ASSERT_EQ(collator->Compare(a, b), std::clamp(by_keys, -1, 1))
            << spec << testing::PrintToString(a.value().AsString())
            << testing::PrintToString(b.value().AsString());
      }
    }
  }
}

std::string Repeated(std::string_view piece, size_t times) {
  std::string text;
  for (; times > 0; --times) text += piece;
  return text;
}

// Within one of these, digits make numbers, and marks are reordered or join a letter.
const std::vector<std::vector<std::string_view>> kAlphabets = {
    {"\u0660", "\u0661", "\u0665", "0", "1", "a"},
    {"\u06f0", "\u06f1", "\u0966", "\u0967", "\u09e6", "\u09e7", "\uff10", "\uff11", "-"},
    {"\u0f40", "\u0f71", "\u0f72", "\u0f73", "\u0f80", "\u0f81", "\u0fb2"},
    {"\u0e81", "\u0eb9", "\u0eba", "\u0ec0", "\u0ec8", " "},
    {"a", "A", "\u030a", "\u0301", "\u0316", "\u0eba", "\u200b", "\xe2\x82", "\xed\xa0\x80", "😀"},
    {"か", "カ", "ー", "ゝ", "\u3099", "가", "\u1100", "\u1161", "l", "\u00b7", "\ufffe"},
    {"0", "1", "5", "a", "c", "h", " ", "\1"}};

// Keys are bytes, so a comparison that agrees with them is a total order.
TEST(Collator, HasOneOrderInEveryLocaleAndScript) {
  std::mt19937 random(2);
  for (int locale = 0; locale < ucol_countAvailable(); ++locale) {
    for (const char* options :
         {R"("strength": 2)", R"("numericOrdering": true)", R"("strength": 5)",
          R"("normalization": true)", R"("backwards": true)",
          R"("strength": 4, "alternate": "shifted", "numericOrdering": true)"}) {
      const std::string spec =
          fmt::format(R"({{"locale": "{}", {}}})", ucol_getAvailable(locale), options);
      const Collator* const collator = Load(bson::FromJson(spec));
      for (size_t i = 0; i < 350; ++i) {
        const auto text = [&, &alphabet = kAlphabets[i % kAlphabets.size()]](size_t most) {
          std::string made;
          for (size_t left = random() % most; left > 0; --left)
            made += alphabet[random() % alphabet.size()];
          return made;
        };
        const std::string shared = text(i % 20 == 0 ? 100 : 4);
        const auto a = bson::OwnedValue::String(shared + text(i % 10 == 0 ? 400 : 4));
        const auto b = bson::OwnedValue::String(shared + text(4));
        const int by_keys = Key(a, collator).compare(Key(b, collator));
        ASSERT_EQ(collator->Compare(a, b), std::clamp(by_keys, -1, 1))
            << spec << testing::PrintToString(a.value().AsString())
            << testing::PrintToString(b.value().AsString());
      }
    }
  }
}

TEST(Collator, RefusesOnlyLongRunsOfMarks) {
  const Collator* const collator = Of(R"({"locale": "en"})");
  const auto plain = bson::OwnedValue::String("a");
  const auto longest = bson::OwnedValue::String(Repeated("\u0301", kMaxMarkRun));
  const auto refused = bson::OwnedValue::String(Repeated("\u0301", kMaxMarkRun + 1));
  EXPECT_EQ(collator->Compare(longest, plain), -1);
  EXPECT_THROW(collator->Compare(refused, plain), Error);
  EXPECT_THROW(Key(refused, collator), Error);
  const std::string tibetan = Repeated("\u0f40\u0f71\u0f74\u0f83", 100'000);
  EXPECT_EQ(Work(tibetan), tibetan.size());
  const Unlimited as_in_apply;
  EXPECT_LT(Key(longest, collator), Key(refused, collator));
}

TEST(Collator, ChargesItsRequest) {
  const Collator* const collator = Of(R"({"locale": "fr_CA"})");
  const auto ligatures = bson::OwnedValue::String(Repeated("\ufdfa", 100'000));
  Operation op;
  const Operation::Scope scope(op);
  MemoryCharge held;
  held.Set(MemoryAccount::kMaxBytes - (4 << 20));
  EXPECT_THROW(Key(ligatures, collator), Error);
  op.SetInline(true);
  EXPECT_THROW(collator->Compare(ligatures, bson::OwnedValue::String("a")), TooLongForInline);
}

void ExpectIcusKeys(const std::string& locale, int strength, bool case_level, int count) {
  const Collator* const collator = Load(bson::Builder()
                                            .Add("locale", locale)
                                            .Add("strength", strength)
                                            .Add("caseLevel", case_level)
                                            .Add("caseFirst", "off")
                                            .Finish());
  UErrorCode status = U_ZERO_ERROR;
  const Collator::Icu icu(ucol_open(locale.c_str(), &status));
  ucol_setStrength(icu.get(), static_cast<UCollationStrength>(strength - 1));
  ucol_setAttribute(icu.get(), UCOL_CASE_LEVEL, case_level ? UCOL_ON : UCOL_OFF, &status);
  ucol_setAttribute(icu.get(), UCOL_CASE_FIRST, UCOL_OFF, &status);
  std::mt19937 random(strength);
  for (int i = 0; i < count; ++i) {
    std::string text(random() % 90, ' '), buffer;
    for (char& character : text) {
      const int any = static_cast<int>(' ' + random() % 96);
      character = static_cast<char>(i % 2 == 0 ? any : std::tolower(any));
    }
    const std::u16string wide(text.begin(), text.end());
    char key[1024];
    ucol_getSortKey(icu.get(), wide.c_str(), -1, reinterpret_cast<uint8_t*>(key), sizeof key);
    ASSERT_EQ(collator->Fold(bson::OwnedValue::String(text), buffer).AsString(), key)
        << locale << " " << strength << " " << text;
  }
}

TEST(Collator, MakesIcusOwnKeysOfAsciiInEveryLocale) {
  for (int strength = 1; strength <= 3; ++strength) {
    for (const bool case_level : {false, true}) ExpectIcusKeys("en", strength, case_level, 3000);
    for (const char* variant : {"search", "eor", "emoji"}) {
      ExpectIcusKeys(fmt::format("en@collation={}", variant), strength, false, 1000);
    }
    for (int i = 0; i < ucol_countAvailable(); ++i)
      ExpectIcusKeys(ucol_getAvailable(i), strength, false, 200);
  }
}

TEST(Collator, ReachesNestedStringsButNotNames) {
  const Collator* const collator = Of(R"({"locale": "en", "strength": 2})");
  const bson::Document values = bson::FromJson(
      R"({"a": {"k": [1, "x"]}, "same": {"k": [1.0, "X"]}, "name": {"K": [1, "x"]}, "more": {"k": [1, "X", 0]}})");
  for (const auto& [name, order] : {std::pair{"same", 0}, {"name", 1}, {"more", -1}}) {
    EXPECT_EQ(collator->Compare(values["a"], values[name]), order);
    EXPECT_EQ(Key(values["a"], collator) <=> Key(values[name], collator), order <=> 0);
  }
}

TEST(Collator, EverySpellingGivesOneObject) {
  const Collator* const collator = Of(R"({"locale": "fr_CA"})");
  EXPECT_EQ(Of(R"({"backwards": true, "strength": 3.0, "locale": "fr_CA", "version": "57.1"})"),
            collator);
  EXPECT_EQ(Load(collator->spec()), collator);
  EXPECT_NE(Of(R"({"locale": "fr_CA", "backwards": false})"), collator);
  EXPECT_EQ(Of(R"({"locale": "simple"})"), nullptr);
}

TEST(Collator, KeepsNoLongSpelling) {
  const auto resident_mib = [] {
    int64_t mapped = 0, resident = 0;
    std::ifstream("/proc/self/statm") >> mapped >> resident;
    return resident * getpagesize() >> 20;
  };
  const int64_t before = resident_mib();
  std::string version(10 << 20, 'x');
  for (int i = 0; i < 128; ++i) {
    version.pop_back();
    Parse(bson::Builder().Add("locale", "en").Add("version", version).Finish());
    ASSERT_LT(resident_mib() - before, 500);  // A sanitizer holds up to 256 MiB that were freed.
  }
}

TEST(Collator, AcceptsWhatItLists) {
  for (const char* spec :
       {R"({"locale": "fr_CA", "strength": 1})", R"({"locale": "da", "strength": 2})"}) {
    EXPECT_EQ(Parse(Of(spec)->spec()), Of(spec));
  }
}

TEST(Collator, RefusesWhatIcuWouldGuessAt) {
  for (const std::string locale :
       {"", "root", "xx", "en-US", "de_DE", "de@collation=x", "../en", "en@colStrength=primary"}) {
    EXPECT_EQ(RefusalOf(R"({"locale": ")" + locale + R"("})"), 2) << locale;
  }
  EXPECT_EQ(RefusalOf(R"({"strength": 2})"), 40414);
  EXPECT_EQ(RefusalOf(R"({"locale": "en", "strenght": 2})"), 40415);
  EXPECT_EQ(RefusalOf(R"({"locale": "en", "strength": 6})"), 51024);
  EXPECT_EQ(RefusalOf(R"({"locale": "en", "caseLevel": 1})"), 14);
  EXPECT_EQ(RefusalOf(R"({"locale": "en", "strength": 1, "backwards": true})"), 2);
  EXPECT_EQ(RefusalOf(R"({"locale": "en", "strength": 2, "caseFirst": "upper"})"), 2);
}

}  // namespace
}  // namespace underway::collation
