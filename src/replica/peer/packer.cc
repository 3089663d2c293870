#include "replica/peer/packer.h"

#include <zstd.h>

#include <algorithm>

#include "base/check.h"
#include "base/coding.h"
#include "base/error.h"

namespace underway::replica {
namespace {

constexpr int kLevel = 1;
constexpr size_t kHeadBytes = 128;  // More than the fields that come before a message's entries.
constexpr std::chrono::milliseconds kBurst{40};
constexpr double kMostShare = 0.5;  // Of the time.

}  // namespace

Packer::Packer()
    : compressor_(ZSTD_createCCtx(), ZSTD_freeCCtx),
      decompressor_(ZSTD_createDCtx(), ZSTD_freeDCtx) {
  CHECK(compressor_ && decompressor_);
}

void Packer::Pack(std::string& buffer, size_t start, Clock::time_point now) {
  const std::string_view message = std::string_view(buffer).substr(start);
  if (message.size() < kLeastBytes || message.size() > kMostBytes) return;
  if (message.size() > rest_.size() + 2 * kHeadBytes || !message.ends_with(rest_)) {
    if (time_.paid_until() > now + kBurst) return;
    Compress(message.substr(kHeadBytes), now);
  }
  if (packed_.size() > rest_.size() / 8 * 7) return;
  const std::string head(message.substr(0, message.size() - rest_.size()));
  buffer.resize(start);
  buffer += kPackedTag;
  PutBytes(buffer, head);
  PutVarint(buffer, rest_.size());
  buffer += packed_;
}

void Packer::Compress(std::string_view rest, Clock::time_point now) {
  const Clock::time_point began = Clock::now();
  rest_ = rest;
  packed_.resize(ZSTD_compressBound(rest.size()));
  const size_t size = ZSTD_compressCCtx(compressor_.get(), packed_.data(), packed_.size(),
                                        rest.data(), rest.size(), kLevel);
  CHECK(ZSTD_isError(size) == 0);
  packed_.resize(size);
  time_.Take(now, runtime::Seconds(Clock::now() - began).count(), kMostShare);
}

std::string Packer::Unpack(std::string_view message) {
  Reader reader(message.substr(1));
  std::string whole(reader.Bytes());
  const size_t head = whole.size();
  const uint64_t rest = reader.Varint();
  if (rest > kMostBytes) Fail(Code::kProtocolError, "a packed message is too large");
  whole.resize(head + rest);
  const std::string_view packed = reader.rest();
  if (ZSTD_decompressDCtx(decompressor_.get(), whole.data() + head, rest, packed.data(),
                          packed.size()) != rest) {
    Fail(Code::kProtocolError, "a packed message is damaged");
  }
  return whole;
}

}  // namespace underway::replica
