// Finds the documents that have a key of a unique index, in this member's copy or in another's.
//
// A unique index is on a majority, but the lead may go to none of them, as for their priorities.
// So a leader that is still building one asks a member that has it, and any voter with the index
// counts as its holder.
//
// Invariant: another member answers as of the asker's snapshot or a later position of that term. A
// document that has a key at the end of the log either claimed it after that snapshot, or had it
// all along, and so is in the answer. Thread-safe.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <mutex>
#include <span>

#include "replica/replica.h"
#include "store/store.h"
#include "write/rules/rules.h"

namespace underway::write {

// The _id key of the first document with the key that `accepts` takes.
std::optional<std::string> FirstHolder(const store::CollectionView& collection,
                                       const store::IndexView& index, std::string_view key,
                                       absl::FunctionRef<bool(std::string_view id_key)> accepts);

struct KeyHolders {
  std::vector<std::string> id_keys;
  bool has_more = false;  // As among the duplicates that prepareUnique leaves.
};

class IndexLenders {
 public:
  // Also has this member answer other leaders.
  IndexLenders(store::Store& store, replica::Replica& replica);

  // For those of the claims whose index `collection` lacks. Nothing if no member can answer now.
  // If it must ask, it throws TooLongForInline or blocks.
  using Answers = std::map<const Claim*, KeyHolders>;
  std::optional<Answers> Ask(const store::CollectionView& collection,
                             std::span<const Claim* const> claims);

 private:
  bool AskAbout(const store::CollectionView& collection, const catalog::Index& index,
                std::span<const Claim* const> claims, Answers& answers);

  replica::Replica& replica_;
  std::mutex mutex_;
  std::map<catalog::IndexId, Deadline> unanswered_until_;
};

}  // namespace underway::write
