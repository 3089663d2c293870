// Writes for a pipeline that ends in $out or $merge. Each call waits for its outcome, so it needs a
// thread of its own. It throws once the request is killed or out of time.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "command/call.h"
#include "write/writer.h"

namespace underway::command {

// See catalog::Collection::output_owner. A restored set counts its terms anew, so the term alone
// would not do.
uint64_t OutputOwner(Term term);

class OutputWriter {
 public:
  // The last two store a document in place of the one with its `_id`, and differ in their events.
  enum class Mode { kInsert, kReplace, kUpdate };

  // Once the call has asked for all its rights. Borrows only its member and its operation.
  explicit OutputWriter(Call& call);

  member::Member& member() const { return member_; }
  Operation& op() const { return op_; }
  Term term() const { return term_; }

  const std::shared_ptr<const write::Caller>& caller() const { return caller_; }
  bool bypasses_validator() const { return bypasses_validator_; }
  // A write that goes on after this has given up on it keeps the turn.
  void set_turn(std::weak_ptr<const void> turn) { turn_ = std::move(turn); }

  // The current snapshot then has all that any leader has acknowledged.
  void ConfirmLead();
  catalog::Applied Change(const catalog::Change& change,
                          const write::Precondition& precondition = nullptr);
  // Makes the collection that a $out fills, in the database of `like.ns`, and returns its name.
  std::string CreateUnfinished(const catalog::CreateCollection& like);
  void AwaitIndexes(const std::string& ns, const catalog::Applied& build);
  void Write(Mode mode, const std::string& ns, std::vector<bson::Document> documents);

  // Until Commit, writes are part of a transaction that takes no locks. Beginning one aborts the
  // last.
  void Begin();
  std::shared_ptr<const store::Snapshot> Read() const;
  void Commit();
  void Abort();
  bool has_committed() const { return has_committed_; }
  // Of the last Change or Commit that succeeded.
  Position position() const { return position_; }

 private:
  template <class T, class Start>
  T Await(const Start& start, std::shared_ptr<const void> borrowed = nullptr,
          const std::function<void()>& meanwhile = nullptr);

  member::Member& member_;
  Operation& op_;
  const Term term_;
  const ClientId client_;
  const std::shared_ptr<const write::Caller> caller_;
  const bool bypasses_validator_;
  // The writes' own, since one may go on after this has given up on it.
  const std::shared_ptr<Operation> writing_;
  std::weak_ptr<const void> turn_;
  write::Retry transaction_;
  bool has_committed_ = false;
  Position position_ = 0;
};

}  // namespace underway::command
