#include "effect/entry.h"

#include <gtest/gtest.h>

#include "bson/json.h"

namespace underway::effect {
namespace {

std::string Sample() {
  const bson::Document document = bson::FromJson(R"({"_id": 7, "total": 12})");
  return Encode({42, Writes{3, {{Kind::kUpdate, document, 19}}, {{"session", "result"}}}});
}

TEST(Entry, RoundTrips) {
  const std::string payload = Sample();
  const Entry entry = Decode(payload);
  const auto& body = std::get<Writes>(entry.body);
  EXPECT_EQ(body.writes.at(0).id().AsInt32(), 7);
  EXPECT_EQ(body.writes.at(0).old_bytes, 19U);
  EXPECT_EQ(body.sessions.at(0).value, "result");
  EXPECT_EQ(Encode(entry), payload);
}

TEST(Entry, HasVersionTwoOnlyWithOldFields) {
  EXPECT_EQ(Sample().front(), 1);
  const bson::Document id = bson::FromJson(R"({"_id": 7})");
  const bson::Document old = bson::FromJson(R"({"_id": 7, "firm": 2})");
  const std::string payload = Encode({42, Writes{3, {{Kind::kDelete, id, 90, old}}}});
  EXPECT_EQ(payload.front(), 2);
  const Write write = std::get<Writes>(Decode(payload).body).writes.at(0);
  EXPECT_EQ(write.kind, Kind::kDelete);
  EXPECT_EQ(write.old_fields.value_or(bson::View()).bytes(), old.bytes());
}

TEST(Entry, HasVersionThreeOnlyWithPieces) {
  const std::string payload = Encode({42, Piece{3, 7, 100, "bytes"}});
  EXPECT_EQ(payload.front(), 3);
  EXPECT_EQ(std::get<Piece>(Decode(payload).body).bytes_to_come, 100U);
  EXPECT_EQ(Encode(Decode(payload)), payload);

  const std::string commit =
      Encode({42, Writes{.collection = 3, .withdrawn = {5, 1}, .pieces = 8}});
  EXPECT_EQ(commit.front(), 3);
  const auto body = std::get<Writes>(Decode(commit).body);
  EXPECT_EQ(body.withdrawn, (std::vector<uint64_t>{5, 1}));
  EXPECT_EQ(body.pieces, 8U);
}

TEST(Entry, RefusesEveryTruncation) {
  const std::string payload = Sample();
  for (size_t size = 0; size < payload.size(); ++size) {
    EXPECT_THROW(Decode(std::string_view(payload).substr(0, size)), Error) << size;
  }
}

TEST(Entry, RefusesANewerVersion) {
  std::string payload = Sample();
  payload[0] = kVersion + 1;
  try {
    Decode(payload);
    FAIL();
  } catch (const Error& error) {
    EXPECT_EQ(error.code(), Code::kUnsupportedFormat);
  }
}

}  // namespace
}  // namespace underway::effect
