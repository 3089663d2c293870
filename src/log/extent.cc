#include "log/extent.h"

#include "log/scan.h"

namespace underway::log {

std::optional<std::vector<raft::Entry>> ReadExtent(File& file, uint64_t salt, const Extent& extent,
                                                   Position first) {
  const raft::Payload bytes(ReadOrNothing(file, extent.offset, extent.bytes));
  std::vector<raft::Entry> entries;
  for (size_t at = 0; at < extent.bytes;) {
    const std::optional<Frame> frame = ParseFrame(bytes.bytes().substr(at), salt);
    if (!frame) return std::nullopt;
    const raft::Payload body = frame->type == FrameType::kCompressedEntries
                                   ? raft::Payload(Decompress(frame->body))
                                   : bytes.Share(frame->body);
    for (raft::Entry& entry : DecodeEntries(body)) {
      if (entry.position >= first && entry.position < extent.end) {
        entries.push_back(std::move(entry));
      }
    }
    at += frame->size();
  }
  return entries;
}

}  // namespace underway::log
