#include "store/files/directory.h"

#include <rocksdb/env.h>

#include <algorithm>
#include <set>
#include <sstream>

#include "base/set_version.h"
#include "engine/files.h"
#include "store/rocks.h"

namespace underway::store {
namespace {

namespace fs = std::filesystem;

// Since 2, a layout may limit the cluster key. Since 3, a store may hold the pieces of a large
// change, and a job's checkpoint may be in a file. Since 4, the catalog may be in parts. Since 5,
// garbage has records of its own, and tables may be ingested before their prefix is durable.
// From 4 on, it rises with the set version, which the log beside the store may have reached.
constexpr uint64_t kVersion = 9;
static_assert(kVersion == kNewestSetVersion);
// A copy, which has no generation, follows a barrier, and holds only what its set version allows.
// So a member that is yet to be upgraded can install it. Earlier releases gave some this version.
constexpr uint64_t kCopyVersion = 2;
constexpr const char* kMarker = "VERSION";
constexpr std::string_view kMagic = "underway-store";
constexpr std::string_view kGeneration = "generation-";

std::string MarkerText(uint64_t version, uint64_t generation) {
  return fmt::format("{} {}\ngeneration {}\n", kMagic, version, generation);
}

std::string MarkerText(uint64_t generation) {
  return MarkerText(generation == 0 ? kCopyVersion : kVersion, generation);
}

void WriteText(rocksdb::Env& env, const fs::path& directory, std::string_view text) {
  const engine::Files files(env, directory);
  engine::SyncDirectory(env, directory);  // The generation's name goes first.
  engine::FileWriter writer(files, kMarker);
  writer.Append(text);
  writer.Finish();
}

std::string ReadText(rocksdb::Env& env, const std::string& path) {
  std::string text;
  Require(rocksdb::ReadFileToString(&env, path, &text), "read " + path);
  return text;
}

std::set<uint64_t> ListGenerations(rocksdb::Env& env, const fs::path& directory) {
  std::set<uint64_t> present;
  for (const std::string& name : engine::ListDirectory(env, directory)) {
    if (!name.starts_with(kGeneration)) continue;
    present.insert(std::strtoull(name.c_str() + kGeneration.size(), nullptr, 10));
  }
  return present;
}

bool HasTables(rocksdb::Env& env, const fs::path& generation) {
  return std::ranges::any_of(engine::ListDirectory(env, generation),
                             [](const std::string& name) { return name.ends_with(".sst"); });
}

void MarkGeneration(rocksdb::Env& env, const fs::path& directory, uint64_t generation) {
  const fs::path path = directory / kMarker;
  if (env.FileExists(path).IsNotFound() || ReadText(env, path) != MarkerText(generation)) {
    WriteMarker(env, directory, generation);
  }
}

}  // namespace

std::optional<uint64_t> ReadMarker(rocksdb::Env& env, const fs::path& directory) {
  const std::string path = directory / kMarker;
  if (env.FileExists(path).IsNotFound()) return std::nullopt;
  const std::string text = ReadText(env, path);

  std::istringstream words(text);
  std::string magic;
  std::string label;
  uint64_t version = 0;
  uint64_t generation = 0;
  if (words >> magic >> version && magic == kMagic && version > kVersion) {
    Fail(Code::kUnsupportedFormat,
         "{} has store version {}, and this binary knows up to {}: use a newer release",
         directory.string(), version, kVersion);
  }
  if (!(words >> label >> generation) || magic != kMagic || !text.ends_with('\n')) {
    Fail(Code::kDataCorruptionDetected, "{} is damaged", path);
  }
  return generation;
}

void WriteMarker(rocksdb::Env& env, const fs::path& directory, uint64_t generation) {
  WriteText(env, directory, MarkerText(generation));
}

void WriteCopyMarker(rocksdb::Env& env, const fs::path& directory, int set_version) {
  WriteText(env, directory, MarkerText(std::max(set_version, kSetVersion4), 0));
}

int ReadCopySetVersion(rocksdb::Env& env, const fs::path& directory) {
  if (env.FileExists(directory / kMarker).IsNotFound()) return 0;
  const std::string text = ReadText(env, directory / kMarker);
  for (int version = kSetVersion4; version <= kNewestSetVersion; ++version) {
    if (text == MarkerText(version, 0)) return version;
  }
  return 0;
}

fs::path GenerationPath(const fs::path& directory, uint64_t generation) {
  return directory / fmt::format("{}{}", kGeneration, generation);
}

uint64_t NewestGeneration(rocksdb::Env& env, const fs::path& directory) {
  const std::set<uint64_t> present = ListGenerations(env, directory);
  return present.empty() ? 0 : *present.rbegin();
}

uint64_t PrepareDirectory(rocksdb::Env& env, const fs::path& directory) {
  const std::optional<uint64_t> marked = ReadMarker(env, directory);
  engine::MakeDirectory(env, directory);
  const uint64_t newest = NewestGeneration(env, directory);
  if (marked ? newest < *marked : newest != 0) {
    Fail(Code::kDataCorruptionDetected, "{} is missing",
         (marked ? GenerationPath(directory, *marked) : directory / kMarker).string());
  }
  // The marker names the first generation before that has a table. So a marker of 0 beside tables
  // is damaged, and they are the store.
  const bool unfinished = marked.value_or(0) == 0 && newest <= 1 &&
                          (newest == 0 || !HasTables(env, GenerationPath(directory, newest)));
  const uint64_t generation = unfinished ? 0 : newest;
  // This raises an older version. A newer generation is named only once it has opened.
  MarkGeneration(env, directory, marked.value_or(0) == 0 ? generation : *marked);
  if (unfinished) KeepOnlyGeneration(env, directory, 0);
  return generation;
}

void KeepOnlyGeneration(rocksdb::Env& env, const fs::path& directory, uint64_t generation) {
  MarkGeneration(env, directory, generation);
  for (const uint64_t other : ListGenerations(env, directory)) {
    if (other != generation) engine::RemoveTree(env, GenerationPath(directory, other));
  }
}

}  // namespace underway::store
