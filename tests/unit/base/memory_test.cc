#include "base/memory.h"

#include <gtest/gtest.h>

#include <fstream>

#include "support/temp_dir.h"

namespace underway {
namespace {

TEST(Memory, TheTightestOfTheMachineAndItsGroupsCounts) {
  const test::TempDir root;
  const auto write = [&](const std::string& name, std::string_view text) {
    std::filesystem::create_directories((root.path() / name).parent_path());
    std::ofstream(root.path() / name) << text;
  };
  EXPECT_EQ(Memory::Read(root.path()).available_bytes, 0);

  write("proc/meminfo", "MemTotal:  90 kB\nMemFree:  10 kB\nMemAvailable:  50 kB\n");
  write("proc/self/cgroup", "0::/slice/service\n");
  write("sys/fs/cgroup/slice/service/memory.max", "max\n");
  EXPECT_EQ(Memory::Read(root.path()).available_bytes, 50 << 10);

  write("sys/fs/cgroup/slice/memory.max", "9000\n");
  write("sys/fs/cgroup/slice/memory.stat", "anon 2000\nfile 6000\n");
  EXPECT_EQ(Memory::Read(root.path()).total_bytes, 9000);
  EXPECT_EQ(Memory::Read(root.path()).available_bytes, 7000);
}

}  // namespace
}  // namespace underway
