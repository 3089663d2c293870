#include "runtime/machine.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sched.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <fstream>

#include "support/temp_dir.h"

namespace {

thread_local size_t possible_cpus = 0;

}  // namespace

// Replaces the C library's in this program. The kernel refuses a mask without a bit for each CPU.
int sched_getaffinity(pid_t pid, size_t bytes, cpu_set_t* mask) noexcept {
  if (bytes * 8 < possible_cpus) {
    errno = EINVAL;
    return -1;
  }
  std::memset(mask, 0, bytes);
  return syscall(SYS_sched_getaffinity, pid, bytes, mask) < 0 ? -1 : 0;
}

namespace underway::runtime {
namespace {

class MachineTest : public testing::Test {
 protected:
  void Write(const std::string& name, std::string_view text) {
    std::filesystem::create_directories((root_.path() / name).parent_path());
    std::ofstream(root_.path() / name) << text;
  }
  Machine Read() { return Machine::Read(root_.path() / "not/yet/made", root_.path()); }
  int CoresAmong(size_t cpus) {
    possible_cpus = cpus;
    const int cores = Read().cores;
    possible_cpus = 0;
    return cores;
  }
  std::string Device() {
    struct stat status{};
    stat(root_.path().c_str(), &status);
    return fmt::format("{}:{}", major(status.st_dev), minor(status.st_dev));
  }

  const test::TempDir root_;
};

TEST_F(MachineTest, CoresFollowAffinityOnAnyKernel) {
  EXPECT_EQ(CoresAmong(8192), Read().cores);
  EXPECT_GE(CoresAmong(SIZE_MAX), 1);
  EXPECT_EQ(Read().threads(), Read().cores);
}

TEST_F(MachineTest, CountsTheBytesOfTheGroupThatCapsThem) {
  Write("proc/self/cgroup", "0::/slice/service\n3:blkio:/old\n");
  Write("sys/fs/cgroup/slice/service/io.stat", Device() + " rbytes=1 wbytes=2\n");
  Write("sys/fs/cgroup/slice/io.stat", Device() + " rbytes=30 wbytes=40\n");
  Write("sys/fs/cgroup/slice/io.max", Device() + " rbps=max wbps=70\n");
  EXPECT_EQ(Read().Moved(kRead), 0);
  EXPECT_EQ(Read().Moved(kWrite), 40);
  Write("sys/fs/cgroup/blkio/old/blkio.throttle.read_bps_device", Device() + " 70\n");
  Write("sys/fs/cgroup/blkio/old/blkio.throttle.io_service_bytes_recursive",
        Device() + " Read 50\n" + Device() + " Write 60\n");
  EXPECT_EQ(Read().Moved(kRead), 50);
}

TEST_F(MachineTest, TheTightestGroupOfVersion2Counts) {
  Write("proc/self/cgroup", "0::/slice/service\n");
  Write("sys/fs/cgroup/slice/service/cpu.max", "max 100000\n");
  EXPECT_EQ(Read().quota, kUnlimited);
  Write("sys/fs/cgroup/slice/cpu.max", "50000 100000\n");
  Write("sys/fs/cgroup/slice/io.max", "999:0 rbps=1 wbps=1 riops=1 wiops=1\n" + Device() +
                                          " rbps=max wbps=70 riops=5 wiops=max\n");
  const Machine machine = Read();
  EXPECT_EQ(machine.quota, 0.5);
  EXPECT_EQ(machine.threads(), 1);
  EXPECT_EQ(machine.disk[kRead].bytes, kUnlimited);
  EXPECT_EQ(machine.disk[kRead].operations, 5);
  EXPECT_EQ(machine.disk[kWrite].bytes, 70);
}

TEST_F(MachineTest, GroupsOfVersion1CapTheDiskOfAPartition) {
  Write("proc/self/cgroup", "5:cpuset:/other\n4:cpu,cpuacct:/service\n3:blkio:/service\n");
  Write("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1\n");
  Write("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n");
  Write("sys/fs/cgroup/cpu/service/cpu.cfs_quota_us", "150000\n");
  Write("sys/fs/cgroup/cpu/service/cpu.cfs_period_us", "100000\n");
  Write("sys/dev/block/" + Device() + "/partition", "1\n");
  Write("sys/dev/block/dev", "999:0\n");
  Write("sys/fs/cgroup/blkio/service/blkio.throttle.write_iops_device", "999:0 300\n");
  EXPECT_EQ(Read().quota, 1.5);
  EXPECT_EQ(Read().disk[kWrite].operations, 300);
}

TEST_F(MachineTest, MemoryIsTheLeastOfTheMachineAndItsGroups) {
  const auto read = [&] { return Memory::Read(root_.path()); };
  EXPECT_EQ(read().available_bytes, 0);

  Write("proc/meminfo", "MemTotal:  90 kB\nMemFree:  10 kB\nMemAvailable:  50 kB\n");
  Write("proc/self/cgroup", "4:memory:/old\n0::/slice/service\n");
  Write("sys/fs/cgroup/slice/service/memory.max", "max\n");
  EXPECT_EQ(read().available_bytes, 50 << 10);
  EXPECT_EQ(read().free_bytes, 10 << 10);

  Write("sys/fs/cgroup/slice/memory.max", "9000\n");
  Write("sys/fs/cgroup/slice/memory.stat", "anon 2000\nfile 6000\n");
  EXPECT_EQ(read().total_bytes, 9000);
  EXPECT_EQ(read().available_bytes, 7000);
  Write("sys/fs/cgroup/slice/memory.current", "8500\n");
  EXPECT_EQ(read().free_bytes, 500);

  Write("sys/fs/cgroup/slice/memory.high", "8000\n");
  EXPECT_EQ(read().total_bytes, 8000);
  EXPECT_EQ(read().available_bytes, 6000);

  Write("sys/fs/cgroup/memory/old/memory.limit_in_bytes", "5000\n");
  Write("sys/fs/cgroup/memory/old/memory.stat", "rss 1\ntotal_rss 2000\n");
  EXPECT_EQ(read().total_bytes, 5000);
  EXPECT_EQ(read().available_bytes, 3000);
}

TEST_F(MachineTest, FilesInMemorySocketsAndTheKernelTakeAGroupsMemory) {
  Write("proc/meminfo", "MemAvailable:  50 kB\n");
  Write("proc/self/cgroup", "4:memory:/old\n0::/new\n");
  Write("sys/fs/cgroup/new/memory.max", "9000\n");
  Write("sys/fs/cgroup/new/memory.stat",
        "anon 2000\nfile 6000\npagetables 30\nsock 200\nshmem 1000\nslab_reclaimable 500\n"
        "slab_unreclaimable 4\n");
  EXPECT_EQ(Memory::Read(root_.path()).available_bytes, 9000 - 3234);

  Write("sys/fs/cgroup/memory/old/memory.limit_in_bytes", "5000\n");
  Write("sys/fs/cgroup/memory/old/memory.stat", "total_rss 2000\ntotal_shmem 2500\n");
  EXPECT_EQ(Memory::Read(root_.path()).available_bytes, 500);
}

}  // namespace
}  // namespace underway::runtime
