#include "catalog/catalog.h"

#include <algorithm>

#include "base/coding.h"

namespace underway::catalog {
namespace {

// Members compare the sum of these over all collections.
uint64_t DigestOf(const Collection& collection) {
  std::string states;
  for (const Index& index : collection.indexes) {
    if (index.state == IndexState::kBuilding) continue;
    PutFixed(states, index.id);
    PutFixed<uint8_t>(states, index.state == IndexState::kCommitted);
    PutFixed<uint8_t>(states, index.RefusesDuplicates());
  }
  return states.empty() ? 0 : Checksum(states);
}

}  // namespace

const Index* Collection::FindIndex(std::string_view name) const {
  const auto found = std::ranges::find(
      indexes, name, [](const Index& i) -> std::string_view { return i.spec.name; });
  return found == indexes.end() ? nullptr : &*found;
}

const Index* Collection::FindSuccessor(std::string_view name) const {
  const Index* first = FindIndex(name);
  const auto found = std::ranges::find_if(
      indexes, [&](const Index& index) { return index.spec.name == name && &index != first; });
  return found == indexes.end() ? nullptr : &*found;
}

const Index* Collection::FindIndex(IndexId index) const {
  for (const std::vector<Index>* list : {&indexes, &retired}) {
    const auto found = std::ranges::find(*list, index, &Index::id);
    if (found != list->end()) return &*found;
  }
  return nullptr;
}

uint32_t Marks::Of(IndexId index) const {
  const auto found = indexes.find(index);
  return found == indexes.end() ? 0 : found->second;
}

void Catalog::Put(const std::shared_ptr<const Collection>& collection) {
  if (const Collection* old = Find(collection->ns)) indexes_digest -= DigestOf(*old);
  indexes_digest += DigestOf(*collection);
  collections.Put(collection->ns, collection);
  retiring.Erase(collection->ns);
  if (!collection->retired.empty()) retiring.Put(collection->ns, collection);
  collated.Erase(collection->ns);
  if (collection->collator != nullptr) collated.Put(collection->ns, collection);
  tenanted.Erase(collection->ns);
  if (!collection->tenant_field.empty()) tenanted.Put(collection->ns, collection);
  expiring.Erase(collection->ns);
  const auto expires = [](const Index& index) {
    return index.spec.expire_after_seconds.has_value();
  };
  if (std::ranges::any_of(collection->indexes, expires)) expiring.Put(collection->ns, collection);
}

void Catalog::Erase(const std::string& ns) {
  if (const Collection* old = Find(ns)) indexes_digest -= DigestOf(*old);
  retiring.Erase(ns);
  expiring.Erase(ns);
  collated.Erase(ns);
  tenanted.Erase(ns);
  collections.Erase(ns);
}

const Collection* Catalog::Find(std::string_view ns) const {
  const auto* found = collections.Find(ns);
  return found == nullptr ? nullptr : found->get();
}

std::vector<std::string> Catalog::ViewNames(std::string_view ns_prefix) const {
  std::vector<std::string> names;
  for (auto view = views.lower_bound(ns_prefix);
       view != views.end() && view->first.starts_with(ns_prefix); ++view) {
    names.push_back(view->first);
  }
  return names;
}

void Catalog::RefuseView(std::string_view ns) const {
  if (views.Find(ns) == nullptr) return;
  Fail(Code::kCommandNotSupportedOnView, "Namespace {} is a view, not a collection", ns);
}

const Job* Catalog::FindJob(JobId id) const { return jobs.Find(id); }

uint64_t Catalog::Verifications(const MemberId& member) const {
  const auto found = verifications.find(member);
  return found == verifications.end() ? 0 : found->second;
}

}  // namespace underway::catalog
