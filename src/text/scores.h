// How well each term describes a document, by MongoDB's measure. A search adds up those of its
// terms.
#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <vector>

#include "base/operation.h"
#include "text/definition.h"

namespace underway::text {

// Finding the terms of this much text takes about as long as examining a document.
inline constexpr size_t kBytesPerTick = 256;

// Calls `visit` with each word's Term, until it returns true. Tells whether it did. `op` may be
// null.
bool AnyTerm(const Passage& passage, Sensitivity sensitivity, Operation* op, const auto& visit) {
  std::string_view rest = passage.text;
  for (size_t uncharged = rest.size();;) {
    const std::string_view word = passage.language->TakeWord(rest);
    if (op != nullptr && uncharged - rest.size() >= kBytesPerTick) {
      op->Tick(static_cast<int64_t>((std::exchange(uncharged, rest.size()) - rest.size()) /
                                    kBytesPerTick));
    }
    if (word.empty()) return false;
    if (visit(passage.language->TermOf(word, sensitivity))) return true;
  }
}

struct ScoredTerm {
  std::string term;
  double score = 0;
};

// Each term once, in no order, and without stop words. It gives up once it has more than `most`.
std::vector<ScoredTerm> ScoreTerms(std::span<const Passage> passages, size_t most, Operation* op);

}  // namespace underway::text
