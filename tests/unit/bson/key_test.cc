#include "bson/key.h"

#include <gtest/gtest.h>

#include <cfloat>
#include <cmath>
#include <vector>

#include "base/error.h"
#include "bson/decimal.h"
#include "bson/key_writer.h"
#include "support/random_bson.h"

namespace underway::bson {
namespace {

using test::JsonValue;

constexpr int kPairs = 200'000;

OwnedValue Dec(std::string_view text) { return Decimal::FromString(text).value().ToValue(); }
OwnedValue Dbl(double value) { return OwnedValue::Double(value); }
OwnedValue Int(int64_t value) { return OwnedValue::Int64(value); }

int Sign(int order) { return int{order > 0} - int{order < 0}; }

std::string Descending(Value value) {
  std::string key;
  AppendKey(key, value, true);
  return key;
}

void CheckPair(Value a, Value b) {
  const int order = Compare(a, b);
  const std::string left = Key(a);
  const std::string right = Key(b);
  ASSERT_EQ(Compare(b, a), -order) << Hex(left) << " " << Hex(right);
  ASSERT_EQ(Sign(left.compare(right)), order) << Hex(left) << " " << Hex(right);
  ASSERT_EQ(Sign(Descending(a).compare(Descending(b))), -order);
  ASSERT_EQ(left.starts_with(right), order == 0);
  ASSERT_EQ(KeySize(left + right), left.size());
  ASSERT_EQ(KeySize(Descending(a) + right, true), left.size());
  ASSERT_EQ(Compare(DecodeKey(left), a), 0) << Hex(left);
  const Rank rank = RankOf(a.type());
  ASSERT_TRUE(RankBegin(rank) <= left && left < RankEnd(rank));
}

// Each rung's values are equal, and below those of the next.
void CheckLadder(const std::vector<std::vector<OwnedValue>>& ladder) {
  for (size_t i = 0; i < ladder.size(); ++i) {
    for (size_t j = i; j < ladder.size(); ++j) {
      for (const OwnedValue& a : ladder[i]) {
        for (const OwnedValue& b : ladder[j]) {
          ASSERT_EQ(Compare(a, b), i == j ? 0 : -1) << "rungs " << i << " and " << j;
          CheckPair(a, b);
        }
      }
    }
  }
}

TEST(KeyTest, NumbersOrderByExactValue) {
  CheckLadder({
      {Dbl(NAN), Dbl(-NAN), Dec("NaN")},
      {Dbl(-INFINITY), Dec("-Infinity")},
      {Dec("-1E+400")},
      {Dbl(-DBL_MAX)},
      {Dec("-9223372036854775808.5")},
      {Int(INT64_MIN), Dbl(-0x1p63), Dec("-9223372036854775808")},
      {Dec("-9223372036854775807.5")},
      {Int(INT64_MIN + 1)},
      {Dbl(-1.5), Dec("-1.50")},
      {Int(-1), OwnedValue::Int32(-1), Dbl(-1), Dec("-1.000")},
      {Dbl(-0.1)},
      {Dec("-0.1")},
      {Dec("-1E-6176")},
      {Int(0), Dbl(0.0), Dbl(-0.0), Dec("-0.00"), Dec("0E+6000")},
      {Dec("1E-6176")},
      {Dec("4.9E-324")},
      {Dbl(DBL_TRUE_MIN)},
      {Dec("5E-324")},
      {Dec("0.1"), Dec("0.1000")},
      {Dec("0.1000000000000000055511151231257827")},
      {Dbl(0.1)},
      {Dec("0.1000000000000000055511151231257828")},
      {Dec("0.9999999999999999999999999999999999")},
      {Int(1), Dbl(1), Dec("1.0")},
      {Dec("1.000000000000000000000000000000001")},
      {Int(127)},
      {Dbl(127.5)},
      {Int(128)},
      {Int(1LL << 53), Dbl(0x1p53)},
      {Dec("9007199254740992.5")},
      {Int((1LL << 53) + 1), Dec("9007199254740993")},
      {Dec("9007199254740993.5")},
      {Dbl(0x1p53 + 2)},
      {Int(INT64_MAX)},
      {Dbl(0x1p63), Dec("9223372036854775808")},
      {Dbl(1e22), Dec("1E+22")},
      {Dbl(DBL_MAX)},
      {Dec("1.8E+308")},
      {Dec("9.999999999999999999999999999999999E+6144")},
      {Dbl(INFINITY), Dec("Infinity")},
  });
}

TEST(KeyTest, TypesOrderAsInMongoDb) {
  std::vector<std::vector<OwnedValue>> ladder;
  for (const char* json : {R"({"$minKey": 1})",
                           R"({"$undefined": true})",
                           "null",
                           "7",
                           R"("")",
                           R"("a")",
                           R"("a\u0001")",
                           R"("b")",
                           R"("é")",
                           "{}",
                           R"({"b": 1})",
                           R"({"a": "x"})",
                           R"({"a": "x", "b": 1})",
                           "[]",
                           "[1]",
                           "[1, 0]",
                           "[2]",
                           R"({"$binary": {"base64": "/w==", "subType": "00"}})",
                           R"({"$binary": {"base64": "AA==", "subType": "05"}})",
                           R"({"$binary": {"base64": "AAA=", "subType": "00"}})",
                           R"({"$oid": "650000000000000000000001"})",
                           "false",
                           "true",
                           R"({"$date": {"$numberLong": "-1"}})",
                           R"({"$date": {"$numberLong": "0"}})",
                           R"({"$date": {"$numberLong": "9000000000000000"}})",
                           R"({"$timestamp": {"t": 1, "i": 9}})",
                           R"({"$timestamp": {"t": 4000000000, "i": 1}})",
                           R"({"$regularExpression": {"pattern": "a", "options": "i"}})",
                           R"({"$regularExpression": {"pattern": "ab", "options": ""}})",
                           R"({"$code": "f"})",
                           R"({"$code": "a", "$scope": {}})",
                           R"({"$maxKey": 1})"}) {
    ladder.push_back({JsonValue(json)});
  }
  CheckLadder(ladder);
}

TEST(KeyTest, KeysOfRandomValuesOrderAsTheValues) {
  test::RandomBson random(1);
  for (int i = 0; i < kPairs; ++i) {
    const OwnedValue a = random.Any();
    ASSERT_NO_FATAL_FAILURE(CheckPair(a, random.Any())) << i;
  }
}

TEST(KeyTest, KeysOfNearlyEqualNumbersOrderAsTheNumbers) {
  test::RandomBson random(2);
  int equal = 0;
  for (int i = 0; i < kPairs; ++i) {
    const OwnedValue a = random.Number();
    const OwnedValue b = random.OneIn(4) ? random.Number() : random.Near(a);
    ASSERT_NO_FATAL_FAILURE(CheckPair(a, b)) << i;
    equal += int{a.type() != b.type() && Compare(a, b) == 0};
  }
  EXPECT_GT(equal, kPairs / 10);
}

// These bytes are on disk. A change here needs a new storage format.
TEST(KeyTest, ShortDecimalsHaveTheKeysOfEqualLongOnes) {
  test::RandomBson random(1);
  for (int i = 0; i < kPairs; ++i) {
    const uint64_t digits = random.Bits() >> (10 + random.Below(54));
    const int exponent = -static_cast<int>(random.Below(11));
    const Decimal value = Decimal::FromParts(random.OneIn(2), digits, exponent);
    ASSERT_EQ(Key(value.ToValue()), Key(value.Quantize(exponent - 16).ToValue()))
        << value.ToString();
  }
}

TEST(KeyTest, WriteKeyMakesWhatAppendKeyDoes) {
  test::RandomBson random(2);
  for (int i = 0; i < kPairs; ++i) {
    const OwnedValue value = random.Any(1);
    const bool descending = random.OneIn(2);
    std::vector<char> room(MostKeyBytes(value));
    const std::string_view written(room.data(), WriteKey(room.data(), value, descending));
    ASSERT_EQ(written, descending ? Descending(value) : Key(value));
  }
}

TEST(KeyTest, AByteIsEscapedWhereverItIs) {
  for (size_t size = 1; size < 40; ++size) {
    for (size_t at = 0; at < size; ++at) {
      std::string text(size, 'a');
      text[at] = static_cast<char>(at % 2);
      ASSERT_EQ(Key(OwnedValue::String(text)).size(), size + 3) << at;
    }
  }
}

TEST(KeyTest, TheEncodingIsFrozen) {
  const std::vector<std::pair<const char*, const char*>> golden = {
      {R"({"$minKey": 1})", "08"},
      {R"({"$undefined": true})", "0c"},
      {"null", "10"},
      {R"({"$numberDouble": "NaN"})", "14"},
      {"-5", "1df5"},
      {"0", "1f"},
      {"0.5", "203fe000000000000000"},
      {"5", "210a"},
      {"9000", "224650"},
      {"1.5", "21033ff800000000000000"},
      {R"({"$numberDecimal": "19.99"})", "21274033fd70a3d70a3d192127c6"},
      {"1e19", "2943e158e460913d0000"},
      {R"("a\u0001")", "3061010200"},
      {R"({"a": 1})", "34146100210200"},
      {"[1]", "38210200"},
      {R"({"$binary": {"base64": "/w==", "subType": "05"}})", "3c0105ff"},
      {R"({"$oid": "650000000000000000000001"})", "40650000000000000000000001"},
      {"true", "45"},
      {R"({"$date": {"$numberLong": "-1"}})", "48ffffffffffffffff"},
      {R"({"$date": {"$numberLong": "1767225600000"}})", "49019b76daa800"},
      {R"({"$timestamp": {"t": 1, "i": 2}})", "4c0000000100000002"},
      {R"({"$regularExpression": {"pattern": "a", "options": "i"}})", "5061006900"},
      {R"({"$code": "f"})", "586600"},
      {R"({"$code": "f", "$scope": {}})", "5c660000"},
      {R"({"$maxKey": 1})", "f0"},
  };
  for (const auto& [json, hex] : golden) EXPECT_EQ(Hex(Key(JsonValue(json))), hex) << json;
}

TEST(KeyTest, AKeyCutShortIsRefused) {
  test::RandomBson random(3);
  for (int i = 0; i < 2000; ++i) {
    const std::string key = Key(random.Any());
    EXPECT_THROW(KeySize(key.substr(0, random.Below(key.size()))), Error);
  }
}

TEST(KeyTest, PrefixEndCarries) {
  EXPECT_EQ(PrefixEnd("ab"), "ac");
  EXPECT_EQ(PrefixEnd("a\xff\xff"), "b");
  EXPECT_EQ(PrefixEnd("\xff"), "");
}

}  // namespace
}  // namespace underway::bson
