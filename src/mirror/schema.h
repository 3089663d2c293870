// Makes the target's collections, views and indexes what the source's are now.
//
// It replays no change, and knows collections by their UUIDs. So it may run at any time, and again
// after any failure.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "mirror/definitions.h"
#include "mirror/state.h"

namespace underway::mirror {

struct Listed {
  std::string uuid;  // In hexadecimal. A view has none.
  bool is_view = false;
  bson::Document options;
};
using Listing = std::map<std::string, Listed>;  // By namespace.

// Without the collections in which MongoDB keeps views, profiles and time series.
Listing List(Link& link, const Scope& scope);
// What a UUID that the set once gave is in `listing`. A restore changes all of Underway's.
std::string CurrentUuid(const Set& set, const Listing& listing, const std::string& uuid);
// Takes out what a running $out fills. Returns whether there was any.
bool EraseUnfinishedOutputs(const Set& set, Listing& listing);

// An Underway leader may finish its own copy of an index long after the set has committed it, and
// only the commit has an event.
enum class Finished { kInTheSet, kOnTheLeader };
// Without that of `_id`.
Indexes ListIndexes(Link& link, const Namespace& ns, Finished finished);

void Create(Link& target, const Namespace& ns, bson::View options);
// Throws Halt for a kind of collection whose documents cannot be read or written by `_id`.
void CheckKind(const std::string& ns, const Listed& original);

using OnMove = std::function<void(const std::string& ns)>;
// Drops, renames, creates and alters. Returns the pairs that there are now, with only their names,
// UUIDs and `shared` set. A new one must be saved before it gets a document. With `where` it only
// creates, and throws Halt if one of `known` was dropped or renamed. It calls `on_move` before it
// takes a name from a collection.
std::vector<Pair> MatchCollections(const Listing& originals, Link& target, const Scope& scope,
                                   const std::vector<Pair>& known, const OnMove& on_move);

// Waits until the indexes are built. Returns IndexSteps::held_expiry.
Indexes MatchIndexes(Link& source, Link& target, const Namespace& ns, const IndexRules& rules);
std::string DescribeUnequal(const Namespace& ns, std::string_view index);

// Whether the source has a build that might commit after its writes are blocked, or a large
// statement that a block would cut short. The builds of a $out do not count.
bool HasJobs(Link& source, const Scope& scope);

}  // namespace underway::mirror
