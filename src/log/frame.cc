#include "log/frame.h"

#include <zstd.h>

#include "base/check.h"
#include "base/coding.h"
#include "base/error.h"

namespace underway::log {
namespace {

constexpr uint8_t kVersion = 1;
constexpr int kCompressionLevel = 1;

constexpr size_t kChecksumAt = 8;
constexpr size_t kVersionAt = 16;  // The checksum covers everything from here.
constexpr size_t kTypeAt = 17;
constexpr size_t kLengthAt = 18;
constexpr size_t kSequenceAt = 22;
constexpr size_t kSyncedAt = 30;

}  // namespace

size_t BeginFrame(std::string& out) {
  out.append(kFrameHeaderBytes, '\0');
  return out.size() - kFrameHeaderBytes;
}

void SealFrame(std::string& out, size_t start, uint64_t salt, const Frame& header) {
  char* at = out.data() + start;
  StoreAt(at, salt);
  StoreAt(at + kVersionAt, kVersion);
  StoreAt(at + kTypeAt, header.type);
  StoreAt<uint32_t>(at + kLengthAt, out.size() - start - kFrameHeaderBytes);
  StoreAt(at + kSequenceAt, header.sequence);
  StoreAt(at + kSyncedAt, header.synced);
  StoreAt(at + kChecksumAt, Checksum(std::string_view(out).substr(start + kVersionAt), salt));
}

Frame ViewFrame(const char* at) {
  return {.sequence = Load<uint64_t>(at + kSequenceAt),
          .synced = Load<uint64_t>(at + kSyncedAt),
          .type = Load<FrameType>(at + kTypeAt),
          .body = {at + kFrameHeaderBytes, Load<uint32_t>(at + kLengthAt)}};
}

std::optional<uint64_t> SaltOf(std::string_view bytes) {
  if (bytes.size() < kFrameHeaderBytes) return std::nullopt;
  return Load<uint64_t>(bytes.data());
}

size_t ClaimedFrameSize(std::string_view bytes) {
  return kFrameHeaderBytes + Load<uint32_t>(bytes.data() + kLengthAt);
}

std::optional<Frame> ParseFrame(std::string_view bytes, uint64_t salt) {
  if (SaltOf(bytes) != salt) return std::nullopt;
  const char* at = bytes.data();
  const size_t size = ClaimedFrameSize(bytes);
  if (size > bytes.size()) return std::nullopt;
  bytes = bytes.substr(0, size);
  if (Checksum(bytes.substr(kVersionAt), salt) != Load<uint64_t>(at + kChecksumAt)) {
    return std::nullopt;
  }
  if (const auto version = Load<uint8_t>(at + kVersionAt); version > kVersion) {
    Fail(Code::kUnsupportedFormat, "the log has format {}, and this binary knows only {}", version,
         kVersion);
  }
  return ViewFrame(at);
}

bool ProvesSynced(std::string_view bytes, uint64_t salt, uint64_t sequence) {
  std::string needle;
  PutFixed(needle, salt);
  for (size_t at = bytes.find(needle); at != std::string::npos; at = bytes.find(needle, at + 1)) {
    const std::optional<Frame> frame = ParseFrame(bytes.substr(at), salt);
    if (frame && frame->synced >= sequence) return true;
  }
  return false;
}

void PutOpening(std::string& out, const Opening& opening) {
  PutFixed(out, opening.nonce);
  PutVarint(out, opening.previous);
  PutBytes(out, raft::EncodeHardState(opening.state));
  PutBytes(out, raft::EncodeLogBase(opening.base));
  out += opening.summary;
}

Opening DecodeOpening(std::string_view body) {
  Reader reader(body);
  return {.nonce = reader.Fixed<uint64_t>(),
          .previous = reader.Varint(),
          .state = raft::DecodeHardState(reader.Bytes()),
          .base = raft::DecodeLogBase(reader.Bytes()),
          .summary = std::string(reader.rest())};
}

void PutEntries(std::string& out, std::span<const raft::Entry> entries) {
  if (entries.empty()) return;
  PutVarint(out, entries.front().position.number());
  for (const raft::Entry& entry : entries) {
    PutVarint(out, entry.term.number());
    PutFixed(out, entry.kind);
    PutBytes(out, entry.payload.bytes());
  }
}

std::vector<raft::Entry> DecodeEntries(const raft::Payload& body) {
  std::vector<raft::Entry> entries;
  Reader reader(body.bytes());
  if (reader.done()) return entries;
  for (Position position(reader.Varint()); !reader.done(); ++position) {
    entries.push_back({.position = position,
                       .term = Term(reader.Varint()),
                       .kind = reader.Fixed<raft::EntryKind>(),
                       .payload = body.Share(reader.Bytes())});
  }
  return entries;
}

void PutCompressed(std::string& out, std::string_view bytes) {
  const size_t start = out.size();
  out.resize(start + ZSTD_compressBound(bytes.size()));
  thread_local const std::unique_ptr<ZSTD_CCtx, size_t (*)(ZSTD_CCtx*)> context(ZSTD_createCCtx(),
                                                                                ZSTD_freeCCtx);
  const size_t size = ZSTD_compressCCtx(context.get(), &out[start], out.size() - start,
                                        bytes.data(), bytes.size(), kCompressionLevel);
  CHECK(ZSTD_isError(size) == 0);
  out.resize(start + size);
}

std::string Decompress(std::string_view body) {
  const auto size = ZSTD_getFrameContentSize(body.data(), body.size());
  std::string bytes(size <= UINT32_MAX ? size : 0, '\0');
  if (ZSTD_decompress(bytes.data(), bytes.size(), body.data(), body.size()) != bytes.size()) {
    Fail(Code::kDataCorruptionDetected, "a compressed frame is damaged");
  }
  return bytes;
}

}  // namespace underway::log
