#include "runtime/time_slice.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

namespace underway::runtime {
namespace {

constexpr uint64_t kSliceNanoseconds = 200'000;

// The kernel's header for this clashes with the C library's.
struct SchedAttr {
  uint32_t size;
  uint32_t policy;
  uint64_t flags;
  int32_t nice;
  uint32_t priority;
  uint64_t runtime;
  uint64_t deadline;
  uint64_t period;
};

}  // namespace

void UseShortTimeSlices() {
  SchedAttr attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0) return;
  attributes.runtime = kSliceNanoseconds;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace underway::runtime
