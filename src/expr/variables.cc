#include "expr/variables.h"

#include <algorithm>
#include <map>

#include "base/error.h"
#include "base/operation.h"
#include "base/set_time.h"
#include "expr/arena.h"
#include "expr/expression.h"

namespace underway::expr {
namespace {

constexpr int64_t kNotYet = INT64_MIN;

}  // namespace

struct Variables::Frame {
  std::shared_ptr<const Frame> outer;
  std::map<std::string, bson::OwnedValue, std::less<>> values;
  MemoryCharge memory;
};

Variables Variables::FromLet(bson::View let, const collation::Collator* collator,
                             std::optional<int64_t> now_millis) {
  Variables now = now_millis ? Variables().At(*now_millis) : Variables();
  now.collator_ = collator;
  if (let.empty()) return now;
  Arena arena;
  std::vector<bson::Element> values;
  for (const auto& [name, spec] : let) {
    CheckVariableName(name);
    const Expression expression = Expression::Parse(spec, now);
    FieldSet fields;
    expression.AddFields(fields);
    if (fields.whole_document || !fields.names.empty()) {
      Fail(Code{4890500}, "the variable '{}' of a command may not read a field", name);
    }
    values.push_back({name, arena.Copy(expression.Evaluate({}, arena))});
  }
  return now.With(values);
}

Variables Variables::At(int64_t now_millis) const {
  Variables result = *this;
  result.now_millis_ = std::make_shared<std::atomic<int64_t>>(now_millis);
  return result;
}

Variables Variables::Lasting() const {
  const Operation* const request = Operation::Current();
  return At(request != nullptr && request->known_time() ? NowMillis() : kNotYet);
}

int64_t Variables::NowMillis() const {
  if (!now_millis_) return RequestMillis();
  int64_t fixed = *now_millis_;
  if (fixed == kNotYet) now_millis_->compare_exchange_strong(fixed, RequestMillis());
  return *now_millis_;
}

Variables Variables::With(std::span<const bson::Element> values) const {
  auto frame = std::make_shared<Frame>();
  frame->outer = frame_;
  for (const auto& [name, value] : values) {
    constexpr size_t kEntryBytes = 128;
    frame->memory.Add(kEntryBytes + name.size() + value.bytes().size());
    frame->values.insert_or_assign(std::string(name), bson::OwnedValue(value));
  }
  Variables result = *this;
  result.frame_ = std::move(frame);
  return result;
}

std::optional<bson::Value> Variables::Find(std::string_view name) const {
  for (const Frame* frame = frame_.get(); frame != nullptr; frame = frame->outer.get()) {
    const auto found = frame->values.find(name);
    if (found != frame->values.end()) return found->second.value();
  }
  return std::nullopt;
}

void CheckVariableName(std::string_view name) {
  const auto may_start = [](unsigned char c) { return std::islower(c) != 0 || c >= 0x80; };
  const auto may_follow = [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '_' || c >= 0x80;
  };
  if (name.empty() || !may_start(name[0]) || !std::ranges::all_of(name, may_follow)) {
    Fail(Code::kFailedToParse, "'{}' is not a valid name for a variable", name);
  }
}

}  // namespace underway::expr
