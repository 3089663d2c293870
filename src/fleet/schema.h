// A set's collections, formats, indexes, validators and views: as a file wants them, or as a set
// has them. The databases admin, config and local are no part of it.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "catalog/catalog.h"

namespace underway::fleet {

struct Index {
  catalog::IndexSpec spec;
  int64_t job = 0;        // Its build, while some voter is still at it.
  bool committed = true;  // Otherwise no query can have used it.
  bool prepared = false;  // It is not unique yet, but refuses new duplicates.
};

struct Collection {
  catalog::Format format;
  const collation::Collator* collator = nullptr;
  bson::Document options;                   // Those of ResetOptions that have another value.
  std::map<std::string, Index> indexes;     // By name, without that of `_id`.
  std::map<std::string, Index> successors;  // Those that are being built to take over a name.
  int64_t migration = 0;                    // The job, while some voter is still at it.
};

struct Schema {
  std::map<std::string, Collection> collections;
  std::map<std::string, bson::Document> views;  // {viewOn, pipeline, collation}
};

// As a file would give it: without the builds that have not committed, and with no job.
Schema WithoutJobs(Schema schema);

// Each option that collMod can change, with the value that it has by default.
bson::View ResetOptions();
// Picks those options out of `fields`.
bson::Document OptionsIn(bson::View fields);
// Of the options of a view.
bson::Document ViewIn(bson::View fields);

// As createIndexes takes it, in a collection with that default collation.
bson::Document Definition(const catalog::IndexSpec& spec, const collation::Collator* inherited);
// Whether they hold the same entries and refuse the same writes, whatever their names.
bool SameEntries(const catalog::IndexSpec& a, const catalog::IndexSpec& b);
// Whether a file would give the same for both. JSON cannot tell {$regex: "a"} from /a/.
bool SameInJson(bson::View a, bson::View b);

// The form of the file. It leaves out builds that have not committed.
bson::Document ToDocument(const Schema& schema);
// Throws what it refuses. `at` is first told the names and positions that lead to each part.
using Path = std::vector<std::string>;
Schema FromDocument(bson::View document, const std::function<void(const Path&)>& at);
// For what ToDocument has made of a set's schema, which need not be what a file may ask for.
Schema FromOwnDocument(bson::View document);

}  // namespace underway::fleet
