#include "text/language.h"

#include <absl/strings/match.h>
#include <fmt/core.h>
#include <libstemmer.h>

#include <algorithm>
#include <array>
#include <memory>
#include <ranges>
#include <vector>

#include "base/check.h"
#include "base/coding.h"
#include "base/short_bytes.h"
#include "text/stop_words.h"

namespace underway::text {
namespace {

// Raise it with any change to this module that alters a document's terms or scores.
constexpr int kRulesVersion = 1;
// No language has longer words, and some stemmers take quadratic time.
constexpr size_t kMaxStemmedBytes = 256;

constexpr std::pair<const char*, std::string_view> kNames[] = {
    {"none", "none"},  {"english", "en"},   {"danish", "da"},     {"dutch", "nl"},
    {"finnish", "fi"}, {"french", "fr"},    {"german", "de"},     {"hungarian", "hu"},
    {"italian", "it"}, {"norwegian", "nb"}, {"portuguese", "pt"}, {"romanian", "ro"},
    {"russian", "ru"}, {"spanish", "es"},   {"swedish", "sv"},    {"turkish", "tr"}};

const std::vector<Language>& Languages() {
  static const auto* const languages = [] {
    auto* all = new std::vector<Language>;
    for (const auto& [name, code] : kNames) all->emplace_back(all->size(), name, code);
    return all;
  }();
  return *languages;
}

// Most of any text is a few thousand words, and stemming one costs as much as ten look-ups.
struct alignas(64) KnownWord {
  static constexpr size_t kMostBytes = 30;
  static constexpr size_t kPerThread = 8192;

  uint8_t kind;  // The language and the sensitivity.
  bool stop_word;
  uint8_t word_size;
  uint8_t term_size;
  char word[kMostBytes];
  char term[kMostBytes];
};

struct StemmerDeleter {
  void operator()(sb_stemmer* stemmer) const { sb_stemmer_delete(stemmer); }
};

}  // namespace

Language::Language(uint8_t number, const char* name, std::string_view code)
    : number_(number), name_(name), code_(code), english_(code == "en"), turkish_(code == "tr") {
  const std::string_view words = StopWords(code);
  for (const auto word : std::views::split(words, ' '))
    stop_words_.emplace(word.begin(), word.end());
}

const Language* Language::Find(std::string_view name) {
  const auto is = [name](std::string_view other) {
    return absl::EqualsIgnoreCase({name.data(), name.size()}, {other.data(), other.size()});
  };
  for (const Language& language : Languages()) {
    if (is(language.code_) || is(language.name_)) return &language;
  }
  return nullptr;
}

bool Language::AnyStops(std::string_view term) {
  static const auto* const terms = [] {
    auto* all = new absl::flat_hash_set<std::string>;
    for (const Language& language : Languages()) {
      for (const auto word : language.stop_words_)
        all->emplace(std::string(language.Derive(word, {}).text));
    }
    return all;
  }();
  return terms->contains(absl::string_view(term.data(), term.size()));
}

Term Language::TermOf(std::string_view word, Sensitivity sensitivity) const {
  if (word.size() > KnownWord::kMostBytes) return Derive(word, sensitivity);
  thread_local std::vector<KnownWord> known_words(KnownWord::kPerThread);
  const auto kind = static_cast<uint8_t>(4 * number_ + (sensitivity.letter_case ? 2 : 0) +
                                         (sensitivity.diacritics ? 1 : 0));
  KnownWord& known = known_words[(Checksum(word) + kind) % KnownWord::kPerThread];
  if (known.kind != kind || !SameBytes({known.word, known.word_size}, word)) {
    const Term term = Derive(word, sensitivity);
    if (term.text.size() > KnownWord::kMostBytes) return term;
    known = {kind, term.stop_word, static_cast<uint8_t>(word.size()),
             static_cast<uint8_t>(term.text.size())};
    CopyBytes(known.word, word);
    CopyBytes(known.term, term.text);
  }
  return {{known.term, known.term_size}, known.stop_word};
}

// Stop words and stemmers both need the diacritics.
Term Language::Derive(std::string_view word, Sensitivity sensitivity) const {
  thread_local std::string term;
  if (term.capacity() > 4 * kMaxStemmedBytes) std::string().swap(term);
  std::string form;
  Fold(word, {.letter_case = true, .turkish = turkish_}, form);
  const bool stop_word = stop_words_.contains(form);
  // The French stemmer takes a capital H for a mark of its own. No word has a space.
  if (sensitivity.letter_case) std::ranges::replace(form.assign(word), 'H', ' ');
  Fold(Stem(form), {.diacritics = !sensitivity.diacritics}, term);
  std::ranges::replace(term, ' ', 'H');
  return {term, stop_word};
}

std::string_view Language::Stem(std::string_view word) const {
  if (number_ == 0 || word.size() > kMaxStemmedBytes) return word;
  thread_local std::array<std::unique_ptr<sb_stemmer, StemmerDeleter>, std::size(kNames)> stemmers;
  auto& stemmer = stemmers[number_];
  if (!stemmer) stemmer.reset(sb_stemmer_new(name_, "UTF_8"));
  CHECK(stemmer != nullptr);
  const sb_symbol* const stem =
      sb_stemmer_stem(stemmer.get(), reinterpret_cast<const sb_symbol*>(word.data()),
                      static_cast<int>(word.size()));
  CHECK(stem != nullptr);
  return {reinterpret_cast<const char*>(stem),
          static_cast<size_t>(sb_stemmer_length(stemmer.get()))};
}

const std::string& Version() {
  static const auto* const version = [] {
    std::string lists;
    for (const auto& [name, code] : kNames) PutBytes(lists, StopWords(code));
    return new std::string(fmt::format("text {}, Unicode {}, Snowball {}, stop words {:x}",
                                       kRulesVersion, UnicodeVersion(), SNOWBALL_VERSION,
                                       Checksum(lists)));
  }();
  return *version;
}

}  // namespace underway::text
