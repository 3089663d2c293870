// What a query keeps on disk. The file has no name, so it is gone with its descriptor, also after a
// crash. Nothing else ever reads it, so it carries no version. Each block has a checksum.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "runtime/disk_claims.h"

namespace underway::query {

class TemporaryFile {
 public:
  explicit TemporaryFile(std::string_view directory);
  ~TemporaryFile();
  TemporaryFile(const TemporaryFile&) = delete;
  TemporaryFile& operator=(const TemporaryFile&) = delete;

  // Throws if the ledger has no room for it.
  void Append(std::string_view bytes);
  // Throws if the disk gives other bytes than were appended.
  void Read(uint64_t offset, std::span<char> out) const;
  uint64_t size() const { return size_; }

  // The ledger of the disk that holds this process's files.
  static void ChargeTo(std::weak_ptr<const runtime::DiskLedger> ledger);
  // Empties every file, for a disk that is short of space. Whatever uses one then fails.
  static void RevokeAll();

 private:
  void CheckNotRevoked() const;
  uint64_t ChecksumOf(uint64_t block, std::string_view data) const;
  void WriteBlocks(std::string_view blocks) const;
  void ReadBlocks(uint64_t first, std::span<char> out) const;

  int file_;
  std::shared_ptr<const runtime::DiskLedger> ledger_;
  const uint64_t seed_;
  uint64_t size_ = 0;
  std::string tail_;  // The last bytes, until they fill a block.
  std::atomic<bool> revoked_ = false;
};

}  // namespace underway::query
