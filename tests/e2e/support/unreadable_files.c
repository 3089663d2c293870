// Preloaded into a tool. Reading a file that has the sticky bit then fails as a bad sector does.
#define _GNU_SOURCE
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t read(int fd, void* bytes, size_t size) {
  struct stat file;
  if (fstat(fd, &file) == 0 && S_ISREG(file.st_mode) && (file.st_mode & S_ISVTX)) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_read, fd, bytes, size);
}
