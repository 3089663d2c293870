#include "expr/arena.h"

#include <algorithm>

#include "base/error.h"
#include "bson/compare.h"

namespace underway::expr {
namespace {

using bson::Type;
using bson::Value;

constexpr size_t kBlockBytes = 4096;
constexpr size_t kLeastBytesPerLevel = 7;

bool IsDeeperThan(bson::View document, int levels) {
  if (levels == 0) return true;
  if (document.bytes().size() < levels * kLeastBytesPerLevel) return false;
  for (const auto& [name, value] : document) {
    const bool code = value.is(Type::kCodeWithScope);
    if (!code && !value.is(Type::kDocument) && !value.is(Type::kArray)) continue;
    const bson::View nested = code ? bson::CodeWithScope(value).scope : value.AsView();
    if (IsDeeperThan(nested, levels - 1)) return true;
  }
  return false;
}

}  // namespace

void CheckSize(size_t bytes, size_t max_bytes) {
  if (bytes > max_bytes) {
    Fail(Code::kBSONObjectTooLarge, "the resulting document is larger than {} bytes", max_bytes);
  }
}

void CheckDepth(bson::View document, int max_depth) {
  if (IsDeeperThan(document, max_depth)) {
    Fail(Code::kOverflow, "the resulting document nests more than {} levels", max_depth);
  }
}

std::vector<Value> ElementsOf(bson::View array) {
  std::vector<Value> elements;
  for (const auto& element : array) elements.push_back(element.value);
  return elements;
}

Value Arena::Copy(Value value) {
  const size_t size = value.bytes().size();
  char* bytes = Allocate(size);
  value.bytes().copy(bytes, size);
  return {value.type(), {bytes, size}};
}

Value Arena::String(std::string_view text) {
  char* bytes = Allocate(text.size() + 5);
  StoreAt(bytes, static_cast<uint32_t>(text.size() + 1));
  bytes[4 + text.copy(bytes + 4, text.size())] = '\0';
  return {Type::kString, {bytes, text.size() + 5}};
}

void Arena::Rewind(const Mark& mark) {
  blocks_.resize(mark.blocks);
  next_ = mark.next;
  room_ = mark.room;
  bytes_ = mark.bytes;
}

void Arena::CheckRoom(size_t bytes) {
  const size_t total = bytes_ + reserved_bytes_ + bytes;
  if (bytes > kMaxValueBytes || total > kQueryMemoryBytes) {
    Fail(Code::kExceededMemoryLimit,
         "an expression may use {} bytes of memory, and {} for one value", kQueryMemoryBytes,
         kMaxValueBytes);
  }
  if (total > memory_.bytes()) memory_.Set(total);
}

char* Arena::Allocate(size_t size) {
  if (size > room_) {
    CheckRoom(size);
    room_ = std::max(size, kBlockBytes);
    next_ = blocks_.emplace_back(room_, '\0').data();
    bytes_ += room_;
  }
  room_ -= size;
  return std::exchange(next_, next_ + size);
}

void Arena::CheckWork() {
  if (steps_ > kMaxStepsPerDocument) {
    Fail(Code::kOperationFailed, "an expression took more than {} steps over one document",
         kMaxStepsPerDocument);
  }
  if (op_ != nullptr) op_->Tick(1 + (steps_ - next_check_) / kStepsPerTick);
  next_check_ = steps_ + kStepsPerTick;
}

void Writer::Add(std::string_view name, Value value) {
  builder_.Add(name, value);
  Count();
}

void Writer::Push(Value value) {
  builder_.Push(OrNull(value));
  Count();
}

void Writer::Count() {
  arena_.Work(1);
  reservation_.Set(builder_.size());
}

Value Writer::Finish(Type type) {
  std::string bytes = builder_.FinishBytes();
  reservation_.Set(0);
  CheckDepth(bson::View(bytes), bson::kMaxDocumentDepth);
  if (bytes.size() < kBlockBytes) return arena_.Copy({type, bytes});
  arena_.bytes_ += bytes.size();
  return {type, arena_.blocks_.emplace_back(std::move(bytes))};
}

}  // namespace underway::expr
