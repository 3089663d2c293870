// A client's write command, and what came of it. Every view borrows from the command's message.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/fair_shares.h"
#include "base/operation.h"
#include "base/set_time.h"
#include "base/types.h"
#include "bson/value.h"
#include "catalog/catalog.h"
#include "write/caller.h"

namespace underway::write {

enum class Verb { kInsert, kUpdate, kDelete };

// Which image of the document findAndModify wants back.
enum class Image { kNone, kBefore, kAfter };

struct Statement {
  bson::View document;  // Of an insert. A missing _id is generated.

  bson::View filter;
  bson::Value update;  // Operators, a replacement or a pipeline.
  bson::View array_filters;
  bson::View sort;
  bson::Value hint;
  bool multi = false;
  bool upsert = false;
  bool keeps_empty_timestamps = false;  // Of an inserted document or a replacement.
  Image image = Image::kNone;
  bson::View projection;  // Of the image. It only tells one request from another.
  bool bypasses_validator = false;
  std::string_view pass;  // Of a write block.
  bson::View collation;   // Empty for the collection's default.
  bson::View guard;       // A further filter, in the simple collation.
};

// As a command's comment, which every driver can send, it sets Request::may_run_as_job.
inline constexpr std::string_view kRunAsJob = "runAsJob";

// Past this much, a request's write errors carry only their codes.
inline constexpr size_t kMaxWriteErrorBytes = 16 << 20;

// Of a reply's upserted _ids and write errors. No driver takes a message of over 48 MB.
inline constexpr size_t kMaxResultBytes = 48'000'000 - (64 << 10);
inline constexpr size_t kUpsertedBytes = 28;         // Besides the _id.
inline constexpr size_t kBareWriteErrorBytes = 112;  // With only its code.

// How long work may wait for its turn before it fails.
inline constexpr Clock::duration kLongestWait = std::chrono::seconds(10);

// Makes a request run once, however often it is sent.
struct Retry {
  std::string session;  // Any bytes that name the session and its user.
  int64_t txn_number = 0;
  std::string user;  // Of a transaction. Users share the room for those.
  // Whether only the transaction's commit reports a conflict. A program whose other branches go on
  // after a statement has failed would send their writes outside the transaction, or in the next.
  bool defers_conflicts = false;
  // Without locks it waits for no other transaction, which then conflicts as with a plain write.
  bool takes_locks = true;
};

// Whether another write has the request's txnNumber, as far as this member's connections tell.
enum class Sharing : uint8_t {
  kImpossible,  // Its driver gives each write a number of its own.
  kUnknown,
  kSuspected,  // An earlier request with that number shows no sign of having failed.
  kHarmless,   // Each earlier one lost its connection unanswered, so none was acknowledged.
};

struct Request {
  std::string ns;
  Verb verb = Verb::kInsert;
  std::vector<Statement> statements;
  bool ordered = true;
  bson::View let;
  int64_t started_ms = SetMillis();  // For lists of statements.
  std::optional<Retry> retry;
  Sharing sharing = Sharing::kImpossible;
  ClientId client = 0;
  // Once it is true, no further statement is logged: that could undo its client's later writes.
  const std::atomic<bool>* client_left = nullptr;
  std::shared_ptr<const Caller> caller;  // Null if it needs no rights.
  bool may_refuse = true;                // For overload. Not if the client will never hear of it.
  Clock::duration longest_wait = kLongestWait;
  bool may_run_as_job = false;  // A statement too large to be atomic is refused otherwise.
  int64_t docs_per_second = 0;  // The limit that its jobs begin with. 0 is none.
  // If set, it is asked once within Writer::Write, when the request is among the open ones.
  std::function<std::optional<Error>()> refusal_once_listed;
  // If set, no statement takes effect once the collection has another definition.
  std::shared_ptr<const catalog::Collection> only_under;
};

struct StatementResult {
  int64_t matched = 0;  // Or inserted, or deleted. An upsert that inserts has matched none.
  int64_t modified = 0;
  bson::OwnedValue upserted_id;         // Missing unless it inserted.
  std::optional<bson::Document> image;  // Whole: the caller projects it.
  std::optional<Error> error;           // A write error, such as a duplicate key.
};

struct Outcome {
  // One for each statement that ran. An ordered request stops after its first error.
  std::vector<StatementResult> results;
  // All that the request wrote or saw is committed and applied at this position.
  Position position = 0;
  // The request failed as a whole. With a retryable code any of its statements may have run, and
  // with a Retry sending it again is safe. With another, it changed nothing unless `logged`.
  std::optional<Error> error;
  // What ended it early. The statements after those of `results` have not run, and never will.
  std::optional<Error> cut_by;
  // What stopped the last of `results`, a job, after part of it may have run.
  std::optional<Error> job_stopped_by;
  bool logged = false;
  bool overloaded = false;  // It was refused before anything ran.
};

// Thrown by a statement that would make its collection, which must exist first.
struct MissingCollection {};

}  // namespace underway::write
