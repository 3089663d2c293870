// $setWindowFields, in one pass over each partition.
//
// A document waits in a queue until each of its windows has been read. Each output queues its own
// inputs: those that its window has not reached, and those that it will have to take back.
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <deque>
#include <string>

#include "aggregate/options.h"
#include "aggregate/queue.h"
#include "aggregate/stage.h"
#include "aggregate/window_function.h"
#include "base/error.h"
#include "bson/fields.h"
#include "collation/collator.h"

namespace underway::aggregate {
namespace {

using bson::Type;
using bson::Value;
using bson::View;
using expr::Number;

// Reads one more document of the partition into all queues. False at its end.
using ReadMore = absl::FunctionRef<bool()>;

// A bound in months goes back at the end of a month: a month before 28 March 23:00 is later than a
// month before 29 March 00:00. It only goes forward among days up to the 28th, and among those of
// each later number, so each of these four kinds of day has a window of its own.
constexpr int kShortestMonthDays = 28;

std::vector<std::optional<int>> KindsOfDay(const WindowBounds& bounds) {
  const auto moves = [](const std::optional<Number>& bound) { return bound && !bound->IsZero(); };
  if (bounds.unit >= expr::TimeUnit::kMonth && (moves(bounds.lower) || moves(bounds.upper)))
    return {kShortestMonthDays, 29, 30, 31};
  return {std::nullopt};
}

// The results of one window function, whose edges only go forward. Its rows are {v: the input, x:
// the sort field's value}.
class Window {
 public:
  Window(WindowFunction function, const query::SortOptions& queues, size_t most_bytes,
         std::optional<int> day)
      : function_(std::move(function)),
        day_(day),
        most_bytes_(most_bytes),
        ahead_(queues),
        inside_(queues) {}

  const WindowFunction& function() const { return function_; }
  size_t queued_bytes() const { return ahead_.bytes() + inside_.bytes(); }
  size_t bytes() const { return memory_.bytes() + queued_bytes(); }

  bool Serves(Value x) const {
    return !day_ ||
           *day_ == std::max(kShortestMonthDays,
                             expr::Zone().ToLocal(AsCoordinate(x).AsInteger()).civil.day());
  }

  void BeginPartition() {
    for (Queue* queue : {&ahead_, &inside_}) {
      while (!queue->empty()) queue->Pop();
    }
    if (!function_.interpolates) accumulator_ = function_.accumulation.make({});
    memory_.Set(0);
    reached_ = 0;
    result_ = {};
    before_ = after_ = {};
    last_x_.reset();
  }

  void Enqueue(View document, Value x, expr::Arena& arena, std::string& buffer) {
    if (runs_) return;
    const bool reads_x = function_.interpolates || function_.bounds.by_value;
    if (reads_x) CheckCoordinate(x);
    buffer.clear();
    bson::Builder row(std::move(buffer));
    const Value input = function_.accumulation.input.Evaluate(document, arena);
    row.Add("v", input.missing() ? function_.fallback.value() : input);
    buffer = row.Add("x", reads_x ? x : Value()).FinishBytes();
    ahead_.Push(View(buffer));
  }

  // For the document at `index` in the partition. Valid until the next call, or the arena's end.
  Value ResultAt(View document, int64_t index, Value x, ReadMore read_more, expr::Arena& arena) {
    if (runs_) {
      Grow(accumulator_->Add(function_.ranks
                                 ? document.AsDocument()
                                 : function_.accumulation.input.Evaluate(document, arena)));
      return accumulator_->Finish(arena);
    }
    if (function_.interpolates) return Interpolate(index, x, read_more);
    const std::optional<Number> lower = Edge(function_.bounds.lower, index, x);
    const std::optional<Number> upper = Edge(function_.bounds.upper, index, x);
    for (; !inside_.empty() && Compare(inside_.Front(), reached_ - inside_.size(), *lower) < 0;
         inside_.Pop()) {
      Grow(accumulator_->Remove(inside_.Front()["v"]));
    }
    for (; Reaches(upper, read_more); ahead_.Pop(), ++reached_) {
      const View row = ahead_.Front();
      if (lower && inside_.empty() && Compare(row, reached_, *lower) < 0) continue;
      Grow(accumulator_->Add(row["v"]));
      if (lower) inside_.Push(row);
    }
    if (inside_.empty() && !function_.fallback.value().missing()) return function_.fallback;
    if (result_.value().missing()) {
      expr::Arena arena;
      result_ = bson::OwnedValue(accumulator_->Finish(arena));
    }
    return result_;
  }

 private:
  void CheckCoordinate(Value x) {
    const bool date = x.is(Type::kDate);
    if (!function_.interpolates) {
      if (function_.bounds.unit ? date : x.IsNumber()) return;
      Fail(Code{function_.bounds.unit ? 5429513 : 5429414},
           "a window with a 'range' needs a sortBy of numbers, or of dates with a 'unit'");
    }
    if ((!date && !x.IsNumber()) || (last_x_ && last_x_->value().is(Type::kDate) != date)) {
      Fail(Code::kTypeMismatch, "a linear fill needs a sortBy of numbers or of dates");
    }
    if (last_x_ && bson::Compare(*last_x_, x) == 0) {
      Fail(Code{6050106}, "a linear fill needs a sortBy without repeated values");
    }
    last_x_.emplace(x);
  }

  // Where a bound lies for the current document.
  std::optional<Number> Edge(const std::optional<Number>& offset, int64_t index, Value x) const {
    const WindowBounds& bounds = function_.bounds;
    if (!offset) return std::nullopt;
    return bounds.by_value ? Advance(AsCoordinate(x), *offset, bounds.unit)
                           : Number(index) + *offset;
  }

  int Compare(View row, int64_t index, const Number& edge) const {
    const Number place = function_.bounds.by_value ? AsCoordinate(row["x"]) : index;
    if (place.IsInteger() && edge.IsInteger()) {
      return place.AsInteger() < edge.AsInteger() ? -1 : int{place.AsInteger() > edge.AsInteger()};
    }
    return bson::Compare(place.value(), edge.value());
  }

  // Whether there is a next row, and it lies within `upper`.
  bool Reaches(const std::optional<Number>& upper, ReadMore read_more) {
    const bool by_value = function_.bounds.by_value;
    if (upper && !by_value && Compare({}, reached_, *upper) > 0) return false;
    if (ahead_.empty() && !read_more()) return false;
    return !upper || !by_value || Compare(ahead_.Front(), reached_, *upper) <= 0;
  }

  void Grow(ptrdiff_t bytes) {
    result_ = {};
    memory_.Set(memory_.bytes() + bytes);
    if (memory_.bytes() > most_bytes_) {
      Fail(Code::kExceededMemoryLimit, "a window's values need more than {} bytes", most_bytes_);
    }
  }

  // `after_` is the first row from `index` on that has a value, and `before_` the last before it.
  Value Interpolate(int64_t index, Value x, ReadMore read_more) {
    if (reached_ <= index) {
      before_ = std::exchange(after_, {});
      for (; after_.empty() && (!ahead_.empty() || read_more()); ahead_.Pop(), ++reached_) {
        const Value value = ahead_.Front()["v"];
        if (value.IsNumber()) {
          after_ = bson::Document(ahead_.Front());
        } else if (!value.IsNullish()) {
          Fail(Code::kTypeMismatch, "a linear fill needs numbers, not {}",
               bson::TypeName(value.type()));
        }
      }
    }
    if (!after_.empty() && reached_ == index + 1) return after_["v"];
    if (before_.empty() || after_.empty()) return Value::Null();
    const Number from = AsCoordinate(before_["x"]), start(before_["v"]);
    const Number slope = (Number(after_["v"]) - start) / (AsCoordinate(after_["x"]) - from);
    return result_ = bson::OwnedValue((start + (AsCoordinate(x) - from) * slope).value());
  }

  const WindowFunction function_;
  const std::optional<int> day_;  // One of KindsOfDay.
  // It reaches from the partition's start to the current document, and so needs no queue.
  const bool runs_ = !function_.bounds.by_value && !function_.bounds.lower &&
                     function_.bounds.upper && function_.bounds.upper->IsZero();
  const size_t most_bytes_;
  Queue ahead_;
  Queue inside_;         // only if the window has a lower bound
  int64_t reached_ = 0;  // how many rows have left `ahead_`
  AccumulatorPtr accumulator_;
  MemoryCharge memory_;
  bson::OwnedValue result_;  // missing if the window has changed since

  // For $linearFill.
  bson::Document before_, after_;
  std::optional<bson::OwnedValue> last_x_;
};

// As $addFields sets it: in each element of an array on the way.
bson::Document WithField(View document, std::span<const std::string_view> path, Value value);

bson::OwnedValue WithFieldIn(Value parent, std::span<const std::string_view> path, Value value) {
  if (!parent.is(Type::kArray)) {
    const View fields = parent.is(Type::kDocument) ? parent.AsView() : View();
    return bson::OwnedValue(WithField(fields, path, value).view().AsDocument());
  }
  bson::Builder array;
  for (const bson::Element& element : parent.AsView()) {
    expr::CheckSize(array.Push(WithFieldIn(element.value, path, value).value()).size(),
                    expr::kMaxValueBytes);
  }
  return bson::OwnedValue(array.Finish().view().AsArray());
}

bson::Document WithField(View document, std::span<const std::string_view> path, Value value) {
  if (path.size() == 1) return expr::WithNested(document, path, value);
  return expr::WithNested(document, path.first(1),
                          WithFieldIn(document[path[0]], path.subspan(1), value));
}

// Usually the field is new, and is then appended in place.
void SetField(std::string& document, const expr::Path& path, Value value) {
  if (path.size() == 1 && !value.missing() && View(document)[path[0]].missing()) {
    document.back() = static_cast<char>(value.type());
    document.append(path[0]).append(1, '\0').append(value.bytes()).push_back('\0');
    StoreAt(document.data(), static_cast<uint32_t>(document.size()));
  } else {
    document = WithField(View(document), path, value).bytes();
  }
  expr::CheckSize(document.size(), expr::kMaxValueBytes);
  if (path.size() > 1 || value.is(Type::kDocument) || value.is(Type::kArray)) {
    expr::CheckDepth(View(document), bson::kMaxDocumentDepth);
  }
}

// Its input is in order of sortBy, and of partitionBy if that is a field: see shorthands.h.
class SetWindowFields : public Stage {
 public:
  SetWindowFields(View options, const Environment& environment)
      : sort_(options["sortBy"].missing() ? View() : ParseSort(options["sortBy"])),
        partition_(
            expr::Expression::Parse(expr::OrNull(options["partitionBy"]), environment.variables)),
        collator_(environment.variables.collator()) {
    constexpr size_t kMaxOutputs = 1000;
    if (!sort_.empty()) sort_path_ = expr::SplitPath(sort_.front().name);
    if (!options["partitionBy"].IsNullish() && !IsFieldPath(options["partitionBy"])) {
      by_partition_.emplace(0, environment.sort_options);
    }
    const View outputs = bson::ToDocument(bson::Field(options, "output"));
    if (outputs.Count() > kMaxOutputs)
      Fail(Code::kBadValue, "$setWindowFields has at most {} outputs", kMaxOutputs);
    query::SortOptions queues = environment.sort_options;
    // Each queue spills at a fixed share. With no disk, only their sum is limited.
    const bool may_spill = !queues.spill_directory.empty();
    if (!may_spill) most_queued_bytes_ = std::exchange(queues.memory_bytes, SIZE_MAX);
    queues.memory_bytes /= 2;
    waiting_.emplace(queues);
    queues.memory_bytes /= std::max<size_t>(2 * outputs.Count(), 1);
    for (const bson::Element& output : outputs) {
      const WindowFunction function = ParseWindowFunction(output, sort_, environment.variables);
      for (const Window& other : windows_) {
        if (Overlap(function.path, other.function().path)) {
          Fail(Code{6307900}, "the output '{}' collides with another", output.name);
        }
      }
      for (const std::optional<int> day : KindsOfDay(function.bounds)) {
        parsed_.Add(2 * MemoryCharge::kStepBytes + function.fallback.value().bytes().size());
        windows_.emplace_back(function, queues, environment.sort_options.memory_bytes, day);
      }
    }
  }

  std::optional<View> Next(Operation& op) override {
    const auto read_more = [&] { return ReadInPartition(op); };
    if (waiting_->empty() && !read_more() && !BeginPartition(op)) return std::nullopt;
    const View document = waiting_->Front();
    result_ = document.bytes();
    const Value x = SortValueOf(document);
    for (Window& window : windows_) {
      if (!window.Serves(x)) continue;
      expr::Arena arena(&op);
      SetField(result_, window.function().path,
               window.ResultAt(document, index_, x, read_more, arena));
      op.Tick(1 + std::ssize(result_) / 4096);
    }
    memory_.Set(result_.size());
    waiting_->Pop();
    ++index_;
    return View(result_);
  }

  bool AddFields(expr::FieldSet& fields) const override {
    partition_.AddFields(fields);
    for (const bson::Element& key : sort_) fields.AddPath(key.name);
    for (const Window& window : windows_) {
      window.function().accumulation.input.AddFields(fields);
      fields.AddPath(window.function().path[0]);  // for its place, and the arrays in it
    }
    return true;
  }

  bool CopiesDocuments() const override { return true; }

  size_t Park() override {
    size_t bytes =
        memory_.bytes() + waiting_->bytes() + (by_partition_ ? by_partition_->Park() : 0);
    for (const Window& window : windows_) bytes += window.bytes();
    return bytes + (first_of_next_ ? first_of_next_->bytes().size() : 0);
  }

 private:
  Value SortValueOf(View document) const {
    return sort_path_.empty() ? Value() : expr::FindNested(document, sort_path_);
  }

  std::string PartitionOf(View document, Operation& op) const {
    expr::Arena arena(&op);
    const Value value = partition_.Evaluate(document, arena);
    if (value.is(Type::kArray)) Fail(Code::kTypeMismatch, "partitionBy must not give an array");
    return collation::Key(value, collator_);
  }

  std::optional<View> NextInput(Operation& op) {
    if (!by_partition_) return input().Next(op);
    while (const std::optional<View> document = input().Next(op)) {
      by_partition_->Add(PartitionOf(*document, op), *document);
    }
    return by_partition_->Next(op);
  }

  bool ReadInPartition(Operation& op) {
    const std::optional<View> document = first_of_next_ ? std::nullopt : NextInput(op);
    if (!document) return false;
    if (std::string key = PartitionOf(*document, op); key != partition_key_) {
      partition_key_ = std::move(key);
      first_of_next_.emplace(*document);
      return false;
    }
    Enqueue(*document, op);
    return true;
  }

  bool BeginPartition(Operation& op) {
    if (!first_of_next_) return false;
    index_ = 0;
    for (Window& window : windows_) window.BeginPartition();
    Enqueue(*std::exchange(first_of_next_, std::nullopt), op);
    return true;
  }

  void Enqueue(View document, Operation& op) {
    waiting_->Push(document);
    expr::Arena arena(&op);
    const Value x = SortValueOf(document);
    size_t queued_bytes = waiting_->bytes();
    for (Window& window : windows_) {
      window.Enqueue(document, x, arena, row_);
      queued_bytes += window.queued_bytes();
    }
    if (queued_bytes > most_queued_bytes_) {
      Fail(Code::kQueryExceededMemoryLimitNoDiskUseAllowed,
           "a window needs more memory, or allowDiskUse");
    }
  }

  const View sort_;
  expr::Path sort_path_;  // of its first field
  const expr::Expression partition_;
  const collation::Collator* const collator_;
  std::optional<query::Sorter> by_partition_;
  std::deque<Window> windows_;
  std::string row_;  // Scratch space that all windows share.
  size_t most_queued_bytes_ = SIZE_MAX;
  MemoryCharge parsed_;

  std::string partition_key_;  // of the last document that was read
  std::optional<bson::Document> first_of_next_;
  std::optional<Queue> waiting_;
  int64_t index_ = 0;  // of the first that waits
  std::string result_;
};

}  // namespace

StagePtr MakeSetWindowFields(const bson::Element& stage, const Environment& environment) {
  return std::make_unique<SetWindowFields>(OptionsOf(stage, {"output"}, {"partitionBy", "sortBy"}),
                                           environment);
}

}  // namespace underway::aggregate
