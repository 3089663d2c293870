#pragma once

#include <cstdint>
#include <string>

namespace underway::write {

struct Options {
  // The effects of one statement that take effect as one atomic change.
  uint64_t atomic_bytes = uint64_t{192} << 20;
  std::string spill_directory;        // Where a larger one, run as a job, sorts its _ids.
  size_t atomic_documents = 1 << 20;  // That such an atomic change may touch.
};

}  // namespace underway::write
