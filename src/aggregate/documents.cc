// $documents: the elements of an array, in place of a collection.
#include "aggregate/options.h"
#include "aggregate/stage.h"
#include "base/error.h"
#include "expr/arena.h"

namespace underway::aggregate {
namespace {

// It evaluates its expression only when it is read, since a $lookup first checks its pipeline with
// variables that have no values.
class Documents : public query::Stream {
 public:
  explicit Documents(expr::Expression array) : expression_(std::move(array)) {}

  std::optional<bson::View> Next(Operation& op) override {
    if (!array_) {
      expr::Arena arena(&op);
      const bson::Value value = expression_.Evaluate({}, arena);
      if (!value.is(bson::Type::kArray)) Fail(Code{5858203}, "$documents takes an array");
      memory_.Set(value.bytes().size());
      next_ = array_.emplace(value.AsView()).begin();
    }
    if (next_ == std::default_sentinel) return std::nullopt;
    op.Tick();
    const bson::Value element = next_->value;
    ++next_;
    if (!element.is(bson::Type::kDocument))
      Fail(Code{40228}, "$documents takes an array of documents");
    return element.AsView();
  }

  size_t Park() override { return memory_.bytes(); }

 private:
  const expr::Expression expression_;
  std::optional<bson::Document> array_;
  bson::View::Iterator next_;
  MemoryCharge memory_;
};

}  // namespace

bool BeginsWithDocuments(bson::View stages) {
  const bson::Value first = stages.front().value;
  return first.is(bson::Type::kDocument) && first.AsView().front().name == "$documents";
}

std::unique_ptr<query::Stream> OpenDocuments(const bson::Element& stage,
                                             const Environment& environment) {
  return std::make_unique<Documents>(ParseConstant(stage, environment.variables));
}

}  // namespace underway::aggregate
