// Runs aggregation pipelines.
//
// Invariant: every stage, $lookup included, reads the one snapshot that the pipeline was opened
// with. The whole pipeline is checked when it is opened, whether or not any document reaches it.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "base/operation.h"
#include "bson/value.h"
#include "expr/variables.h"
#include "query/find.h"
#include "query/sort.h"
#include "query/stream.h"

namespace underway::aggregate {

struct Options {
  expr::Variables variables;  // Variables::FromLet(the command's `let`)
  bson::Value hint;
  query::SortOptions sort_options;  // the memory limit holds for groups too
};

// No result is larger than bson::kMaxDocumentBytes.
class Pipeline : public query::Stream {
 public:
  // The plan's explanation of the stages that it took over, plus `stages`, which lists the rest.
  virtual bson::Document Explain(Operation& op, query::Verbosity verbosity) = 0;

  // As query::Plan::Summary.
  virtual std::string Summary() const = 0;
};

// Such a pipeline reads no collection of its own.
bool BeginsWithDocuments(bson::View stages);

// `stages` is an array. The pipeline keeps its own copy of that, of `ns` and of the hint.
std::unique_ptr<Pipeline> Open(std::shared_ptr<const store::Snapshot> snapshot, std::string_view ns,
                               bson::View stages, const Options& options = {});

// For a first stage that the caller implements, such as $currentOp: `source` stands for it, and
// `stages` holds those after it. $lookup is refused.
std::unique_ptr<Pipeline> Over(std::unique_ptr<query::Stream> source, bson::View stages,
                               const Options& options = {});

}  // namespace underway::aggregate
