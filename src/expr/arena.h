// The memory and the work that evaluating expressions over one document may take.
//
// Invariant: every value made here is within the limits on memory and nesting, so no expression
// can exhaust the heap or the stack, and every evaluation ends.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/memory_account.h"
#include "base/operation.h"
#include "bson/builder.h"
#include "bson/value.h"
#include "expr/number.h"

namespace underway::expr {

// Of a document between two stages. Results and stored documents have a lower limit.
inline constexpr size_t kMaxValueBytes = 64 << 20;

// A step is one operand evaluated, or 64 bytes of it. This many take a few seconds.
inline constexpr int64_t kMaxStepsPerDocument = int64_t{1} << 28;

// Throws if a document is larger than `max_bytes`, or nested deeper than `max_depth`.
void CheckSize(size_t bytes, size_t max_bytes);
void CheckDepth(bson::View document, int max_depth);

class Arena {
 public:
  struct Mark {
    size_t blocks;
    char* next;
    size_t room;
    size_t bytes;
  };

  // Counts memory that an operator holds outside the arena, while its other operands run too.
  class Reservation {
   public:
    explicit Reservation(Arena& arena) : arena_(arena) {}
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;
    ~Reservation() { arena_.reserved_bytes_ -= bytes_; }

    // Throws unless they fit.
    void Set(size_t bytes) {
      arena_.reserved_bytes_ -= std::exchange(bytes_, 0);
      arena_.CheckRoom(bytes);
      arena_.reserved_bytes_ += bytes_ = bytes;
    }

   private:
    Arena& arena_;
    size_t bytes_ = 0;
  };

  // A long evaluation obeys the limits of `op`, if there is one.
  explicit Arena(Operation* op = Operation::Current()) : op_(op) {}
  Arena(const Arena&) = delete;
  Arena& operator=(const Arena&) = delete;

  bson::Value Copy(bson::Value value);
  bson::Value Make(const Number& number) { return Copy(number.value()); }
  bson::Value Date(int64_t millis) { return Copy(bson::OwnedValue::Date(millis)); }
  bson::Value String(std::string_view text);

  // Rewind frees every value made since the mark.
  Mark mark() const { return {blocks_.size(), next_, room_, bytes_}; }
  void Rewind(const Mark& mark);

  void Work(size_t steps) {
    steps_ += static_cast<int64_t>(steps);
    if (steps_ > next_check_) CheckWork();
  }
  // Throws unless `bytes` more would fit.
  void CheckRoom(size_t bytes);

 private:
  friend class Writer;

  static constexpr int64_t kStepsPerTick = 128;

  char* Allocate(size_t size);
  void CheckWork();

  Operation* op_;
  char first_block_[256];
  std::vector<std::string> blocks_;
  char* next_ = first_block_;
  size_t room_ = sizeof first_block_;
  size_t bytes_ = 0;  // in blocks_
  size_t reserved_bytes_ = 0;
  MemoryCharge memory_;  // the most that those have come to
  int64_t steps_ = 0;
  int64_t next_check_ = kStepsPerTick;
};

// Makes one array or document in an arena.
class Writer {
 public:
  explicit Writer(Arena& arena) : arena_(arena), reservation_(arena) {}

  // A missing value adds no field, and as an element becomes null.
  void Add(std::string_view name, bson::Value value);
  void Push(bson::Value value);

  bson::Value FinishDocument() { return Finish(bson::Type::kDocument); }
  bson::Value FinishArray() { return Finish(bson::Type::kArray); }

 private:
  void Count();
  bson::Value Finish(bson::Type type);

  Arena& arena_;
  bson::Builder builder_;
  Arena::Reservation reservation_;
};

constexpr bson::Value Bool(bool value) {
  return {bson::Type::kBool, std::string_view(value ? "\1" : "\0", 1)};
}

inline bson::Value OrNull(bson::Value value) {
  return value.missing() ? bson::Value::Null() : value;
}

std::vector<bson::Value> ElementsOf(bson::View array);

}  // namespace underway::expr
