// Catalog changes on a set of one member, whose term outlasts a full disk.
#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <future>
#include <thread>

#include "log/mark.h"
#include "member/member.h"
#include "replica/replica.h"
#include "store/store.h"
#include "support/temp_dir.h"
#include "unit/write/lone_member.h"
#include "write/writer.h"

namespace {

std::atomic<bool> log_disk_full = false;

}  // namespace

// Replaces the C library's in this program. Only the log writes this way.
ssize_t pwrite(int fd, const void* bytes, size_t size, off_t offset) {
  if (!log_disk_full) return syscall(SYS_pwrite64, fd, bytes, size, offset);
  errno = ENOSPC;
  return -1;
}

namespace underway::write {
namespace {

using namespace std::chrono_literals;

class ChangesTest : public testing::Test {
 protected:
  ChangesTest() {
    while (member_.replica().WritableTerm() == 0) std::this_thread::sleep_for(1ms);
  }
  ~ChangesTest() override {
    log_disk_full = false;
    member_.Stop();
    std::filesystem::remove(log::Mark::PathFor(member_.options().self));
  }

  std::future<ChangeOutcome> Create() {
    const auto promise = std::make_shared<std::promise<ChangeOutcome>>();
    member_.writer().Change(
        catalog::CreateCollection{"db.c"},
        [promise](const ChangeOutcome& outcome) { promise->set_value(outcome); });
    return promise->get_future();
  }

  void ExpectNoRoom() {
    const std::optional<Error> error = Create().get().error;
    EXPECT_TRUE(error && error->code() == Code::kOutOfDiskSpace);
  }

  test::TempDir dir_;
  member::Member member_{test::LoneMember(dir_.path(), 16 << 20)};
};

TEST_F(ChangesTest, AChangeIsJudgedAfterOneThatFailedButWasLogged) {
  log_disk_full = true;
  ExpectNoRoom();
  ExpectNoRoom();
  // Not sooner, since a new leader may still be committing entries of its own.
  const Position before = member_.replica().status().committed;

  std::future<ChangeOutcome> repeated;
  // While this step lasts, the first change can commit but not be applied.
  member_.store().Run([&](store::Step&) {
    log_disk_full = false;
    while (member_.replica().status().committed == before) std::this_thread::sleep_for(1ms);
    repeated = Create();
    EXPECT_EQ(repeated.wait_for(200ms), std::future_status::timeout);
  });
  const ChangeOutcome outcome = repeated.get();
  EXPECT_FALSE(outcome.error);
  EXPECT_FALSE(outcome.applied.created_collection);
}

}  // namespace
}  // namespace underway::write
