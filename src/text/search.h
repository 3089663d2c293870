// The operand of $text, under one index's definition.
//
// A document matches if it has any of the terms, all of the phrases, and nothing that is negated.
// A phrase may begin or end inside a word. Immutable and thread-safe.
#pragma once

#include <string>
#include <vector>

#include "base/memory_account.h"
#include "bson/value.h"
#include "text/definition.h"

namespace underway::text {

inline constexpr size_t kMaxSearchBytes = 64 << 10;
// Of different terms and phrases together, negated or not.
inline constexpr size_t kMaxSearchParts = 1000;

class Search {
 public:
  // Throws if the operand is malformed or past a limit.
  Search(bson::View operand, Definition definition);

  bool Matches(bson::View document) const;
  // The sum over index_terms(), in their order.
  double Score(bson::View document) const;

  // Sorted. An index has every match under one of these.
  const std::vector<std::string>& index_terms() const { return index_terms_; }
  // And none under one of these.
  const std::vector<std::string>& excluding_terms() const { return excluding_terms_; }
  // Whether every document that passes those two tests matches.
  bool IndexDecides() const;
  // The same as Matches, for a document that has passed them.
  bool Confirms(bson::View document) const;

  // For an explanation.
  bson::Document Describe() const;

 private:
  // Each list is sorted, and has no repeats.
  struct Parts {
    std::vector<std::string> terms;
    std::vector<std::string> phrases;
  };

  void Parse(std::string_view text, const Language& language);
  void AddTerms(std::string_view text, const Language& language, bool negated);
  bool HasAny(const Passages& passages, const std::vector<std::string>& terms) const;
  bool FitsPhrases(const Passages& passages) const;

  Definition definition_;
  Sensitivity sensitivity_;
  Parts wanted_;
  Parts negated_;
  std::vector<std::string> index_terms_;
  std::vector<std::string> excluding_terms_;
  // The wanted phrases and then the negated ones, folded: for other languages, and for Turkish.
  std::vector<std::string> folded_phrases_[2];
  MemoryCharge memory_;
};

}  // namespace underway::text
