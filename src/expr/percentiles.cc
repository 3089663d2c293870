#include "expr/percentiles.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/error.h"
#include "expr/number.h"

namespace underway::expr {
namespace {

constexpr uint64_t kSign = uint64_t{1} << 63;
constexpr size_t kMaxFractions = 10'000;

uint64_t ToOrdered(double value) {
  const auto bits = std::bit_cast<uint64_t>(value);
  return (bits & kSign) != 0 ? ~bits : bits | kSign;
}

double FromOrdered(uint64_t bits) {
  return std::bit_cast<double>((bits & kSign) != 0 ? bits ^ kSign : ~bits);
}

}  // namespace

std::vector<double> ParseFractions(bson::Value fractions) {
  const bson::View list = fractions.is(bson::Type::kArray) ? fractions.AsView() : bson::View();
  if (list.empty() || list.Count() > kMaxFractions) {
    Fail(Code{7750301}, "'p' of $percentile must be an array of 1 to {} numbers", kMaxFractions);
  }
  std::vector<double> parsed;
  for (const auto& [index, value] : list) {
    const double fraction = parsed.emplace_back(PercentileInput(value).value_or(-1));
    if (fraction < 0 || fraction > 1) {
      Fail(Code{value.IsNumber() ? 7750303 : 7750302},
           "'p' of $percentile must hold numbers from 0 to 1");
    }
  }
  return parsed;
}

void CheckPercentileMethod(bson::Value method) {
  if (!method.is(bson::Type::kString) || method.AsString() != "approximate") {
    Fail(Code::kBadValue, "a percentile or a median needs method: 'approximate'");
  }
}

std::optional<double> PercentileInput(bson::Value value) {
  if (!value.IsNumber()) return std::nullopt;
  const double number = Number(value).ToDouble();
  return std::isnan(number) ? std::nullopt : std::optional(number);
}

int64_t PercentileIndex(double fraction, int64_t count) {
  const auto rank = static_cast<int64_t>(std::ceil(fraction * static_cast<double>(count)));
  return std::clamp<int64_t>(rank, 1, count) - 1;
}

void Percentiles::Add(double value) {
  buckets_.push_back({ToOrdered(value), 1});
  greatest_ = std::max(greatest_, buckets_.back().least);
  ++count_;
  if (buckets_.size() >= 2 * kMaxBuckets) Compact();
}

void Percentiles::Merge(const Percentiles& other) {
  buckets_.insert(buckets_.end(), other.buckets_.begin(), other.buckets_.end());
  dropped_bits_ = std::max(dropped_bits_, other.dropped_bits_);
  greatest_ = std::max(greatest_, other.greatest_);
  count_ += other.count_;
  Compact();
}

std::optional<double> Percentiles::At(double fraction) {
  if (count_ == 0) return std::nullopt;
  int64_t index = PercentileIndex(fraction, count_);
  if (index == count_ - 1) return FromOrdered(greatest_);
  if (sorted_ != buckets_.size()) Compact();
  auto bucket = buckets_.begin();
  for (; index >= bucket->count; ++bucket) index -= bucket->count;
  return FromOrdered(bucket->least);
}

void Percentiles::Compact() {
  const auto unsorted = buckets_.begin() + static_cast<ptrdiff_t>(sorted_);
  std::ranges::sort(unsorted, buckets_.end(), {}, &Bucket::least);
  std::ranges::inplace_merge(buckets_, unsorted, {}, &Bucket::least);
  for (;; ++dropped_bits_) {
    sorted_ = 0;
    for (const Bucket& bucket : buckets_) {
      if (sorted_ != 0 && (buckets_[sorted_ - 1].least ^ bucket.least) >> dropped_bits_ == 0) {
        buckets_[sorted_ - 1].count += bucket.count;
      } else {
        buckets_[sorted_++] = bucket;
      }
    }
    buckets_.resize(sorted_);
    if (sorted_ <= kMaxBuckets) return;
  }
}

}  // namespace underway::expr
