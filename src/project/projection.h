// Reshapes one document: the projection of a find, and the pipeline stages that need nothing but
// the document itself.
//
// A parsed projection is immutable and may be shared between threads. It borrows the bytes that
// it was parsed from. Copies are cheap.
#pragma once

#include <memory>
#include <optional>

#include "base/operation.h"
#include "bson/value.h"
#include "expr/field_set.h"
#include "expr/variables.h"

namespace underway::filter {
class Filter;
}

namespace underway::project {

class Transform;

class Projection {
 public:
  // An empty `spec` keeps everything. `query` places the positional operator ("a.$") and must
  // outlive the projection.
  static Projection ForFind(bson::View spec, const filter::Filter* query = nullptr,
                            const expr::Variables& variables = {});

  // $project, $addFields, $set, $unset, $replaceRoot or $replaceWith. Nothing for other names.
  static std::optional<Projection> ForStage(std::string_view name, bson::Value spec,
                                            const expr::Variables& variables = {});

  // The result may be larger than a stored document. Long expressions obey `op`, if given.
  bson::Document Apply(bson::View document, Operation* op = Operation::Current()) const;

  // Adds the fields that Apply reads, and returns whether other fields pass through it.
  bool AddFields(expr::FieldSet& fields) const;

  bool KeepsOthers() const;
  bool IsPositional() const;
  // Whether Apply leaves this top-level field as it is.
  bool Preserves(std::string_view name) const;

 private:
  explicit Projection(std::shared_ptr<const Transform> transform)
      : transform_(std::move(transform)) {}

  std::shared_ptr<const Transform> transform_;
};

}  // namespace underway::project
