#include "write/rules/definition_holds.h"

namespace underway::write {
namespace {

template <class Change, class... Kinds>
constexpr bool kIsAnyOf = (std::same_as<Change, Kinds> || ...);

}  // namespace

DefinitionHolds::Hold DefinitionHolds::Take(const std::string& ns) {
  const std::lock_guard lock(mutex_);
  std::erase_if(holds_, [](const auto& each) { return each.second.expired(); });
  Hold hold = holds_[ns].lock();
  if (!hold) holds_[ns] = hold = std::make_shared<bool>();
  return hold;
}

bool DefinitionHolds::HoldsBack(const catalog::Change& change) {
  using namespace catalog;
  const std::lock_guard lock(mutex_);
  return std::visit(
      [this]<class Kind>(const Kind& each) {
        if constexpr (kIsAnyOf<Kind, StartBuild, ReplaceIndex, StartMigration, HideIndex,
                               SetUniqueness, SetExpiry, SetOptions>) {
          return holds_.contains(each.ns) && !holds_.at(each.ns).expired();
        }
        return false;
      },
      change);
}

}  // namespace underway::write
