// Preloaded into a member. Every disk then reports as free DISK_BYTES, less the files in DISK_DIR.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <ftw.h>
#include <stdlib.h>
#include <sys/statvfs.h>

static __thread long long left;

static int Take(const char* path, const struct stat* file, int type) {
  if (type == FTW_F) left -= file->st_size;
  return 0;
}

int statvfs(const char* path, struct statvfs* disk) {
  if (((__typeof__(&statvfs))dlsym(RTLD_NEXT, "statvfs"))(path, disk) != 0) return -1;
  left = atoll(getenv("DISK_BYTES"));
  ftw(getenv("DISK_DIR"), Take, 8);
  disk->f_bavail = left > 0 ? left / disk->f_frsize : 0;
  return 0;
}
