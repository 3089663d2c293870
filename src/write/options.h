#pragma once

#include <cstdint>
#include <string>

namespace underway::write {

struct Options {
  // The effects of one statement that take effect as one atomic change. A larger one is a job.
  uint64_t atomic_bytes = uint64_t{192} << 20;
  std::string spill_directory;  // Where such a job sorts its _ids.
};

}  // namespace underway::write
