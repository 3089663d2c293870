#include "effect/patch.h"

#include "base/coding.h"
#include "base/error.h"
#include "base/pages.h"
#include "bson/value.h"

namespace underway::effect {
namespace {

void RequireFit(bool fits) {
  if (!fits) Fail(Code::kDataCorruptionDetected, "a change in the log does not fit its document");
}

}  // namespace

size_t PatchedSize(std::string_view patch) { return Reader(patch).Varint(); }

std::string ApplyPatch(std::string_view old, std::string_view patch) {
  Reader in(patch);
  const uint64_t size = in.Varint();
  const auto checksum = in.Fixed<uint64_t>();
  RequireFit(size <= 2 * bson::kMaxDocumentBytes);
  if (size >= kLargeBlockBytes) ReuseLargeBlocks();
  std::string now;
  now.reserve(size);
  while (!in.done()) {
    now.append(in.Bytes());
    const uint64_t from = in.Varint();
    RequireFit(from <= old.size() && now.size() <= size);
    now.append(old.substr(from, in.Varint()));
  }
  RequireFit(Checksum(now) == checksum);
  return now;
}

}  // namespace underway::effect
