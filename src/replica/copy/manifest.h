// The files of one checkpoint of a store.
#pragma once

#include <string>
#include <vector>

#include "base/coding.h"
#include "base/types.h"

namespace underway::replica {

inline constexpr size_t kChunkBytes = 4 << 20;

struct Manifest {
  struct File {
    std::string name;  // A relative path.
    uint64_t bytes = 0;
    // The same in each checkpoint that links this very file. Members do not send it.
    uint64_t identity = 0;
  };

  uint64_t id = 0;
  Position position = 0;
  std::vector<File> files;
};

void PutManifest(std::string& out, const Manifest& manifest);
Manifest ReadManifest(Reader& reader);

// Throws Code::kBadValue unless `name` stays inside the directory that it is joined to.
void CheckFileName(std::string_view name);

}  // namespace underway::replica
