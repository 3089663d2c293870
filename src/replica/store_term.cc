#include "replica/store_term.h"

#include <utility>

#include "base/error.h"
#include "base/logging.h"
#include "replica/number_file.h"

namespace underway::replica {

StoreTerm::StoreTerm(const Directory& directory, Position applied)
    : path_(directory.store / "TERM") {
  const std::vector<uint64_t> numbers = ReadNumbers(path_);
  if (numbers.size() < 3 || numbers[0] > applied.number()) return;
  noted_ = at_start_ = {numbers[1], Term(numbers[2])};
  first_ = Position(numbers[0]);
  last_ = numbers.size() > 3 ? Position(numbers[3]) : first_;
  may_trail_ = applied > last_;
}

void StoreTerm::Note(const raft::LogIndex& log, Position position) try {
  const Term term = log.TermAt(position).value_or(Term());
  if (term == 0) return;
  const std::pair now(log.ConfigAt(position).set_id, term);
  if (std::exchange(noted_, now) != now || position < first_) {
    first_ = position;
  } else if (position == last_) {
    return;
  }
  last_ = position;
  if (!WriteNumbers(path_, {first_.number(), now.first, term.number(), last_.number()})) {
    noted_ = {};
  }
} catch (const Error& error) {
  LogWarning("cannot note the store's term: {}", error.what());
}

}  // namespace underway::replica
