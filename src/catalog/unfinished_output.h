// The name of the collection that a $out fills, and then renames or drops.
//
// A user's collection may have such a name too, as after the restore of a dump. Only
// Collection::output_owner tells them apart. A leader of release 0.6.0 goes by the term here.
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
  // this one out too. Before set version 8, it is set only if a write block already does so.
  std::optional<uint64_t> destination;
};

}  // namespace underway::catalog
