#include "log/history_file.h"

#include "base/coding.h"
#include "log/scan.h"

namespace underway::log {

uint64_t WriteIndex(File& file, uint64_t offset, uint64_t salt, std::span<const Extent> extents) {
  std::string out;
  BeginFrame(out);
  for (const Extent& extent : extents) {
    for (const uint64_t number :
         {extent.first.number(), extent.end.number(), extent.offset, extent.bytes}) {
      PutVarint(out, number);
    }
  }
  SealFrame(out, 0, salt, {.type = FrameType::kIndex});
  PutFixed(out, offset);
  file.Write(offset, out);
  return offset + out.size();
}

std::optional<std::vector<Extent>> ReadIndex(File& file, uint64_t salt) {
  const uint64_t size = file.Size();
  if (size < sizeof(uint64_t)) return std::nullopt;
  const std::string last = ReadOrNothing(file, size - sizeof(uint64_t), sizeof(uint64_t));
  if (last.size() < sizeof(uint64_t)) return std::nullopt;
  const auto offset = Load<uint64_t>(last.data());
  if (offset >= size) return std::nullopt;
  const std::string bytes = ReadOrNothing(file, offset, size - offset);
  const std::optional<Frame> frame = ParseFrame(bytes, salt);
  if (!frame || frame->type != FrameType::kIndex) return std::nullopt;
  std::vector<Extent> extents;
  for (Reader in(frame->body); !in.done();) {
    extents.push_back({.first = Position(in.Varint()),
                       .end = Position(in.Varint()),
                       .offset = in.Varint(),
                       .bytes = in.Varint()});
  }
  return extents;
}

std::string CompressedFrame(std::span<const raft::Entry> entries, uint64_t salt) {
  std::string body;
  PutEntries(body, entries);
  std::string out;
  BeginFrame(out);
  PutCompressed(out, body);
  SealFrame(out, 0, salt, {.type = FrameType::kCompressedEntries});
  return out;
}

}  // namespace underway::log
