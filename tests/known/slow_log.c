// Preloaded into a member. Its log is then read at 8 MiB/s, as from a slow disk with a cold cache.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

ssize_t pread(int fd, void* bytes, size_t size, off_t offset) {
  char link[64], path[512] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  const int is_log = readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/log/") != NULL;
  const ssize_t done = ((__typeof__(&pread))dlsym(RTLD_NEXT, "pread"))(fd, bytes, size, offset);
  if (is_log && done > 0) usleep(done / 8);
  return done;
}
