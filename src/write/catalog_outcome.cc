#include "write/catalog_outcome.h"

#include <algorithm>
#include <map>

#include "bson/builder.h"
#include "collation/spec.h"
#include "index/spec.h"

namespace underway::write {
namespace {

using catalog::Collection;
using catalog::Index;
using effect::Notice;
using Kind = Notice::Kind;

// Clients see an index from its commit until it is dropped or replaced.
const Index* Committed(const Collection& collection, catalog::IndexId id) {
  const auto index = std::ranges::find(collection.indexes, id, &Index::id);
  const bool seen =
      index != collection.indexes.end() && index->state == catalog::IndexState::kCommitted;
  return seen ? &*index : nullptr;
}

// Those that collMod can change.
bson::Document IndexOptions(const Index& index) {
  bson::Builder out;
  out.Add("hidden", index.spec.hidden).Add("unique", index.spec.unique);
  if (!index.spec.unique) out.Add("prepareUnique", index.preparation != 0);
  if (const auto seconds = index.spec.expire_after_seconds) out.Add("expireAfterSeconds", *seconds);
  return out.Finish();
}

bson::Document ImagesOption(bool enabled) {
  bson::Builder out;
  return out.Open("changeStreamPreAndPostImages").Add("enabled", enabled).Close().Finish();
}

// The fields of `options` that `others` lacks or has otherwise.
bson::Document Differing(bson::View options, bson::View others) {
  bson::Builder out;
  for (const bson::Element& option : options) {
    if (!option.value.Identical(others[option.name])) out.Add(option);
  }
  return out.Finish();
}

void AddIndexesOnlyIn(const Collection& collection, const Collection& other, Kind kind,
                      std::vector<Notice>& notices) {
  bson::Builder listed;
  for (const Index& index : collection.indexes) {
    if (!Committed(collection, index.id) || Committed(other, index.id)) continue;
    listed.Push(index::Describe(index.spec).view());
  }
  const bson::Document indexes = listed.Finish();
  if (indexes.empty()) return;
  notices.push_back({kind, collection.id, collection.ns,
                     bson::Builder().Add("indexes", indexes.view().AsArray()).Finish()});
}

void AddModifications(const Collection& old, const Collection& now, std::vector<Notice>& notices) {
  const bson::Document options = CollectionOptions(old);
  const auto add = [&](bson::Document description, std::optional<bson::Document> index_before) {
    bson::Builder before;
    before.Add("collectionOptions", options);
    if (index_before) before.Add("indexOptions", *index_before);
    notices.push_back({Kind::kModify, now.id, now.ns, std::move(description), before.Finish()});
  };
  bson::Builder changed;
  changed.AddAll(Differing(CollectionOptions(now), options));
  if (old.keeps_images && !now.keeps_images) changed.AddAll(ImagesOption(false));
  if (!old.validation["validator"].missing() && now.validation["validator"].missing()) {
    changed.Add("validator", bson::View());
  }
  if (bson::Document fields = changed.Finish(); !fields.empty()) add(std::move(fields), {});
  for (const Index& index : now.indexes) {
    const Index* was = Committed(old, index.id);
    if (was == nullptr) continue;
    const bson::Document from = IndexOptions(*was);
    const bson::Document to = IndexOptions(index);
    if (from == to) continue;
    bson::Builder description;
    description.Open("index").Add("name", index.spec.name).AddAll(Differing(to, from)).Close();
    add(description.Finish(), Differing(from, to));
  }
}

Notice Creation(const Collection& collection) {
  return {Kind::kCreate, collection.id, collection.ns,
          bson::Builder()
              .AddAll(CollectionOptions(collection))
              .Add("idIndex", index::DescribeIdIndex(collection))
              .Finish()};
}

}  // namespace

std::vector<Notice> OutcomeOf(const catalog::Change& change, const catalog::Catalog& before,
                              const catalog::Catalog& after) {
  std::map<catalog::CollectionId, std::pair<const Collection*, const Collection*>> changed;
  catalog::Catalog::Collections::Diff(
      before.collections, after.collections,
      [&](const std::string& /*ns*/, const auto* old, const auto* now) {
        if (old != nullptr) changed[(*old)->id].first = old->get();
        if (now != nullptr) changed[(*now)->id].second = now->get();
      });
  std::vector<Notice> notices;
  for (const auto& [id, versions] : changed) {
    const auto [old, now] = versions;
    if (old == nullptr) {
      notices.push_back(Creation(*now));
    } else if (now == nullptr) {
      // The target of a rename goes as part of that.
      const Collection* heir = after.Find(old->ns);
      if (heir == nullptr || changed.at(heir->id).first == nullptr)
        notices.push_back({Kind::kDrop, id, old->ns});
    } else if (old->ns != now->ns) {
      const Collection* target = before.Find(now->ns);
      notices.push_back({Kind::kRename, id, old->ns, {}, {}, now->ns, target ? target->id : 0});
    } else {
      AddIndexesOnlyIn(*old, *now, Kind::kDropIndexes, notices);
      AddIndexesOnlyIn(*now, *old, Kind::kCreateIndexes, notices);
      AddModifications(*old, *now, notices);
    }
  }
  if (const auto* database = std::get_if<catalog::DropDatabase>(&change)) {
    notices.push_back({Kind::kDropDatabase, 0, database->name});
  }
  return notices;
}

bson::Document CollectionOptions(const Collection& collection) {
  bson::Builder options;
  if (collection.keeps_images) options.AddAll(ImagesOption(true));
  if (collection.collator != nullptr)
    options.Add("collation", collation::SpecOf(collection.collator));
  return options.AddAll(collection.validation).Finish();
}

}  // namespace underway::write
