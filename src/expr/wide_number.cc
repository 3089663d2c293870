#include "expr/wide_number.h"

#include <algorithm>

namespace underway::expr {

void WideNumber::Digits::Divide(int64_t base, int64_t divisor, int more) {
  if (divisor == 1) return;
  std::vector<uint32_t> quotient;  // The highest first.
  __int128 rest = 0;
  const auto bring_down = [&](uint32_t digit) {
    rest = rest * base + digit;
    if (rest >= divisor || !quotient.empty()) quotient.push_back(rest / divisor);
    rest %= divisor;
  };
  std::for_each(digits.rbegin(), digits.rend(), bring_down);
  for (; rest != 0 && more > 0; --more, --first_place) bring_down(0);
  if (rest != 0) quotient.back() |= 1;
  digits.assign(quotient.rbegin(), quotient.rend());
}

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
