#include "support/temp_dir.h"

#include <cstdlib>

#include "base/check.h"

namespace underway::test {

TempDir::TempDir() {
  std::string name = std::filesystem::temp_directory_path() / "underway-XXXXXX";
  CHECK(mkdtemp(name.data()) != nullptr);
  path_ = name;
}

TempDir::~TempDir() {
  std::error_code ignored;
  std::filesystem::remove_all(path_, ignored);
}

}  // namespace underway::test
