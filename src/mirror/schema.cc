#include "mirror/schema.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <thread>

#include "bson/fields.h"
#include "bson/json.h"
#include "mirror/witness.h"

namespace underway::mirror {
namespace {

using bson::Field;

constexpr Code kBuildInProgress{12587};  // MongoDB's.

std::map<std::string, std::string> NamesByUuid(const Listing& listing) {
  std::map<std::string, std::string> names;
  for (const auto& [ns, listed] : listing) {
    if (!listed.is_view) names[listed.uuid] = ns;
  }
  return names;
}

std::string DatabaseOf(const std::string& ns) { return Namespace::Parse(ns).database; }

std::optional<std::string_view> SpecialKind(const Listed& listed) {
  for (const char* option : {"capped", "timeseries", "clusteredIndex", "encryptedFields"}) {
    if (!listed.is_view && bson::IsTruthy(listed.options[option])) return option;
  }
  return std::nullopt;
}

bool IsUnfinishedOutput(Link& link, std::string_view ns) {
  const Namespace name = Namespace::Parse(ns);
  if (!link.set().MayBeUnfinishedOutput(name.collection)) return false;
  const Listing listing = List(link, {.database = name.database});
  const auto found = listing.find(std::string(ns));
  return found == listing.end() || found->second.is_unfinished_output;
}

bool IsBuilding(Link& link, const Namespace& ns) {
  if (link.set().is_underway) {
    const bson::Document reply = link.Run("admin", Command("listJobs", 1).Finish());
    return std::ranges::any_of(ToArray(Field(reply, "jobs")), [&](const bson::Element& each) {
      const bson::View job = ToDocument(each);
      return ToString(Field(job, "kind")) == "index" && ToString(Field(job, "ns")) == ns.Full();
    });
  }
  bool building = false;
  link.ForEach(ns.database,
               Command("listIndexes", ns.collection).Add("includeBuildUUIDs", true).Finish(),
               [&](bson::View index) { building |= !index["buildUUID"].missing(); });
  return building;
}

// After a dropDatabase that its block refused, MongoDB forgets its views until it reloads them. No
// built-in role may read system.views, but this stage does.
void AddStoredViews(Link& link, const Scope& scope, Listing& listing) {
  static const bson::Document kList = bson::FromJson(R"({
    "aggregate": 1, "cursor": {}, "pipeline": [
      {"$listCatalog": {}},
      {"$match": {"viewOn": {"$exists": true}}},
      {"$project": {"viewOn": 1, "pipeline": 1, "collation": 1}}]})");
  link.ForEach("admin", kList, [&](bson::View view) {
    const std::string ns(ToString(Field(view, "_id")));
    bson::Builder options;
    for (const bson::Element& option : view) {
      if (option.name != "_id") options.Add(option);
    }
    if (scope.Covers(ns))
      listing.try_emplace(ns, "", true, options.Finish(), /*is_forgotten=*/true);
  });
}

std::string SpareName(const std::string& ns, const std::string& uuid) {
  return DatabaseOf(ns) + "." + OwnCollection(uuid);
}

void RenameCopy(Link& target, const std::string& from, const std::string& to,
                const std::string& uuid) {
  target.Change("admin", Command("renameCollection", from).Add("to", to), uuid);
}

// MongoDB renames nothing during a build.
void AbortBuilds(Link& mongodb, const Namespace& ns, const std::string& uuid) {
  std::map<std::string, std::vector<std::string>> builds;
  mongodb.ForEach(ns.database,
                  Command("listIndexes", ns.collection).Add("includeBuildUUIDs", true).Finish(),
                  [&](bson::View index) {
                    if (index["buildUUID"].missing()) return;
                    builds[Hex(index["buildUUID"].bytes())].emplace_back(
                        ToString(Field(ToDocument(Field(index, "spec")), "name")));
                  });
  for (const auto& [build, names] : builds) {
    bson::Builder drop = Command("dropIndexes", ns.collection);
    drop.OpenArray("index");
    for (const std::string& name : names) drop.Push(name);
    mongodb.Change(ns.database, drop.Close(), uuid);
  }
}

void SetAside(Link& mongodb, const std::string& ns, const std::string& uuid) try {
  AbortBuilds(mongodb, Namespace::Parse(ns), uuid);
  RenameCopy(mongodb, ns, SpareName(ns, uuid), uuid);
} catch (const Error& error) {
  if (error.code() != Code::kCollectionUUIDMismatch) throw;  // An earlier attempt has done it.
}

Indexes ListCommittedIndexes(Link& source, const Namespace& ns) {
  LeadersTerm term(source);
  Indexes indexes = ListIndexes(source, ns, Finished::kInTheSet);
  term.Confirm();
  return indexes;
}

void CreateIndexes(Link& target, const Namespace& ns, const std::string& uuid,
                   const Indexes& indexes) {
  if (indexes.empty()) return;
  bson::Builder create = Command("createIndexes", ns.collection);
  if (!target.set().is_underway) create.Add("commitQuorum", "majority");  // Its default is all.
  create.OpenArray("indexes");
  for (const bson::Document& index : indexes) create.Push(index);
  target.Change(ns.database, create.Close(), uuid);
}

bool MayExpire(Link& target, const Namespace& ns, const IndexRules& rules) {
  bson::Builder others;
  others.OpenArray("$nor").Push(rules.expirable).Close();
  return !rules.expirable.empty() && !target.HasMatch(ns, others.Finish());
}

// Keeps `copies_` equal to the target's listing as it goes.
class Matcher {
 public:
  Matcher(const Listing& originals, Link& target, const Control& control,
          std::set<std::string>& names, const MatchHooks& hooks)
      : target_(target),
        names_(names),
        hooks_(hooks),
        scope_(control.scope),
        returns_(control.returns),
        originals_(originals),
        copies_(List(target, scope_)) {}

  Matched Run(const std::vector<Pair>& known) {
    for (const auto& [ns, original] : originals_) {
      if (!scope_.Covers(ns)) {
        throw Halt("the source now has {}, a name that the target uses: rename or drop it", ns);
      }
      CheckKind(ns, original);
    }
    if (scope_.where.empty()) {
      ClaimNames(known);
      RecallViews();
    }
    KeepOrDrop(known);
    if (scope_.where.empty()) {
      DropStrays();
      Rename();
    }
    CreateMissing();
    if (!scope_.where.empty()) RequireEqual();
    Matched matched;
    for (auto& [ns, pair] : pairs_) {
      const collation::Collator* const collator = CollatorOf(originals_.at(ns).options);
      if (collator != CollatorOf(copies_[ns].options)) {
        throw Halt("{} has another default collation in the target", ns);
      }
      if (scope_.where.empty()) {
        pair.collator = collator;
        matched.postponed |= !Alter(ns);
      }
      matched.pairs.push_back(std::move(pair));
    }
    return matched;
  }

 private:
  void ClaimNames(const std::vector<Pair>& known) {
    std::set<std::string> names = names_, paired;
    for (const Pair& pair : known) paired.insert(pair.target_uuid);
    // The way back of a mirror of release 0.6.0 begins without names. Under its block, an Underway
    // target has only the mirror's.
    const bool unrecorded = names_.empty() && !known.empty();
    const bool owns_views = names_.empty() && returns_;  // The move took them all.
    for (const auto& [ns, copy] : copies_) {
      const auto original = originals_.find(ns);
      const bool wanted = original != originals_.end();
      if (paired.contains(copy.uuid) || (owns_views && copy.is_view) ||
          (unrecorded && (wanted || target_.set().is_underway))) {
        names.insert(ns);
      } else if (wanted && !names.contains(ns)) {
        if (!MayAdopt(original->second, copy)) {
          throw Halt("the target has another {} of its own: rename or drop one of them", ns);
        }
        RequireEmpty(ns, copy);
        if (!copy.is_unfinished_output) hooks_.on_adopt(ns, copy);
      }
    }
    for (const auto& [ns, original] : originals_) names.insert(ns);
    SaveNames(std::move(names));
  }

  void SaveNames(std::set<std::string> names) {
    if (names == names_) return;
    std::swap(names, names_);
    absl::Cleanup undo = [&] { names_ = std::move(names); };
    hooks_.save_names();
    std::move(undo).Cancel();
  }

  // MongoDB ignores the drop of a view that it has forgotten, but lets it be created again.
  void RecallViews() {
    for (const auto& [ns, copy] : copies_) {
      if (copy.is_forgotten && names_.contains(ns))
        Create(target_, Namespace::Parse(ns), copy.options);
    }
  }

  // The operator may be about to change the other set too, so the first failures are retried.
  void RequireEqual() {
    for (const auto& [ns, original] : originals_) {
      if (const auto problem = DescribeUnequal(ns, original, copies_[ns]))
        Fail(Code::kOperationFailed, "{}: make it the same in both", *problem);
    }
  }

  void RequireEmpty(const std::string& ns, const Listed& copy) {
    if (!copy.is_view && !copy.is_unfinished_output && target_.HasMatch(Namespace::Parse(ns), {})) {
      throw Halt("{} has documents in the target that the mirror did not write", ns);
    }
  }

  // MongoDB would give a collection another UUID in another database, so that one is copied again.
  void KeepOrDrop(const std::vector<Pair>& known) {
    auto source_names = NamesByUuid(originals_);
    auto target_names = NamesByUuid(copies_);
    for (const Pair& pair : known) {
      const std::string& ns = source_names[pair.source_uuid];
      const std::string& copy = target_names[pair.target_uuid];
      if (!scope_.where.empty() && (ns != pair.ns || (!copy.empty() && copy != ns))) {
        throw Halt(
            "{} was dropped or renamed in the {}, which a move of one firm cannot follow: "
            "run `mirror abort --discard`, and begin again",
            pair.ns, ns != pair.ns ? "source" : "target");
      }
      if (copy.empty()) continue;
      if (!ns.empty() && DatabaseOf(ns) == DatabaseOf(copy)) {
        pairs_[ns] = {ns, pair.source_uuid, pair.target_uuid, pair.shared, pair.found};
      } else {
        Drop(copy);
      }
    }
  }

  // An empty collection of the right name stays, with the storage format that it was given.
  void DropStrays() {
    std::set<std::string> paired;
    for (const auto& [ns, pair] : pairs_) paired.insert(pair.target_uuid);
    for (const auto& [ns, copy] : Listing(copies_)) {
      // Under the mirror's block, no $out of an Underway target can end.
      const bool is_own = names_.contains(ns) ||
                          (copy.is_unfinished_output && target_.set().is_underway) ||
                          ns == SpareName(ns, copy.uuid);
      if (paired.contains(copy.uuid) || !is_own) continue;
      RequireEmpty(ns, copy);
      const auto original = originals_.find(ns);
      if (original == originals_.end() || original->second.is_view != copy.is_view ||
          pairs_.contains(ns) || !SameView(original->second.options, copy.options)) {
        Drop(ns);
      }
    }
  }

  // By way of spare names, since collections may have swapped theirs.
  void Rename() {
    const auto names = NamesByUuid(copies_);
    std::map<std::string, std::string> spare_names;
    for (const auto& [ns, pair] : pairs_) {
      const std::string& now = names.at(pair.target_uuid);
      if (now == ns) continue;
      const std::string& spare = spare_names[ns] = SpareName(ns, pair.target_uuid);
      if (now != spare) Rename(now, spare);
    }
    for (const auto& [ns, spare] : spare_names) Rename(spare, ns);
  }

  void CreateMissing() {
    std::set<std::string> names = names_, created;
    for (const auto& [ns, original] : originals_) {
      if (!copies_.contains(ns)) names.insert(ns);
    }
    SaveNames(std::move(names));
    for (const auto& [ns, original] : originals_) {
      if (copies_.contains(ns)) continue;
      Create(target_, Namespace::Parse(ns), original.options);
      created.insert(ns);
    }
    if (!created.empty()) copies_ = List(target_, scope_);
    for (const auto& [ns, original] : originals_) {
      if (original.is_view || pairs_.contains(ns)) continue;
      const std::string& uuid = copies_[ns].uuid;
      if (uuid.empty()) Fail(Code::kNamespaceNotFound, "{} is not a collection in the target", ns);
      const bool shared = !scope_.where.empty() && target_.HasMatch(Namespace::Parse(ns), {});
      pairs_[ns] = {ns, original.uuid, uuid, shared, /*found=*/!names_.contains(ns)};
    }
  }

  bool Alter(const std::string& name) try {
    const bson::Document changes =
        OptionChanges(originals_.at(name).options, copies_[name].options);
    if (changes.empty()) return true;
    const Namespace ns = Namespace::Parse(name);
    target_.Change(ns.database, Command("collMod", ns.collection).AddAll(changes),
                   copies_[name].uuid);
    return true;
  } catch (const Error& error) {
    if (error.code() != kBuildInProgress) throw;
    return false;
  }

  void Drop(const std::string& ns) {
    hooks_.on_move(ns);
    DropCopy(target_, ns, copies_.at(ns));
    copies_.erase(ns);
  }

  void Rename(const std::string& from, const std::string& to) {
    hooks_.on_move(from);
    RenameCopy(target_, from, to, copies_.at(from).uuid);
    copies_[to] = std::move(copies_.extract(from).mapped());
  }

  Link& target_;
  std::set<std::string>& names_;
  const MatchHooks& hooks_;
  const Scope& scope_;
  const bool returns_;
  const Listing& originals_;
  Listing copies_;
  std::map<std::string, Pair> pairs_;  // By namespace.
};

}  // namespace

std::vector<std::string> ListDatabases(Link& link) {
  bson::Builder list = Command("listDatabases", 1);
  list.Add("nameOnly", true).Add("authorizedDatabases", false);
  const bson::Document reply = link.Run("admin", list.Finish());
  std::vector<std::string> databases;
  for (const bson::Element& each : ToArray(Field(reply, "databases"))) {
    databases.emplace_back(ToString(Field(ToDocument(each), "name")));
  }
  return databases;
}

Listing List(Link& link, const Scope& scope) {
  const std::vector<std::string> databases =
      scope.database.empty() ? ListDatabases(link) : std::vector{scope.database};
  Listing listing;
  bool stores_views = false;
  for (const std::string& database : databases) {
    if (!scope.Covers(database)) continue;
    link.ForEach(database, Command("listCollections", 1).Finish(), [&](bson::View entry) {
      const std::string_view name = ToString(Field(entry, "name"));
      stores_views |= name == "system.views" && !link.set().is_underway;
      const std::string ns = fmt::format("{}.{}", database, name);
      if (!scope.Covers(ns) || name == "system.views" || name == "system.profile" ||
          name.starts_with("system.buckets.")) {
        return;
      }
      const bson::View info = ToDocument(Field(entry, "info"));
      const auto uuid = bson::Optional(info, "uuid", bson::ToBinary);
      listing[ns] = {Hex(uuid.value_or("")), ToString(Field(entry, "type")) == "view",
                     bson::Document(ToDocument(Field(entry, "options")))};
      listing[ns].is_unfinished_output = link.set().is_underway
                                             ? bson::IsTruthy(info["unfinishedOutput"])
                                             : bson::IsTruthy(listing[ns].options["temp"]);
    });
  }
  if (stores_views) AddStoredViews(link, scope, listing);
  return listing;
}

// The first half comes from the set's id, and the second is the collection's id.
std::string CurrentUuid(const Set& set, const Listing& listing, const std::string& uuid) {
  if (!set.is_underway) return uuid;
  const size_t half = uuid.size() / 2;
  for (const auto& [ns, any] : listing) {
    if (!any.is_view) return any.uuid.substr(0, half) + uuid.substr(half);
  }
  return uuid;
}

bool EraseUnfinishedOutputs(Listing& listing) {
  return std::erase_if(listing,
                       [](const auto& each) { return each.second.is_unfinished_output; }) != 0;
}

Indexes ListIndexes(Link& link, const Namespace& ns, Finished finished) {
  bson::Builder list = Command("listIndexes", ns.collection);
  if (!link.set().is_underway) {
    list.Add("includeBuildUUIDs", true);
  } else if (finished == Finished::kInTheSet) {
    list.Add("committed", true).Open("readConcern").Add("level", "linearizable").Close();
  }
  Indexes indexes;
  link.ForEach(ns.database, list.Finish(), [&](bson::View index) {
    if (index["buildUUID"].missing() && ToString(Field(index, "name")) != "_id_") {
      indexes.emplace_back(index);
    }
  });
  return indexes;
}

void Create(Link& target, const Namespace& ns, bson::View options) {
  bson::Builder create = Command("create", ns.collection);
  AddCreateOptions(create, options, target.set().is_underway);
  target.Change(ns.database, create);
}

void PutBack(Link& target, const Adopted& adopted) {
  const Namespace ns = Namespace::Parse(adopted.ns);
  try {
    Create(target, ns, adopted.options);
  } catch (const Error& error) {
    if (error.code() != Code::kNamespaceExists) throw;
  }
  if (adopted.indexes.empty() || target.HasMatch(ns, {})) return;  // An application uses it.
  Indexes indexes;
  for (const bson::View index : adopted.indexes) {
    bson::Builder create;
    create.AddAll(ToCreate(index));
    if (bson::IsTruthy(index["prepareUnique"])) create.Add("prepareUnique", true);
    indexes.push_back(create.Finish());
  }
  CreateIndexes(target, ns, "", indexes);
}

// A drop that is on its way to MongoDB would outlast a lift. So the collection first takes a name
// that no application writes, and the guard of its drop comes after that.
void DropCopy(Link& target, const std::string& ns, const Listed& copy) {
  const std::string spare = SpareName(ns, copy.uuid);
  if (!target.guarded() || copy.is_view || ns == spare)
    return target.Drop(Namespace::Parse(ns), copy.uuid);
  SetAside(target, ns, copy.uuid);
  try {
    target.Drop(Namespace::Parse(spare), copy.uuid);
  } catch (const Halt& halt) {
    if (halt.what() != kLapsed) throw;  // Otherwise the next process goes on from here.
    try {
      Link unguarded(target.set());
      RenameCopy(unguarded, spare, ns, copy.uuid);
    } catch (const Error& error) {
      throw Halt("{}. The documents of {} are in {}: {}", kLapsed, ns, spare, error.what());
    }
    throw;
  }
}

// No other name is taken, since it might be another collection's in the source.
std::vector<std::string> RestoreNames(Link& target, const Scope& scope,
                                      const std::vector<Pair>& pairs) {
  std::vector<std::string> left;
  const Listing copies = List(target, scope);
  for (const Pair& pair : pairs) {
    const std::string spare = SpareName(pair.ns, pair.target_uuid);
    if (!copies.contains(spare)) continue;
    try {
      RenameCopy(target, spare, pair.ns, pair.target_uuid);
    } catch (const Halt&) {
      throw;
    } catch (const Error& error) {
      if (client::MayRetry(error)) throw;
      if (List(target, scope).contains(spare))
        left.push_back(fmt::format("what was {} is in {}", pair.ns, spare));
    }
  }
  return left;
}

void CheckKind(const std::string& ns, const Listed& original) {
  if (const auto option = SpecialKind(original))
    throw Halt("{} has the option {}, which a mirror cannot carry", ns, *option);
}

Matched MatchCollections(const Listing& originals, Link& target, const Control& control,
                         const std::vector<Pair>& known, std::set<std::string>& names,
                         const MatchHooks& hooks) {
  return Matcher(originals, target, control, names, hooks).Run(known);
}

bool MayAdopt(const Listed& original, const Listed& copy) {
  return original.is_view == copy.is_view && !SpecialKind(copy) &&
         (!copy.is_view || SameView(original.options, copy.options));
}

std::optional<std::string> DescribeUnequal(const std::string& ns, const Listed& original,
                                           const Listed& copy) {
  const bson::Document changes = OptionChanges(original.options, copy.options);
  std::string_view what = changes.empty() ? "" : changes.view().front().name;
  if (CollatorOf(original.options) != CollatorOf(copy.options)) what = "default collation";
  if (!MayAdopt(original, copy)) what = "definition";
  if (what.empty()) return std::nullopt;
  return fmt::format("the sets differ in the {} of {}, and a change would affect other firms", what,
                     ns);
}

bool DropStaleIndexes(Link& source, Link& target, const Namespace& ns, const std::string& uuid,
                      const IndexRules& rules) try {
  const IndexSteps steps = PlanIndexes(ListCommittedIndexes(source, ns),
                                       ListIndexes(target, ns, Finished::kOnTheLeader), rules);
  for (const std::string& name : steps.drop) {
    target.Change(ns.database, Command("dropIndexes", ns.collection).Add("index", name), uuid);
  }
  return steps.drop.empty();
} catch (const Error& error) {
  if (error.code() != kBuildInProgress) throw;
  return false;
}

std::string DescribeUnequal(const Namespace& ns, std::string_view index) {
  return fmt::format("the sets differ in the index {} of {}, and a change would affect other firms",
                     index, ns.Full());
}

void AwaitBuilds(Link& target, const Namespace& ns) {
  constexpr auto kBuildPoll = std::chrono::milliseconds(100);
  while (IsBuilding(target, ns)) std::this_thread::sleep_for(kBuildPoll);
}

void MatchIndexes(Link& source, Link& target, const Namespace& ns, const std::string& uuid,
                  const IndexRules& rules, const std::function<void(const Indexes&)>& save) {
  constexpr int kMostRounds = 4;  // Create, prepare, make unique, and find nothing left.
  // A build outlives the process that asked for it, and the source may have dropped its index
  // since. In a shared collection it is a plain one, which would stay anyway.
  if (!rules.shared) AwaitBuilds(target, ns);
  const Indexes originals = ListCommittedIndexes(source, ns);
  for (int round = 0; round < kMostRounds; ++round) {
    IndexSteps steps =
        PlanIndexes(originals, ListIndexes(target, ns, Finished::kOnTheLeader), rules);
    for (const bson::View index : steps.create) {
      if (rules.only_add && !index["expireAfterSeconds"].missing() && !MayExpire(target, ns, rules))
        steps.unequal.emplace(ToString(Field(index, "name")));
    }
    if (!steps.unequal.empty()) {
      Fail(Code::kIndexNotFound, "{}: make it the same in both",
           DescribeUnequal(ns, *steps.unequal.begin()));
    }
    if (round == 0 && !steps.held_expiry.empty()) save(steps.held_expiry);
    if (steps.empty()) return;
    for (const std::string& name : steps.drop) {
      target.Change(ns.database, Command("dropIndexes", ns.collection).Add("index", name), uuid);
    }
    for (const bson::Document& index : steps.modify) {
      target.Change(ns.database, Command("collMod", ns.collection).Add("index", index), uuid);
    }
    CreateIndexes(target, ns, uuid, steps.create);
  }
  Fail(Code::kIndexOptionsConflict, "the target does not keep them as they were given");
}

// For MongoDB, see LongWrites.
bool HasJobs(Link& source, const Scope& scope) {
  if (!source.set().is_underway) return false;
  const bson::Document reply = source.Run("admin", Command("listJobs", 1).Finish());
  return std::ranges::any_of(ToArray(Field(reply, "jobs")), [&](const bson::Element& each) {
    const bson::View job = ToDocument(each);
    const std::string_view ns = ToString(Field(job, "ns"));
    return ToString(Field(job, "kind")) != "migration" && scope.Covers(ns) &&
           !IsUnfinishedOutput(source, ns);
  });
}

}  // namespace underway::mirror
