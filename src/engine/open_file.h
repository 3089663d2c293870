// A file that never changes, open for each way of reading it. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>
#include <span>

namespace underway::engine {

class OpenFile {
 public:
  struct Direct {
    int fd = -1;
    uint32_t unit = 0;  // Offsets and sizes must be multiples of it.
  };

  explicit OpenFile(int fd) : fd_(fd) {}
  ~OpenFile();
  OpenFile(const OpenFile&) = delete;
  OpenFile& operator=(const OpenFile&) = delete;

  int fd() const { return fd_; }
  // No other has it in this process.
  uint64_t id() const { return id_; }

  // Fills `out` if that needs no wait. Otherwise some kernels start the disk, and others do not.
  bool ReadCached(uint64_t offset, std::span<char> out) const;
  // Fills `out` through the kernel's cache, unless the read fails or the file ends.
  bool Read(uint64_t offset, std::span<char> out) const;
  // Starts the disk for those bytes, and does not wait for them.
  void Expect(uint64_t offset, size_t size) const;

  // Whether the kernel's cache has those bytes. It starts no read. None if it cannot tell.
  std::optional<bool> IsCached(uint64_t offset, size_t size) const;
  // None where reads cannot bypass that cache, or too many files are open.
  std::optional<Direct> direct() const;
  // The kernel has refused such a read.
  void GiveUpDirect() const { direct_refused_ = true; }

 private:
  void OpenExtras() const;
  bool InMemory() const;

  static inline std::atomic<uint64_t> next_id_ = 0;

  const int fd_;
  const uint64_t id_ = next_id_++;
  // A store that stays in memory needs none of these, so they are made at first use.
  mutable std::once_flag extras_once_;
  mutable bool has_extras_ = false;
  mutable std::span<char> mapping_;  // Never touched: it only names the pages for IsCached.
  mutable Direct direct_;
  mutable std::atomic<bool> direct_refused_ = false;
  mutable std::once_flag kind_once_;
  mutable bool in_memory_ = false;
};

}  // namespace underway::engine
