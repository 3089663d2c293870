#pragma once

#include <fmt/format.h>
#include <unistd.h>

#include "member/member.h"

namespace underway::test {

// A set of one. It neither listens nor dials, so its name only has to differ between processes.
inline member::Options LoneMember(const std::filesystem::path& directory, uint64_t cache_bytes) {
  const MemberId self = fmt::format("alone-{}:1", getpid());
  return {.directory = directory,
          .self = self,
          .set_name = "test",
          .members = {self},
          .threads = 2,
          .cache_bytes = cache_bytes,
          .ticks = false};
}

}  // namespace underway::test
