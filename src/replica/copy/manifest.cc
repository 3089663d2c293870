#include "replica/copy/manifest.h"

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

void PutManifest(std::string& out, const Manifest& manifest) {
  PutVarint(out, manifest.id);
  PutVarint(out, manifest.position.number());
  PutVarint(out, manifest.files.size());
  for (const Manifest::File& file : manifest.files) {
    PutBytes(out, file.name);
    PutVarint(out, file.bytes);
  }
}

Manifest ReadManifest(Reader& reader) {
  Manifest manifest{.id = reader.Varint(), .position = Position(reader.Varint())};
  for (uint64_t left = reader.Varint(); left > 0; --left) {
    manifest.files.push_back({std::string(reader.Bytes()), reader.Varint()});
    CheckFileName(manifest.files.back().name);
  }
  return manifest;
}

}  // namespace underway::replica
