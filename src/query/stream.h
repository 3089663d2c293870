// A source of documents. One thread uses it at a time, but it may move between threads.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/operation.h"
#include "bson/value.h"

namespace underway::query {

class Stream {
 public:
  virtual ~Stream() = default;

  // The view is valid until the next call. After the end it stays ended. After a throw, such as
  // Operation::Tick's, it must not be called again.
  virtual std::optional<bson::View> Next(Operation& op) = 0;

  // Runs the stream to its end and counts what is left, reading no more than that takes.
  virtual int64_t Count(Operation& op) {
    int64_t count = 0;
    while (Next(op)) ++count;
    return count;
  }

  // Ends the last view, so that a long pipeline need not hold a large document at every stage.
  virtual void Release() {}

  // Before a long wait: lets go of what it pins in the store, which ends the last view, and
  // returns about how many bytes of memory it still holds.
  virtual size_t Park() { return 0; }
};

}  // namespace underway::query
