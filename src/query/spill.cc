#include "query/spill.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/coding.h"
#include "base/error.h"

namespace underway::query {
namespace {

constexpr size_t kBufferBytes = 256 << 10;
constexpr size_t kHeaderBytes = 2 * sizeof(uint32_t);

}  // namespace

void Spill::Add(std::string_view key, std::string_view document) {
  PutFixed(pending_, static_cast<uint32_t>(key.size()));
  PutFixed(pending_, static_cast<uint32_t>(document.size()));
  pending_.append(key).append(document);
  if (pending_.size() >= kBufferBytes) Flush();
}

void Spill::Flush() {
  file_.Append(pending_);
  pending_.clear();
}

void Spill::EndRun() {
  if (runs_.size() == kMaxRuns) {
    Fail(Code::kExceededMemoryLimit,
         "a sort may spill {} times its memory; add an index that gives the order", kMaxRuns);
  }
  Flush();
  runs_.push_back({.offset = runs_.empty() ? 0 : runs_.back().end, .end = file_.size()});
}

size_t Spill::MemoryBytes() const { return runs_.size() * kBufferBytes; }

// Makes the buffer hold at least `bytes` that are not yet taken.
void Spill::Fill(Run& run, size_t bytes) const {
  if (run.buffer.size() - run.taken >= bytes) return;
  run.buffer.erase(0, std::exchange(run.taken, 0));
  const size_t have = run.buffer.size();
  run.buffer.resize(std::min<uint64_t>(std::max(bytes, kBufferBytes), have + run.end - run.offset));
  file_.Read(run.offset, std::span(run.buffer).subspan(have));
  run.offset += run.buffer.size() - have;
  if (run.buffer.size() < bytes)
    Fail(Code::kDataCorruptionDetected, "the file of a large sort is damaged");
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
