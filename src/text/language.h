// A language turns words into terms, which are what an index holds and a search compares. A term
// is a word's stem, in lower case and without diacritics unless a search asks for those.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "text/unicode.h"

namespace underway::text {

struct Sensitivity {
  bool letter_case = false;
  bool diacritics = false;

  bool any() const { return letter_case || diacritics; }
};

struct Term {
  std::string_view text;  // Valid until the thread's next call of TermOf.
  bool stop_word;         // It is too common to be indexed or searched for.
};

// Immutable and thread-safe.
class Language {
 public:
  // By its English name or its two letters, in any case. Null if it is unknown.
  static const Language* Find(std::string_view name);
  // Whether some language has a stop word with this term.
  static bool AnyStops(std::string_view term);

  Language(uint8_t number, const char* name, std::string_view code);

  std::string_view TakeWord(std::string_view& text) const { return text::TakeWord(text, english_); }
  Term TermOf(std::string_view word, Sensitivity sensitivity = {}) const;
  // How phrases are compared.
  Folding FoldingFor(Sensitivity sensitivity) const {
    return {!sensitivity.letter_case || turkish_, !sensitivity.diacritics, turkish_};
  }

 private:
  Term Derive(std::string_view word, Sensitivity sensitivity) const;
  std::string_view Stem(std::string_view word) const;

  uint8_t number_;
  const char* name_;
  std::string_view code_;
  bool english_;
  bool turkish_;
  absl::flat_hash_set<std::string_view, std::hash<std::string_view>> stop_words_;
};

// Differs between any two binaries that may give a document different terms or scores.
const std::string& Version();

}  // namespace underway::text
