// Preloaded into a member to kill it as soon as it has replaced store/LOGS.
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>

int rename(const char* from, const char* to) {
  const int result = renameat(AT_FDCWD, from, AT_FDCWD, to);
  if (strstr(to, "/store/LOGS") != NULL) raise(SIGKILL);
  return result;
}
