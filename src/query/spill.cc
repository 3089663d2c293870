#include "query/spill.h"

#include <fcntl.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/coding.h"
#include "base/error.h"

namespace underway::query {
namespace {

constexpr size_t kBufferBytes = 256 << 10;
constexpr size_t kHeaderBytes = 2 * sizeof(uint32_t);
// A sort fails before it takes the last of the disk, which the log needs.
constexpr uint64_t kFreeBytesLeft = 512 << 20;

}  // namespace

// Not O_TMPFILE, which many file systems lack. A crash before the unlink leaves an empty file.
Spill::Spill(std::string_view directory) {
  std::string path = fmt::format("{}/sort-XXXXXX", directory);
  file_ = mkostemp(path.data(), O_CLOEXEC);
  if (file_ < 0) FailErrno("create a file for a large sort");
  unlink(path.c_str());
}

Spill::~Spill() { close(file_); }

void Spill::Add(std::string_view key, std::string_view document) {
  PutFixed(pending_, static_cast<uint32_t>(key.size()));
  PutFixed(pending_, static_cast<uint32_t>(document.size()));
  pending_.append(key).append(document);
  if (pending_.size() >= kBufferBytes) Flush();
}

void Spill::Flush() {
  struct statvfs disk{};
  if (fstatvfs(file_, &disk) != 0) FailErrno("measure the free space for a large sort");
  if (disk.f_bavail * disk.f_frsize < kFreeBytesLeft) {
    Fail(Code::kOutOfDiskSpace, "a large sort would leave under {} MiB of the disk free",
         kFreeBytesLeft >> 20);
  }
  for (std::string_view rest = pending_; !rest.empty();) {
    const ssize_t written = write(file_, rest.data(), rest.size());
    if (written < 0) FailErrno("write the file of a large sort");
    rest.remove_prefix(written);
  }
  size_ += pending_.size();
  pending_.clear();
}

void Spill::EndRun() {
  if (runs_.size() == kMaxRuns) {
    Fail(Code::kExceededMemoryLimit,
         "a sort may spill {} times its memory; add an index that gives the order", kMaxRuns);
  }
  Flush();
  runs_.push_back({.offset = runs_.empty() ? 0 : runs_.back().end, .end = size_});
}

size_t Spill::MemoryBytes() const { return runs_.size() * kBufferBytes; }

// Makes the buffer hold at least `bytes` that are not yet taken.
void Spill::Fill(Run& run, size_t bytes) const {
  if (run.buffer.size() - run.taken >= bytes) return;
  run.buffer.erase(0, std::exchange(run.taken, 0));
  size_t have = run.buffer.size();
  run.buffer.resize(std::min<uint64_t>(std::max(bytes, kBufferBytes), have + run.end - run.offset));
  while (have < run.buffer.size()) {
    const ssize_t got = pread(file_, run.buffer.data() + have, run.buffer.size() - have,
                              static_cast<off_t>(run.offset));
    if (got <= 0) FailErrno("read the file of a large sort");
    have += got;
    run.offset += got;
  }
  if (have < bytes) Fail(Code::kDataCorruptionDetected, "the file of a large sort is damaged");
}

bool Spill::Read(Run& run) const {
  if (run.taken == run.buffer.size() && run.offset == run.end) return false;
  Fill(run, kHeaderBytes);
  const size_t key_size = Load<uint32_t>(run.buffer.data() + run.taken);
  const size_t document_size = Load<uint32_t>(run.buffer.data() + run.taken + sizeof(uint32_t));
  Fill(run, kHeaderBytes + key_size + document_size);
  run.key = std::string_view(run.buffer).substr(run.taken + kHeaderBytes, key_size);
  run.document = {run.key.data() + key_size, document_size};
  run.taken += kHeaderBytes + key_size + document_size;
  return true;
}

std::optional<bson::View> Spill::Next() {
  const auto later = [](const Run* a, const Run* b) {
    return std::tie(a->key, a) > std::tie(b->key, b);
  };
  const auto advance = [&](Run& run) {
    if (!Read(run)) return;
    heap_.push_back(&run);
    std::ranges::push_heap(heap_, later);
  };
  if (!std::exchange(merging_, true)) {
    std::ranges::for_each(runs_, advance);
  } else if (!heap_.empty()) {
    std::ranges::pop_heap(heap_, later);
    Run& returned = *heap_.back();
    heap_.pop_back();
    advance(returned);
  }
  if (heap_.empty()) return std::nullopt;
  return bson::View(heap_.front()->document);
}

}  // namespace underway::query
