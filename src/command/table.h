// The commands. Each topic's file lists its own, with what they need before their handler runs.
#pragma once

#include <string_view>
#include <vector>

namespace underway::command {

class Call;

// Which member may run a command, and what it waits for first.
enum class Kind {
  kLocal,    // Any member in any state, at once.
  kRead,     // A leader read or a follower read, as the read preference says.
  kInspect,  // Describes this member's own copy: a read that a follower never turns away.
  kChange,   // The leader, after a quorum round.
  kWrite,    // The leader. It changes documents, may be retried, and outlives its connection.
};

// What a client must hold while authentication is on. Roles count in the command's database.
enum class Need { kNothing, kLogin, kMonitor, kRead, kEdit, kWrite, kArchive, kAdmin };

inline constexpr unsigned kOnAdmin = 1;           // It runs only in the `admin` database.
inline constexpr unsigned kOwnFields = 2;         // Its handler decides which fields it takes.
inline constexpr unsigned kHandshake = 4;         // It is `hello`, by any of its names.
inline constexpr unsigned kSecret = 8;            // Its fields are never shown.
inline constexpr unsigned kWhileRecovering = 16;  // A leader read, or without a leader a local one.
inline constexpr unsigned kByQuery = 32;   // It may come as an OP_QUERY, while a driver connects.
inline constexpr unsigned kAudited = 64;   // It is logged, as every Kind::kChange is.
inline constexpr unsigned kRoutine = 128;  // It is not, though it is of that kind.
inline constexpr unsigned kOnOperations = 256;  // It shows or ends what other clients do.
inline constexpr unsigned kChangesSet = 512;    // It takes effect, though it is of Kind::kLocal.

struct Command {
  std::string_view name;
  // Adds its fields to call.reply(), throws an Error, or waits. See Call.
  void (*handler)(Call& call);
  Kind kind;
  Need need;
  // Besides the name and those that every command takes. See Request.
  std::vector<std::string_view> fields;

  std::string_view batch;  // The one field that may travel as a document sequence.
  unsigned traits = 0;
};

// Null if there is none.
const Command* FindCommand(std::string_view name);
const std::vector<Command>& AllCommands();

std::vector<Command> AggregateCommands();
std::vector<Command> BackupCommands();
std::vector<Command> CheckCommands();
std::vector<Command> CollectionCommands();
std::vector<Command> CollModCommands();
std::vector<Command> CursorCommands();
std::vector<Command> EstimateCommands();
std::vector<Command> ExplainCommands();
std::vector<Command> HandshakeCommands();
std::vector<Command> IndexCommands();
std::vector<Command> JobCommands();
std::vector<Command> LoginCommands();
std::vector<Command> MirroringCommands();
std::vector<Command> OperationCommands();
std::vector<Command> ProfileCommands();
std::vector<Command> ReadCommands();
std::vector<Command> SetCommands();
std::vector<Command> StatisticsCommands();
std::vector<Command> TransactionCommands();
std::vector<Command> UserCommands();
std::vector<Command> WriteCommands();

}  // namespace underway::command
