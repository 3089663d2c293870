#include "bench/invoices.h"

#include <gtest/gtest.h>
#include <zstd.h>

#include "base/error.h"

namespace underway::bench {
namespace {

std::string Make(const Invoices& invoices, Version version) {
  std::string bytes;
  invoices.Append(bytes, version);
  return bytes;
}

TEST(Invoices, HaveTheChosenSizeAndCompressNoMoreThanThreeTimes) {
  for (const int size : {Dataset::kMinDetailedBytes, 1000, 20'000}) {
    const Invoices invoices({.document_bytes = size});
    std::string all;
    for (InvoiceId id = 1; all.size() < (4 << 20); ++id) {
      const std::string invoice = Make(invoices, {id, 1});
      bson::Validate(invoice);
      ASSERT_NEAR(invoice.size(), size, 10);
      all += invoice;
    }
    std::string packed(ZSTD_compressBound(all.size()), '\0');
    EXPECT_GE(3 * ZSTD_compress(packed.data(), packed.size(), all.data(), all.size(), 6),
              all.size());
  }
}

TEST(Invoices, TheSmallestHaveTheChosenSizeAndAreRecognized) {
  const Invoices invoices({.document_bytes = Dataset::kMinDocumentBytes});
  std::string scratch;
  for (InvoiceId id = 1; id < 1000; ++id) {
    const std::string invoice = Make(invoices, {id, 2});
    bson::Validate(invoice);
    ASSERT_NEAR(invoice.size(), Dataset::kMinDocumentBytes, 10);
    ASSERT_EQ(invoices.Recognize(bson::View(invoice), scratch)->id, id);
  }
}

TEST(Invoices, AnyChangedByteIsNoticed) {
  const Invoices invoices({});
  const std::string invoice = Make(invoices, {7, 3});
  std::string scratch;
  ASSERT_EQ(invoices.Recognize(bson::View(invoice), scratch)->revision, 3);
  EXPECT_FALSE(Invoices({.seed = 2}).Recognize(bson::View(invoice), scratch));
  for (size_t i = 0; i < invoice.size(); ++i) {
    std::string damaged = invoice;
    damaged[i] ^= 1;
    try {
      EXPECT_FALSE(invoices.Recognize(bson::Validate(damaged), scratch)) << i;
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): no longer BSON, so noticed.
    }
  }
}

TEST(Invoices, OnlyTheHeadChangesWithTheRevision) {
  const Invoices invoices({});
  for (Revision revision = 2; revision < 20; ++revision) {
    const bson::Document first(Make(invoices, {7, 1}));
    const bson::Document later(Make(invoices, {7, revision}));
    EXPECT_TRUE(first["check"].Identical(later["check"]));
    EXPECT_FALSE(first["due"].Identical(later["due"]));
  }
}

TEST(Firms, FollowZipfAndSplitAmongParts) {
  constexpr int kFirms = 100;
  constexpr int kPicks = 300'000;
  constexpr double kHarmonic = 5.187;
  std::vector<double> shares(kFirms + 1);
  Random random(1, 1);
  for (int part = 0; part < 3; ++part) {
    const Firms firms(kFirms, {part, 3});
    EXPECT_NEAR(firms.share(), 1.0 / 3, 0.01);
    for (int i = 0; i < kPicks; ++i) {
      const Firm firm = firms.Pick(random);
      ASSERT_TRUE(firms.Has(firm));
      shares[firm] += firms.share() / kPicks;
    }
  }
  for (Firm firm = 1; firm <= kFirms; ++firm) EXPECT_NEAR(shares[firm] * firm * kHarmonic, 1, 0.1);
}

}  // namespace
}  // namespace underway::bench
