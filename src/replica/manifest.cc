#include "replica/manifest.h"

#include <algorithm>
#include <filesystem>

#include "base/error.h"

namespace underway::replica {

void CheckFileName(std::string_view name) {
  const std::filesystem::path path(name);
  if (!path.has_filename() || path.is_absolute() || name.find('\0') != std::string_view::npos ||
      std::ranges::count(path, "..") != 0) {
    Fail(Code::kBadValue, "'{}' cannot name a file of a checkpoint", name);
  }
}

}  // namespace underway::replica
