// Preloaded into a member. While the folder FAULTS holds a file "slow", each sync takes 0.8 s.
// While it holds "hung", none ends.
// While it holds a file named for a port, no new connection reaches that port.
// While it holds "narrow", each new connection sends 256 KiB a second.
#define _GNU_SOURCE
#include <errno.h>
#include <netinet/in.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int Has(const char* fault) {
  char path[512];
  snprintf(path, sizeof path, "%s/%s", getenv("FAULTS"), fault);
  return access(path, F_OK) == 0;
}

static int Sync(long call, int fd) {
  if (Has("slow")) usleep(800000);
  while (Has("hung")) usleep(100000);
  return syscall(call, fd);
}

int fsync(int fd) { return Sync(SYS_fsync, fd); }

int fdatasync(int fd) { return Sync(SYS_fdatasync, fd); }

int connect(int fd, const struct sockaddr* address, socklen_t size) {
  if (address->sa_family == AF_INET) {
    char port[8];
    snprintf(port, sizeof port, "%d", ntohs(((const struct sockaddr_in*)address)->sin_port));
    if (Has(port)) {
      errno = EHOSTUNREACH;
      return -1;
    }
    const unsigned rate = 256 << 10;
    if (Has("narrow")) setsockopt(fd, SOL_SOCKET, SO_MAX_PACING_RATE, &rate, sizeof rate);
  }
  return syscall(SYS_connect, fd, address, size);
}
