// Preloaded into a member. While the file $SILENT_NAMES exists, no look-up of a name ends.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
#include <unistd.h>

int getaddrinfo(const char* host, const char* port, const struct addrinfo* hints,
                struct addrinfo** found) {
  __typeof__(&getaddrinfo) real = dlsym(RTLD_NEXT, "getaddrinfo");
  const int asks_servers = hints == NULL || (hints->ai_flags & AI_NUMERICHOST) == 0;
  while (asks_servers && access(getenv("SILENT_NAMES"), F_OK) == 0) usleep(50000);
  return real(host, port, hints, found);
}
