#include "bson/overlay.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <numeric>

#include "base/error.h"
#include "bson/builder.h"
#include "bson/json.h"
#include "support/random_documents.h"
#include "support/random_edits.h"

namespace underway::bson {
namespace {

constexpr size_t kAnySize = SIZE_MAX / 2;

std::string Applied(std::string_view overlay, View old) {
  std::string out;
  Overlay(overlay).Apply(old, out);
  return out;
}

std::string Joined(std::string_view older, std::string_view newer) {
  return Compose(Overlay(older), Overlay(newer));
}

// The size of the overlay between them, which must be exact.
size_t SizeBetween(View old, View now) {
  const std::string overlay = MakeOverlay(old, now, kAnySize);
  EXPECT_TRUE(!overlay.empty() && Applied(overlay, old) == now.bytes());
  return overlay.size();
}

Document WithArray(const std::vector<int32_t>& numbers) {
  Builder out;
  out.Add("_id", 1).OpenArray("a");
  for (const int32_t number : numbers) out.Push(number);
  return out.Close().Finish();
}

// Versions of one document, each a small change from the last, and the overlays between them.
struct History {
  History(uint64_t seed, size_t changes) : documents(seed) {
    versions.push_back(documents.Next(OwnedValue::Int32(1)));
    for (int tries = 0; overlays.size() < changes && tries < 200; ++tries) {
      Document next = test::Edited(versions.back(), documents.random());
      std::string overlay = MakeOverlay(versions.back(), next, kAnySize);
      if (overlay.empty()) continue;
      overlays.push_back(std::move(overlay));
      versions.push_back(std::move(next));
    }
  }

  // Of these overlays, joined in a random order.
  std::string Join(size_t first, size_t end) {
    if (end - first == 1) return overlays[first];
    const size_t middle = first + 1 + documents.random().Below(end - first - 1);
    return Joined(Join(first, middle), Join(middle, end));
  }

  test::RandomDocuments documents;
  std::vector<Document> versions;
  std::vector<std::string> overlays;
};

// Columns cut down all elements of an array alike, though a path names only one.
std::vector<std::string> AtEveryPosition(std::vector<std::string> paths) {
  for (size_t i = 0; i < paths.size(); ++i) {
    const std::string path = paths[i];
    for (size_t dot = path.find('.'); dot != std::string::npos; dot = path.find('.', dot + 1)) {
      const size_t end = std::min(path.find('.', dot + 1), path.size());
      if (std::isdigit(path[dot + 1]) != 0) paths.push_back(path.substr(0, dot) + path.substr(end));
    }
  }
  return paths;
}

uint64_t Seeds() {
  const char* const wanted = std::getenv("FUZZ_RUNS");  // NOLINT(concurrency-mt-unsafe)
  return wanted != nullptr ? std::stoull(wanted) : 150;
}

// Stores and logs hold these bytes.
TEST(Overlay, KeepsItsStoredForm) {
  const std::string pad(64, 'x');
  const auto make = [&](std::string_view json) {
    return FromJson(fmt::format(fmt::runtime(json), pad));
  };
  const Document old = make(R"({{"_id": 1, "n": 1, "gone": 1, "d": {{"p": "{0}", "q": 1}},
                                 "a": [7, "{0}"], "last": 1, "moved": 1, "stays": 1}})");
  const Document now = make(R"({{"_id": 1, "n": 2, "gone": 1, "d": {{"p": "{0}"}},
                                 "a": ["{0}", true], "last": 1, "new": null, "stays": 1}})");
  const std::string overlay = MakeOverlay(old, now, kAnySize);
  EXPECT_EQ(Hex(overlay.substr(6)),
            "046e100402000000"  // n: the int32 2.
            "0464420404714101"  // d: its field q is removed.
            "04614307410140010801"
            "01"                  // a: one element is removed, one kept, and one added.
            "0e6e65770a00"        // new: added.
            "1573746179734001"    // stays: moved behind that.
            "146d6f7665644101");  // moved: removed.
  EXPECT_EQ(Overlay(overlay).result_bytes(), now.bytes().size());
  EXPECT_EQ(Overlay(overlay).checksum(), static_cast<uint32_t>(Checksum(now.bytes())));
}

TEST(Overlay, AnyRunOfThemJoinsInAnyOrderAndGivesTheDocumentExactly) {
  size_t made = 0;
  for (uint64_t seed = 0; seed < Seeds(); ++seed) {
    History history(seed, 24);
    const size_t count = history.overlays.size();
    made += count;
    for (size_t first = 0; first < count; ++first) {
      for (const size_t end : {first + 1, std::min(count, first + 3), count}) {
        const std::string joined = history.Join(first, end);
        const std::string_view result = history.versions[end].bytes();
        ASSERT_TRUE(Applied(joined, history.versions[first]) == result) << seed << " " << first;
        ASSERT_TRUE(Applied(joined, View(result)) == result) << "applied twice, seed " << seed;
        ASSERT_LT(joined.size(), 2 * (history.versions[first].bytes().size() + result.size()));
      }
    }
  }
  EXPECT_GT(made, 20 * Seeds());
}

TEST(Overlay, FitsAnyPartOfItsDocumentAndSaysWhichPathsItTouches) {
  size_t touched = 0, untouched = 0;
  for (uint64_t seed = 0; seed < Seeds(); ++seed) {
    History history(seed, 6);
    for (size_t end = 1; end <= history.overlays.size(); ++end) {
      const std::string joined = history.Join(0, end);
      const std::vector<std::string> paths = history.documents.Paths();
      const Document part = test::Pruned(history.versions[0], AtEveryPosition(paths));
      const Document wanted = test::Pruned(history.versions[end], paths);
      std::string now;
      Overlay(joined).ApplyToPart(part, now);
      ASSERT_TRUE(test::Pruned(Validate(now), paths) == wanted) << seed;
      const bool touches = std::ranges::any_of(paths, [&](const std::string& path) {
        return Overlay(joined).Touches(std::vector<std::string>(absl::StrSplit(path, '.')));
      });
      ++(touches ? touched : untouched);
      ASSERT_TRUE(touches || test::Pruned(part, paths) == wanted) << seed;
    }
  }
  EXPECT_GT(std::min(touched, untouched), Seeds() / 2);
}

TEST(Overlay, RefusesAnyOtherCopyOfItsDocument) {
  const Document old = FromJson(R"({"_id": 1, "text": "some words", "n": 1})");
  const std::string overlay =
      MakeOverlay(old, FromJson(R"({"_id": 1, "text": "some words", "n": 2})"), kAnySize);
  for (const char* const other :
       {R"({"_id": 1, "text": "some wards", "n": 1})", R"({"_id": 1, "text": "some words"})", "{}",
        R"({"_id": 1, "n": 1, "text": "some words"})"}) {
    EXPECT_THROW(Applied(overlay, FromJson(other)), Error) << other;
  }
  for (size_t size = 0; size < overlay.size(); ++size) {
    EXPECT_THROW(Applied(overlay.substr(0, size), old), Error) << size;
  }
}

TEST(Overlay, IsNotMadePastItsLimitOrForNamesThatRepeat) {
  const Document old = FromJson(R"({"_id": 1, "a": 1, "b": 1})");
  const Document now = FromJson(R"({"_id": 1, "a": 2, "b": 1})");
  const size_t size = SizeBetween(old, now);
  EXPECT_NE(MakeOverlay(old, now, size), "");
  EXPECT_EQ(MakeOverlay(old, now, size - 1), "");

  const auto with = [](int first, int second, int b) {
    return Builder().Add("_id", 1).Add("a", first).Add("a", second).Add("b", b).Finish();
  };
  EXPECT_EQ(MakeOverlay(with(1, 1, 1), with(2, 1, 1), kAnySize), "");
  EXPECT_EQ(MakeOverlay(old, with(1, 1, 1), kAnySize), "");
  EXPECT_EQ(SizeBetween(with(1, 1, 1), with(1, 1, 2)), size);
}

TEST(Overlay, OfALongArrayHoldsOnlyTheElementsThatChanged) {
  std::vector<int32_t> numbers(50'000);
  std::iota(numbers.begin(), numbers.end(), 0);
  const auto size_after = [&](const auto& change) {
    std::vector<int32_t> now = numbers;
    change(now);
    return SizeBetween(WithArray(numbers), WithArray(now));
  };
  EXPECT_LT(size_after([](auto& a) { a.push_back(-1); }), 30);
  EXPECT_LT(size_after([](auto& a) { a.pop_back(); }), 30);
  EXPECT_LT(size_after([](auto& a) { a.insert(a.begin(), -1); }), 30);
  EXPECT_LT(size_after([](auto& a) { a[20'000] = a[20'001] = a[40'000] = -1; }), 60);
  EXPECT_LT(size_after([](auto& a) { std::erase_if(a, [](int n) { return n % 9000 < 3; }); }), 60);
  EXPECT_LT(size_after([](auto& a) { a.erase(a.begin(), a.begin() + 700), a.push_back(-1); }), 30);
}

TEST(Overlay, OfLongContentsHoldsOnlyTheBytesThatChanged) {
  test::RandomBson random(1);
  const auto text = [&](size_t size, int letters) {
    std::string made(size, 0);
    for (char& letter : made) letter = static_cast<char>(random.Below(letters));
    return made;
  };
  for (int round = 0; round < 300; ++round) {
    const auto with = [&](std::string_view contents) {
      Builder out;
      return (round % 2 == 0 ? out.Add("s", contents) : out.Add("s", Binary{contents})).Finish();
    };
    const std::string old = text(100'000 + random.Below(300), std::array{1, 2, 256}[round % 3]);
    std::string now = old;
    for (int edit = 0; edit <= round % 4; ++edit) {
      const auto at = random.Pick<size_t>({0, now.size(), size_t(random.Below(now.size()))});
      now.replace(at, random.Below(500), text(random.Below(500), 256));
    }
    ASSERT_LT(SizeBetween(with(old), with(now)), 5000) << round;
  }
}

// As a queue does, whose document a migration in place leaves alone for hours.
TEST(Overlay, DoesNotGrowWithWhatCameAndWent) {
  const auto version = [](int first) {
    Builder out;
    out.Add("_id", 1).Open("map");
    for (int i = first; i < first + 20; ++i) out.Add(std::to_string(i), i);
    out.Close().OpenArray("list");
    for (int i = first; i < first + 20; ++i) out.Push(i);
    return out.Close().Finish();
  };
  std::string joined = MakeOverlay(version(0), version(1), kAnySize);
  for (int i = 1; i < 2000; ++i) {
    joined = Joined(joined, MakeOverlay(version(i), version(i + 1), kAnySize));
  }
  EXPECT_TRUE(Applied(joined, version(0)) == version(2000).bytes());
  EXPECT_LT(joined.size(), 2 * version(2000).bytes().size());
}

}  // namespace
}  // namespace underway::bson
