#include "write/blocks.h"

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
  for (const Block& block : parsed_->blocks) {
    const bson::View where = block.where.spec();
    const auto names_it = [equality = where.front()](const filter::Node& node) {
      return node.op == filter::Op::kEq && node.path == equality.name &&
             bson::Compare(node.operand, equality.value) == 0;
    };
    if ((where.empty() || std::ranges::any_of(filter.root().conjuncts(), names_it)) &&
        block.pass != pass) {
      FailBlocked(*block.definition);
    }
  }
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
