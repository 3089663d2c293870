// Runs an action every so many ticks of the calling thread's long work, while it exists. Short work
// never comes to that. The action may throw.
#pragma once

#include <functional>

#include "base/operation.h"

namespace underway {

class OnTicks final : Operation::Gate {
 public:
  explicit OnTicks(std::function<void()> action) : action_(std::move(action)) {}
  ~OnTicks() override = default;

 private:
  void Pass(const Operation& operation) override {
    action_();
    if (outer() != nullptr) outer()->Pass(operation);
  }
  void BeforeHolding(size_t bytes) override {
    if (outer() != nullptr) outer()->BeforeHolding(bytes);
  }

  const std::function<void()> action_;
};

}  // namespace underway
