#include "effect/entry.h"

#include <gtest/gtest.h>

#include "base/coding.h"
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

TEST(Entry, KeepsOldFields) {
  const bson::Document id = bson::FromJson(R"({"_id": 7})");
  const bson::Document old = bson::FromJson(R"({"_id": 7, "firm": 2})");
  const std::string payload = Encode({42, Writes{3, {{Kind::kDelete, id, 90, old}}}});
  const Write write = std::get<Writes>(Decode(payload).body).writes.at(0);
  EXPECT_EQ(write.kind, Kind::kDelete);
  EXPECT_EQ(write.old_fields.value_or(bson::View()).bytes(), old.bytes());
}

TEST(Entry, KeepsPieces) {
  const std::string payload = Encode({42, Piece{3, 7, 100, "bytes"}});
  EXPECT_EQ(std::get<Piece>(Decode(payload).body).bytes_to_come, 100U);
  EXPECT_EQ(Encode(Decode(payload)), payload);

  const std::string commit =
      Encode({42, Writes{.collection = 3, .withdrawn = {5, 1}, .pieces = 8}});
  const auto body = std::get<Writes>(Decode(commit).body);
  EXPECT_EQ(body.withdrawn, (std::vector<uint64_t>{5, 1}));
  EXPECT_EQ(body.pieces, 8U);
}

// The start of an entry as an earlier release wrote it.
std::string OldHead(uint8_t version, uint8_t body) {
  std::string out;
  PutFixed(out, version);
  PutFixed<int64_t>(out, 42);
  PutFixed(out, body);
  return out;
}

// A delete in collection 3, with no session record.
std::string OldWrites(uint8_t version) {
  std::string out = "\3";
  if (version >= kSetVersion7) PutBytes(out, "db.c");
  out += "\1\3\x5a";
  PutBytes(out, bson::FromJson(R"({"_id": 7})").bytes());
  return out + '\0';
}

void ExpectOldWrites(const Writes& body, uint8_t version) {
  EXPECT_EQ(body.collection, 3U);
  EXPECT_EQ(body.ns, version >= kSetVersion7 ? "db.c" : "");
  EXPECT_EQ(body.writes.at(0).kind, Kind::kDelete);
  EXPECT_EQ(body.writes.at(0).old_bytes, 90U);
  EXPECT_EQ(body.writes.at(0).id().AsInt32(), 7);
}

TEST(Entry, ReadsTheWritesOfEveryVersion) {
  for (uint8_t version = 1; version <= kSetVersion8; ++version) {
    std::string payload = OldHead(version, 1) + OldWrites(version);
    if (version >= 3) payload += "\2\1\5";  // Two pieces, of which write 5 is withdrawn.
    if (version >= kSetVersion7) payload += "\7\1\5";
    const auto body = std::get<Writes>(Decode(payload).body);
    ExpectOldWrites(body, version);
    EXPECT_EQ(body.pieces, version >= 3 ? 2U : 0U);
    EXPECT_EQ(body.first_piece, version >= kSetVersion7 ? Position(7) : Position());
  }
}

TEST(Entry, ReadsTheTransactionsAndTicksOfEveryVersion) {
  for (uint8_t version = kSetVersion4; version < kSetVersion8; ++version) {
    const bool named = version >= kSetVersion7;
    const std::string payload =
        OldHead(version, 5) + (named ? "\1s\6\1" : "\1") + OldWrites(version);
    const auto transaction = std::get<Transaction>(Decode(payload).body);
    EXPECT_EQ(transaction.session, named ? "s" : "");
    EXPECT_EQ(transaction.number, named ? 6 : 0);
    ExpectOldWrites(transaction.parts.at(0), version);
  }
  EXPECT_TRUE(std::holds_alternative<Tick>(Decode(OldHead(1, 7)).body));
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
