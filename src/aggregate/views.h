// Reading views: a view's stages go before those of whatever reads it.
#pragma once

#include <set>
#include <string>
#include <string_view>

#include "bson/value.h"
#include "catalog/catalog.h"

namespace underway::aggregate {

// A pipeline over a collection.
struct Resolved {
  std::string ns;
  bson::Document stages;
};

// For `stages` over the view `ns`, once they have passed CheckExpansion.
Resolved ResolveView(const catalog::Catalog& catalog, std::string_view ns, bson::View stages);

// Throws unless `stages` over `ns` are few enough, with those of all their facets, joins and views,
// and those views form no cycle and nest only so deep. What is malformed is left to the parser.
void CheckExpansion(const catalog::Catalog& catalog, std::string_view ns, bson::View stages,
                    const collation::Collator* collator);

// What a request that names no collation has on this collection or view.
const collation::Collator* DefaultCollator(const catalog::Catalog& catalog, std::string_view ns);

// The collections and views that a pipeline reads, at any depth. Throws as CheckExpansion does.
std::set<std::string> SourcesOf(const catalog::Catalog& catalog, std::string_view ns,
                                bson::View stages, const collation::Collator* collator);

// Throws if a view that reads `ns` could no longer do so, once that is a view with this collation.
void CheckReaders(const catalog::Catalog& catalog, std::string_view ns,
                  const collation::Collator* collator);

}  // namespace underway::aggregate
