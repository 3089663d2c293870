// An update statement: operators, a replacement or a pipeline.
//
// Every result has a valid `_id` as its first field, equal to the old one, and is within the
// limits on size and nesting. An update changed nothing exactly if it returns the same bytes.
//
// A parsed update is immutable and may be shared between threads. It borrows the bytes that it
// was parsed from. Copies are cheap.
#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "bson/value.h"
#include "expr/variables.h"

namespace underway::filter {
class Filter;
struct MatchDetails;
}  // namespace underway::filter

namespace underway::update {

class Program;

class Update {
 public:
  // `spec` is a document, or an array of stages. `array_filters` is an array, possibly empty.
  static Update Parse(bson::Value spec, bson::View array_filters = {},
                      const expr::Variables& variables = {});

  bool IsReplacement() const;

  // Whether it may change any of these top-level fields.
  bool MayChange(std::span<const std::string_view> names) const;

  // Whether it uses the positional operator, for which Apply needs the filter's details.
  bool NeedsMatchDetails() const;

  bson::Document Apply(bson::View old, const filter::MatchDetails& details) const;
  // Of a change that Apply made. See description.h.
  std::optional<std::string> Describe(bson::View old, bson::View now) const;

  // The document to insert when `filter` matched nothing. Generates an `_id` if none is given.
  bson::Document Upsert(const filter::Filter& filter) const;

 private:
  Update() = default;
  bool ShareProgram(bson::View operators);

  std::shared_ptr<const Program> program_;
  absl::InlinedVector<bson::Value, 4> operands_;  // If the program is shared. See Modifier.
};

}  // namespace underway::update
