// Checks of one collection at one snapshot. They take bounded memory at any size, bypass the block
// cache, and read each target once, in pieces that any number of threads may share.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <utility>
#include <vector>

#include "store/snapshot.h"

namespace underway::store {

// One thread's. It is called for each document or entry read, and may sleep, or throw to cancel.
struct Pace {
  std::function<void()> document = [] {};
  std::function<void()> entry = [] {};
};

// Who does a check.
struct Crew {
  using Work = std::function<void(const Pace&)>;

  size_t pieces = 1;  // Of each target.
  // Calls its argument on each thread, waits for all, and throws the first failure.
  std::function<void(const Work&)> run = [](const Work& work) { work({}); };
};

struct Validation {
  bool valid() const { return errors.empty(); }

  int64_t documents = 0;
  std::vector<std::pair<std::string, int64_t>> keys_per_index;  // By name, "_id_" first.
  int64_t missing_entries = 0;
  int64_t extra_entries = 0;
  std::string hash;                 // As HashDocuments gives it, if all could be read.
  std::vector<std::string> errors;  // The first hundred. A damaged table is one.
};

// Recomputes every ready index from the documents and compares both ways. Also checks each
// document's key, the totals, multikey entries, and that unique indexes hold no duplicate.
Validation Validate(const CollectionView& collection, const Crew& crew = {});

// 32 hex digits that depend on the documents' bytes alone, not on their format or order.
std::string HashDocuments(const CollectionView& collection, const Crew& crew = {});

}  // namespace underway::store
