#include "cli/resident_code.h"

#include <link.h>
#include <sys/mman.h>

#include <span>

#include "base/pages.h"

namespace underway::cli {
namespace {

int LockProgram(dl_phdr_info* program, size_t /*size*/, void* /*context*/) {
  for (const auto& segment : std::span(program->dlpi_phdr, program->dlpi_phnum)) {
    if (segment.p_type != PT_LOAD) continue;
    const uintptr_t address = program->dlpi_addr + segment.p_vaddr;
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the loader gives a number.
    void* const begin = reinterpret_cast<void*>(address - address % kPageBytes);
    const size_t bytes = segment.p_filesz + address % kPageBytes;
    // The advice alone would make the kernel drop even the pages in use.
    if (mlock2(begin, bytes, MLOCK_ONFAULT) == 0) madvise(begin, bytes, MADV_RANDOM);
  }
  return 1;  // The rest are libraries.
}

}  // namespace

void KeepCodeResident() { dl_iterate_phdr(LockProgram, nullptr); }

}  // namespace underway::cli
