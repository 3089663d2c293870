// Trial switches, as integers in the file $UNDERWAY_KNOBS. See journal/design/write-lane.md.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>

#include <cstdlib>

namespace underway {

inline int Knob(int number) {
  static const volatile int* const knobs = []() -> const int* {
    const char* path = std::getenv("UNDERWAY_KNOBS");
    if (path == nullptr) return new int[16]();
    return static_cast<int*>(mmap(nullptr, 4096, PROT_READ, MAP_SHARED, open(path, O_RDONLY), 0));
  }();
  return knobs[number];
}

}  // namespace underway
