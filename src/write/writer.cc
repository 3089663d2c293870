#include "write/writer.h"

#include "base/logging.h"
#include "write/context.h"
#include "write/execution.h"
#include "write/expiry.h"
#include "write/sessions.h"

namespace underway::write {
namespace {

constexpr auto kExpiryInterval = std::chrono::minutes(5);

void ExpireSessions(const std::stop_token& stop, Context& context) {
  NameThread("sessions");
  SessionClock clock;
  while (Sleep(stop, kExpiryInterval)) {
    const Position expired = clock.Advance(Clock::now(), context.replica.applied());
    const Term term = context.replica.WritableTerm();
    if (expired == 0 || term == 0) continue;
    try {
      ForgetSessions(context.sequencer, term, expired);
    } catch (const Wait& wait) {
      LogInfo("old sessions expire later: {}", wait.reason);
    } catch (const Error& error) {
      LogInfo("old sessions expire later: {}", error.what());
    }
  }
}

}  // namespace

Writer::Writer(store::Store& store, replica::Replica& replica, Pool& pool, Options options)
    : context_(std::make_unique<Context>(store, replica, pool, std::move(options))),
      expiry_(ExpireSessions, std::ref(*context_)),
      document_expiry_(ExpireDocuments(store, replica, *this)) {
  replica.OnStatusChange([this] { statement_jobs().OnTermChange(); });
}

Writer::~Writer() = default;

void Writer::Stop() {
  expiry_ = {};
  document_expiry_ = {};
  context_->lane.Stop();
  context_->disk.Stop();
  context_->quick.Stop();
}

void Writer::Write(Request request, Operation& operation, std::function<void(Outcome)> done) {
  const uint64_t ended = context_->ended;
  if (!context_->backlog.Admits(request.client, context_->begun - ended, ended) &&
      request.may_refuse) {
    return done({.overloaded = true});
  }
  ++context_->begun;
  if (operation.is_inline()) operation.AvoidDisk();
  std::make_shared<Execution>(*context_, std::move(request), operation, std::move(done))->Run();
}

void Writer::NoteSmallRequest(Clock::time_point now) { context_->company.Note(now); }

StatementJobs& Writer::statement_jobs() { return context_->statement_jobs; }

Transactions& Writer::transactions() { return context_->transactions; }

Pinner& Writer::pinner() { return context_->pinner; }

void Writer::Change(catalog::Change change, std::function<void(ChangeOutcome)> done) {
  context_->changes.Add(std::move(change), std::move(done));
}

void Writer::Pin(std::function<void(ChangeOutcome)> done) {
  context_->changes.Add(std::nullopt, std::move(done));
}

}  // namespace underway::write
