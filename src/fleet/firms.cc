#include "fleet/firms.h"

#include <algorithm>
#include <future>

#include "bson/compare.h"
#include "bson/fields.h"
#include "bson/json.h"
#include "collation/spec.h"
#include "fleet/fleet_file.h"
#include "fleet/observe.h"
#include "mirror/abort.h"
#include "mirror/cutover.h"
#include "mirror/schema.h"

namespace underway::fleet {
namespace {

using client::Command;
using mirror::Link;
using mirror::Scope;
using mirror::Set;
using Kind = Presence::Kind;

std::string_view TenantField(const Collection& collection) {
  return Optional(collection.options, "tenantField", bson::ToString).value_or("");
}

// The field that the operator gave, or that of earlier moves, or the first collection's.
Scope ScopeIn(const Firm& firm, const Schema& schema,
              const std::vector<mirror::WriteBlock>& blocks) {
  Scope scope = firm.scope;
  std::string field(scope.where.empty() ? "" : scope.where.view().front().name);
  for (const mirror::WriteBlock& block : blocks) {
    if (field.empty()) field = block.scope.where.view().front().name;
  }
  for (const auto& [ns, collection] : schema.collections) {
    if (field.empty() && TenantField(collection) != "_id") field = TenantField(collection);
  }
  scope.where = Command(field.empty() ? "firm" : field, firm.value.value()).Finish();
  for (const auto& [ns, collection] : schema.collections) {
    const std::string_view key = TenantField(collection);
    if (!key.empty() && key != scope.KeyIn(ns)) scope.keys.emplace(ns, key);
  }
  for (const mirror::WriteBlock& block : blocks) {
    if (bson::Compare(block.scope.where, scope.where) == 0)
      scope.keys.insert(block.scope.keys.begin(), block.scope.keys.end());
  }
  return scope;
}

bool CanSeek(const Collection& collection, std::string_view key) {
  return key == "_id" || key == collection.format.cluster_by ||
         std::ranges::any_of(collection.indexes, [&](const auto& each) {
           return each.second.committed && each.second.spec.key.view().front().name == key;
         });
}

Presence Look(Link& link, const Firm& firm, bool scans) {
  const Schema schema = ObserveSchema(link, firm.scope.database);
  std::vector<mirror::WriteBlock> blocks = mirror::ListBlocks(link);
  std::erase_if(blocks, [&](const mirror::WriteBlock& block) {
    return block.scope.where.empty() || block.scope.database != firm.scope.database;
  });
  Presence presence{.set_name = link.set().name, .scope = ScopeIn(firm, schema, blocks)};
  for (const mirror::WriteBlock& block : blocks) {
    if (bson::Compare(block.scope.where, presence.scope.where) != 0) continue;
    if (block.incoming) {
      presence.kind = Kind::kArriving;
    } else if (block.IsDeparture() && presence.kind != Kind::kArriving) {
      presence.kind = Kind::kLeft;
      presence.moved_to = block.moved_to.value_or("");
      presence.has_remains = !block.emptied.value_or(false);
    }
  }
  for (const auto& [ns, collection] : schema.collections) {
    if (presence.kind == Kind::kNone && CanSeek(collection, presence.scope.KeyIn(ns)) != scans &&
        link.HasMatch(client::Namespace::Parse(ns), presence.scope.WhereIn(ns))) {
      presence.kind = Kind::kOwner;
    }
  }
  return presence;
}

std::map<std::string, int64_t> CountDocuments(Link& link, const Scope& scope) {
  std::map<std::string, int64_t> counts;
  for (const auto& [name, listed] : mirror::List(link, scope)) {
    if (listed.is_view || listed.is_unfinished_output) continue;
    const client::Namespace ns = client::Namespace::Parse(name);
    bson::Builder count = Command("count", ns.collection);
    count.Add("query", scope.WhereIn(name).view()).Add("collation", collation::SpecOf(nullptr));
    counts[name] = ToInteger(Field(link.Read(ns.database, count), "n"));
  }
  return counts;
}

}  // namespace

std::vector<Presence> Locate(const std::vector<client::Uri>& sets, const Firm& firm) {
  std::vector<Presence> found(sets.size());
  for (const bool scans : {false, true}) {
    std::vector<std::jthread> threads;
    for (size_t i = 0; i < sets.size(); ++i) {
      if (found[i].failure || found[i].kind != Kind::kNone) continue;
      threads.emplace_back([&, i] {
        try {
          Link link(Set::Connect(sets[i]));
          found[i] = Look(link, firm, scans);
        } catch (const Error& error) {
          found[i].failure = error;
        }
      });
    }
    threads.clear();
    if (std::ranges::count(found, Kind::kOwner, &Presence::kind) > 0) break;
  }
  return found;
}

Move::Move(const std::vector<client::Uri>& sets, size_t target, const Firm& firm,
           MoveOptions options)
    : sets_(sets), target_(target), options_(std::move(options)) {
  const std::vector<Presence> found = Locate(sets, firm);
  const std::string name = bson::ToJson(firm.value.value());
  if (const std::optional<Error>& failure = found[target].failure) throw Error(*failure);
  std::vector<size_t> owners;
  for (size_t i = 0; i < sets.size(); ++i) {
    if (found[i].kind == Kind::kOwner) owners.push_back(i);
    if (found[i].has_remains && i != target) remains_.push_back(i);
    if (found[i].kind == Kind::kArriving && i != target) {
      Fail(Code::kConflictingOperationInProgress,
           "the firm {} is moving to {}: finish that, or run `mirror abort --discard`", name,
           SetName(sets[i]));
    }
  }
  has_begun_ = found[target].kind == Kind::kArriving;
  if (has_begun_ &&
      owners.empty()) {  // Its old set has let go of it, and the target is not yet open.
    Link link(Set::Connect(sets[target]));
    const std::string source_id = mirror::RequireControl(link).source_id;
    std::ranges::copy_if(remains_, std::back_inserter(owners),
                         [&](size_t i) { return Set::Connect(sets[i]).id == source_id; });
  }
  if (owners.size() > 1) {
    Fail(Code::kIllegalOperation, "both {} and {} have documents of the firm {}",
         SetName(sets[owners[0]]), SetName(sets[owners[1]]), name);
  }
  if (owners.empty()) {
    for (size_t i = 0; i < sets.size(); ++i) {
      if (const std::optional<Error>& failure = found[i].failure) {
        Fail(failure->code(), "the firm {} may be in {}: {}", name, SetName(sets[i]),
             failure->what());
      }
    }
    Fail(Code::kNoSuchKey, "no set has a document with {}",
         bson::ToJson(found[target].scope.where));
  }
  scope_ = found[owners[0]].scope;
  // A firm that returns has the keys with which it left.
  if (found[target].kind != Kind::kNone)
    scope_.keys.insert(found[target].scope.keys.begin(), found[target].scope.keys.end());
  if (owners[0] == target) return;
  source_ = owners[0];
  if (std::ranges::count(remains_, owners[0]) == 0) remains_.push_back(owners[0]);
}

mirror::Options Move::MirrorOptions() const {
  return {.scope = scope_,
          .users = false,
          .docs_per_second = options_.docs_per_second,
          .leaves = options_.leaves};
}

std::vector<mirror::Obstacle> Move::Check() const {
  if (!source_) return {};
  Link source(Set::Connect(sets_[*source_])), target(Set::Connect(sets_[target_]));
  for (Link* link : {&source, &target}) link->supposed_holds().emplace();
  return MakePlan(source, target, MirrorOptions(), /*thorough=*/true).obstacles;
}

std::optional<Clock::duration> Move::Mirror(const client::Uri& from, const Set& to,
                                            const mirror::Display& display) const {
  const mirror::Options options = MirrorOptions();
  Link source(Set::Connect(from)), target(to);
  const mirror::Plan plan = MakePlan(source, target, options, /*thorough=*/false);
  if (!plan.obstacles.empty())
    throw mirror::Halt("{}. {}", plan.obstacles[0].problem, plan.obstacles[0].remedy);
  std::atomic<bool> follows = false;
  const auto show = [&](const mirror::Status& status) {
    follows = !status.copying;
    display.show(status);
  };
  std::packaged_task<void(std::stop_token)> task([&](const std::stop_token& stop) {
    mirror::Run(source.set(), to, plan, options, {show, display.say}, stop);
  });
  std::future<void> run = task.get_future();
  const std::jthread thread(std::move(task));
  const auto has_ended = [&] {
    return run.wait_for(std::chrono::milliseconds(20)) == std::future_status::ready;
  };
  while (!follows && !has_ended()) {
  }
  std::optional<Clock::duration> pause;
  try {
    if (follows && !has_ended()) {
      pause =
          Finish(
              source, target,
              {scope_, {}, options_.leaves, options_.longest_pause, [](const mirror::Status&) {}})
              .pause;
    }
  } catch (const Error&) {
    if (has_ended()) run.get();  // Its failure is the cause.
    throw;
  }
  run.get();
  return pause;
}

Move::Outcome Move::Run(const mirror::Display& display) const {
  Link target(Set::Connect(sets_[target_]));
  Outcome outcome;
  if (source_) {
    outcome.from = SetName(sets_[*source_]);
    outcome.pause = Mirror(sets_[*source_], target.set(), display);
  }
  outcome.documents = CountDocuments(target, scope_);
  if (options_.keep) return outcome;
  const std::vector<mirror::Control> finished = mirror::LoadFinished(target);
  for (const size_t i : remains_) {
    Link old(Set::Connect(sets_[i]));
    const auto came_from_it = [&](const mirror::Control& move) {
      return move.source_id == old.set().id && move.Moves(scope_);
    };
    if (std::ranges::any_of(finished, came_from_it))
      outcome.removed += RemoveFirm(old, target, scope_);
  }
  return outcome;
}

}  // namespace underway::fleet
