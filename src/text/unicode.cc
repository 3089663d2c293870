#include "text/unicode.h"

#include <unicode/uchar.h>
#include <unicode/unorm2.h>
#include <unicode/utf16.h>
#include <unicode/utf8.h>

#include <array>

#include "base/check.h"

namespace underway::text {
namespace {

constexpr UChar32 kNothing = -1;

struct Character {
  bool delimits;
  UChar32 folded;
  UChar32 bare;  // Without diacritics. kNothing for one that is a diacritic itself.
};

bool IsDiacritic(UChar32 c) { return u_hasBinaryProperty(c, UCHAR_DIACRITIC) != 0; }

bool Delimits(UChar32 c) {
  for (const UProperty property :
       {UCHAR_WHITE_SPACE, UCHAR_PATTERN_SYNTAX, UCHAR_DASH, UCHAR_HYPHEN, UCHAR_QUOTATION_MARK,
        UCHAR_TERMINAL_PUNCTUATION}) {
    if (u_hasBinaryProperty(c, property) != 0) return true;
  }
  return false;
}

// A canonical decomposition has one or two parts, and only the first decomposes further.
UChar32 Bare(UChar32 c) {
  if (IsDiacritic(c)) return kNothing;
  UErrorCode status = U_ZERO_ERROR;
  UChar parts[4];
  const int32_t size = unorm2_getRawDecomposition(unorm2_getNFCInstance(&status), c, parts,
                                                  std::size(parts), &status);
  CHECK(U_SUCCESS(status) != 0);
  if (size <= 0) return c;
  int32_t at = 0;
  UChar32 first = 0;
  U16_NEXT_UNSAFE(parts, at, first);
  if (at == size) return Bare(first);
  UChar32 second = 0;
  U16_NEXT_UNSAFE(parts, at, second);
  return IsDiacritic(second) ? Bare(first) : c;
}

// The characters of one or two bytes, which are those of every language that has a stemmer.
using Table = std::array<Character, 0x800>;

const Table& Common() {
  static const Table table = [] {
    Table all;
    for (UChar32 c = 0; c < std::ssize(all); ++c) {
      all[c] = {Delimits(c), u_foldCase(c, U_FOLD_CASE_DEFAULT), Bare(c)};
    }
    return all;
  }();
  return table;
}

// Negative for bytes that are not UTF-8.
[[gnu::always_inline]] inline UChar32 Decode(std::string_view text, size_t& at) {
  const auto* const bytes = reinterpret_cast<const uint8_t*>(text.data());
  UChar32 c = 0;
  U8_NEXT(bytes, at, text.size(), c);  // NOLINT(bugprone-inc-dec-in-conditions)
  return c;
}

UChar32 Folded(UChar32 c, Folding folding, const Table& common) {
  if (folding.letter_case) {
    c = folding.turkish          ? u_foldCase(c, U_FOLD_CASE_EXCLUDE_SPECIAL_I)
        : c < std::ssize(common) ? common[c].folded
                                 : u_foldCase(c, U_FOLD_CASE_DEFAULT);
  }
  if (!folding.diacritics) return c;
  return c < std::ssize(common) ? common[c].bare : Bare(c);
}

// False if some character is not ASCII, or changes by more than its case.
bool FoldPlain(std::string_view text, Folding folding, std::string& out) {
  out.resize(text.size());
  char* const to = out.data();
  const uint8_t shift = folding.letter_case ? 'a' - 'A' : 0;
  uint8_t others = 0;
  for (size_t i = 0; i < text.size(); ++i) {
    const auto c = static_cast<uint8_t>(text[i]);
    others |= c == '^' || c == '`' ? 0x80 : c;
    to[i] = static_cast<char>(c >= 'A' && c <= 'Z' ? c + shift : c);
  }
  return others < 0x80;
}

}  // namespace

std::string_view TakeWord(std::string_view& text, bool with_apostrophes) {
  const Table& common = Common();
  size_t begin = 0;
  size_t end = 0;
  size_t at = 0;
  while (at < text.size()) {
    const UChar32 c = Decode(text, at);
    const bool delimits = c < 0 || (c < std::ssize(common) ? common[c].delimits : Delimits(c));
    if (delimits && (c != '\'' || !with_apostrophes)) {
      if (end != begin) break;
      begin = at;
    }
    end = at;
  }
  const std::string_view word = text.substr(begin, end - begin);
  text.remove_prefix(at);
  return word;
}

std::string_view Fold(std::string_view text, Folding folding, std::string& out) {
  if (!folding.turkish && FoldPlain(text, folding, out)) return out;
  const Table& common = Common();
  out.clear();
  for (size_t at = 0; at < text.size();) {
    const UChar32 given = Decode(text, at);
    const UChar32 c = given < 0 ? 0xfffd : Folded(given, folding, common);
    if (c == kNothing) continue;
    uint8_t bytes[U8_MAX_LENGTH];
    size_t size = 0;
    U8_APPEND_UNSAFE(bytes, size, c);
    for (size_t i = 0; i < size; ++i) out.push_back(static_cast<char>(bytes[i]));
  }
  return out;
}

std::string_view UnicodeVersion() { return U_UNICODE_VERSION; }

}  // namespace underway::text
