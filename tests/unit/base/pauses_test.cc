#include "base/pauses.h"

#include <gtest/gtest.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <string>
#include <thread>

namespace underway {
namespace {

using namespace std::chrono_literals;

TEST(PausesTest, ExplainsAWaitOnlyIfEveryThreadWasStopped) {
  EXPECT_FALSE(MachinePaused(Clock::now(), 1min));  // From now on it watches.
  std::this_thread::sleep_for(300ms);

  std::string script = "kill -STOP $PPID; sleep 0.5; kill -CONT $PPID";
  std::string shell = "sh";
  std::string flag = "-c";
  char* const arguments[] = {shell.data(), flag.data(), script.data(), nullptr};
  const Clock::time_point began = Clock::now();
  pid_t child = 0;
  ASSERT_EQ(posix_spawnp(&child, "sh", nullptr, nullptr, arguments, environ), 0);
  ASSERT_EQ(waitpid(child, nullptr, 0), child);

  EXPECT_TRUE(MachinePaused(began, 5ms));
  EXPECT_FALSE(MachinePaused(began, 1min));
}

}  // namespace
}  // namespace underway
