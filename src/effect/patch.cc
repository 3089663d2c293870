#include "effect/patch.h"

#include <algorithm>
#include <cstring>
#include <optional>
#include <vector>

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

void RequireFit(bool fits) {
  if (!fits) Fail(Code::kDataCorruptionDetected, "a change in the log does not fit its document");
}

// New bytes, and then a range of the old version.
struct Step {
  std::string_view bytes;
  uint64_t from = 0;
  uint64_t length = 0;
};

Step ReadStep(Reader& in) { return {in.Bytes(), in.Varint(), in.Varint()}; }

std::string_view StepsOf(std::string_view patch) {
  Reader in(patch);
  in.Varint();
  in.Fixed<uint64_t>();
  return in.rest();
}

// Joins neighbouring bytes, and neighbouring ranges.
class StepWriter {
 public:
  explicit StepWriter(std::string_view head) : patch_(head) {}

  void AddBytes(std::string_view bytes) {
    if (length_ > 0 && !bytes.empty()) EndStep();
    bytes_ += bytes;
  }
  void AddRange(uint64_t from, uint64_t length) {
    if (length_ > 0 && from != from_ + length_) EndStep();
    if (length_ == 0) from_ = from;
    length_ += length;
  }
  std::string Finish() && {
    EndStep();
    return std::move(patch_);
  }

 private:
  void EndStep() {
    PutBytes(patch_, bytes_);
    PutVarint(patch_, from_);
    PutVarint(patch_, length_);
    bytes_.clear();
    from_ = length_ = 0;
  }

  std::string patch_;
  std::string bytes_;
  uint64_t from_ = 0;
  uint64_t length_ = 0;
};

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
  RequireFit(PatchedSize(patch) <= 2 * old.size());
  return ApplyComposedPatch(old, patch);
}

std::string ApplyComposedPatch(std::string_view old, std::string_view patch) {
  Reader in(patch);
  const uint64_t size = in.Varint();
  const auto checksum = in.Fixed<uint64_t>();
  RequireFit(size <= INT32_MAX);
  if (size >= kLargeBlockBytes) ReuseLargeBlocks();
  std::string now;
  now.reserve(size);
  while (!in.done()) {
    const Step step = ReadStep(in);
    now.append(step.bytes);
    RequireFit(step.from <= old.size() && now.size() <= size);
    now.append(old.substr(step.from, step.length));
  }
  RequireFit(Checksum(now) == checksum);
  return now;
}

std::string ComposePatches(std::string_view first, std::string_view second) {
  std::vector<Step> steps;
  std::vector<uint64_t> starts{0};  // Of each of those in the middle version, and then its end.
  for (Reader in(StepsOf(first)); !in.done();) {
    const Step& step = steps.emplace_back(ReadStep(in));
    starts.push_back(starts.back() + step.bytes.size() + step.length);
  }
  StepWriter out(second.substr(0, second.size() - StepsOf(second).size()));
  for (Reader in(StepsOf(second)); !in.done();) {
    auto [bytes, from, length] = ReadStep(in);
    out.AddBytes(bytes);
    RequireFit(from <= starts.back() && length <= starts.back() - from);
    while (length > 0) {
      const size_t number = std::ranges::upper_bound(starts, from) - starts.begin() - 1;
      const Step& source = steps[number];
      const uint64_t offset = from - starts[number];
      uint64_t taken = std::min(length, starts[number + 1] - from);
      if (offset < source.bytes.size()) {
        taken = std::min(taken, source.bytes.size() - offset);
        out.AddBytes(source.bytes.substr(offset, taken));
      } else {
        out.AddRange(source.from + offset - source.bytes.size(), taken);
      }
      from += taken;
      length -= taken;
    }
  }
  return std::move(out).Finish();
}

}  // namespace underway::effect
