#include "effect/patch.h"

#include <gtest/gtest.h>

#include "base/coding.h"
#include "base/error.h"
#include "bson/json.h"
#include "effect/entry.h"
#include "support/old_patch.h"

namespace underway::effect {
namespace {

TEST(Patch, TakesNewBytesInTurnWithRangesInAnyOrder) {
  const std::string now = "xx6789y0123";
  std::string patch(1, static_cast<char>(now.size()));
  PutFixed(patch, Checksum(now));
  patch += std::string_view("\2xx\6\4\1y\0\4\0\0\0", 12);
  EXPECT_EQ(PatchedSize(patch), now.size());
  EXPECT_EQ(ApplyPatch("0123456789", patch), now);
}

TEST(Patch, RefusesAnotherOldVersionAndEveryTruncation) {
  std::string old = RandomBytes(100'000);
  const std::string patch = test::OldPatch(old, "more" + old);
  EXPECT_TRUE(ApplyPatch(old, patch) == "more" + old);
  for (size_t size = 0; size < patch.size(); ++size) {
    EXPECT_THROW(ApplyPatch(old, patch.substr(0, size)), Error) << size;
  }
  EXPECT_THROW(ApplyPatch(old.substr(0, 60'000), patch), Error);
  old[5000] ^= 1;
  EXPECT_THROW(ApplyPatch(old, patch), Error);
}

TEST(Patch, ItsEntryHasOnlyTheId) {
  const bson::Document document = bson::FromJson(R"({"_id": 7, "total": 12})");
  const std::string payload = Encode({42, Writes{3, {{Kind::kUpdate, document, 19, {}, "patch"}}}});
  const Write write = std::get<Writes>(Decode(payload).body).writes.at(0);
  EXPECT_EQ(write.document.bytes(), bson::FromJson(R"({"_id": 7})").bytes());
  EXPECT_EQ(write.patch, "patch");
}

TEST(Overlay, OnlyItsEntryHasVersionNineAndThatHasTheIdOnce) {
  const bson::Document document = bson::FromJson(R"({"_id": "the id", "firm": 1, "total": 12})");
  const bson::Document fields = bson::FromJson(R"({"_id": "the id", "firm": 1})");
  Write write{.kind = Kind::kUpdate, .document = document, .old_bytes = 19};
  EXPECT_EQ(Encode({.body = Writes{3, {write}}}).front(), kSetVersion8);
  write.overlay = "overlay";
  for (const bool has_fields : {false, true}) {
    write.keeps_keys = !has_fields;
    if (has_fields) write.old_fields = fields;
    const std::string payload = Encode({.body = Writes{3, {write}}});
    EXPECT_EQ(payload.front(), kSetVersion9);
    EXPECT_EQ(Encode({.body = Transaction{{Writes{3, {write}}}}}).front(), kSetVersion9);
    EXPECT_EQ(payload.find("the id"), payload.rfind("the id"));
    EXPECT_EQ(payload.find("total"), std::string::npos);
    const Write read = std::get<Writes>(Decode(payload).body).writes.at(0);
    EXPECT_EQ(read.id().AsString(), "the id");
    EXPECT_EQ(read.overlay, "overlay");
    EXPECT_EQ(read.keeps_keys, !has_fields);
    EXPECT_EQ(read.old_fields.has_value(), has_fields);
  }
}

}  // namespace
}  // namespace underway::effect
