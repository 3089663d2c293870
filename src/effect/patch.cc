#include "effect/patch.h"

#include <algorithm>
#include <cstring>
#include <optional>

#include "base/coding.h"
#include "base/error.h"
#include "base/pages.h"

namespace underway::effect {
namespace {

// Apply must read the old version, perhaps from disk, which a small document does not repay.
constexpr size_t kLeastPatchedBytes = 64 << 10;
constexpr size_t kMostPatchShare = 8;
constexpr size_t kBlockBytes = 256;
// After an edit in the middle, this far either way is searched for where the rest has moved.
constexpr size_t kSearchBytes = 2 << 10;

// Where `block` is in `old`: best at `expected`, else as far from the end as in the new version.
std::optional<size_t> Find(std::string_view old, std::string_view block, size_t expected,
                           size_t from_end) {
  const auto is_at = [&](size_t at) {
    return at < old.size() && old.substr(at).starts_with(block);
  };
  if (is_at(expected)) return expected;
  if (from_end <= old.size() && is_at(old.size() - from_end)) return old.size() - from_end;
  const size_t first = std::min(expected - std::min(expected, kSearchBytes), old.size());
  const std::string_view near = old.substr(first, 2 * kSearchBytes + block.size());
  const void* found = memmem(near.data(), near.size(), block.data(), block.size());
  if (found == nullptr) return std::nullopt;
  return static_cast<const char*>(found) - old.data();
}

}  // namespace

std::string MakePatch(std::string_view old, std::string_view now) {
  // Apply bounds its steps by the old size.
  if (now.size() < kLeastPatchedBytes || now.size() > 2 * old.size()) return {};
  std::string steps;
  size_t written = 0;  // Of `now`.
  size_t expected = 0;
  const auto add = [&](size_t at, size_t from, size_t length) {
    PutBytes(steps, now.substr(written, at - written));
    PutVarint(steps, from);
    PutVarint(steps, length);
    written = at + length;
  };
  const auto block = [&](size_t at) { return now.substr(at, kBlockBytes); };
  for (size_t at = 0; at < now.size();) {
    size_t length = block(at).size();
    if (const std::optional<size_t> from = Find(old, block(at), expected, now.size() - at)) {
      while (at + length < now.size() &&
             old.substr(*from + length).starts_with(block(at + length))) {
        length += block(at + length).size();
      }
      add(at, *from, length);
      expected = *from;
    }
    at += length;
    expected += length;
    if (steps.size() + at - written > now.size() / kMostPatchShare) return {};
  }
  add(now.size(), 0, 0);
  std::string patch;
  PutVarint(patch, now.size());
  PutFixed(patch, Checksum(now));
  return patch + steps;
}

size_t PatchedSize(std::string_view patch) { return Reader(patch).Varint(); }

std::string ApplyPatch(std::string_view old, std::string_view patch) {
  const auto require = [](bool fits) {
    if (!fits) Fail(Code::kDataCorruptionDetected, "a change in the log does not fit its document");
  };
  Reader in(patch);
  const uint64_t size = in.Varint();
  const auto checksum = in.Fixed<uint64_t>();
  require(size <= 2 * old.size());
  if (size >= kLargeBlockBytes) ReuseLargeBlocks();
  std::string now;
  now.reserve(size);
  while (!in.done()) {
    now.append(in.Bytes());
    const uint64_t from = in.Varint();
    const uint64_t length = in.Varint();
    require(from <= old.size() && now.size() <= size);
    now.append(old.substr(from, length));
  }
  require(Checksum(now) == checksum);
  return now;
}

}  // namespace underway::effect
