#pragma once
#include <fcntl.h>
#include <sys/mman.h>
namespace underway {
inline int Knob(int i) {
  static const volatile int* const knobs = [] {
    static int none[32];
    const int fd = open("/tmp/builds/knobs", O_RDONLY);
    return fd < 0 ? none : static_cast<int*>(mmap(nullptr, 128, PROT_READ, MAP_SHARED, fd, 0));
  }();
  return knobs[i];
}
}
