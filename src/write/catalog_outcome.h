// What a catalog change did to collections and indexes, as readers of the log are told. No I/O.
#pragma once

#include <vector>

#include "catalog/change.h"
#include "effect/entry.h"

namespace underway::write {

std::vector<effect::Notice> OutcomeOf(const catalog::Change& change, const catalog::Catalog& before,
                                      const catalog::Catalog& after);

// As `create` takes them, and listCollections shows them.
bson::Document CollectionOptions(const catalog::Collection& collection);

}  // namespace underway::write
