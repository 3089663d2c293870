#include "wire/message.h"

#include <gtest/gtest.h>

#include <random>

#include "base/error.h"
#include "bson/json.h"
#include "support/wire_sequence.h"

namespace underway::wire {
namespace {

std::string Insert(size_t documents) {
  std::string out;
  const size_t message = BeginMessage(out, 7, 0, kExhaustAllowed);
  out += bson::FromJson(R"({"insert": "c", "$db": "d"})").bytes();
  const size_t sequence = test::BeginSequence(out, "documents");
  const bson::Document document = bson::FromJson(R"({"a": [1, {"b": "text"}]})");
  for (size_t i = 0; i < documents; ++i) out += document.bytes();
  End(out, sequence);
  End(out, message);
  return out;
}

Code Refusal(std::string_view bytes) {
  try {
    ParseMessage(bytes);
  } catch (const Error& error) {
    return error.code();
  }
  return Code{0};
}

TEST(Message, ReadsWhatWasWritten) {
  const std::string bytes = Insert(3);
  const Header header = ParseHeader(bytes);
  EXPECT_EQ(header.length, bytes.size());
  EXPECT_EQ(header.request_id, 7);
  EXPECT_EQ(header.flags, kExhaustAllowed);
  const Message message = ParseMessage(bytes);
  EXPECT_EQ(message.body["insert"].AsString(), "c");
  ASSERT_EQ(message.sequences.size(), 1);
  EXPECT_EQ(message.sequences[0].name, "documents");
  EXPECT_EQ(message.sequences[0].documents.size(), 3);
}

TEST(Message, RefusesLengthsOutsideTheLimits) {
  for (const int64_t length : {-1L, 0L, 16L, 19L, static_cast<int64_t>(kMaxMessageBytes) + 1}) {
    std::string bytes = Insert(1);
    StoreAt(bytes.data(), static_cast<int32_t>(length));
    EXPECT_THROW(ParseHeader(bytes), Error) << length;
  }
}

TEST(Message, RefusesTooManyDocuments) {
  EXPECT_EQ(Refusal(Insert(kMaxBatchDocuments)), Code{0});
  EXPECT_EQ(Refusal(Insert(kMaxBatchDocuments + 1)), Code::kInvalidLength);
}

TEST(Message, RefusesAChecksumAndASecondBody) {
  std::string bytes = Insert(1);
  SetFlags(bytes, 1);
  EXPECT_EQ(Refusal(bytes), Code::kProtocolError);
  bytes = Insert(1).append(1, '\0').append(bson::View().bytes());
  End(bytes, 0);
  EXPECT_EQ(Refusal(bytes), Code::kProtocolError);
}

TEST(Message, RefusesEveryTruncation) {
  const std::string whole = Insert(2);
  const size_t body_end = kHeaderBytes + 5 + ParseMessage(whole).body.bytes().size();
  for (size_t size = 4; size < whole.size(); ++size) {
    std::string cut = whole.substr(0, size);
    End(cut, 0);
    EXPECT_EQ(Refusal(cut) == Code{0}, size == body_end) << size;
  }
}

TEST(Message, DamagedBytesAreRefusedOrStayInBounds) {
  std::mt19937 random(1);
  const std::string whole = Insert(2);
  int accepted = 0;
  for (int round = 0; round < 50'000; ++round) {
    std::string bytes = whole;
    for (int i = 0; i <= round % 3; ++i)
      bytes[random() % bytes.size()] = static_cast<char>(random());
    if (Refusal(bytes) != Code{0}) continue;
    ++accepted;
    for (const Sequence& sequence : ParseMessage(bytes).sequences) {
      for (const bson::View document : sequence.documents) {
        ASSERT_LE(document.bytes().end(), bytes.data() + bytes.size());
      }
    }
  }
  EXPECT_GT(accepted, 0);
}

}  // namespace
}  // namespace underway::wire
