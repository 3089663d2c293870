// A plan that adds each of its batches to the profile of its shape.
#pragma once

#include <exception>

#include "query/execution.h"
#include "query/shape.h"

namespace underway::query {

std::shared_ptr<const Shape> ShapeOf(const Query& query);

// The part of Profiled that is the same for every plan.
class Batches {
 public:
  // The shape is taken at once: a write's plan can be destroyed after the request's bytes.
  Batches(std::string_view ns, std::shared_ptr<const Shape> shape)
      : ns_(ns), shape_(std::move(shape)) {}

  // An attempt on a network thread that gives up is run again in a pool, and counted there.
  auto Run(const Operation& op, const auto& work) {
    if (!began_) {
      began_ = Clock::now();
      began_inline_ = op.is_inline();
      tenant_ = op.tenant();
    }
    try {
      return work();
    } catch (const TooLongForInline&) {
      Forget();
      throw;
    }
  }
  void End(const Plan& plan);
  void EndLast(const Plan& plan) {
    if (began_ && (!began_inline_ || std::uncaught_exceptions() == 0)) End(plan);
  }
  void Forget() { ns_.clear(); }

 private:
  std::string ns_;  // Empty if nothing is to be recorded.
  const std::shared_ptr<const Shape> shape_;
  std::optional<Clock::time_point> began_;
  std::shared_ptr<Tenant> tenant_;
  bool began_inline_ = false;
  bool counted_ = false;
  Stats recorded_;
};

template <class Base>
class Profiled final : public Base {
 public:
  template <class... Arguments>
  Profiled(std::string_view ns, std::shared_ptr<const Shape> shape, Arguments&&... of_base)
      : Base(std::forward<Arguments>(of_base)...), batches_(ns, std::move(shape)) {}
  ~Profiled() override { batches_.EndLast(*this); }

  std::optional<bson::View> Next(Operation& op) override {
    const std::optional<bson::View> document = batches_.Run(op, [&] { return Base::Next(op); });
    if (!document) batches_.End(*this);
    return document;
  }
  int64_t Count(Operation& op) override {
    return batches_.Run(op, [&] { return Base::Count(op); });
  }
  size_t Park() override {
    batches_.End(*this);
    return Base::Park();
  }
  bson::Document Explain(Operation& op, Verbosity verbosity) override {
    batches_.Forget();
    return Base::Explain(op, verbosity);
  }

 private:
  Batches batches_;
};

}  // namespace underway::query
