// Client::WriteIf, a transaction of one command.
#include <absl/cleanup/cleanup.h>

#include "base/logging.h"
#include "client/client.h"

namespace underway::client {
namespace {

constexpr Code kLockTimeout{24};
constexpr Code kExceededLifetime{290};
constexpr Code kTemporarilyUnavailable{365};
constexpr Code kTooLargeForCache{388};

bool IsTooLarge(const Error& error) {
  return error.code() == Code::kTransactionTooLarge || error.code() == kTooLargeForCache;
}

// MongoDB gives these also to a transaction that takes too much of its cache, or too long.
bool IsAbort(const Error& error) {
  const Code code = error.code();
  return code == Code::kWriteConflict || code == kLockTimeout || code == Code::kNoSuchTransaction ||
         code == Code::kSnapshotUnavailable || code == kExceededLifetime ||
         code == kTemporarilyUnavailable;
}

}  // namespace

std::optional<bson::Document> Client::WriteIf(std::string_view database, bson::View command,
                                              Statements statements, bool may_shrink,
                                              const std::function<void()>& check) {
  std::optional<bson::Document> reply;
  bool staged = false;  // Then only the commit is repeated, since it may have taken effect.
  const auto send = [&](std::string_view to, bson::Builder& request, Statements beside) {
    request.Add("txnNumber", transactions_).Add("autocommit", false);
    return Exchange(LeaderNow(), to, request.Finish(), true, beside);
  };
  const auto attempt = [&] {
    if (!staged) {
      ++transactions_;
      bson::Builder first;
      reply = send(database, first.AddAll(command).Add("startTransaction", true), statements);
      if (!(*reply)["writeErrors"].missing()) return;
      check();
      staged = true;
    }
    bson::Builder commit = Command("commitTransaction", 1);
    send("admin", commit.Open("writeConcern").Add("w", "majority").Close(), {});
  };
  try {
    Retry([&] {
      try {
        attempt();
      } catch (const Error& error) {
        if (IsTooLarge(error) || (may_shrink && IsAbort(error))) return reply.reset();
        if (!IsAbort(error)) throw;
        staged = false;
        Fail(Code::kExceededTimeLimit, "a transaction was aborted: {}", error.what());
      }
    });
  } catch (const Error&) {
    // Even after a stop, since others' writes wait for the documents that it holds.
    const absl::Cleanup restore = [this, stop = std::exchange(stop_, {}),
                                   on_connect = std::exchange(on_connect_, nullptr)] {
      stop_ = stop;
      on_connect_ = on_connect;
      connections_.clear();  // A new one was not checked.
    };
    try {
      bson::Builder abort = Command("abortTransaction", 1);
      send("admin", abort, {});
    } catch (const Error& error) {
      if (error.code() != Code::kNoSuchTransaction)
        LogInfo("the set will end a transaction by itself: {}", error.what());
    }
    throw;
  }
  return reply;
}

}  // namespace underway::client
