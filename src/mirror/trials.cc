#include "mirror/trials.h"

#include <absl/functional/function_ref.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <span>
#include <utility>

#include "catalog/change.h"

namespace underway::mirror {
namespace {

constexpr std::string_view kAlternatives =
    "\"Come from MongoDB\" in docs/operations.md says what to use instead.";

// Empty if there is none.
std::string RefusalOf(absl::FunctionRef<void()> attempt) try {
  attempt();
  return "";
} catch (const Error& error) {
  if (client::MayRetry(error) || error.code() == Code::kUnauthorized ||
      error.code() == Code::kInterrupted) {
    throw;
  }
  return error.what();
}

class Trials {
 public:
  // No write block covers admin, but MongoDB allows less there than elsewhere.
  explicit Trials(Link& target)
      : target_(target),
        ns_{target.set().is_underway ? "admin" : OwnCollection("trials"),
            OwnCollection(Hex(RandomBytes(8)))} {}

  // A server names only the first option that it refuses, so each is then tried alone.
  std::set<std::string> RefusalsOf(const Listed& original) {
    const std::string whole = OfOptions(original.options, original.is_view);
    if (whole.empty()) return {};
    std::set<std::string> refusals = {whole};
    for (const bson::Element& option : original.is_view ? bson::View() : original.options.view()) {
      refusals.insert(OfOptions(bson::Builder().Add(option).Finish(), false));
    }
    refusals.erase("");
    return refusals;
  }

  std::string OfIndexes(std::span<const bson::Document> indexes) {
    bson::Builder all;
    all.OpenArray("indexes");
    for (const bson::Document& index : indexes) all.Push(index);
    const bson::Document fields = all.Close().Finish();
    return Try(fields, [&] {
      target_.Change(ns_.database, Command("createIndexes", ns_.collection).AddAll(fields));
    });
  }

  // With no collection, it changes nothing.
  std::string OfWrites() {
    const bson::Document statement = Command("q", bson::View()).Add("limit", 1).Finish();
    return RefusalOf([&] { target_.WriteEach("delete", ns_, {"deletes", statement.bytes()}); });
  }

 private:
  std::string OfOptions(bson::View options, bool is_view) {
    return Try(options, [&] {
      Create(target_, ns_, options);
      if (is_view) target_.HasMatch(ns_, {});
    });
  }

  // Many collections have the same definitions.
  std::string Try(bson::View definition, absl::FunctionRef<void()> attempt) {
    const auto [refusal, is_new] = refusals_.try_emplace(std::string(definition.bytes()));
    if (is_new) {
      refusal->second = RefusalOf(attempt);
      target_.Drop(ns_);
    }
    return refusal->second;
  }

  Link& target_;
  const Namespace ns_;
  std::map<std::string, std::string> refusals_;
};

// MongoDB has no two databases whose names differ only in case.
void CheckCases(Link& mongodb, const Listing& originals, std::vector<Obstacle>& obstacles) {
  std::map<std::string, std::set<std::string>> spellings;
  const auto add = [&](std::string_view name) {
    spellings[absl::AsciiStrToLower(std::string(name))].emplace(name);
  };
  for (const auto& [ns, original] : originals) add(Namespace::Parse(ns).database);
  for (const std::string& name : ListDatabases(mongodb)) add(name);
  for (const auto& [lower, names] : spellings) {
    if (names.size() == 1) continue;
    obstacles.push_back(
        {fmt::format("the target cannot have the databases {}, which differ only in case",
                     fmt::join(names, " and ")),
         "Rename the collections of one into another database."});
  }
}

void CheckCount(Link& underway, const Listing& originals, std::vector<Obstacle>& obstacles) {
  Listing all = List(underway, {});
  for (const auto& [ns, original] : originals) all[ns] = original;
  const auto count = std::ranges::count_if(all, [](auto& entry) { return !entry.second.is_view; });
  if (std::cmp_less_equal(count, catalog::kMaxCollections)) return;
  obstacles.push_back({fmt::format("the target would have {} collections, and takes {}", count,
                                   catalog::kMaxCollections),
                       "Move some databases to another set, with --db."});
}

}  // namespace

void TryDefinitions(Link& source, Link& target, const Listing& originals,
                    std::vector<Obstacle>& obstacles) {
  Trials trials(target);
  if (target.set().is_underway) {
    CheckCount(target, originals, obstacles);
  } else {
    CheckCases(target, originals, obstacles);
    if (const std::string refusal = trials.OfWrites(); !refusal.empty())
      obstacles.push_back({"the target refuses the mirror's writes: " + refusal,
                           "Upgrade MongoDB to 7.0.13 or later."});
  }
  const auto add = [&](std::string problem, std::string_view remedy) {
    obstacles.push_back({std::move(problem), fmt::format("{} {}", remedy, kAlternatives)});
  };
  for (const auto& entry : originals) {
    const std::string& ns = entry.first;
    const Listed& original = entry.second;
    std::set<std::string> refusals = trials.RefusalsOf(original);
    if (refusals.empty()) refusals.insert(RefusalOf([&] { CheckKind(ns, original); }));
    refusals.insert(RefusalOf([&] { catalog::CheckNamespace(ns); }));
    if (!target.set().is_underway &&
        Namespace::Parse(ns).collection.find(".system.") != std::string::npos)
      refusals.emplace("MongoDB takes no name with .system. in it");
    refusals.erase("");
    if (!refusals.empty()) {
      add(fmt::format("{}: {}", ns, fmt::join(refusals, "; ")),
          original.is_view ? "Change or drop the view."
                           : "Move its documents to a plain collection, or drop it.");
    }
    if (original.uuid.empty()) continue;
    Indexes indexes;
    // It may have gone.
    RefusalOf([&] { indexes = ListIndexes(source, Namespace::Parse(ns), Finished::kInTheSet); });
    indexes = PlanIndexes(indexes, {}, {.enforce = true}).create;
    const std::string together = indexes.empty() ? "" : trials.OfIndexes(indexes);
    if (together.empty()) continue;
    const size_t before = obstacles.size();
    for (const bson::Document& index : indexes) {
      if (const std::string refusal = trials.OfIndexes({&index, 1}); !refusal.empty()) {
        add(fmt::format("the index {} of {}: {}", index["name"].AsString(), ns, refusal),
            "Drop the index.");
      }
    }
    if (obstacles.size() == before)
      add(fmt::format("the indexes of {}: {}", ns, together), "Drop one of them.");
  }
}

void CheckNames(const Listing& originals, const Listing& copies, std::vector<Obstacle>& obstacles) {
  for (const auto& [ns, copy] : copies) {
    const auto original = originals.find(ns);
    if (original == originals.end() || MayAdopt(original->second, copy)) continue;
    obstacles.push_back(
        {fmt::format("the target has another {} of its own", ns), "Drop or rename it there."});
  }
}

}  // namespace underway::mirror
