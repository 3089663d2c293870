#include "command/request.h"

#include <bson/bson.h>

#include <algorithm>
#include <limits>

#include "auth/user.h"
#include "base/error.h"
#include "base/short_bytes.h"
#include "bson/compare.h"
#include "bson/validate.h"
#include "command/drivers/trailers.h"
#include "command/outputs/outputs.h"

namespace underway::command {
namespace {

using bson::Element;
using bson::Type;
using bson::View;

constexpr size_t kMaxDatabaseNameBytes = 63;
constexpr Code kMissingDatabase{40571};
constexpr Code kNotRetryable{50768};
constexpr Code kApiVersionError{322};
constexpr Code kApiStrictError{323};

constexpr std::string_view kStableApi[] = {"aggregate",
                                           "collMod",
                                           "count",
                                           "create",
                                           "createIndexes",
                                           "delete",
                                           "drop",
                                           "dropDatabase",
                                           "dropIndexes",
                                           "endSessions",
                                           "explain",
                                           "find",
                                           "findAndModify",
                                           "getMore",
                                           "hello",
                                           "insert",
                                           "killCursors",
                                           "listCollections",
                                           "listDatabases",
                                           "listIndexes",
                                           "ping",
                                           "refreshSessions",
                                           "saslContinue",
                                           "saslStart",
                                           "update",
                                           "abortTransaction",
                                           "commitTransaction"};

// A cursor keeps the snapshot that it began with.
constexpr std::string_view kSnapshotReads[] = {"aggregate", "count",   "distinct",
                                               "find",      "getMore", "killCursors"};

uint64_t ToTimestamp(const Element& field) {
  if (!field.value.is(Type::kTimestamp)) {
    Fail(Code::kTypeMismatch, "field '{}' must be a timestamp", field.name);
  }
  return field.value.AsTimestamp();
}

int64_t ToMillis(const Element& field) {
  const int64_t millis = ToInteger(field);
  if (millis < 0 || millis > std::numeric_limits<int32_t>::max()) {
    Fail(Code::kBadValue, "field '{}' is out of range", field.name);
  }
  return millis;
}

// Tags, staleness and hedging have done their work in the driver, which chose this member.
ReadPreference ParseReadPreference(View preference) {
  const std::string_view mode = ToString(Field(preference, "mode"));
  if (mode == "primary") return ReadPreference::kPrimary;
  if (mode == "primaryPreferred") return ReadPreference::kPrimaryPreferred;
  if (mode != "nearest" && mode != "secondary" && mode != "secondaryPreferred") {
    Fail(Code::kFailedToParse, "unknown read preference '{}'", mode);
  }
  return ReadPreference::kAnyMember;
}

// Every snapshot is majority-committed, which satisfies the weaker levels too.
void ParseReadConcern(View document, Request& request) {
  const Arguments concern("readConcern", document, {"level", "afterClusterTime", "atClusterTime"});
  const std::string_view level = concern.Optional("level", bson::ToString).value_or("local");
  request.snapshot_read = level == "snapshot";
  request.linearizable = level == "linearizable";
  request.available = level == "available";
  if (level != "majority" && level != "local" && !request.available && !request.linearizable &&
      !request.snapshot_read) {
    Fail(Code::kFailedToParse, "unknown read concern level '{}'", level);
  }
  request.at_cluster_time = concern.Optional("atClusterTime", ToTimestamp).value_or(0);
  if (concern.Has("atClusterTime") && (!request.snapshot_read || request.at_cluster_time == 0)) {
    Fail(Code::kInvalidOptions,
         "atClusterTime needs the level 'snapshot', and a time other than 0");
  }
  request.after_cluster_time = concern.Optional("afterClusterTime", ToTimestamp).value_or(0);
}

// Every write is synced on a majority, which satisfies `j`, `fsync` and any smaller `w`.
void ParseWriteConcern(View document, Request& request) {
  const Arguments concern("writeConcern", document, {"w", "j", "wtimeout", "fsync"});
  if (const bson::Value w = concern["w"].value; !w.is(Type::kString)) {
    request.write_members = concern.Count("w").value_or(0);
  } else if (w.AsString() != "majority") {
    Fail(Code::kUnknownReplWriteConcern, "no write concern is named '{}'", w.AsString());
  }
  request.write_timeout_ms = concern.Optional("wtimeout", ToMillis).value_or(0);
}

void CheckApiField(const Element& field, const Command& command) {
  if (field.name == "apiVersion" && ToString(field) != "1") {
    Fail(kApiVersionError, "the only API version is \"1\"");
  }
  if (field.name == "apiStrict" && ToBool(field) &&
      std::ranges::find(kStableApi, command.name) == std::end(kStableApi)) {
    Fail(kApiStrictError, "apiStrict is set, and the command {} is not in API Version 1",
         command.name);
  }
}

// Returns whether any command may carry this field.
bool ParseCommonField(const Element& field, Request& request) {
  const std::string_view name = field.name;
  const Kind kind = request.command->kind;
  if (name == "$db") {
    request.database = ToString(field);
  } else if (name == "lsid") {
    request.session = ToSessionId(field);
  } else if (name == "$clusterTime") {
    request.gossiped_time = ToTimestamp(Field(ToDocument(field), "clusterTime"));
    request.signature =
        bson::Optional(ToDocument(field), "signature", bson::ToDocument).value_or(bson::View());
  } else if (name == "$readPreference") {
    request.read_preference = ParseReadPreference(ToDocument(field));
  } else if (name == "readConcern") {
    ParseReadConcern(ToDocument(field), request);
  } else if (name == "writeConcern") {
    ParseWriteConcern(ToDocument(field), request);
  } else if (name == "txnNumber") {
    request.txn_number = ToInteger(field);
  } else if (name == "maxTimeMS") {
    request.max_time_ms = field.value.IsNullish() ? 0 : ToMillis(field);
  } else if (name == "atPosition" && (kind == Kind::kRead || kind == Kind::kInspect)) {
    if (ToInteger(field) < 1) Fail(Code::kBadValue, "atPosition must be positive");
    request.at_position = Position(static_cast<uint64_t>(ToInteger(field)));
  } else if (name == "autocommit") {
    if (ToBool(field)) Fail(Code::kInvalidOptions, "autocommit can only be false");
    request.in_transaction = true;
  } else if (name == "startTransaction") {
    if (!ToBool(field)) Fail(Code::kInvalidOptions, "startTransaction can only be true");
    request.starts_transaction = true;
  } else if (name == "apiVersion" || name == "apiStrict" || name == "apiDeprecationErrors") {
    CheckApiField(field, *request.command);
  } else if (name == "comment") {
    request.comment = field.value;
  } else {
    return false;
  }
  return true;
}

bool EndsTransaction(std::string_view name) {
  return name == "commitTransaction" || name == "abortTransaction";
}

// Validates the body as it goes.
void ParseFields(View body, Request& request) {
  std::string_view rest = bson::UncheckedFieldsOf(body.bytes());
  const std::string_view name = rest.empty() ? "" : bson::TakeValidField(rest).name;
  request.command = FindCommand(name);
  request.body = body;
  request.ends_transaction = EndsTransaction(name);
  if (request.command == nullptr) Fail(Code::kCommandNotFound, "no such command: '{}'", name);
  const Command& command = *request.command;
  std::string_view trailer;  // From the first common field on.
  bool mixed = false;
  while (!rest.empty()) {
    if (trailer.empty() && RecallTrailer(rest, request)) return;
    const std::string_view from_here = rest;
    const Element field = bson::TakeValidField(rest);
    if (ParseCommonField(field, request)) {
      if (trailer.empty()) trailer = from_here;
      continue;
    }
    mixed = !trailer.empty();
    if ((command.traits & kOwnFields) == 0)
      request.arguments.Add(command.name, field, command.fields);
  }
  if (!trailer.empty() && !mixed) RememberTrailer(trailer, request);
}

void ParseBody(View body, Request& request) try {
  ParseFields(body, request);
} catch (const Error&) {
  bson::Validate(body.bytes());  // That error comes first.
  throw;
}

void CheckTransactionFields(const Request& request) {
  const std::string_view name = request.command->name;
  if (!request.in_transaction) {
    if (request.starts_transaction)
      Fail(Code::kInvalidOptions, "startTransaction needs autocommit: false");
    if (request.snapshot_read && std::ranges::count(kSnapshotReads, name) == 0) {
      Fail(Code::kInvalidOptions, "{} takes the read concern 'snapshot' only in a transaction",
           name);
    }
  } else if (!request.txn_number) {
    Fail(Code::kInvalidOptions, "a transaction needs a txnNumber");
  } else if (request.linearizable || request.at_cluster_time != 0 || request.at_position != 0) {
    Fail(Code::kInvalidOptions, "a transaction reads at a snapshot of its own");
  }
}

void GatherBatch(std::vector<wire::Sequence> sequences, Request& request) {
  const Command& command = *request.command;
  for (const wire::Sequence& sequence : sequences) {
    if (command.batch.empty() || sequence.name != command.batch || sequences.size() > 1 ||
        request.arguments.Has(command.batch)) {
      Fail(Code::kFailedToParse, "unexpected document sequence '{}.{}'", command.name,
           sequence.name);
    }
  }
  if (command.batch.empty()) return;
  if (!sequences.empty()) {
    request.batch = std::move(sequences.front().documents);
  } else {
    for (const Element& element : ToArray(request.arguments[command.batch])) {
      request.batch.push_back(ToDocument(element));
    }
  }
  if (request.batch.empty() || request.batch.size() > wire::kMaxBatchDocuments) {
    Fail(Code::kInvalidLength, "a batch must hold 1 to {} statements", wire::kMaxBatchDocuments);
  }
}

}  // namespace

void Request::Parse(wire::Message message) {
  ParseBody(message.body, *this);
  if (command->name == "aggregate") NoteOutputStage(*this);
  if (!message.legacy_database.empty()) {
    if ((command->traits & kByQuery) == 0)
      Unsupported(fmt::format("OP_QUERY for {}", command->name));
    database = message.legacy_database;
  }
  if (database.data() == nullptr) Fail(kMissingDatabase, "the command lacks $db");
  CheckDatabaseName(database);
  if ((command->traits & kOnAdmin) != 0 && database != auth::kAdminDatabase) {
    Fail(Code::kUnauthorized, "{} may only be run against the admin database", command->name);
  }
  if (txn_number) {
    if (command->kind != Kind::kWrite && !in_transaction)
      Fail(kNotRetryable, "{} takes no txnNumber", command->name);
    if (session.empty() || *txn_number < 0) {
      Fail(Code::kInvalidOptions, "txnNumber needs an lsid, and must not be negative");
    }
  }
  CheckTransactionFields(*this);
  GatherBatch(std::move(message.sequences), *this);
}

Request Request::Unread(std::string_view name, View fields) try {
  if (fields["autocommit"].missing()) return {};
  Request request;
  request.session = ToSessionId(Field(fields, "lsid"));
  request.txn_number = ToInteger(Field(fields, "txnNumber"));
  request.in_transaction = true;
  request.starts_transaction = !fields["startTransaction"].missing();
  request.ends_transaction = EndsTransaction(name);
  return request;
} catch (const Error&) {
  return {};
}

Request Request::Inner(View wrapped) const {
  Request inner;
  ParseBody(wrapped, inner);
  if (!inner.database.empty() && inner.database != database) {
    Fail(Code::kInvalidNamespace, "the inner command names another database");
  }
  inner.database = database;
  GatherBatch({}, inner);
  return inner;
}

std::string Request::NamespaceOf(std::string_view collection) const {
  if (!IsName(collection)) {
    Fail(Code::kInvalidNamespace, "invalid collection name: '{}'", collection);
  }
  if (database == "local" && collection == "oplog.rs") Unsupported("the oplog (local.oplog.rs)");
  if (database == auth::kAdminDatabase &&
      (collection == "system.users" || collection == "system.roles")) {
    constexpr std::string_view kOfDumps[] = {"find",    "count",       "aggregate",
                                             "getMore", "killCursors", "listIndexes"};
    if (std::ranges::count(kOfDumps, command->name) == 0) {
      Unsupported(fmt::format("{} on admin.{} (use usersInfo)", command->name, collection));
    }
  }
  std::string ns(database.size() + 1 + collection.size(), '.');
  CopyBytes(CopyBytes(ns.data(), database) + 1, collection);
  return ns;
}

bool HoldsOnlyText(const Element& field) {
  if (!IsText(field.name)) return false;
  const bson::Value value = field.value;
  constexpr size_t kLengthBytes = sizeof(int32_t);
  switch (value.type()) {
    case Type::kString:
    case Type::kCode:
    case Type::kSymbol:
      return IsText(value.AsString());
    case Type::kRegex:
      return IsText(value.bytes());
    case Type::kDbPointer:
      return IsText(value.bytes().substr(kLengthBytes, Load<uint32_t>(value.bytes().data())));
    case Type::kCodeWithScope: {
      const bson::CodeWithScope parts(value);
      return IsText(parts.code) && std::ranges::all_of(parts.scope, HoldsOnlyText);
    }
    case Type::kDocument:
    case Type::kArray:
      return std::ranges::all_of(value.AsView(), HoldsOnlyText);
    default:
      return true;
  }
}

bool IsText(std::string_view text) {
  // libbson also takes C0 80 for a zero byte, and drivers do not.
  return text.empty() || (bson_utf8_validate(text.data(), text.size(), true) &&
                          text.find('\xc0') == std::string_view::npos);
}

bool IsName(std::string_view name) {
  const bool ascii = std::ranges::all_of(name, [](int8_t byte) { return byte > 0; });
  return !name.empty() && (ascii || bson_utf8_validate(name.data(), name.size(), false));
}

void CheckText(const Element& field) {
  if (!HoldsOnlyText(field)) {
    Fail(Code::kBadValue, "field '{}' holds text that is not UTF-8", field.name);
  }
}

void CheckDatabaseName(std::string_view name) {
  const auto forbidden = [](char c) {
    return c == '.' || c == '/' || c == '\\' || c == ' ' || c == '"' || c == '$';
  };
  if (!IsName(name) || name.size() > kMaxDatabaseNameBytes ||
      std::ranges::any_of(name, forbidden)) {
    Fail(Code::kInvalidNamespace, "invalid database name: '{}'", name);
  }
}

bool IsCommonField(const Element& field, const Command& command) {
  Request scratch;
  scratch.command = &command;
  return ParseCommonField(field, scratch);
}

std::string_view ToSessionId(const Element& field) {
  const std::string_view id = ToBinary(Field(ToDocument(field), "id"));
  if (id.size() != kUuidBytes) Fail(Code::kBadValue, "a session's id must be a UUID");
  return id;
}

std::set<std::string_view> ListedSessions(const Request& request) {
  std::set<std::string_view> sessions;
  for (const Element& listed : ToArray(request.body.front())) sessions.insert(ToSessionId(listed));
  return sessions;
}

}  // namespace underway::command
