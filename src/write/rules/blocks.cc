#include "write/rules/blocks.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <ranges>

#include "base/operation.h"
#include "bson/builder.h"
#include "bson/compare.h"

namespace underway::write {
namespace {

[[noreturn]] void FailVoidPass() {
  Fail(Code::kUserWritesBlocked, "the write block of this pass has been lifted or taken over");
}

template <class Kind, class... Kinds>
constexpr bool kIsOneOf = (std::is_same_v<Kind, Kinds> || ...);

template <class Kind>
bool Refuses(const catalog::WriteBlock& block, const Kind& change) {
  using namespace catalog;
  const Scope& scope = block.scope;
  const bool keeps_collections = scope.where.empty() || block.incoming;
  if constexpr (std::is_same_v<Kind, DropCollection>) {
    return keeps_collections && scope.Covers(change.ns);
  } else if constexpr (std::is_same_v<Kind, DropDatabase>) {
    return keeps_collections && scope.Covers(change.name);
  } else if constexpr (std::is_same_v<Kind, RenameCollection>) {
    return keeps_collections && (scope.Covers(change.ns) || scope.Covers(change.to));
  } else if constexpr (kIsOneOf<Kind, CreateCollection, StartBuild, DropIndexes, HideIndex,
                                ReplaceIndex, SetUniqueness, SetExpiry, SetOptions, SetView>) {
    return scope.where.empty() && scope.Covers(change.ns);
  } else {
    return false;
  }
}

using BlockOn = absl::FunctionRef<const catalog::WriteBlock*(std::string_view path, bson::Value)>;

// One of the blocks, if each way to match the node has the equality of one.
const catalog::WriteBlock* Confining(const filter::Node& node, BlockOn block_on) {
  const catalog::WriteBlock* block = nullptr;
  if (node.op == filter::Op::kEq) return block_on(node.path, node.operand);
  if (node.op == filter::Op::kAnd || node.op == filter::Op::kOr) {
    for (const filter::Node& child : node.children) {
      block = Confining(child, block_on);
      if ((block != nullptr) == (node.op == filter::Op::kAnd)) break;
    }
  } else if (node.op == filter::Op::kIn && node.compiled->patterns.empty()) {
    for (const bson::Value value : node.compiled->values) {
      block = block_on(node.path, value);
      if (block == nullptr) break;
    }
  }
  return block;
}

}  // namespace

Blocks::Blocks(const catalog::Catalog& catalog, std::string_view ns) {
  Definitions definitions;
  for (const auto& [name, block] : catalog.write_blocks) {
    if (block.scope.Covers(ns)) definitions.push_back(&block);
  }
  if (definitions.empty()) return;
  static std::mutex mutex;
  static auto& in_use = *new std::map<Definitions, std::weak_ptr<const Parsed>>;
  const std::lock_guard lock(mutex);
  parsed_ = in_use[definitions].lock();
  if (parsed_) return;
  in_use[definitions] = parsed_ = std::make_shared<Parsed>(catalog, definitions);
  std::erase_if(in_use, [](const auto& entry) { return entry.second.expired(); });
}

Blocks::Parsed::Parsed(const catalog::Catalog& catalog, const Definitions& definitions)
    : all(catalog.write_blocks) {
  for (const catalog::WriteBlock* block : definitions) blocks.push_back({block, block->Pass()});
  Operation unlimited;  // The filters outlive the request that happens to need them first.
  const Operation::Scope scope(unlimited);
  std::map<std::string_view, bson::Builder> values;
  for (Block& block : blocks) {
    const bson::View where = block.definition->scope.where;
    block.where = filter::Filter::Parse(where);
    cover_all |= where.empty();
    for (const auto& [path, value] : where) values[path].Push(value);
  }
  if (cover_all) return;
  bson::Builder spec;
  spec.OpenArray("$or");
  for (auto& [path, list] : values) {
    spec.PushOpen().Open(path).Add("$in", list.Finish().view().AsArray()).Close().Close();
  }
  any_spec = spec.Close().Finish();
  any = filter::Filter::Parse(any_spec);
}

void Blocks::JudgeStatement(const filter::Filter& filter, std::string_view pass) const {
  if (!parsed_ || (!pass.empty() && std::ranges::count(parsed_->blocks, pass, &Block::pass) == 0))
    FailVoidPass();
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

void CheckBlocks(const catalog::Catalog& catalog, const catalog::Change& change,
                 std::string_view pass) {
  bool pass_holds = pass.empty();
  for (const auto& item : catalog.write_blocks) {
    const catalog::WriteBlock& block = item.second;
    if (block.Pass() == pass) {
      pass_holds = true;
    } else if (std::visit([&](const auto& kind) { return Refuses(block, kind); }, change)) {
      FailBlocked(block);
    }
  }
  if (!pass_holds) FailVoidPass();
}

}  // namespace underway::write
