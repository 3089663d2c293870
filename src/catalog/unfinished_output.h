// The name of the collection that a $out fills, and then renames or drops.
//
// It has the leader's term and the collection's own id. So no collection that a user made can pass
// for one, even if it was restored from a dump of one.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "catalog/catalog.h"

namespace underway::catalog {

struct UnfinishedOutput {
  // Nothing unless Name gives exactly this.
  static std::optional<UnfinishedOutput> Parse(std::string_view name);
  std::string Name() const;

  Term term = 0;
  CollectionId id = 0;
};

}  // namespace underway::catalog
