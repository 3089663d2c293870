// Private to the store: its directory, and the marker that gives its version and names the
// generation in use.
//
// Invariant: a generation after the first arrives whole, by one rename, so the newest is the one to
// use and older ones are litter. The marker follows it, to tell a lost store from an empty one.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

namespace rocksdb {
class Env;
}

namespace underway::store {

// The generation that the marker names, 0 before the first is complete, or none without a marker.
// Throws if the marker is newer than this binary, or damaged.
std::optional<uint64_t> ReadMarker(rocksdb::Env& env, const std::filesystem::path& directory);
void WriteMarker(rocksdb::Env& env, const std::filesystem::path& directory, uint64_t generation);

// A copy's marker gives the set version of its source, and stays in it as it becomes a generation.
void WriteCopyMarker(rocksdb::Env& env, const std::filesystem::path& directory, int set_version);
// 0 if the marker is missing or damaged, or any release can read the copy.
int ReadCopySetVersion(rocksdb::Env& env, const std::filesystem::path& directory);

std::filesystem::path GenerationPath(const std::filesystem::path& directory, uint64_t generation);
// 0 if there is none.
uint64_t NewestGeneration(rocksdb::Env& env, const std::filesystem::path& directory);

// Creates the directory and its marker if need be, and returns the generation. It removes no table.
uint64_t PrepareDirectory(rocksdb::Env& env, const std::filesystem::path& directory);
// Once `generation` has opened: has the marker name it, and removes the others.
void KeepOnlyGeneration(rocksdb::Env& env, const std::filesystem::path& directory,
                        uint64_t generation);

}  // namespace underway::store
