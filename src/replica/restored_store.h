// Guards a member whose log begins on a store that came without one, as from a backup. Such logs
// match if they begin at one position, whatever their stores hold. This belongs to the consensus
// thread, except for OnCopied, which like Judge needs the node's lock.
//
// Invariants: a member takes a set's entries only on top of the state that the set was founded on.
// And one that was restored keeps its data from a set that may lack it.
#pragma once

#include <string>
#include <string_view>

#include "raft/node.h"
#include "replica/directory.h"

namespace underway::replica {

// The text that names a set between two forces, in which it loses no write. `set_id` is in hex.
std::string Origin(std::string_view set_id, Term term);

// Drivers trust a set at the same addresses only if it was founded in a later second, or else has a
// later term. The old founder's clock may have been fast, so this raises both for a set that is
// founded on the backup that `root` was restored from, if any.
void OutrankEarlierSets(const std::filesystem::path& root, raft::Options& options);

class RestoredStore {
 public:
  enum class Verdict : uint8_t {
    kAdmit,
    kDrop,
    kCopy,         // The sender's store must take the place of this one.
    kSaveAndCopy,  // Likewise, but this one may hold what that one lacks.
  };

  RestoredStore(const Directory& directory, const raft::Recovered& recovered);

  // Whether `node` may see the message.
  Verdict Judge(const raft::Node& node, const MemberId& from, const raft::Message& message);
  void OnCopied();
  // For an operator: whose set the member refuses to join. Empty if none.
  std::string Note(const raft::Status& status) const;

 private:
  Verdict JudgeFounding(const raft::LogIndex& log, const raft::Sender& sender,
                        const raft::Append& append) const;
  Verdict JudgeOrder(const raft::LogIndex& log, const MemberId& from, const raft::Sender& sender);

  bool restored_;
  const Position position_;  // Of the store at start.
  std::string origin_;       // Of the backup. Empty if unknown.
  // The nonces of the leaders for which it last began, and last installed, a copy.
  uint64_t copying_for_ = 0;
  uint64_t copied_for_ = 0;
  MemberId refused_;
  uint64_t refused_nonce_ = 0;
  Deadline note_until_;
};

}  // namespace underway::replica
