#include "text/scores.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <cmath>

namespace underway::text {
namespace {

constexpr size_t kUsualWordBytes = 6;
constexpr size_t kMostReserved = 1024;
constexpr size_t kPassagesPerTick = 16;

// Each repeat adds half as much as the one before. A term gains by its share of the passage's
// words, and by being the whole passage.
double ScoreIn(const Passage& passage, const std::string& term, int count, int words) {
  const double frequency = count == 1 ? 1 : 2 - std::ldexp(2, -count);
  const double share = 0.5 * count / words + 0.5;
  const bool whole = term.size() == passage.text.size() &&
                     absl::EqualsIgnoreCase(term, {passage.text.data(), passage.text.size()});
  return passage.weight * frequency * share * (whole ? 1.1 : 1);
}

}  // namespace

std::vector<ScoredTerm> ScoreTerms(std::span<const Passage> passages, size_t most, Operation* op) {
  size_t expected = 0;
  for (const Passage& passage : passages) expected += 1 + passage.text.size() / kUsualWordBytes;
  expected = std::min(expected, kMostReserved);
  if (op != nullptr) op->Tick(static_cast<int64_t>(passages.size() / kPassagesPerTick));

  std::vector<ScoredTerm> terms;
  absl::flat_hash_map<std::string, uint32_t> places;  // In `terms`.
  terms.reserve(expected);
  places.reserve(expected);
  absl::InlinedVector<int, 128> counts;    // Of each term, in the current passage.
  absl::InlinedVector<uint32_t, 128> met;  // The places where that is not 0.
  for (const Passage& passage : passages) {
    int words = 0;
    const bool too_many = AnyTerm(passage, {}, op, [&](Term term) {
      if (term.stop_word) return false;
      ++words;
      const auto [place, added] =
          places.try_emplace(absl::string_view(term.text.data(), term.text.size()), terms.size());
      if (added) {
        terms.push_back({place->first});
        counts.push_back(0);
      }
      if (counts[place->second]++ == 0) met.push_back(place->second);
      return terms.size() > most;
    });
    if (too_many) break;
    for (const uint32_t place : met) {
      terms[place].score +=
          ScoreIn(passage, terms[place].term, std::exchange(counts[place], 0), words);
    }
    met.clear();
  }
  return terms;
}

}  // namespace underway::text
