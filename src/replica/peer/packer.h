// Compresses messages between members. A leader sends every entry to each follower, so its link is
// full long before its cores are.
//
// A packed message is kPackedTag, the first bytes of the original with their length, the length of
// the rest, and the rest as one zstd frame. Not thread-safe.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "base/types.h"
#include "runtime/token_bucket.h"

struct ZSTD_CCtx_s;
struct ZSTD_DCtx_s;

namespace underway::replica {

// No other message begins with it.
inline constexpr char kPackedTag = '\xff';

class Packer {
 public:
  static constexpr size_t kLeastBytes = 4 << 10;
  static constexpr size_t kMostBytes = 2 << 20;  // Takes about 8 ms.

  Packer();

  // Packs the message that ends `buffer` from `start`, if that is worth it. It does so for at most
  // half of the time, so that a fast link is never held to the compressor's speed.
  void Pack(std::string& buffer, size_t start, Clock::time_point now);

  static bool IsPacked(std::string_view message) { return message.starts_with(kPackedTag); }
  // Throws if it is malformed.
  std::string Unpack(std::string_view message);

 private:
  void Compress(std::string_view rest, Clock::time_point now);

  std::shared_ptr<ZSTD_CCtx_s> compressor_;
  std::shared_ptr<ZSTD_DCtx_s> decompressor_;
  // The followers' messages mostly differ only in their first bytes, so they share this.
  std::string rest_;
  std::string packed_;
  runtime::TokenBucket time_;  // Spent compressing.
};

}  // namespace underway::replica
