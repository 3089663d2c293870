#include "expr/decimal_math.h"

// clang-format off
#include <bid_conf.h>
#include <bid_functions.h>
// clang-format on

namespace underway::expr {
namespace {

using bson::Decimal;

template <class Function, class... Operands>
Decimal Compute(Function function, Operands... operands) {
  _IDEC_flags flags = 0;
  const BID_UINT128 result =
      function(BID_UINT128{{operands.low(), operands.high()}}..., BID_ROUNDING_TO_NEAREST, &flags);
  return Decimal::FromBits(result.w[0], result.w[1]);
}

}  // namespace

Decimal DecimalPow(Decimal base, Decimal exponent) {
  return Compute(bid128_pow, base, exponent) + Decimal::FromParts(false, 0, Decimal::kMinExponent);
}
Decimal DecimalSqrt(Decimal number) { return Compute(bid128_sqrt, number); }
Decimal DecimalExp(Decimal number) { return Compute(bid128_exp, number); }
Decimal DecimalLn(Decimal number) { return Compute(bid128_log, number); }
Decimal DecimalLog10(Decimal number) { return Compute(bid128_log10, number); }

}  // namespace underway::expr
