// Client::WriteIf, a transaction of one command.
#include "base/logging.h"
#include "client/client.h"

namespace underway::client {
namespace {

bool IsTransient(const Error& error) {
  constexpr Code kLockTimeout{24};
  return error.code() == Code::kWriteConflict || error.code() == kLockTimeout ||
         error.code() == Code::kNoSuchTransaction || error.code() == Code::kSnapshotUnavailable;
}

}  // namespace

bson::Document Client::WriteIf(std::string_view database, bson::View command, Statements statements,
                               const std::function<void()>& check) {
  bson::Document reply;
  bool staged = false;  // Then only the commit is repeated, since it may have taken effect.
  const auto send = [&](std::string_view to, bson::Builder& request, Statements beside) {
    request.Add("txnNumber", transactions_).Add("autocommit", false);
    return Exchange(LeaderNow(), to, request.Finish(), true, beside);
  };
  const auto stage = [&] {
    ++transactions_;
    bson::Builder first;
    reply = send(database, first.AddAll(command).Add("startTransaction", true), statements);
    if (!reply["writeErrors"].missing()) return false;
    try {
      check();
    } catch (const Error&) {
      bson::Builder abort = Command("abortTransaction", 1);
      try {
        send("admin", abort, {});
      } catch (const Error& error) {
        LogInfo("the set will end a transaction by itself: {}", error.what());
      }
      throw;
    }
    return true;
  };
  Retry([&] {
    try {
      staged = staged || stage();
      if (!staged) return;
      bson::Builder commit = Command("commitTransaction", 1);
      send("admin", commit.Open("writeConcern").Add("w", "majority").Close(), {});
    } catch (const Error& error) {
      if (!IsTransient(error)) throw;
      staged = false;
      Fail(Code::kExceededTimeLimit, "a transaction was aborted: {}", error.what());
    }
  });
  return reply;
}

}  // namespace underway::client
