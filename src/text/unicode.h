// Where words end, and which letters count as the same. Bytes that are not UTF-8 end a word.
#pragma once

#include <string>
#include <string_view>

namespace underway::text {

// Removes the first word from `text`, with all before it. Empty if there is none.
std::string_view TakeWord(std::string_view& text, bool with_apostrophes);

struct Folding {
  bool letter_case = false;
  bool diacritics = false;
  bool turkish = false;  // I is the capital of the dotless i.
};

// Replaces the contents of `out`, which must not hold `text`.
std::string_view Fold(std::string_view text, Folding folding, std::string& out);

std::string_view UnicodeVersion();

}  // namespace underway::text
