#include "catalog/admission.h"

#include <gtest/gtest.h>

#include "bson/json.h"

namespace underway::catalog {
namespace {

TEST(AdmissionTest, AJobThatEndsAfterTheClockWentBackIsNotTheFirstToBeForgotten) {
  Catalog catalog;
  const auto build = [&](size_t number, int64_t now_ms) {
    const IndexSpec spec{.name = "a", .key = bson::FromJson(R"({"a": 1})")};
    const StartBuild start{fmt::format("db.c{}", number), {spec}};
    const CommitJob commit{Apply(catalog, start, now_ms).jobs.back()};
    Apply(catalog, commit, TimeOf(catalog, commit, now_ms));
    return commit.job;
  };
  const JobId first = build(0, 1'000'000);
  for (size_t i = 1; i < kFinishedJobsKept; ++i) build(i, 1'000'000);
  EXPECT_NE(catalog.FindJob(build(kFinishedJobsKept, 1000)), nullptr);
  EXPECT_EQ(catalog.FindJob(first), nullptr);
}

}  // namespace
}  // namespace underway::catalog
