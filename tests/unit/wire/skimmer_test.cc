#include "wire/skimmer.h"

#include <gtest/gtest.h>

#include "base/coding.h"
#include "bson/builder.h"
#include "support/literals.h"
#include "wire/message.h"

namespace underway::wire {
namespace {

constexpr std::string_view kNames[] = {"lsid", "txnNumber"};

// With a document sequence ahead of the body.
std::string MessageOf(bson::View body) {
  std::string message;
  BeginMessage(message, 1);
  std::string sequence = "\1";
  PutFixed<uint32_t>(sequence, 1004);
  message.insert(kHeaderBytes + sizeof(uint32_t), sequence + std::string(1000, 'x'));
  End(message.append(body.bytes()), 0);
  return message;
}

bson::Document Body() {
  return test::Doc(R"({"insert": "c", "documents": [{"lsid": 1}], "n": null, "b": true, "d": 1.5,
      "r": {"$regularExpression": {"pattern": "a", "options": "i"}}, "lsid": {"id": "session"},
      "o": {"$oid": "0123456789abcdef01234567"}, "m": {"$numberDecimal": "1"},
      "y": {"$binary": {"base64": "AAAA", "subType": "00"}}, "txnNumber": 7, "$db": "test"})");
}

TEST(Skimmer, FindsTheFieldsHoweverTheBytesArrive) {
  const std::string message = MessageOf(Body());
  for (size_t piece = 1; piece <= message.size(); ++piece) {
    Skimmer skimmer(kNames);
    for (size_t at = 0; at < message.size(); at += piece) {
      skimmer.Feed(std::string_view(message).substr(at, piece));
    }
    ASSERT_EQ(skimmer.command(), "insert");
    ASSERT_EQ(skimmer.Fields(), test::Doc(R"({"lsid": {"id": "session"}, "txnNumber": 7})"));
  }
}

TEST(Skimmer, GivesValidFieldsWhateverByteIsWrong) {
  const std::string message = MessageOf(Body());
  for (size_t at = 0; at < message.size(); ++at) {
    for (const char byte : {'\0', '\1', '\x0b', '\xff'}) {
      std::string changed = message;
      changed[at] = byte;
      Skimmer skimmer(kNames);
      skimmer.Feed(changed);
      const bson::Document fields = skimmer.Fields();
      ASSERT_NO_THROW(bson::Validate(fields.bytes()));
    }
  }
}

}  // namespace
}  // namespace underway::wire
