#include "write/rules/long_keys.h"

#include <gtest/gtest.h>

#include "store/store.h"
#include "support/applied_store.h"
#include "unit/write/lone_writer.h"

namespace underway::write {
namespace {

class LongKeysRoomTest : public LoneWriterTest {
 protected:
  // The code of the request's error, or 0.
  int InsertText(size_t bytes) {
    const bson::Document document = bson::Builder().Add("text", std::string(bytes, 'x')).Finish();
    return test::ThrownCode([&] {
      Write({.ns = kNs,
             .statements = {{.document = document}},
             .longest_wait = std::chrono::milliseconds(50)});
    });
  }
};

TEST_F(LongKeysRoomTest, OnlyLongKeysWaitOnceTheyFillTheirShare) {
  InsertRange(0, 1);
  member_.writer().Change(catalog::StartBuild{kNs, {test::Spec("text", R"({"text": -1})")}},
                          [](const ChangeOutcome&) {});
  Await([&] { return !member_.store().Current()->Find(kNs)->ReadyIndexes().empty(); });
  ASSERT_EQ(InsertText(kLongKeysBytes), 0);
  member_.store().Barrier();
  int code = 0;
  for (int i = 0; i < 50 && code == 0; ++i) code = InsertText(kLongKeysBytes);
  EXPECT_EQ(code, static_cast<int>(Code::kExceededTimeLimit));
  EXPECT_EQ(InsertText(kLongKeyBytes / 2), 0);
  EXPECT_GT(Change("{}", "{'$inc': {'n': 1}}").modified, 2) << "Stored keys may stay.";
  EXPECT_GT(Change("{}", "").matched, 2);
}

}  // namespace
}  // namespace underway::write
