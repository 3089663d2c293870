// Rules that the recorded cases in tests/cases cannot hold: limits, variables, and differences
// from MongoDB.
#include "expr/expression.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "expr/arena.h"
#include "support/literals.h"

namespace underway::expr {
namespace {

using test::Doc;
using test::ThrownCode;
using test::Val;

std::string Shown(bson::Value value) {
  return test::Exactly(bson::Builder().Add("v", value).Finish());
}

std::string Result(const std::string& json, const Variables& variables = {},
                   Operation* op = nullptr) {
  Arena arena(op);
  return Shown(Expression::Parse(Val(json), variables).Evaluate(Doc("{'a': 2, 's': 'ab'}"), arena));
}

int Failure(const std::string& json) {
  return ThrownCode([&] { Result(json); });
}

std::string Reduce(int rounds, const std::string& initial, const std::string& body) {
  return fmt::format(
      "{{'$reduce': {{'input': {{'$range': [0, {}]}}, 'initialValue': {}, 'in': {}}}}}", rounds,
      initial, body);
}

// The answers are those of MongoDB 8.3.7.
TEST(Expression, TheOlderStringOperatorsKeepTheirOwnRules) {
  EXPECT_EQ(Result("{'$indexOfCP': ['ledger', 'dge', 0, 3]}"), Shown(Val("2")));
  EXPECT_EQ(Result("{'$indexOfCP': ['ledger', 'dge', 0, 2]}"), Shown(Val("-1")));
  EXPECT_EQ(Result("{'$indexOfBytes': ['ledger', 'dge', 0, 4]}"), Shown(Val("-1")));
  EXPECT_EQ(Result("{'$substrCP': [1000000.0, 0, 5]}"), Shown(Val("'1e+06'")));
  EXPECT_EQ(Result("{'$toUpper': 1234567.0}"), Shown(Val("'1.23457E+06'")));
  EXPECT_EQ(Result("{'$toString': 1234567.0}"), Shown(Val("'1234567'")));
}

TEST(Expression, ADateMayBeSpelledInManyWays) {
  for (const char* text :
       {"2026-03-01T22:00:00Z ", " 2026-03-01  22:00\\n", "2026-03-01t22z", "20260301T220000Z",
        "2026-03-01, 10:00 PM", "Sun, 01 Mar 2026 22:00:00 GMT", "March  1,2026 10pm",
        "1-Mar-2026 17:00 EST", "01.03.2026 23:0:0 GMT+1", "2026-03-02 +02:00"}) {
    EXPECT_EQ(Result(fmt::format("{{'$toString': {{'$toDate': '{}'}}}}", text)),
              Shown(Val("'2026-03-01T22:00:00.000Z'")))
        << text;
  }
  for (const char* text : {"2026-03-01 10", "2026-03-01T10:00:00,5", "2026-03-01 13:00 pm", " "}) {
    EXPECT_EQ(Failure(fmt::format("{{'$toDate': '{}'}}", text)), 241) << text;
  }
}

TEST(Expression, GrowthEndsInAnError) {
  EXPECT_EQ(Failure("{'$range': [0, 2000000000]}"), 146);
  EXPECT_EQ(Failure(Reduce(40, "'$s'", "{'$concat': ['$$value', '$$value']}")), 146);
  EXPECT_EQ(Failure(Reduce(40, "'$s'", "['$$value', '$$value']")), 146);
  EXPECT_EQ(Failure(Reduce(100'000, "'$a'", "['$$value']")), 15);
}

TEST(Expression, ALoopOverThePositionsOfALongArrayStaysWithinItsSteps) {
  constexpr int kLength = 100'000;
  bson::Builder document;
  document.OpenArray("a");
  for (int i = 0; i < kLength; ++i) document.Push(i);
  const bson::Document root = document.Close().Finish();
  const auto every_position = [&](const std::string& index, const std::string& expected) {
    const std::string same =
        fmt::format("{{'$eq': [{{'$arrayElemAt': ['$a', {}]}}, {}]}}", index, expected);
    return Expression::Parse(Val(Reduce(kLength, "true", "{'$and': ['$$value', " + same + "]}")))
        .Test(root);
  };
  EXPECT_TRUE(every_position("'$$this'", "'$$this'"));
  EXPECT_TRUE(every_position("{'$subtract': ['$$this', 100000]}", "'$$this'"));
  EXPECT_TRUE(every_position("{'$add': ['$$this', 100000]}", "'$absent'"));
  EXPECT_TRUE(every_position("{'$subtract': [-100001, '$$this']}", "'$absent'"));
}

TEST(Expression, LoopsFreeWhatEachRoundMade) {
  const std::string grown =
      Reduce(3000, "''", "{'$concat': ['$$value', '" + std::string(50, 'x') + "']}");
  EXPECT_EQ(Result("{'$strLenBytes': " + grown + "}"), Shown(Val("150000")));
}

TEST(Expression, AReduceThatAppendsGivesWhatAnyOtherWould) {
  const auto outcome = [](const std::string& json) {
    return Failure(json) != 0 ? std::to_string(Failure(json)) : Result(json);
  };
  for (const int rounds : {0, 1, 3}) {
    for (const std::string initial : {"[]", "[7, [8]]", "null", "'$absent'", "'$a'"}) {
      for (const std::string more : {"['$$this', '$s']", "[]", "'$absent'", "'$$this'", "'$$value'",
                                     "{'$cond': ['$$this', null, [1]]}"}) {
        const std::string operands = "{'$concatArrays': ['$$value', " + more;
        EXPECT_EQ(outcome(Reduce(rounds, initial, operands + "]}")),
                  outcome(Reduce(rounds, initial, operands + ", []]}")));
      }
    }
  }
  const std::string many = Reduce(200'000, "[]", "{'$concatArrays': ['$$value', ['$$this']]}");
  EXPECT_EQ(Result("{'$size': " + many + "}"), Shown(Val("200000")));
}

TEST(Expression, ALongEvaluationObeysItsOperation) {
  const std::string endless = Reduce(100'000, "0", Reduce(100'000, "0", "'$$this'"));
  Operation killed;
  killed.Kill();
  EXPECT_EQ(ThrownCode([&] { Result(endless, {}, &killed); }), 11601);
  Operation brief;
  brief.SetInline(true);
  EXPECT_THROW(Result(endless, {}, &brief), TooLongForInline);
}

TEST(Expression, WorkIsBoundedWithoutAnOperation) {
  const std::string megabyte = Reduce(19, "'$s'", "{'$concat': ['$$value', '$$value']}");
  EXPECT_EQ(Failure("{'$let': {'vars': {'big': " + megabyte +
                    "}, 'in': " + Reduce(100'000, "0", "{'$strLenBytes': '$$big'}") + "}}"),
            96);
}

TEST(Expression, VariablesNestAndShadow) {
  const Variables variables = Variables::FromLet(Doc("{'x': {'$add': [1, 2]}, 'd': {'f': 7}}"));
  EXPECT_EQ(
      Result("['$$x', '$$d.f', {'$let': {'vars': {'x': '$a', 'y': '$$x'}, 'in': ['$$x', '$$y']}}]",
             variables),
      Shown(Val("[3, 7, [2, 3]]")));
  EXPECT_EQ(Result("'$$NOW'", variables), Shown(bson::OwnedValue::Date(variables.NowMillis())));
  EXPECT_EQ(Failure("'$$x'"), 17276);
  EXPECT_EQ(ThrownCode([] { Variables::FromLet(Doc("{'x': '$a'}")); }), 4890500);
}

TEST(Expression, AConstantFailsOnlyIfItIsEvaluated) {
  EXPECT_EQ(Result("{'$cond': ['$a', 1, {'$divide': [1, 0]}]}"), Shown(Val("1")));
  EXPECT_EQ(Failure("{'$divide': [1, 0]}"), 2);
}

TEST(Expression, AnEmptyStringIsFoundOnlyAtACodePoint) {
  EXPECT_EQ(Result("{'$indexOfCP': ['$s', '', 1]}"), Shown(Val("1")));
  EXPECT_EQ(Result("{'$indexOfCP': ['$s', '', 2]}"), Shown(Val("-1")));
  EXPECT_EQ(Result("{'$indexOfCP': ['$s', '', 1, 1]}"), Shown(Val("-1")));
  EXPECT_EQ(Result("{'$indexOfCP': ['', '']}"), Shown(Val("0")));
}

TEST(Expression, AConversionToTheLeastOrGreatestTypeFallsToOnError) {
  for (const std::string to : {"-1", "127", "'minKey'", "'maxKey'"}) {
    EXPECT_EQ(Result("{'$convert': {'input': 1, 'onError': 7, 'to': " + to + "}}"),
              Shown(Val("7")));
  }
  EXPECT_EQ(Failure("{'$convert': {'input': 1, 'onError': 7, 'to': 20}}"), 9);
}

TEST(Expression, AnArraySortsByADottedPath) {
  EXPECT_EQ(Result("{'$sortArray': {'input': [{'f': {'g': 1}}, {'f': {'g': '$a'}}], "
                   "'sortBy': {'f.g': -1}}}"),
            Shown(Val("[{'f': {'g': 2}}, {'f': {'g': 1}}]")));
}

TEST(Expression, AnAbbreviatedZoneInADateHasNoSummerTime) {
  EXPECT_EQ(Result("{'$hour': {'$toDate': '2026-07-01T10:00 CET'}}"), Shown(Val("9")));
  EXPECT_EQ(Result("{'$hour': {'$toDate': '2026-07-01T10:00 WET'}}"), Shown(Val("10")));
}

TEST(Expression, ADecimalOutOfRangeIsNotConverted) {
  EXPECT_EQ(Failure("{'$toDecimal': '1E7000'}"), 241);
  EXPECT_EQ(Failure("{'$toDecimal': '1E-7000'}"), 241);
  EXPECT_EQ(Failure("{'$toDecimal': '0.0E-7000'}"), 0);
}

TEST(Expression, WhatIsNotSupportedIsNamed) {
  using testing::HasSubstr;
  EXPECT_THAT([] { Result("{'$function': {}}"); },
              testing::ThrowsMessage<Error>(HasSubstr("$function")));
  EXPECT_THAT([] { Result("{'$convert': {'input': 1, 'to': 'int', 'byteOrder': 'big'}}"); },
              testing::ThrowsMessage<Error>(HasSubstr("byteOrder")));
}

TEST(Expression, AZoneIsNeverAPathOfTheUsersChoice) {
  for (const std::string zone :
       {"/usr/share/zoneinfo/UTC", "Europe/../UTC", "localtime", "Europe", ""}) {
    EXPECT_EQ(Failure("{'$hour': {'date': '$$NOW', 'timezone': '" + zone + "'}}"), 40485) << zone;
  }
}

TEST(Expression, DatesBefore1970KeepTheirMilliseconds) {
  EXPECT_EQ(Result("{'$toString': {'$dateAdd': {'startDate': {'$toDate': -1.0}, 'unit': 'day', "
                   "'amount': 1}}}"),
            Shown(Val("'1970-01-01T23:59:59.999Z'")));
}

TEST(Expression, ALocalTimeDoesNotClaimToBeUtc) {
  EXPECT_EQ(Result("{'$dateToString': {'date': {'$toDate': 0.0}, 'timezone': 'Asia/Kolkata'}}"),
            Shown(Val("'1970-01-01T05:30:00.000'")));
}

TEST(Expression, ReplacingTheEmptyStringKeepsCharactersWhole) {
  EXPECT_EQ(Result("{'$replaceAll': {'input': 'éa', 'find': '', 'replacement': '-'}}"),
            Shown(Val("'-é-a-'")));
}

TEST(Expression, ReportsFieldsAndComparisons) {
  const Expression expression = Expression::Parse(
      Val("{'$and': [{'$eq': [{'$add': [1, 2]}, '$a.b']}, {'$or': [{'$eq': ['$c', 1]}, '$d']}]}"));
  FieldSet fields;
  expression.AddFields(fields);
  EXPECT_THAT(fields.names, testing::ElementsAre("a", "c", "d"));
  EXPECT_FALSE(fields.whole_document);
  const auto equalities = expression.Comparisons();
  ASSERT_EQ(equalities.size(), 1u);
  EXPECT_EQ(equalities[0].path, "a.b");
  EXPECT_EQ(Shown(equalities[0].value), Shown(Val("3")));
}

}  // namespace
}  // namespace underway::expr
