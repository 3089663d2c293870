// The name of the collection that a $out fills, and then renames or drops.
//
// A user's collection may have such a name too, as after the restore of a dump. Only
// Collection::output_owner tells them apart.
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
  // The checksum of the namespace that it is to replace. A scope that leaves that one out leaves
  // this one out too. A name from before set version 8 may lack it.
  std::optional<uint64_t> destination;
};

}  // namespace underway::catalog
