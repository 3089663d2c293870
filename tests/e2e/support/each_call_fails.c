// Preloaded into a member to fail each kind of I/O call once. A kind is a function, the name of
// the calling thread, and a path in the directory FAIL_UNDER, all without their numbers. The folder
// FAILED_CALLS gets an entry for each kind that has failed, so that restarts go on with the rest.
// Nothing fails while that folder is missing. FAIL_WITH is the error's number.
//
// As on Linux, a failed sync or writeback is reported once, and loses bytes that were not yet
// synced.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#define NEXT(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

enum { kReads, kWrites };  // A full disk fails only the second.
enum { kMostFiles = 4096, kLostBytes = 16 };

// By descriptor: 1 + the offset of the first write since a sync, and its size.
static _Atomic off_t unsynced_at[kMostFiles];
static _Atomic size_t unsynced_bytes[kMostFiles];

static char* AppendKind(char* out, const char* text) {
  while (*text != '\0') {
    const size_t hex = strspn(text, "0123456789abcdef");
    const size_t number = hex >= 12 ? hex : strspn(text, "0123456789");
    *out++ = number > 0 ? 'N' : *text == '/' ? ':' : *text;
    text += number > 0 ? number : 1;
  }
  *out++ = ' ';
  *out = '\0';
  return out;
}

static int Fails(const char* call, int kind, const char* path) {
  const char* root = getenv("FAIL_UNDER");
  const int error = atoi(getenv("FAIL_WITH"));
  if (strncmp(path, root, strlen(root)) != 0 || (error == ENOSPC && kind == kReads)) return 0;
  const char* rest = path + strlen(root);
  if (*rest != '\0' && *rest != '/') return 0;
  const int before = errno;
  char thread[17] = "", entry[2048];
  prctl(PR_GET_NAME, thread);
  char* end = entry + sprintf(entry, "%s/%s ", getenv("FAILED_CALLS"), call);
  AppendKind(AppendKind(end, rest), thread);
  const int first = syscall(SYS_mkdirat, AT_FDCWD, entry, 0700) == 0;
  if (first) dprintf(STDERR_FILENO, "injected: %s\n", strrchr(entry, '/') + 1);
  errno = first ? error : before;
  return first;
}

static int FailsOn(const char* call, int kind, int fd) {
  char link[64], path[512] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  const int before = errno;
  readlink(link, path, sizeof path - 1);
  errno = before;
  return Fails(call, kind, path);
}

static ssize_t Wrote(int fd, off_t offset, ssize_t size) {
  if (fd < kMostFiles && offset >= 0 && size > 0 && unsynced_at[fd] == 0) {
    unsynced_at[fd] = offset + 1;
    unsynced_bytes[fd] = size;
  }
  return size;
}

static int SyncFails(const char* call, int fd, int syncs) {
  const int fails = FailsOn(call, kWrites, fd), error = errno;
  if (fd >= kMostFiles || !(fails || syncs)) return fails;
  const off_t at = atomic_exchange(&unsynced_at[fd], 0);
  const size_t size = unsynced_bytes[fd];
  static const char kZeros[kLostBytes];
  if (fails && at > 0) NEXT(pwrite)(fd, kZeros, size < kLostBytes ? size : kLostBytes, at - 1);
  errno = error;
  return fails;
}

int fsync(int fd) { return SyncFails("sync", fd, 1) ? -1 : NEXT(fsync)(fd); }

int fdatasync(int fd) { return SyncFails("sync", fd, 1) ? -1 : NEXT(fdatasync)(fd); }

int sync_file_range(int fd, off64_t offset, off64_t size, unsigned int flags) {
  // Its error is about the ranges that went before.
  const int fails = offset + size > (1 << 20) && SyncFails("writeback", fd, 0);
  return fails ? -1 : NEXT(sync_file_range)(fd, offset, size, flags);
}

ssize_t write(int fd, const void* bytes, size_t size) {
  if (FailsOn("write", kWrites, fd)) return -1;
  const off_t offset = lseek(fd, 0, SEEK_CUR);
  return Wrote(fd, offset, NEXT(write)(fd, bytes, size));
}

ssize_t pwrite(int fd, const void* bytes, size_t size, off_t offset) {
  if (FailsOn("write", kWrites, fd)) return -1;
  return Wrote(fd, offset, NEXT(pwrite)(fd, bytes, size, offset));
}

static int Opened(int fd) {
  if (fd >= 0 && fd < kMostFiles) unsynced_at[fd] = 0;
  return fd;
}

int open(const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const int creates = (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE;
  const mode_t mode = creates ? va_arg(rest, mode_t) : 0;
  va_end(rest);
  if (Fails(creates ? "create" : "open", creates ? kWrites : kReads, path)) return -1;
  return Opened(NEXT(open)(path, flags, mode));
}

FILE* fopen64(const char* path, const char* mode) {
  const int reads = mode[0] == 'r';
  if (Fails(reads ? "open" : "create", reads ? kReads : kWrites, path)) return NULL;
  FILE* file = NEXT(fopen64)(path, mode);
  if (file != NULL) Opened(fileno(file));
  return file;
}

DIR* opendir(const char* path) { return Fails("list", kReads, path) ? NULL : NEXT(opendir)(path); }

ssize_t read(int fd, void* bytes, size_t size) {
  return FailsOn("read", kReads, fd) ? -1 : NEXT(read)(fd, bytes, size);
}

ssize_t pread(int fd, void* bytes, size_t size, off_t offset) {
  return FailsOn("read", kReads, fd) ? -1 : NEXT(pread)(fd, bytes, size, offset);
}

ssize_t preadv2(int fd, const struct iovec* parts, int count, off_t offset, int flags) {
  return FailsOn("read", kReads, fd) ? -1 : NEXT(preadv2)(fd, parts, count, offset, flags);
}

int stat(const char* path, struct stat* found) {
  return Fails("stat", kReads, path) ? -1 : NEXT(stat)(path, found);
}

int fstat(int fd, struct stat* found) {
  return FailsOn("fstat", kReads, fd) ? -1 : NEXT(fstat)(fd, found);
}

int access(const char* path, int mode) {
  return Fails("stat", kReads, path) ? -1 : NEXT(access)(path, mode);
}

int statvfs(const char* path, struct statvfs* disk) {
  return Fails("measure", kReads, path) ? -1 : NEXT(statvfs)(path, disk);
}

int fallocate(int fd, int mode, off_t offset, off_t size) {
  return FailsOn("allocate", kWrites, fd) ? -1 : NEXT(fallocate)(fd, mode, offset, size);
}

int posix_fallocate(int fd, off_t offset, off_t size) {
  return FailsOn("allocate", kWrites, fd) ? errno : NEXT(posix_fallocate)(fd, offset, size);
}

int ftruncate(int fd, off_t size) {
  return FailsOn("truncate", kWrites, fd) ? -1 : NEXT(ftruncate)(fd, size);
}

int mkdir(const char* path, mode_t mode) {
  return Fails("mkdir", kWrites, path) ? -1 : NEXT(mkdir)(path, mode);
}

int rename(const char* from, const char* to) {
  return Fails("rename", kWrites, to) ? -1 : NEXT(rename)(from, to);
}

int link(const char* from, const char* to) {
  return Fails("link", kWrites, to) ? -1 : NEXT(link)(from, to);
}

int unlink(const char* path) { return Fails("remove", kReads, path) ? -1 : NEXT(unlink)(path); }

int remove(const char* path) { return Fails("remove", kReads, path) ? -1 : NEXT(remove)(path); }

int rmdir(const char* path) { return Fails("remove", kReads, path) ? -1 : NEXT(rmdir)(path); }
