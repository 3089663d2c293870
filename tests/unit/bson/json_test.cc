#include "bson/json.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace underway::bson {
namespace {

Document Read(const std::string& value) { return FromJson(R"({"a": )" + value + "}"); }

TEST(Json, RefusesWhatItWouldHaveToChange) {
  for (const char* value : {R"({"$numberDecimal": "0,19"})",
                            R"({"$numberDecimal": ""})",
                            R"({"$numberDecimal": "0.19 "})",
                            R"({"$numberDecimal": "1e9999"})",
                            R"({"$numberDecimal": "1e-9999"})",
                            R"({"$numberDecimal": "12345678901234567890123456789012345678"})",
                            R"({"$numberDecimal": 0.19})",
                            R"({"$numberDouble": "0,19"})",
                            R"({"$numberInt": "2147483648"})",
                            R"({"$numberLong": "1.5"})",
                            R"({"b": 1, "$numberLong": "1"})",
                            "9223372036854775808",
                            "-9223372036854775809",
                            "18446744073709551617",
                            "1e999",
                            "1e-999",
                            R"({"$oid": "0123456789abcdef0123456g"})",
                            R"({"$date": "2027-02-30T00:00:00Z"})",
                            R"({"$date": "2027-02-03T00:00:00"})",
                            R"({"$date": "2027-02-03T00:00:00.0001Z"})",
                            R"({"$date": 1.5})",
                            R"({"$binary": {"base64": "A?==", "subType": "00"}})",
                            R"({"$binary": {"base64": "AA==", "subType": "100"}})",
                            R"({"$uuid": "1234"})",
                            R"({"$timestamp": {"t": 4294967296, "i": 0}})",
                            R"({"$regex": "a", "$options": "I"})",
                            R"({"b\u0000": 1})",
                            R"("\ud800")",
                            "[1,]"}) {
    EXPECT_THROW(Read(value), Error) << value;
  }
  EXPECT_THROW(FromJson("1"), Error);
  EXPECT_THROW(FromJson(std::string(100'000, '[') + std::string(100'000, ']')), Error);
}

TEST(Json, ReadsWhatItWrites) {
  for (const char* value :
       {R"({ "$numberDecimal" : "0.190" })", R"({ "$numberDecimal" : "NaN" })",
        R"({ "$numberDouble" : "-Infinity" })", "-9223372036854775808",
        R"({ "$oid" : "0123456789abcdef01234567" })", R"({ "$date" : "2028-02-29T13:05:00.250Z" })",
        R"({ "$binary" : { "base64" : "AAH/", "subType" : "02" } })",
        R"({ "$timestamp" : { "t" : 4294967295, "i" : 1 } })",
        R"({ "$code" : "f", "$scope" : { "b" : { "$minKey" : 1 } } })",
        R"({ "$dbPointer" : { "$ref" : "c", "$id" : { "$oid" : "0123456789abcdef01234567" } } })",
        R"({ "$type" : 2 })", R"({ "$type" : [ "string" ] })", R"({ "$type" : "date" })",
        R"({ "$regex" : "^a", "$ne" : "ab" })"}) {
    EXPECT_EQ(ToJson(Validate(Read(value).bytes())["a"]), value);
  }
}

TEST(Json, ReadsOtherSpellings) {
  const std::pair<const char*, const char*> pairs[] = {
      {R"({"$date": "1970-01-01T02:00:01+02:00"})", R"({"$date": {"$numberLong": "1000"}})"},
      {R"({"$date": "1970-01-01T00:00-0100"})", R"({"$date": 3600000})"},
      {R"({"$options": "mi", "$regex": "a"})",
       R"({"$regularExpression": {"pattern": "a", "options": "im"}})"},
      {R"({"$uuid": "00000000-0000-0000-0000-000000000000"})",
       R"({"$type": "4", "$binary": "AAAAAAAAAAAAAAAAAAAAAA=="})"}};
  for (const auto& [one, other] : pairs) EXPECT_EQ(Read(one), Read(other)) << one;
}

}  // namespace
}  // namespace underway::bson
