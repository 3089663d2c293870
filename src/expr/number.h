// A BSON number of any type, with MongoDB's arithmetic.
//
// A result has the wider of its operands' types: int32, int64, double, decimal. An int32 that
// overflows becomes an int64, and an int64 a double.
#pragma once

#include <cstdint>
#include <optional>

#include "bson/decimal.h"
#include "bson/value.h"

namespace underway::expr {

class Number {
 public:
  Number(int32_t value) : Number(bson::Type::kInt32, value) {}
  Number(int64_t value) : Number(bson::Type::kInt64, value) {}
  Number(double value) : Number(bson::Type::kDouble, value) {}
  Number(bson::Decimal value) : Number(bson::Type::kDecimal, value) {}
  explicit Number(bson::Value number) : type_(number.type()) {
    CHECK(number.IsNumber());
    number.bytes().copy(bytes_, sizeof bytes_);
  }

  // The first of int32 (unless `wide`), int64 and double that can hold `value`.
  static Number Integer(__int128 value, bool wide = false);

  bson::Type type() const { return type_; }
  bool is(bson::Type type) const { return type_ == type; }
  bool IsInteger() const { return is(bson::Type::kInt32) || is(bson::Type::kInt64); }
  bool IsZero() const;

  // Points into this object.
  bson::Value value() const { return {type_, {bytes_, bson::ValueSize(type_, bytes_)}}; }

  int64_t AsInteger() const {
    return is(bson::Type::kInt32) ? Load<int32_t>(bytes_) : Load<int64_t>(bytes_);
  }
  double ToDouble() const;
  bson::Decimal ToDecimal() const { return bson::Decimal::FromValue(value()); }
  // Nothing for NaN or a result out of range.
  std::optional<int64_t> Truncate() const;

 private:
  template <class T>
  Number(bson::Type type, T value) : type_(type) {
    StoreAt(bytes_, value);
  }

  char bytes_[16] = {};
  bson::Type type_;
};

bson::Type WiderType(const Number& a, const Number& b);

Number operator+(const Number& a, const Number& b);
Number operator-(const Number& a, const Number& b);
Number operator*(const Number& a, const Number& b);
// A double or a decimal.
Number operator/(const Number& a, const Number& b);

}  // namespace underway::expr
