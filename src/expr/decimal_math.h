// The transcendental functions of decimals.
#pragma once

#include "bson/decimal.h"

namespace underway::expr {

bson::Decimal DecimalPow(bson::Decimal base, bson::Decimal exponent);
bson::Decimal DecimalSqrt(bson::Decimal number);
bson::Decimal DecimalExp(bson::Decimal number);
bson::Decimal DecimalLn(bson::Decimal number);
bson::Decimal DecimalLog10(bson::Decimal number);

}  // namespace underway::expr
