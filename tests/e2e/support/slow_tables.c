// Preloaded into a member. Each sync of a table takes a minute, or $TABLE_SYNC_SECONDS.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int Sync(long call, int fd) {
  char link[32];
  char path[512] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  const char* seconds = getenv("TABLE_SYNC_SECONDS");
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".sst")) {
    sleep(seconds ? atoi(seconds) : 60);
  }
  return syscall(call, fd);
}

int fsync(int fd) { return Sync(SYS_fsync, fd); }

int fdatasync(int fd) { return Sync(SYS_fdatasync, fd); }
