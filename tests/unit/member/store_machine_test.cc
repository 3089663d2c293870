#include "member/store_machine.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/temp_dir.h"

namespace underway::member {
namespace {

// Code::kDataCorruptionDetected would restart the process, again and again, on the same entry.
TEST(StoreMachine, AnEntryThatCannotBeAppliedIsNotReportedAsDamage) {
  const test::TempDir directory;
  store::Store store({.directory = directory.path() / "store", .cache_bytes = 16 << 20});
  apply::Applier applier(store, 1);
  StoreMachine machine(store, applier, nullptr);
  const Committed cut_short{.position = 1, .payload = "\x01"};
  try {
    machine.Apply({&cut_short, 1});
    FAIL() << "it was applied";
  } catch (const Error& error) {
    EXPECT_EQ(error.code(), Code::kInternalError);
    EXPECT_THAT(error.what(), testing::HasSubstr("does not fit the store"));
  }
}

}  // namespace
}  // namespace underway::member
