// An Execution that adds each of its batches to the profile of its shape.
#pragma once

#include "query/execution.h"
#include "query/shape.h"

namespace underway::query {

class Profiled final : public Execution {
 public:
  Profiled(std::shared_ptr<const store::Snapshot> snapshot, std::string_view ns, const Query& query,
           std::string_view distinct_path = {});
  ~Profiled() override;

  std::optional<bson::View> Next(Operation& op) override;
  int64_t Count(Operation& op) override;
  size_t Park() override;
  bson::Document Explain(Operation& op, Verbosity verbosity) override;

 private:
  template <class Work>
  auto InBatch(Operation& op, const Work& work);
  void EndBatch();

  std::string ns_;  // Empty if nothing is to be recorded.
  // Taken at once: a write's plan can be destroyed after the request's bytes.
  const std::shared_ptr<const Shape> shape_;
  std::optional<Clock::time_point> began_;
  bool began_inline_ = false;
  bool counted_ = false;
  Stats recorded_;
};

}  // namespace underway::query
