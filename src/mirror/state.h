// What a mirror keeps in its target, in the collection admin.underway_mirror.
//
// Invariant: the control record changes only by compare-and-set. The source is blocked only after
// it says kStopping, and that block is sealed before it says kAgreed. A sealed block is lifted only
// after the record has gone back. The target is opened only after kAgreed, and then never closes.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "mirror/blocks.h"
#include "mirror/records.h"

namespace underway::mirror {

// The numbers are stored.
enum class Stage {
  kRunning,    // `run` copies and follows.
  kComparing,  // `finish` has asked it to compare the sets too.
  kReady,      // It has, and waits for `finish` to say that it is still there.
  kStopping,   // It blocks the source and takes the last changes.
  kAgreed,
  kFinished,  // The target is open.
  kAborted,
  kDiscarding,
};

using Consents = std::set<std::string>;  // The values of --accept. See writers.h.
using Leaves = std::set<std::string>;    // Namespaces and databases that need no key. See firm.h.

struct Control {
  bool finishing() const { return stage >= Stage::kComparing && stage <= Stage::kStopping; }
  bool passed() const { return stage == Stage::kAgreed || stage == Stage::kFinished; }
  std::string Describe() const;
  bool Moves(const Scope& other) const;
  Scope SourceScope() const { return {scope.database, left_out, scope.where, scope.keys}; }
  // Whether a block keeps applications from the copy. MongoDB has one only if data has left it.
  bool guarded() const { return !block.empty(); }
  WriteBlock TargetBlock() const;
  // Makes that block of the target this mirror's own.
  void TakeDeparture(const WriteBlock& found);
  // Of the source's block in the latest pause.
  std::string PauseName() const { return fmt::format("{}-{}", id, pauses); }
  bool HasNamed(std::string_view pause) const { return pause.starts_with(id + "-"); }
  WriteBlock SourceBlock(int64_t state) const { return {PauseName(), state, SourceScope()}; }
  bool may_block_source() const { return released < pauses; }
  // Only a finished one is ever loaded, for a repeat, a way back or a removal.
  bool is_of_0_6_0() const { return target_id.empty(); }

  std::string id;
  int64_t revision = 0;
  std::string source_id;
  std::string source_name;
  std::string target_id;                // A dump or a backup may carry the record to another set.
  std::string block;                    // The name of the target's.
  std::optional<WriteBlock> departure;  // What that block was before, and is again after a discard.
  Consents consents;
  Leaves leaves;
  Scope scope;                       // It leaves out what the target had before.
  decltype(Scope::except) left_out;  // Those of its exceptions that are the source's own.
  bool returns = false;              // It is the way back of another mirror.
  int64_t epoch = 0;                 // Of the one process that may write to the target.
  int64_t renewed_epoch = 0;         // The last that TakeOverAgain began.
  Stage stage = Stage::kRunning;
  int64_t comparisons = 0;  // How often the stage has become kComparing,
  int64_t pauses = 0;       // and kStopping.
  int64_t released = 0;     // The last pause whose block is known to have been lifted.
  int64_t longest_pause_ms = 0;
  bool nameless_block = false;  // Release 0.6.0 may have blocked the source, with no hold.
  std::string failure;          // Of the last finish.
  uint64_t agreed_at = 0;       // The target's cluster time.
  bool reported = false;        // `finish` has said that it passed.
  bool removed = false;         // The source's copy may be gone.
};

// Of the target's latest mirror.
std::optional<Control> LoadControl(Link& target);
Control RequireControl(Link& target);
// Those of all its mirrors that have finished.
std::vector<Control> LoadFinished(Link& target);
// Differs once another mirror to the set has passed. The client needs the right to read `admin`.
bson::Document Arrivals(client::Client& set);
// Makes `control` the latest in place of `last`, which has finished. False if another came first.
bool Begin(Link& target, const std::optional<Control>& last, const Control& control);
// Stores what `edit` makes of the record of mirror `id`, unless it returns false. It may be called
// several times. Returns the record as it then is.
Control Update(Link& target, const std::string& id, const std::function<bool(Control&)>& edit);
Control Reload(Link& target, const std::string& id);
void Forget(Link& target, const std::string& id);

// Whether the copy of an unfinished mirror may be live data by now, or another set's: its block was
// lifted by hand, or a dump has carried the record here.
bool HasLapsed(Link& target, const Control& control);
inline constexpr std::string_view kLapsed =
    "the target no longer has this mirror's write block, so its copy may be live data. The mirror "
    "cannot go on, and `mirror abort --forget` ends it and deletes nothing";

// For Contents, Checkpoint and Status. One that was never saved has its defaults.
template <class Record>
Record LoadRecord(Link& target, const std::string& id);
template <class Record>
void SaveRecord(Link& target, const std::string& id, const Record& record);
// For the process that took `own`. Throws Halt if a later one has saved that record.
template <class Record>
void SaveOwnRecord(Link& target, const Control& own, const Record& record,
                   std::string_view collection = "");

// For Adopted and HeldExpiry, of which each collection may have one.
template <class Record>
std::vector<Record> LoadRecords(Link& target, const std::string& id);

// All processes of a mirror write through the same few sessions, each epoch with greater numbers.
// So once a later one has written in a session, either kind of server refuses an earlier one's.
inline constexpr size_t kSessions = 9;
// Gives the link the pass of the control's epoch.
void Authorize(Link& target, const Control& control);
// Moves the link to one of the sessions, and fences it.
void TakeSession(Link& target, const Control& control, size_t session);
// After it, no earlier write of the link's session takes effect.
void Fence(Link& target);
// Ends the transactions that a killed process has left in MongoDB. They hold their documents.
void EndTransactions(Link& target, const Control& control);
// Throws Halt unless the target's block, if it has one, still has the control's epoch.
void CheckGuard(Link& target, const Control& control);
// Throws Halt unless `now` still lets the process that took `own` write.
void CheckOwner(const Control& own, const std::optional<Control>& now);

// Whether the collection, of the database admin, is one that mirrors make.
bool IsOwnCollection(std::string_view name);
// A name for one more.
std::string OwnCollection(std::string_view purpose);

}  // namespace underway::mirror
