#include "write/rules/blocks.h"

namespace underway::write {
namespace {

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
    // Under another name, the firm's documents would have another key.
    const bool loses_key = scope.keys.contains(change.ns) && !block.emptied.value_or(false) &&
                           scope.KeyIn(change.ns) != scope.KeyIn(change.to);
    return loses_key || (keeps_collections && (scope.Covers(change.ns) || scope.Covers(change.to)));
  } else if constexpr (kIsOneOf<Kind, CreateCollection, StartBuild, DropIndexes, HideIndex,
                                ReplaceIndex, SetUniqueness, SetExpiry, SetOptions, SetView>) {
    return scope.where.empty() && scope.Covers(change.ns);
  } else {
    return false;
  }
}

}  // namespace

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
  if (!pass_holds) catalog::FailVoidPass();
}

}  // namespace underway::write
