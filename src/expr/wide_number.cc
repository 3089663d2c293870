#include "expr/wide_number.h"

namespace underway::expr {

WideNumber::Digits WideNumber::Read(int64_t base) const {
  Digits result;
  if (columns_.empty()) return result;
  result.first_place = columns_.front().place;
  if (!Carry(base, result)) {
    result.negative = true;
    Carry(base, result);
  }
  while (!result.digits.empty() && result.digits.back() == 0) result.digits.pop_back();
  return result;
}

// Returns false if the number does not have the sign that `out` assumes.
bool WideNumber::Carry(int64_t base, Digits& out) const {
  out.digits.clear();
  __int128 carry = 0;
  auto column = columns_.begin();
  for (int place = out.first_place; column != columns_.end() || carry > 0; ++place) {
    if (column != columns_.end() && column->place == place) {
      carry += out.negative ? -column->amount : column->amount;
      ++column;
    }
    const __int128 digit = (carry % base + base) % base;
    out.digits.push_back(static_cast<uint32_t>(digit));
    carry = (carry - digit) / base;
  }
  return carry == 0;
}

}  // namespace underway::expr
