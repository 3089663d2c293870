// RocksDB's block-based table of format version 5, as options.h sets it up.
//
//   data blocks; any filter blocks; index blocks; properties; a directory that names those; the
//   footer block:   entries, restart offsets, an optional hash index, the number of restarts; a
//   trailer entry:   varint sizes of the shared prefix, the rest of the key and the value; then
//   those two trailer: the block's compression, and a checksum that covers that too footer:  the
//   kind of checksum, two handles, padding, the version and the magic number
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/coding.h"

namespace underway::engine::sst {

inline constexpr size_t kFooterBytes = 53;
inline constexpr size_t kVersionOffset = 41;
inline constexpr uint32_t kFormatVersion = 5;
inline constexpr uint64_t kMagic = 0x88e241b785f4cff7;
inline constexpr char kXxh3 = 4;

inline constexpr size_t kTrailerBytes = 5;
inline constexpr uint8_t kUncompressed = 0;
inline constexpr uint8_t kLz4 = 4;

// A data block's keys end in a tag: the kind of record, and its sequence number.
inline constexpr size_t kTagBytes = 8;
inline constexpr char kDeletion = 0;
inline constexpr char kValue = 1;
inline constexpr char kOverlay = 2;  // A merge operand. See overlay_operator.h.
inline constexpr char kSingleDeletion = 7;
inline char KindOf(uint64_t tag) { return static_cast<char>(tag); }
inline uint64_t SequenceOf(uint64_t tag) { return tag >> 8; }

inline constexpr std::string_view kPropertiesBlock = "rocksdb.properties";
inline constexpr std::string_view kFilterBlock = "fullfilter.rocksdb.BuiltinBloomFilter";
inline constexpr std::string_view kPartitionedFilterBlock =
    "partitionedfilter.rocksdb.BuiltinBloomFilter";
inline constexpr std::string_view kIndexTypeProperty = "rocksdb.block.based.table.index.type";
inline constexpr std::string_view kUntaggedIndexProperty = "rocksdb.index.key.is.user.key";
inline constexpr std::string_view kDeltaIndexProperty = "rocksdb.index.value.is.delta.encoded";
inline constexpr std::string_view kOverlayCountProperty = "rocksdb.merge.operands";
inline constexpr uint32_t kOneLevelIndex = 0;
inline constexpr uint32_t kTwoLevelIndex = 2;
// Ours, for DuplicateScan: a merged table's first index key, if none of its index keys repeats. As
// part of the file it survives crashes and copies, and goes when a compaction rewrites the table.
inline constexpr std::string_view kDistinctProperty = "underway.distinct.from";

// Where a block is. The size leaves out its trailer.
struct Handle {
  uint64_t offset = 0;
  uint64_t size = 0;

  std::string Encode() const {
    std::string bytes;
    PutVarint(bytes, offset);
    PutVarint(bytes, size);
    return bytes;
  }
};

inline uint32_t BlockChecksum(std::string_view stored, uint8_t compression) {
  constexpr uint32_t kLastBytePrime = 0x6b9083d9;
  return static_cast<uint32_t>(Checksum(stored)) ^ (compression * kLastBytePrime);
}

}  // namespace underway::engine::sst
