// Which of several equal values stands for them all, such as 10, 10.0 and the decimal 10.00, so
// that the order in which a plan meets them does not decide: the narrowest type, then by bytes.
#pragma once

#include "bson/value.h"

namespace underway::bson {

// `a` and `b` must compare equal.
bool IsPreferred(Value a, Value b);

// True only if no equal value is preferred to it.
bool IsMostPreferred(Value value);

}  // namespace underway::bson
