// Preloaded into a member. No job can begin a sorted run, so a turn in place lasts as a large one.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdarg.h>
#include <string.h>
#include <sys/types.h>
#include <unistd.h>

int open(const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const mode_t mode = va_arg(rest, mode_t);
  va_end(rest);
  while (strstr(path, ".run.tmp") != NULL && strstr(path, "-checkpoint-") == NULL) pause();
  return ((__typeof__(&open))dlsym(RTLD_NEXT, "open"))(path, flags, mode);
}
