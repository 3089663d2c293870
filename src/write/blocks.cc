#include "write/blocks.h"

#include <algorithm>
#include <map>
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

}  // namespace

Blocks::Blocks(const catalog::Catalog& catalog, std::string_view ns) {
  for (const auto& [name, block] : catalog.write_blocks) {
    if (block.scope.Covers(ns)) blocks_.push_back({block, block.Pass()});
  }
  if (blocks_.empty()) return;
  Operation unlimited;  // The filters outlive the request that happens to need them first.
  const Operation::Scope scope(unlimited);
  std::map<std::string_view, bson::Builder> values;
  for (Block& block : blocks_) {
    const bson::View where = block.definition.scope.where;
    block.where = filter::Filter::Parse(where);
    cover_all_ |= where.empty();
    for (const auto& [path, value] : where) values[path].Push(value);
  }
  if (cover_all_) return;
  bson::Builder any;
  any.OpenArray("$or");
  for (auto& [path, list] : values) {
    any.PushOpen().Open(path).Add("$in", list.Finish().view().AsArray()).Close().Close();
  }
  any_spec_ = any.Close().Finish();
  any_ = filter::Filter::Parse(any_spec_);
}

void Blocks::JudgeStatement(const filter::Filter& filter, std::string_view pass) const {
  if (!pass.empty() && std::ranges::count(blocks_, pass, &Block::pass) == 0) FailVoidPass();
  for (const Block& block : blocks_) {
    const bson::View where = block.where.spec();
    const auto names_it = [equality = where.front()](const filter::Node& node) {
      return node.op == filter::Op::kEq && node.path == equality.name &&
             bson::Compare(node.operand, equality.value) == 0;
    };
    if ((where.empty() || std::ranges::any_of(filter.root().conjuncts(), names_it)) &&
        block.pass != pass) {
      FailBlocked(block.definition);
    }
  }
}

void Blocks::JudgeDocument(bson::View document, std::string_view pass) const {
  for (const Block& block : blocks_) {
    if (block.pass != pass && block.where.Matches(document)) FailBlocked(block.definition);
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
