// Preloaded into a member to fail its disk. While the file named by DISK_FAULT holds "sync TEXT",
// syncs of paths that contain TEXT fail. While it holds "full TEXT", writes to them find no space.
// While it holds "slow TEXT", their tables are out of the kernel's cache, and reading them hangs.
// While it holds "hang TEXT", their syncs do not return. While it holds "read TEXT", their reads
// fail, and with "sect TEXT" only reads of their middle byte. With "tiny TEXT", the disk that holds
// a directory reports 16 MiB free. With "drip TEXT", their tables are read at 4 MB/s.
// With "stop TEXT", reads of the log's kind, by pread, do not return.
// With "thin TEXT", one writeback of a table finds no space, and its bytes are lost. That fault
// removes the file that names it. With "late TEXT", their direct reads do not end, and
// with "deny TEXT" they fail. Each line of the file is one such rule.
// With SHORT_OF_MEMORY set, the machine seems to have no room to cache files.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#define NEXT(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

static int Fails(const char* kind, int fd, int error) {
  char rule[512] = "", link[64], path[512] = "";
  const int control = open(getenv("DISK_FAULT"), O_RDONLY);
  if (control < 0) return 0;
  const ssize_t size = read(control, rule, sizeof rule - 1);
  close(control);
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (size < 6) return 0;
  char* rest = rule;
  for (const char* line; (line = strsep(&rest, "\n")) != NULL;) {
    if (strlen(line) < 6 || strncmp(line, kind, 4) != 0) continue;
    if (readlink(link, path, sizeof path - 1) < 0 || strstr(path, line + 5) == NULL) continue;
    errno = error;
    return 1;
  }
  return 0;
}

static int IsTable(int fd) {
  char link[64], path[512] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  return readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".sst") != NULL;
}

static int SyncFails(int fd) {
  while (Fails("hang", fd, 0)) usleep(1000);
  return Fails("sync", fd, EIO);
}

int fsync(int fd) { return SyncFails(fd) ? -1 : NEXT(fsync)(fd); }

int fdatasync(int fd) { return SyncFails(fd) ? -1 : NEXT(fdatasync)(fd); }

int sync_file_range(int fd, off64_t offset, off64_t size, unsigned int flags) {
  if (size < 4096 || !Fails("thin", fd, 0) || !IsTable(fd) || unlink(getenv("DISK_FAULT")) != 0) {
    return NEXT(sync_file_range)(fd, offset, size, flags);
  }
  static const char kHole[4096];
  NEXT(pwrite)(fd, kHole, sizeof kHole, offset + size / 4);  // Before the bytes that a retry writes.
  errno = ENOSPC;
  return -1;
}

ssize_t write(int fd, const void* bytes, size_t size) {
  return Fails("full", fd, ENOSPC) ? -1 : NEXT(write)(fd, bytes, size);
}

ssize_t pwrite(int fd, const void* bytes, size_t size, off_t offset) {
  return Fails("full", fd, ENOSPC) ? -1 : NEXT(pwrite)(fd, bytes, size, offset);
}

int statvfs(const char* path, struct statvfs* disk) {
  if (NEXT(statvfs)(path, disk) != 0) return -1;
  const int fd = open(path, O_RDONLY);
  if (Fails("tiny", fd, 0)) disk->f_bavail = (16 << 20) / disk->f_frsize;
  close(fd);
  return 0;
}

ssize_t pread(int fd, void* bytes, size_t size, off_t offset) {
  while (Fails("stop", fd, 0)) usleep(1000);
  return Fails("read", fd, EIO) ? -1 : NEXT(pread)(fd, bytes, size, offset);
}

ssize_t preadv2(int fd, const struct iovec* parts, int count, off_t offset, int flags) {
  const off_t middle = lseek(fd, 0, SEEK_END) / 2;
  const int has_middle = offset <= middle && middle < offset + (off_t)parts->iov_len;
  if (Fails("read", fd, EIO) || (has_middle && Fails("sect", fd, EIO))) return -1;
  while (Fails("slow", fd, EAGAIN)) {
    if (flags & RWF_NOWAIT) return -1;
    usleep(1000);
  }
  if (Fails("drip", fd, EAGAIN)) {
    if (flags & RWF_NOWAIT) return -1;
    usleep(parts->iov_len / 4);
  }
  return NEXT(preadv2)(fd, parts, count, offset, flags);
}

FILE* fopen64(const char* path, const char* mode) {
  const char* other = getenv("SHORT_OF_MEMORY");
  return NEXT(fopen64)(other != NULL && strcmp(path, "/proc/meminfo") == 0 ? other : path, mode);
}

static long Call(long number, const long* with) {
  static long (*next)(long, ...);
  if (__atomic_load_n(&next, __ATOMIC_RELAXED) == NULL) {
    __atomic_store_n(&next, NEXT(syscall), __ATOMIC_RELAXED);
  }
  return __atomic_load_n(&next, __ATOMIC_RELAXED)(number, with[0], with[1], with[2], with[3],
                                                  with[4], with[5]);
}

// A member's sentinel shares its memory, and must not be the one to call dlsym.
__attribute__((constructor)) static void FindSyscall(void) { Call(SYS_getpid, (long[6]){0}); }

struct LateRead {
  long context;
  struct iocb read;
};

static void* BeginLate(void* argument) {
  struct LateRead* late = argument;
  while (Fails("late", late->read.aio_fildes, 0)) usleep(1000);
  struct iocb* read = &late->read;
  Call(SYS_io_submit, (long[6]){late->context, 1, (long)&read});
  free(late);
  return NULL;
}

// It takes one read at a time, as the kernel may.
static long Submit(long context, struct iocb* read) {
  if (Fails("read", read->aio_fildes, EIO) || Fails("deny", read->aio_fildes, EIO)) return -1;
  if (!Fails("late", read->aio_fildes, 0)) {
    return Call(SYS_io_submit, (long[6]){context, 1, (long)&read});
  }
  struct LateRead* late = malloc(sizeof *late);
  *late = (struct LateRead){context, *read};
  pthread_t thread;
  pthread_create(&thread, NULL, BeginLate, late);
  pthread_detach(thread);
  return 1;
}

long syscall(long number, ...) {
  long with[6];
  va_list rest;
  va_start(rest, number);
  for (int i = 0; i < 6; ++i) with[i] = va_arg(rest, long);
  va_end(rest);
  return number == SYS_io_submit ? Submit(with[0], *(struct iocb**)with[2]) : Call(number, with);
}
