#include "effect/details.h"

namespace underway::effect {
namespace {

constexpr uint8_t kHasOldDocument = 0x80;      // In the verb.
constexpr uint8_t kDescribedByOverlay = 0x40;  // Likewise.

}  // namespace

Details Details::Decode(std::string_view bytes) {
  Reader in(bytes);
  const auto flags = in.Fixed<uint8_t>();
  Details details{static_cast<Verb>(flags & ~(kHasOldDocument | kDescribedByOverlay))};
  details.described_by_overlay = (flags & kDescribedByOverlay) != 0;
  if ((flags & kHasOldDocument) != 0) details.old_document.emplace(in.Bytes());
  details.description = in.rest();
  return details;
}

std::string Details::Encode() const {
  std::string out;
  PutFixed<uint8_t>(out, static_cast<uint8_t>(verb) | (old_document ? kHasOldDocument : 0) |
                             (described_by_overlay ? kDescribedByOverlay : 0));
  if (old_document) {
    out.reserve(kMaxVarintBytes + old_document->bytes().size() + description.size());
    PutBytes(out, old_document->bytes());
  }
  out += description;
  return out;
}

}  // namespace underway::effect
