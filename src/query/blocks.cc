#include "query/blocks.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <mutex>

#include "base/operation.h"
#include "bson/builder.h"
#include "bson/compare.h"

namespace underway::query {
namespace {

using filter::Op;

constexpr int64_t kComparesPerTick = 8;

using BlockOn = absl::FunctionRef<const catalog::WriteBlock*(std::string_view path, bson::Value)>;

// One of the blocks, if each way to match the node has the equality of one.
const catalog::WriteBlock* Confining(const filter::Node& node, BlockOn block_on) {
  const catalog::WriteBlock* block = nullptr;
  if (node.op == Op::kEq) return block_on(node.path, node.operand);
  if (node.op == Op::kAnd || node.op == Op::kOr) {
    for (const filter::Node& child : node.children) {
      block = Confining(child, block_on);
      if ((block != nullptr) == (node.op == Op::kAnd)) break;
    }
  } else if (node.op == Op::kIn && node.compiled->patterns.empty()) {
    for (const bson::Value value : node.compiled->values) {
      block = block_on(node.path, value);
      if (block == nullptr) break;
    }
  }
  return block;
}

bool Less(bson::Value a, bson::Value b) { return bson::Compare(a, b) < 0; }

}  // namespace

Blocks::Blocks(const catalog::Catalog& catalog, std::string_view ns) {
  Definitions definitions;
  for (const auto& [name, block] : catalog.write_blocks) {
    if (block.scope.Covers(ns)) definitions.emplace_back(&block, block.scope.KeyIn(ns));
  }
  if (definitions.empty()) return;
  // A key may outlive its definitions, so it holds only their addresses.
  std::vector<const void*> key;
  for (const auto& [block, path] : definitions) key.insert(key.end(), {block, path.data()});
  static std::mutex mutex;  // Guards `in_use`.
  static auto& in_use = *new std::map<std::vector<const void*>, std::weak_ptr<const Parsed>>;
  const std::lock_guard lock(mutex);
  parsed_ = in_use[key].lock();
  if (parsed_) return;
  in_use[key] = parsed_ = std::make_shared<Parsed>(catalog, ns, definitions);
  std::erase_if(in_use, [](const auto& entry) { return entry.second.expired(); });
}

Blocks::Parsed::Parsed(const catalog::Catalog& catalog, std::string_view ns,
                       const Definitions& definitions)
    : all(catalog.write_blocks) {
  for (const auto& [block, path] : definitions) {
    blocks.push_back({block, block->Pass(), block->scope.WhereIn(ns)});
  }
  Operation unlimited;  // The filters outlive the request that happens to need them first.
  const Operation::Scope scope(unlimited);
  std::vector<const Block*> firms, remaining;
  for (Block& block : blocks) {
    block.where = filter::Filter::Parse(block.spec);
    cover_all |= block.spec.empty();
    if (!block.spec.empty()) firms.push_back(&block);
    if (!block.definition->IsDeparture()) continue;
    departures[block.spec.view().front().name].push_back(&block);
    if (!block.definition->emptied.value_or(false)) remaining.push_back(&block);
  }
  for (auto& [path, departed] : departures) std::ranges::sort(departed, Less, FirmOf);
  any.Parse(firms);
  remains.Parse(remaining);
}

void Blocks::AnyOf::Parse(const std::vector<const Block*>& blocks) {
  if (blocks.empty()) return;
  std::map<std::string_view, bson::Builder> values;
  for (const Block* block : blocks) values[block->spec.view().front().name].Push(FirmOf(block));
  bson::Builder out;
  out.OpenArray("$or");
  for (auto& [path, list] : values) {
    out.PushOpen().Open(path).Add("$in", list.Finish().view().AsArray()).Close().Close();
  }
  spec = out.Close().Finish();
  filter = filter::Filter::Parse(spec);
}

void Blocks::JudgeStatement(const filter::Filter& filter, std::string_view pass) const {
  if (!parsed_ || (!pass.empty() && std::ranges::count(parsed_->blocks, pass, &Block::pass) == 0))
    catalog::FailVoidPass();
  const auto block_on = [&](std::string_view path,
                            bson::Value value) -> const catalog::WriteBlock* {
    for (const Block& block : parsed_->blocks) {
      const bson::Element equality = block.where.spec().front();
      if (block.pass != pass && equality.name == path && bson::Compare(equality.value, value) == 0)
        return block.definition;
    }
    return nullptr;
  };
  for (const Block& block : parsed_->blocks) {
    if (block.where.spec().empty() && block.pass != pass) FailBlocked(*block.definition);
  }
  if (const catalog::WriteBlock* block = Confining(filter.root(), block_on)) FailBlocked(*block);
}

void Blocks::JudgeDocument(bson::View document, std::string_view pass) const {
  for (const Block& block : parsed_->blocks) {
    if (block.pass != pass && block.where.Matches(document)) FailBlocked(*block.definition);
  }
}

// A negation asks for no firm. `parent` is the path of an enclosing $elemMatch.
void Blocks::JudgeNames(const filter::Node& node, std::string_view parent) const {
  const std::string joined =
      parent.empty() || node.path.empty() ? "" : fmt::format("{}.{}", parent, node.path);
  const std::string_view path = node.path.empty() ? parent : parent.empty() ? node.path : joined;
  const auto judge_all = [&](const std::vector<expr::Expression::Comparison>& comparisons) {
    for (const auto& [compared, value, below, equal, above] : comparisons) {
      if (equal && !below && !above) JudgeValue(compared, value, node.collator);
    }
  };
  if (node.op == Op::kEq) {
    JudgeValue(path, node.operand, node.collator);
  } else if (node.op == Op::kIn) {
    if (!parsed_->departures.contains(path)) return;
    for (const bson::Value value : node.compiled->values) JudgeValue(path, value, node.collator);
  } else if (node.op == Op::kExpr && !IsText(node)) {
    const expr::Expression& expression = *node.compiled->expression;
    judge_all(expression.Comparisons());
    for (const auto& branches : expression.Disjunctions())
      std::ranges::for_each(branches, judge_all);
  } else if (node.op != Op::kNor) {
    for (const filter::Node& child : node.children) JudgeNames(child, path);
  }
}

void Blocks::JudgeValue(std::string_view path, bson::Value value,
                        const collation::Collator* collator) const {
  const auto departed = parsed_->departures.find(path);
  if (departed == parsed_->departures.end()) return;
  const std::vector<const Block*>& firms = departed->second;
  if (collator == nullptr) {
    const auto same = std::ranges::equal_range(firms, value, Less, FirmOf);
    if (!same.empty()) FailBlocked(*same.front()->definition);
    return;
  }
  if (Operation* const op = Operation::Current()) op->Tick(std::ssize(firms) / kComparesPerTick);
  const filter::Node equality{.op = Op::kEq, .operand = value, .collator = collator};
  for (const Block* firm : firms) {
    if (Accepts(equality, FirmOf(firm))) FailBlocked(*firm->definition);
  }
}

}  // namespace underway::query
