// Moves the conditions of a late $match to the front of a pipeline, where a plan sees them.
//
// A condition goes back stage by stage, under the names that its fields had there, and into the
// pipeline of each $unionWith on its way. It moves if it then says exactly the same. If it only
// follows from the original, as before a $group, both are kept.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "bson/value.h"
#include "expr/variables.h"
#include "project/projection.h"

namespace underway::aggregate {

// Bounds the work of rewriting.
inline constexpr size_t kMaxStagesPassed = 32;

// Where the values at a path of a stage's results lie in its input.
struct Origin {
  enum class Kind {
    kSame,
    kEqual,      // but perhaps of another type, or missing where it is null
    kFlattened,  // each scalar is there too, but perhaps in arrays of another shape
  };

  std::string path;
  Kind kind = Kind::kSame;
};

// What one stage does to fields. Borrows the stage.
class Lineage {
 public:
  // Nothing for a stage that no condition may pass.
  static std::optional<Lineage> Of(const bson::Element& stage, const expr::Variables& variables);

  std::optional<Origin> Find(std::string_view path) const;

 private:
  bson::Element stage_;
  std::vector<std::string_view> written_;  // top-level fields
  std::optional<project::Projection> projection_;
};

// `stages` has one field for each stage, and so has the result.
bson::Document PushConditionsDown(bson::View stages, const expr::Variables& variables);

}  // namespace underway::aggregate
