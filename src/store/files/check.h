// Checks of a store's files that need no open store, and change nothing.
//
// Each throws Code::kDataCorruptionDetected for damage, and another code if it cannot read.
#pragma once

#include <filesystem>

namespace rocksdb {
struct Options;
}

namespace underway::store {

// For reading tables without a store.
rocksdb::Options ReadingOptions(size_t cache_bytes);

// Reads every block of a table. Other files pass: each is checked when it is read, and can be made
// again.
void CheckFile(const std::filesystem::path& file);

// A checkpoint opens, and its manifest names exactly the tables beside it. Their blocks are left
// to CheckFile.
void CheckCheckpoint(const std::filesystem::path& directory);

}  // namespace underway::store
