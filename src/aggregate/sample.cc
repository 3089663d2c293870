// $sample: each set of that many documents is equally likely, and so is each order.
#include <random>

#include "aggregate/options.h"
#include "aggregate/stage.h"
#include "base/coding.h"
#include "base/error.h"

namespace underway::aggregate {
namespace {

class Sample : public Stage {
 public:
  Sample(int64_t size, const query::SortOptions& options) : size_(size), sorter_(size, options) {}

  std::optional<bson::View> Next(Operation& op) override {
    if (size_ == 0) return std::nullopt;
    while (const std::optional<bson::View> document = input().Next(op)) {
      char key[sizeof(uint64_t)];
      StoreAt(key, uint64_t{random_()});
      sorter_.Add({key, sizeof key}, *document);
    }
    return sorter_.Next(op);
  }

  bool AddFields(expr::FieldSet&) const override { return true; }
  bool IgnoresOrder() const override { return true; }
  int64_t SampleSize() const override { return size_; }
  size_t Park() override { return sorter_.Park(); }

 private:
  const int64_t size_;
  query::Sorter sorter_;
  std::mt19937_64 random_{Load<uint64_t>(RandomBytes(sizeof(uint64_t)).data())};
};

}  // namespace

StagePtr MakeSample(const bson::Element& stage, const Environment& environment) {
  const bson::Value size = OptionsOf(stage, {"size"})["size"];
  const int64_t count = size.IsNumber() ? expr::Number(size).Truncate().value_or(-1) : -1;
  if (count < 0) Fail(Code{28747}, "the size of $sample must be a number that is not negative");
  return std::make_unique<Sample>(count, environment.sort_options);
}

}  // namespace underway::aggregate
