#include "aggregate/granularity.h"

#include <fmt/format.h>

#include <cmath>
#include <cstdlib>
#include <span>

#include "base/error.h"

namespace underway::aggregate {
namespace {

// ISO 3 and IEC 60063. Each coarser series takes every second number of the one before.
constexpr int kR80[] = {100, 103, 106, 109, 112, 115, 118, 122, 125, 128, 132, 136, 140, 145,
                        150, 155, 160, 165, 170, 175, 180, 185, 190, 195, 200, 206, 212, 218,
                        224, 230, 236, 243, 250, 258, 265, 272, 280, 290, 300, 307, 315, 325,
                        335, 345, 355, 365, 375, 387, 400, 412, 425, 437, 450, 462, 475, 487,
                        500, 515, 530, 545, 560, 575, 600, 615, 630, 650, 670, 690, 710, 730,
                        750, 775, 800, 825, 850, 875, 900, 925, 950, 975};
constexpr int kE24[] = {100, 110, 120, 130, 150, 160, 180, 200, 220, 240, 270, 300,
                        330, 360, 390, 430, 470, 510, 560, 620, 680, 750, 820, 910};

std::vector<int> E192() {
  std::vector<int> decade(192);
  for (int i = 0; i < 192; ++i)
    decade[i] = static_cast<int>(std::lround(100 * std::pow(10, i / 192.0)));
  decade[185] = 920;  // The standard's one departure from the formula.
  return decade;
}

}  // namespace

Granularity::Granularity(std::string_view name) {
  const auto take_if_named = [&](char letter, std::span<const int> finest, size_t least) {
    for (size_t stride = 1; finest.size() / stride >= least; stride *= 2) {
      if (name != fmt::format("{}{}", letter, finest.size() / stride)) continue;
      for (size_t i = 0; i < finest.size(); i += stride) decade_.push_back(finest[i]);
    }
  };
  take_if_named('R', kR80, 5);
  take_if_named('E', kE24, 6);
  take_if_named('E', E192(), 48);
  // As in MongoDB, R40 lacks 335, and R80 has only what it adds to R40, with 575 in place of 580.
  if (name == "R40") std::erase(decade_, 335);
  if (name == "R80") {
    for (size_t i = 0; i < decade_.size() / 2; ++i) decade_[i] = decade_[2 * i + 1];
    decade_.resize(decade_.size() / 2);
  }
  if (name == "1-2-5") decade_ = {100, 200, 500};
  if (decade_.empty() && name != "POWERSOF2")
    Fail(Code{40257}, "there is no granularity '{}'", name);
}

void Granularity::Check(bson::Value value) {
  const double number = value.IsNumber() ? expr::Number(value).ToDouble() : -1;
  if (!std::isfinite(number) || number < 0) {
    Fail(Code{value.IsNumber() ? 40260 : 40258},
         "a granularity needs finite numbers that are not negative");
  }
}

double Granularity::At(int place) const {
  if (decade_.empty()) return std::ldexp(1, place);
  const auto size = static_cast<int>(decade_.size());
  const int index = (place % size + size) % size;
  return std::strtod(fmt::format("{}e{}", decade_[index], (place - index) / size - 2).c_str(),
                     nullptr);
}

expr::Number Granularity::Nearest(bson::Value value, int side) const {
  const double number = expr::Number(value).ToDouble();
  if (number == 0) return expr::Number(value);
  const double estimate = decade_.empty()
                              ? std::log2(number)
                              : std::log10(number) * static_cast<double>(decade_.size());
  int place = static_cast<int>(estimate) - 3 * side;
  while (side > 0 ? At(place) <= number : At(place) >= number) place += side;
  const double nearest = At(place);
  if (value.is(bson::Type::kDecimal) && std::isfinite(nearest)) {
    return *bson::Decimal::FromString(fmt::to_string(nearest));
  }
  const bool whole = decade_.empty() && !value.is(bson::Type::kDouble) && place >= 0;
  return whole ? expr::Number::Integer(static_cast<__int128>(nearest)) : nearest;
}

}  // namespace underway::aggregate
