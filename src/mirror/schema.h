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
  bool operator==(const Listed&) const = default;

  std::string uuid;  // In hexadecimal. A view has none.
  bool is_view = false;
  bson::Document options;
  bool is_forgotten = false;          // A view that MongoDB stores, but neither lists nor serves.
  bool is_unfinished_output = false;  // Of a $out.
};
using Listing = std::map<std::string, Listed>;  // By namespace.

std::vector<std::string> ListDatabases(Link& link);
// Without the collections in which MongoDB keeps views, profiles and time series.
Listing List(Link& link, const Scope& scope);
// What a UUID that the set once gave is in `listing`. A restore changes all of Underway's.
std::string CurrentUuid(const Set& set, const Listing& listing, const std::string& uuid);
// Takes out what a running $out fills. Returns whether there was any.
bool EraseUnfinishedOutputs(Listing& listing);

// An Underway leader may finish its own copy of an index long after the set has committed it, and
// only the commit has an event.
enum class Finished { kInTheSet, kOnTheLeader };
// Without that of `_id`.
Indexes ListIndexes(Link& link, const Namespace& ns, Finished finished);

void Create(Link& target, const Namespace& ns, bson::View options);
// Once its copy is dropped. It may be repeated.
void PutBack(Link& target, const Adopted& adopted);
// Of a collection or a view of the mirror's. What an application has written to it, after a lift by
// hand, is never lost.
void DropCopy(Link& target, const std::string& ns, const Listed& copy);
// Gives its last saved name back to each copy that an unfinished rename or drop has left under a
// spare one. Describes those for which that fails.
std::vector<std::string> RestoreNames(Link& target, const Scope& scope,
                                      const std::vector<Pair>& pairs);
// Throws Halt for a kind of collection whose documents cannot be read or written by `_id`.
void CheckKind(const std::string& ns, const Listed& original);

struct MatchHooks {
  std::function<void(const std::string& ns)> on_move;  // Before a collection loses that name.
  std::function<void()> save_names;                    // Before any new name is used.
  // Before it takes over what the target has under an original's name.
  std::function<void(const std::string& ns, const Listed& copy)> on_adopt;
};
struct Matched {
  // With only their names, UUIDs, `shared` and `found` set. A new one must be saved before it gets
  // a document.
  std::vector<Pair> pairs;
  bool postponed = false;  // MongoDB changes no options of a collection during a build.
};
// Drops, renames, creates and alters, but only the copies of `known` and what has one of `names`.
// It adds the originals' names to those. With `where` it only creates, and throws Halt if one of
// `known` was dropped or renamed.
Matched MatchCollections(const Listing& originals, Link& target, const Control& control,
                         const std::vector<Pair>& known, std::set<std::string>& names,
                         const MatchHooks& hooks);
// Whether the mirror may take over what the target has under an original's name, if it is empty.
bool MayAdopt(const Listed& original, const Listed& copy);

// For a move of one firm, which alters nothing: how a collection or a view differs, if it does.
std::optional<std::string> DescribeUnequal(const std::string& ns, const Listed& original,
                                           const Listed& copy);

// Drops those that the source no longer has. Returns whether there was none. `uuid` is the copy's.
bool DropStaleIndexes(Link& source, Link& target, const Namespace& ns, const std::string& uuid,
                      const IndexRules& rules);
// Waits until the indexes are built. `save` first gets any IndexSteps::held_expiry.
void MatchIndexes(Link& source, Link& target, const Namespace& ns, const std::string& uuid,
                  const IndexRules& rules, const std::function<void(const Indexes&)>& save = {});
void AwaitBuilds(Link& target, const Namespace& ns);
std::string DescribeUnequal(const Namespace& ns, std::string_view index);

// Whether the source has a build that might commit after its writes are blocked, or a large
// statement that a block would cut short. The builds of a $out do not count.
bool HasJobs(Link& source, const Scope& scope);

}  // namespace underway::mirror
