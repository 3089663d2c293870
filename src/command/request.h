// One command as a client sent it: its own fields, and those that any command may carry.
// Borrows the message's bytes. No I/O.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/types.h"
#include "command/arguments.h"
#include "command/table.h"
#include "wire/message.h"

namespace underway::command {

inline constexpr size_t kUuidBytes = 16;
inline constexpr uint8_t kUuidSubtype = 4;

enum class ReadPreference { kPrimary, kPrimaryPreferred, kAnyMember };

// Those that place a command in a transaction.
inline constexpr std::string_view kTransactionFields[] = {"lsid", "txnNumber", "autocommit",
                                                          "startTransaction"};

// What the fields that any command may carry say. See also trailers.h.
struct CommonFields {
  std::string_view database;
  bson::Value comment;
  std::string_view session;  // The UUID of `lsid`, or empty.
  std::optional<int64_t> txn_number;
  bool in_transaction = false;
  bool starts_transaction = false;
  int64_t max_time_ms = 0;  // 0 for none.

  ReadPreference read_preference = ReadPreference::kPrimary;
  bool linearizable = false;
  bool available = false;           // The read concern that accepts old data.
  uint64_t gossiped_time = 0;       // $clusterTime
  bson::View signature;             // Of that. See SetSignature.
  uint64_t after_cluster_time = 0;  // Of the read concern.
  bool snapshot_read = false;
  uint64_t at_cluster_time = 0;  // Of a snapshot read. 0 if this member is to choose it.
  Position at_position = 0;      // Read the snapshot pinned there. 0 for the newest.

  int64_t write_members = 0;  // A numeric `w`. Every write waits for a majority besides.
  int64_t write_timeout_ms = 0;
};

struct Request : CommonFields {
  // Fills a new request. The body need not be valid.
  void Parse(wire::Message message);
  // For a message that was not read or not understood: only its place in a transaction, if it has
  // one. It has no command, and borrows `fields`, which are of kTransactionFields.
  static Request Unread(std::string_view name, bson::View fields);
  // A command wrapped in this one, as `explain` wraps them.
  Request Inner(bson::View wrapped) const;

  // "database.collection", where the command's first field names the collection.
  std::string Namespace() const { return NamespaceOf(bson::ToString(body.front())); }
  std::string NamespaceOf(std::string_view collection) const;

  const Command* command = nullptr;
  bson::View body;
  Arguments arguments;
  std::vector<bson::View> batch;  // The documents of Command::batch, however they travelled.
  bool ends_transaction = false;  // It is commitTransaction or abortTransaction.
};

// Whether it is UTF-8, in which a zero byte may occur.
bool IsText(std::string_view text);
// The same for every name and string within.
bool HoldsOnlyText(const bson::Element& field);

// Whether drivers could read it back in a listing: UTF-8, not empty, and without a zero byte.
bool IsName(std::string_view name);

// For a value that the set keeps and lists, such as an index's definition. Drivers refuse a whole
// reply for one byte that is not UTF-8, so this throws Code::kBadValue for any, however deep.
void CheckText(const bson::Element& field);

// Throws Code::kInvalidNamespace.
void CheckDatabaseName(std::string_view name);

// Whether any command may carry this field.
bool IsCommonField(const bson::Element& field, const Command& command);

// The UUID in an `lsid`.
std::string_view ToSessionId(const bson::Element& field);
// Those of the array that is the command's value.
std::set<std::string_view> ListedSessions(const Request& request);

// The parts of "database.collection".
inline std::string_view DatabaseOf(std::string_view ns) { return ns.substr(0, ns.find('.')); }
inline std::string_view CollectionOf(std::string_view ns) { return ns.substr(ns.find('.') + 1); }

}  // namespace underway::command
