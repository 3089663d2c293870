#include "query/spill.h"

#include <algorithm>
#include <utility>

#include "base/coding.h"
#include "base/error.h"

namespace underway::query {
namespace {

constexpr size_t kBufferBytes = 256 << 10;
constexpr size_t kMergeBytes = 16 << 20;  // The buffers of all runs, unless their keys are longer.
constexpr size_t kHeaderBytes = 2 * sizeof(uint32_t);

}  // namespace

void Spill::Add(std::string_view key, std::string_view document) {
  PutFixed(pending_, static_cast<uint32_t>(key.size()));
  PutFixed(pending_, static_cast<uint32_t>(document.size()));
  pending_.append(key).append(document);
  if (pending_.size() >= kBufferBytes) Flush();
}

void Spill::Flush() {
  if (file_.size() + pending_.size() > kMaxBytes) {
    Fail(Code::kExceededMemoryLimit, "a sort may spill {} GiB; add an index that gives the order",
         kMaxBytes >> 30);
  }
  file_.Append(pending_);
  pending_.clear();
}

void Spill::EndRun() {
  Flush();
  pending_.shrink_to_fit();
  memory_.Add(sizeof(Run));
  runs_.push_back({.offset = runs_.empty() ? 0 : runs_.back().end, .end = file_.size()});
}

std::string_view Spill::Run::key() const {
  return std::string_view(buffer).substr(taken + kHeaderBytes, key_size);
}

// Makes the buffer hold at least `bytes` that are not yet taken.
void Spill::Fill(Run& run, size_t bytes) {
  const size_t have = run.buffer.size() - run.taken;
  if (have >= bytes) return;
  const size_t usual = std::min(kBufferBytes, kMergeBytes / runs_.size());
  const size_t size = std::min<uint64_t>(std::max(bytes, usual), have + run.end - run.offset);
  if (size < bytes) Fail(Code::kDataCorruptionDetected, "the file of a large sort is damaged");
  memory_.Set(memory_.bytes() + size - run.buffer.size());
  std::string buffer(size, '\0');
  run.buffer.copy(buffer.data(), have, std::exchange(run.taken, 0));
  run.buffer.swap(buffer);
  file_.Read(run.offset, std::span(run.buffer).subspan(have));
  run.offset += size - have;
}

bool Spill::Read(Run& run) {
  if (run.taken == run.buffer.size() && run.offset == run.end) {
    memory_.Set(memory_.bytes() - std::exchange(run.taken, 0));
    std::string().swap(run.buffer);
    return false;
  }
  Fill(run, kHeaderBytes);
  run.key_size = Load<uint32_t>(run.buffer.data() + run.taken);
  run.document_size = Load<uint32_t>(run.buffer.data() + run.taken + sizeof(uint32_t));
  Fill(run, kHeaderBytes + run.key_size);
  return true;
}

std::optional<bson::View> Spill::Next() {
  const auto later = [](const Run* a, const Run* b) {
    return std::pair(a->key(), a) > std::pair(b->key(), b);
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
    returned.taken += kHeaderBytes + returned.key_size + returned.document_size;
    advance(returned);
  }
  if (heap_.empty()) return std::nullopt;
  Run& least = *heap_.front();
  Fill(least, kHeaderBytes + least.key_size + least.document_size);
  return bson::View(std::string_view(least.key().end(), least.document_size));
}

}  // namespace underway::query
