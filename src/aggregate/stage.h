// One stage of a pipeline. Stages borrow the bytes that they were parsed from.
#pragma once

#include <cstddef>
#include <memory>
#include <string_view>

#include "aggregate/pipeline.h"
#include "base/memory_account.h"
#include "bson/value.h"
#include "expr/field_set.h"
#include "expr/path.h"
#include "query/reducer.h"
#include "query/stream.h"

namespace underway::aggregate {

// What a pipeline gives to its stages, and they to their own pipelines.
struct Environment {
  std::shared_ptr<const store::Snapshot> snapshot;  // null if there are no collections to read
  std::string_view database;
  expr::Variables variables;
  query::SortOptions sort_options;
  size_t enclosing_pipelines = 0;
  // The results join a stream that has text scores, and keep theirs. Stages do not inherit it.
  bool keeps_scores = false;
  // It is part of a join with a view, whose unions must have the order of its hash table.
  bool joins_view = false;
};

// Where a document's array comes in parts, each in a copy of the document: how many elements the
// earlier parts held. No later part is empty.
struct ArrayParts {
  int64_t elements_before = 0;
};

// Park covers the stage alone, not its input.
class Stage : public query::Stream {
 public:
  void Connect(query::Stream& input) { input_ = &input; }

  // Adds the fields that the stage reads, and returns whether other fields pass through it.
  virtual bool AddFields(expr::FieldSet& fields) const = 0;

  // Whether its work grows with the fields that merely pass through it.
  virtual bool CopiesDocuments() const { return false; }
  // Whether its results, and their order, are the same in whatever order its input comes.
  virtual bool IgnoresOrder() const { return false; }
  // The path, if only the first document with each value there matters, and perhaps the last.
  virtual std::string_view FirstOfEach() const { return {}; }
  virtual bool ReadsLastOfEach() const { return false; }
  // How many documents of its input it picks at random, or 0.
  virtual int64_t SampleSize() const { return 0; }
  // Null unless the stage can take its input in parts and in any order.
  virtual query::Reducer* AsReducer() { return nullptr; }
  // Null unless the stage can take the array at `path` in parts.
  virtual ArrayParts* TakeInParts(const expr::Path& /*path*/) { return nullptr; }
  virtual void Precede(Stage& /*next*/) {}

 protected:
  query::Stream& input() { return *input_; }
  // The stage has its own copy of all that it needs from the input's last document, of this size.
  void Copied(size_t bytes) {
    constexpr size_t kLeastReleasedBytes = 64 << 10;
    if (bytes >= kLeastReleasedBytes) input_->Release();
  }

  MemoryCharge memory_;

 private:
  query::Stream* input_ = nullptr;
};

using StagePtr = std::unique_ptr<Stage>;

// Throws for a stage that is unknown. A sort keeps only `limit` documents, if that is not 0.
StagePtr ParseStage(const bson::Element& stage, int64_t limit, const Environment& environment);

// The arguments of $match, $sort, $skip and $limit, which a plan may also take over.
bson::View ParseMatch(bson::Value spec);
bson::View ParseSort(bson::Value spec);
int64_t ParseSkip(bson::Value spec);
int64_t ParseLimit(bson::Value spec);
// For a $match that no plan takes over.
filter::Filter ParseLateMatch(bson::Value spec, const expr::Variables& variables);
// As ParseSort, for an order that may have $meta.
bson::Document ResolveSort(bson::Value spec, const expr::Variables& variables);

// Drops all other fields. Borrows `fields`.
StagePtr MakeTrim(const expr::FieldSet& fields);
StagePtr MakeGroup(bson::Value spec, const Environment& environment);
StagePtr MakeUnwind(bson::Value spec);
StagePtr MakeLookup(bson::Value spec, const Environment& environment);
StagePtr MakeUnionWith(bson::Value spec, const Environment& environment);
StagePtr MakeFacet(bson::Value spec, const Environment& environment);
StagePtr MakeGraphLookup(const bson::Element& stage, const Environment& environment);
StagePtr MakeBucketAuto(const bson::Element& stage, const Environment& environment);
StagePtr MakeSetWindowFields(const bson::Element& stage, const Environment& environment);
StagePtr MakeDensify(const bson::Element& stage, const Environment& environment);
StagePtr MakeSample(const bson::Element& stage, const Environment& environment);
std::unique_ptr<query::Stream> OpenDocuments(const bson::Element& stage,
                                             const Environment& environment);

// A pipeline inside a stage. Its results may be larger than a stored document.
class Nested : public Pipeline {
 public:
  // What it reads of its source: which fields, and how many documents at most (0 for all).
  virtual const expr::FieldSet& fields() const = 0;
  virtual int64_t DocumentsNeeded() const = 0;
  // As for a Stage, and for a query::Plan.
  virtual bool IgnoresOrder() const = 0;
  virtual bool IsNaturalScan() const = 0;
  virtual bool HasJoinIndex() const = 0;
  virtual query::Stats stats() const = 0;
};

// `collection` is empty if the stages begin with $documents.
std::unique_ptr<Nested> OpenNested(std::string_view collection, bson::View stages,
                                   const Environment& environment, bson::Value hint = {},
                                   std::span<const std::string> join_paths = {});
std::unique_ptr<Nested> OverNested(std::unique_ptr<query::Stream> source, bson::View stages,
                                   const Environment& environment);

}  // namespace underway::aggregate
