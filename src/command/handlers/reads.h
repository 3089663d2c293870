// The reads, opened but not yet run: each command runs its own, and `explain` describes it.
#pragma once

#include <array>
#include <memory>
#include <optional>

#include "aggregate/pipeline.h"
#include "command/call.h"
#include "filter/filter.h"
#include "project/projection.h"
#include "query/find.h"

namespace underway::command {

// A plan with all that it borrows, so that it can outlive its request.
class OpenQuery : public query::Stream {
 public:
  // For `find`, `count`, `distinct` and `findAndModify`, whose fields `arguments` holds, and for a
  // statement of `update` or `delete`.
  OpenQuery(Call& call, const Request& request, const Arguments& arguments)
      : OpenQuery(call, request, arguments, request.Namespace()) {}
  OpenQuery(Call& call, const Request& request, const Arguments& arguments, std::string_view ns);

  std::optional<bson::View> Next(Operation& op) override;
  size_t Park() override;
  query::Plan& plan() { return *plan_; }

 private:
  // Copies them, and points them to their copies.
  void Keep(std::initializer_list<bson::View*> documents);

  std::array<char, 96> short_bytes_;
  std::unique_ptr<char[]> long_bytes_;
  size_t kept_bytes_ = 0;
  bson::OwnedValue hint_;
  filter::Filter filter_;
  std::optional<project::Projection> projection_;
  expr::FieldSet fields_;
  std::unique_ptr<query::Plan> plan_;
  bson::Document projected_;
};

// Throws if the result is too large for a reply.
bson::Document Project(const project::Projection& projection, bson::View document, Operation& op);

// The variables of `let`, with the `collation` or else the one that is inherited.
expr::Variables VariablesOf(const Arguments& arguments,
                            const collation::Collator* inherited = nullptr);

// `count` reads a negative limit as its size.
int64_t LimitOf(const Request& request, const Arguments& arguments);

// Also counts the work of parsing the request.
aggregate::Options PipelineOptions(Call& call, const Request& request);
std::unique_ptr<aggregate::Pipeline> OpenPipeline(Call& call, const Request& request);

}  // namespace underway::command
