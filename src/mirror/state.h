// What a mirror keeps in its target, in the collection admin.underway_mirror.
//
// Invariant: the control record changes only by compare-and-set, and alone decides which set may
// take writes. The source is blocked only after the record says kStopping, and released only after
// it has gone back. The target is opened only after it says kAgreed, from which it never goes back.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "mirror/link.h"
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

struct Control {
  bool finishing() const { return stage >= Stage::kComparing && stage <= Stage::kStopping; }
  bool passed() const { return stage == Stage::kAgreed || stage == Stage::kFinished; }
  std::string Describe() const;
  bool Moves(const Scope& other) const;
  Scope SourceScope() const { return {scope.database, left_out, scope.where}; }
  catalog::WriteBlock TargetBlock() const { return {id, epoch, scope, /*incoming=*/true}; }
  catalog::WriteBlock SourceBlock() const;
  // Whether it is the source's block of this or an earlier pause.
  bool HasSet(const catalog::WriteBlock& block) const;

  std::string id;
  int64_t revision = 0;
  std::string source_id;
  std::string source_name;
  Scope scope;                       // It leaves out what the target had before.
  decltype(Scope::except) left_out;  // Those of its exceptions that are the source's own.
  bool returns = false;              // It is the way back of another mirror.
  int64_t epoch = 0;                 // Of the one process that may write to the target.
  Stage stage = Stage::kRunning;
  int64_t comparisons = 0;  // How often the stage has become kComparing,
  int64_t pauses = 0;       // and kStopping.
  int64_t longest_pause_ms = 0;
  bool blocks_source = false;  // This mirror may have blocked it.
  std::string failure;         // Of the last finish.
  uint64_t agreed_at = 0;      // The target's cluster time.
  bool reported = false;       // `finish` has said that it passed.
  bool removed = false;        // The source's copy may be gone.
};

// Of the target's latest mirror.
std::optional<Control> LoadControl(Link& target);
Control RequireControl(Link& target);
// Those of all its mirrors that have finished.
std::vector<Control> LoadFinished(Link& target);
// Makes `control` the latest in place of `last`, which has finished. False if another came first.
bool Begin(Link& target, const std::optional<Control>& last, const Control& control);
// Stores what `edit` makes of the record of mirror `id`, unless it returns false. It may be called
// several times. Returns the record as it then is.
Control Update(Link& target, const std::string& id, const std::function<bool(Control&)>& edit);
void Forget(Link& target, const std::string& id);

// MongoDB has one block, which a failed finish lifts. So its mirrors take turns to pause, by a
// record in the source. False if another mirror has the turn. With Underway, neither does anything.
bool TakePauseTurn(Link& source, const std::string& id);
void EndPauseTurn(Link& source, const std::string& id);

// For Contents, Checkpoint and Status. One that was never saved has its defaults.
template <class Record>
Record LoadRecord(Link& target, const std::string& id);
template <class Record>
void SaveRecord(Link& target, const std::string& id, const Record& record);

// All processes of a mirror write through the same few sessions, each epoch with greater numbers.
// So once a later one has written in a session, either kind of server refuses an earlier one's.
inline constexpr size_t kSessions = 9;
// Gives the link the pass of the control's epoch.
void Authorize(Link& target, const Control& control);
// Moves the link to one of the sessions, and fences it.
void TakeSession(Link& target, const Control& control, size_t session);
// After it, no earlier write of the link's session takes effect.
void Fence(Link& target);
// Throws Halt unless `now` still lets the process that took `own` write.
void CheckOwner(const Control& own, const std::optional<Control>& now);

// Whether the collection, of the database admin, is one that mirrors make.
bool IsOwnCollection(std::string_view name);
// A name for one more.
std::string OwnCollection(std::string_view purpose);

}  // namespace underway::mirror
