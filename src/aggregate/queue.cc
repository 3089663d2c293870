#include "aggregate/queue.h"

#include <algorithm>

#include "base/coding.h"
#include "base/error.h"
#include "query/spill.h"

namespace underway::aggregate {
namespace {

// What an empty buffer may keep for its next use.
constexpr size_t kUnchargedBytes = 4 << 10;

}  // namespace

void Queue::Push(bson::View document) {
  const bool may_spill = !options_.spill_directory.empty();
  // The front can be as large again.
  if (back_.size() > options_.memory_bytes / 2 ||
      (may_spill && back_.size() >= front_.size() && memory_.ShouldShrink())) {
    if (!may_spill) {
      Fail(Code::kQueryExceededMemoryLimitNoDiskUseAllowed,
           "a window needs more memory, or allowDiskUse");
    }
    if (!file_) file_.emplace(options_.spill_directory);
    if (file_->size() > query::Spill::kMaxBytes) {
      Fail(Code::kExceededMemoryLimit, "a window may spill {} GiB", query::Spill::kMaxBytes >> 30);
    }
    std::string size;
    PutFixed(size, uint64_t{back_.size()});
    file_->Append(size);
    file_->Append(std::exchange(back_, {}));
  }
  memory_.Set(front_.size() + back_.size() + document.bytes().size());
  back_ += document.bytes();
  ++size_;
}

bson::View Queue::Front() {
  CHECK(!empty());
  if (taken_ == front_.size()) {
    taken_ = 0;
    if (file_) {
      char size[sizeof(uint64_t)];
      file_->Read(read_, size);
      memory_.Set(Load<uint64_t>(size) + back_.size());
      front_.resize(Load<uint64_t>(size));
      file_->Read(read_ + sizeof size, front_);
      read_ += sizeof size + front_.size();
      if (read_ == file_->size()) {
        file_.reset();
        read_ = 0;
      }
    } else {
      front_.swap(back_);
      back_.clear();
      if (back_.capacity() > kUnchargedBytes) std::string().swap(back_);
    }
  }
  const char* const first = front_.data() + taken_;
  return bson::View(std::string_view(first, Load<uint32_t>(first)));
}

void Queue::Pop() {
  const size_t size = Front().bytes().size();
  taken_ += size;
  --size_;
}

}  // namespace underway::aggregate
