// Damaged overlays, and overlays on the wrong document.
#include "bson/overlay.h"

#include <gtest/gtest.h>

#include "fuzz/driver.h"
#include "support/random_documents.h"
#include "support/random_edits.h"

namespace underway::fuzz {
namespace {

TEST(Fuzz, Overlays) {
  fuzz::Run([](Random& random) {
    test::RandomDocuments documents(random.Below(1000));
    test::RandomBson edits(random.Below(SIZE_MAX));
    const bson::Document first = documents.Next(bson::OwnedValue::Int32(1));
    bson::Document last = first;
    std::vector<std::string> overlays;
    for (int i = 0; i < 3; ++i) {
      bson::Document next = test::Edited(last, edits);
      std::string overlay = bson::MakeOverlay(last, next, SIZE_MAX / 2);
      if (overlay.empty()) continue;
      overlays.push_back(std::move(overlay));
      last = std::move(next);
    }
    if (overlays.empty()) return;
    // The last one's checksum stays, so any result must be the right one.
    constexpr size_t kHeadBytes = 7;
    std::string& damaged = overlays[random.Below(overlays.size())];
    if (damaged.size() > kHeadBytes && random.Below(4) != 0) {
      damaged = damaged.substr(0, kHeadBytes) + MutateBytes(damaged.substr(kHeadBytes), random);
    } else {
      std::swap(overlays.front(), overlays[random.Below(std::max<size_t>(overlays.size() - 1, 1))]);
    }
    bson::OverlayChain chain;
    for (; !overlays.empty(); overlays.pop_back()) chain.AddOlder(Exact(overlays.back()).view());
    const Exact joined(chain.bytes()), old(first.bytes());
    const bson::Overlay overlay(joined.view());
    overlay.Touches(std::vector<std::string>{"a", "b"});
    std::string result;
    overlay.Apply(bson::View(old.view()), result);
    EXPECT_TRUE(result == last.bytes());
  });
}

}  // namespace
}  // namespace underway::fuzz
