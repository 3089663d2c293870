// The two kinds of block in a table: of entries, and of other blocks' places. See table_format.h.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/last_key.h"
#include "engine/table_format.h"

namespace underway::engine {

// Each key that it stores is `prefix`, the key given and, if `tagged`, the tag of its kind.
class BlockBuilder {
 public:
  explicit BlockBuilder(int restart_interval, std::string prefix = {}, bool tagged = false)
      : restart_interval_(restart_interval),
        prefix_(std::move(prefix)),
        tag_bytes_(tagged ? sst::kTagBytes : 0) {}

  size_t Shared(PaddedKey key) const { return last_key_.Shared(key); }

  // `shared` is Shared(key). Returns where the entry's tag is, which its value follows.
  template <bool kSized = true>
  [[gnu::always_inline]] uint32_t Add(PaddedKey padded, std::string_view value, size_t shared,
                                      char kind = sst::kValue) {
    const std::string_view key = padded.bytes;
    last_key_.Set(padded);
    const size_t start = bytes_.size();
    bytes_.resize(start + 3 * kMaxVarintBytes + prefix_.size() + key.size() + sst::kTagBytes +
                  value.size() + kPaddingBytes);
    char* at = bytes_.data() + start;
    const bool restarts = until_restart_-- == 0;
    if (restarts) {
      until_restart_ = restart_interval_ - 1;
      restarts_.push_back(start);
      shared = 0;
    }
    const size_t whole_prefix = restarts ? prefix_.size() : 0;
    at = WriteVarint(at, prefix_.size() - whole_prefix + shared);
    at = WriteVarint(at, whole_prefix + key.size() - shared + tag_bytes_);
    if (kSized) at = WriteVarint(at, value.size());
    if (restarts) at = CopyBytes(at, prefix_);
    at = padded.CopyTo(at, shared);
    StoreAt(at, static_cast<uint64_t>(kind));
    bytes_.resize(CopyBytes(at + tag_bytes_, value) - bytes_.data());
    return at - bytes_.data();
  }
  template <bool kSized = true>
  void Add(std::string_view key, std::string_view value) {
    LastKey copy;
    copy.Set(key);
    Add<kSized>(copy.padded(), value, Shared(copy.padded()));
  }
  // In an index, which must have a prefix. Its blocks lie side by side, so between restarts it
  // holds only the change in size.
  void Add(std::string_view key, sst::Handle handle) {
    const auto growth = static_cast<int64_t>(handle.size - std::exchange(last_size_, handle.size));
    std::string change;
    PutVarint(change, static_cast<uint64_t>(growth) << 1 ^ static_cast<uint64_t>(growth >> 63));
    Add</*kSized=*/false>(key, until_restart_ == 0 ? handle.Encode() : change);
  }

  // Valid until the next entry, which begins another block. Padding follows it.
  std::string_view Finish() {
    for (const uint32_t restart : restarts_) PutFixed(bytes_, restart);
    PutFixed(bytes_, static_cast<uint32_t>(restarts_.size()));
    bytes_.reserve(bytes_.size() + kPaddingBytes);
    const std::string_view contents = bytes_.view();
    bytes_.clear();
    restarts_.clear();
    until_restart_ = 0;
    return contents;
  }

  size_t size() const { return bytes_.size() + restarts_.size() * sizeof(uint32_t); }
  std::string_view last_key() const { return last_key_.view(); }

 private:
  const int restart_interval_;
  const std::string prefix_;
  const size_t tag_bytes_;
  int until_restart_ = 0;
  uint64_t last_size_ = 0;
  ByteBuffer bytes_;
  std::vector<uint32_t> restarts_;
  LastKey last_key_;
};

}  // namespace underway::engine
