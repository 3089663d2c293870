#include "auth/user.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace underway::auth {
namespace {

TEST(User, HoldsItsBestRoleInEachDatabaseAndNothingElsewhere) {
  const User user{.roles = {{"read", "a"}, {"readWrite", "a"}, {"admin", "b"}, {"read", "admin"}}};
  EXPECT_EQ(user.LevelOn("a"), Level::kWrite);
  EXPECT_EQ(user.LevelOn("b"), Level::kAdmin);
  EXPECT_EQ(user.LevelOn("admin"), Level::kRead);
  EXPECT_EQ(user.LevelOn("c"), Level::kNone);
}

TEST(User, OnlyRolesOnAdminReachEveryDatabase) {
  EXPECT_EQ((User{.roles = {{"admin", "admin"}}}.LevelOn("c")), Level::kAdmin);
  EXPECT_EQ((User{.roles = {{"readAnyDatabase", "admin"}}}.LevelOn("c")), Level::kRead);
  EXPECT_THROW(Role("root", "a"), Error);
  EXPECT_THROW(Role("clusterAdmin", "admin"), Error);
}

TEST(User, SurvivesItsRecordWhichLacksThePassword) {
  const User user{"d", "n", "uuid", Credential::FromPassword("hunter2"), {{"read", "a"}}};
  const bson::Document record = user.Encode();
  EXPECT_EQ(User::Decode(record).Encode(), record);
  EXPECT_EQ(User::Decode(record).roles, user.roles);
  EXPECT_EQ(record.bytes().find("hunter2"), std::string::npos);
}

}  // namespace
}  // namespace underway::auth
