#include "text/search.h"

#include <algorithm>
#include <cstring>

#include "base/error.h"
#include "bson/builder.h"
#include "bson/fields.h"
#include "text/scores.h"

namespace underway::text {
namespace {

using bson::Field;

// What a search of one-letter words takes for each of its bytes, while it is parsed.
constexpr size_t kParsedGrowth = 64;

bool FlagOf(bson::View operand, std::string_view name) {
  const bson::Value flag = operand[name];
  if (flag.missing()) return false;
  if (!flag.is(bson::Type::kBool)) Fail(Code::kTypeMismatch, "{} must be true or false", name);
  return flag.AsBool();
}

const Language& LanguageOf(bson::View operand, const Definition& definition) {
  const bson::Element field = Field(operand, "$language");
  const std::string_view name = field.value.missing() ? "" : ToString(field);
  const Language* language = name.empty() ? &definition.default_language() : Language::Find(name);
  if (language == nullptr) Fail(Code::kBadValue, "$text does not know the language '{}'", name);
  return *language;
}

void SortDistinct(std::vector<std::string>& list) {
  std::ranges::sort(list);
  list.erase(std::ranges::unique(list).begin(), list.end());
}

bool Contains(std::string_view text, std::string_view part) {
  return !text.empty() && memmem(text.data(), text.size(), part.data(), part.size()) != nullptr;
}

}  // namespace

Search::Search(bson::View operand, Definition definition)
    : definition_(std::move(definition)),
      sensitivity_{FlagOf(operand, "$caseSensitive"), FlagOf(operand, "$diacriticSensitive")} {
  if (operand["$search"].missing()) Fail(Code{4}, "$text needs $search");
  for (const auto& [name, value] : operand) {
    if (name != "$search" && name != "$language" && name != "$caseSensitive" &&
        name != "$diacriticSensitive") {
      Fail(Code::kBadValue, "$text has no option '{}'", name);
    }
  }
  const std::string_view text = ToString(Field(operand, "$search"));
  if (text.size() > kMaxSearchBytes) {
    Fail(Code::kBadValue, "$search may take {} KiB", kMaxSearchBytes >> 10);
  }
  memory_.Set(text.size() * kParsedGrowth);
  Parse(text, LanguageOf(operand, definition_));

  size_t parts = 0;
  for (auto* list : {&wanted_.terms, &wanted_.phrases, &negated_.terms, &negated_.phrases}) {
    SortDistinct(*list);
    parts += list->size();
  }
  if (parts > kMaxSearchParts) {
    Fail(Code::kBadValue, "$search may have {} different words and phrases", kMaxSearchParts);
  }
  SortDistinct(index_terms_);
  // A negated term also excludes a stop word with that stem, which no index holds.
  for (const std::string& term : negated_.terms) {
    if (!sensitivity_.any() && !Language::AnyStops(term)) excluding_terms_.push_back(term);
  }
  for (const auto* phrases : {&wanted_.phrases, &negated_.phrases}) {
    for (const std::string& phrase : *phrases) {
      for (const char* language : {"none", "turkish"}) {
        const Folding folding = Language::Find(language)->FoldingFor(sensitivity_);
        Fold(phrase, folding, folded_phrases_[folding.turkish ? 1 : 0].emplace_back());
      }
    }
  }
}

// A minus after a space negates all up to the next space outside quotes. The words of a phrase are
// terms too, unless it is negated. A quote that is never closed makes no phrase.
void Search::Parse(std::string_view text, const Language& language) {
  constexpr std::string_view kSpaces = " \f\v\t\r\n";
  constexpr std::string_view kEnds = " \f\v\t\r\n-\"";
  constexpr size_t kNone = std::string_view::npos;
  bool negated = false;
  size_t phrase = kNone;  // Where the open one begins.
  for (size_t at = 0, end = 0; (at = text.find_first_not_of(kSpaces, end)) != kNone;) {
    const bool after_space = at == 0 || at != end;
    if (after_space && phrase == kNone) negated = text[at] == '-';
    end = at + 1;
    if (text[at] == '"') {
      if (phrase != kNone) {
        (negated ? negated_ : wanted_).phrases.emplace_back(text.substr(phrase, at - phrase));
      }
      phrase = phrase == kNone ? end : kNone;
    } else if (text[at] != '-') {
      end = std::min(text.find_first_of(kEnds, at), text.size());
      if (!negated || phrase == kNone) AddTerms(text.substr(at, end - at), language, negated);
    }
  }
}

void Search::AddTerms(std::string_view text, const Language& language, bool negated) {
  const auto add = [&](Sensitivity sensitivity, std::vector<std::string>& terms) {
    AnyTerm({text, &language}, sensitivity, Operation::Current(), [&](Term term) {
      if (!term.stop_word) terms.emplace_back(term.text);
      return false;
    });
  };
  add(sensitivity_, negated ? negated_.terms : wanted_.terms);
  if (!negated) add({}, index_terms_);
}

bool Search::Matches(bson::View document) const {
  const Passages passages = definition_.PassagesOf(document);
  return FitsPhrases(passages) && HasAny(passages, wanted_.terms) &&
         !HasAny(passages, negated_.terms) && Score(document) > 0;
}

double Search::Score(bson::View document) const {
  std::vector<ScoredTerm> terms =
      ScoreTerms(definition_.PassagesOf(document).all, SIZE_MAX, Operation::Current());
  std::erase_if(terms, [this](const ScoredTerm& each) {
    return !std::ranges::binary_search(index_terms_, each.term);
  });
  std::ranges::sort(terms, {}, &ScoredTerm::term);
  double sum = 0;
  for (const ScoredTerm& each : terms) sum += each.score;
  return sum;
}

bool Search::IndexDecides() const {
  return !sensitivity_.any() && folded_phrases_[0].empty() &&
         excluding_terms_.size() == negated_.terms.size();
}

bool Search::Confirms(bson::View document) const {
  if (IndexDecides()) return true;
  const Passages passages = definition_.PassagesOf(document);
  return FitsPhrases(passages) && (!sensitivity_.any() || HasAny(passages, wanted_.terms)) &&
         (excluding_terms_.size() == negated_.terms.size() || !HasAny(passages, negated_.terms));
}

bool Search::HasAny(const Passages& passages, const std::vector<std::string>& terms) const {
  return !terms.empty() && std::ranges::any_of(passages.all, [&](const Passage& passage) {
    return AnyTerm(passage, sensitivity_, Operation::Current(), [&](Term term) {
      return std::binary_search(terms.begin(), terms.end(), term.text);
    });
  });
}

bool Search::FitsPhrases(const Passages& passages) const {
  constexpr size_t kSearchedBytesPerTick = 4096;
  constexpr size_t kCallBytes = 32;
  const size_t count = folded_phrases_[0].size();
  if (count == 0) return true;
  absl::InlinedVector<bool, 16> found(count);
  std::string folded;
  Operation* const op = Operation::Current();
  size_t uncharged = 0;
  for (const Passage& passage : passages.all) {
    const Folding folding = passage.language->FoldingFor(sensitivity_);
    Fold(passage.text, folding, folded);
    for (size_t i = 0; i < count; ++i) {
      uncharged += kCallBytes + passage.text.size();
      if (op != nullptr) op->Tick(static_cast<int64_t>(uncharged / kSearchedBytesPerTick));
      uncharged %= kSearchedBytesPerTick;
      found[i] = found[i] || Contains(folded, folded_phrases_[folding.turkish ? 1 : 0][i]);
    }
  }
  for (size_t i = 0; i < count; ++i) {
    if (found[i] != (i < wanted_.phrases.size())) return false;
  }
  return true;
}

bson::Document Search::Describe() const {
  bson::Builder out;
  const auto add = [&](std::string_view name, const std::vector<std::string>& list) {
    out.OpenArray(name);
    for (const std::string& each : list) out.Push(std::string_view(each));
    out.Close();
  };
  add("terms", wanted_.terms);
  add("negatedTerms", negated_.terms);
  add("phrases", wanted_.phrases);
  add("negatedPhrases", negated_.phrases);
  return out.Finish();
}

}  // namespace underway::text
