#include "effect/patch.h"

#include <gtest/gtest.h>

#include <random>

#include "base/coding.h"
#include "base/error.h"
#include "bson/json.h"
#include "effect/entry.h"

namespace underway::effect {
namespace {

std::string Text(std::mt19937& random, size_t size, int letters) {
  std::string text(size, 0);
  for (char& letter : text) letter = static_cast<char>(random() % letters);
  return text;
}

TEST(Patch, AFewEditsAnywhereGiveAShortPatchAndTheNewVersion) {
  std::mt19937 random(1);
  for (int round = 0; round < 300; ++round) {
    const int letters = std::array{1, 2, 256}[round % 3];
    const std::string old = Text(random, 100'000 + random() % 300, letters);
    std::string now = old;
    for (int edit = 0; edit <= round % 4; ++edit) {
      const size_t at = std::array<size_t, 3>{0, now.size(), random() % now.size()}[random() % 3];
      now.replace(at, random() % 500, Text(random, random() % 500, 256));
    }
    const std::string patch = MakePatch(old, now);
    ASSERT_FALSE(patch.empty()) << round;
    EXPECT_LT(patch.size(), 5000) << round;
    ASSERT_EQ(ApplyPatch(old, patch), now) << round;
  }
}

TEST(Patch, IsNotMadeForASmallDocumentOrALargeChange) {
  EXPECT_EQ(MakePatch(std::string(1000, 'a'), std::string(1001, 'a')), "");
  EXPECT_EQ(MakePatch(RandomBytes(100'000), RandomBytes(100'000)), "");
}

TEST(Patch, RefusesAnotherOldVersionAndEveryTruncation) {
  std::string old = RandomBytes(100'000);
  const std::string patch = MakePatch(old, old + "more");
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

TEST(Patch, AnyNumberComposeIntoOneThatIsNoLargerThanTheDocument) {
  std::mt19937 random(2);
  for (const int letters : {1, 2, 256}) {
    const std::string first = Text(random, 70'000, letters);
    std::string now = first, composed = MakePatch(first, first);
    while (now.size() < 3 * first.size()) {
      const std::string old = now;
      now.replace(random() % now.size(), random() % 500, Text(random, random() % 1500, letters));
      composed = ComposePatches(composed, MakePatch(old, now));
      ASSERT_TRUE(ApplyComposedPatch(first, composed) == now);
      ASSERT_LT(composed.size(), now.size());
    }
    EXPECT_THROW(ComposePatches(MakePatch(first, first), MakePatch(now, now + "x").substr(0, 13)),
                 Error);
  }
}

}  // namespace
}  // namespace underway::effect
