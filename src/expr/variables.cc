#include "expr/variables.h"

#include <algorithm>
#include <map>

#include "base/error.h"
#include "expr/arena.h"
#include "expr/expression.h"

namespace underway::expr {

struct Variables::Frame {
  std::shared_ptr<const Frame> outer;
  std::map<std::string, bson::OwnedValue, std::less<>> values;
  MemoryCharge memory;
};

Variables Variables::FromLet(bson::View let, int64_t now_millis,
                             const collation::Collator* collator) {
  Variables now(now_millis);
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
