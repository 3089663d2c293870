#include "catalog/catalog.h"

#include <algorithm>

namespace underway::catalog {

const Index* Collection::FindIndex(std::string_view name) const {
  const auto found = std::ranges::find(
      indexes, name, [](const Index& i) -> std::string_view { return i.spec.name; });
  return found == indexes.end() ? nullptr : &*found;
}

const Index* Collection::FindIndex(IndexId index) const {
  const auto found = std::ranges::find(indexes, index, &Index::id);
  return found == indexes.end() ? nullptr : &*found;
}

const Collection* Catalog::Find(std::string_view ns) const {
  const auto found = collections.find(ns);
  return found == collections.end() ? nullptr : found->second.get();
}

const Job* Catalog::FindJob(JobId id) const {
  const auto found = jobs.find(id);
  return found == jobs.end() ? nullptr : &found->second;
}

uint64_t Catalog::Verifications(const MemberId& member) const {
  const auto found = verifications.find(member);
  return found == verifications.end() ? 0 : found->second;
}

}  // namespace underway::catalog
