#include "write/services.h"

namespace underway::write {
namespace {

constexpr auto kMoment = std::chrono::milliseconds(10);

}  // namespace

void Services::Confirm(Term term, Position position, bool logged, Done done) {
  if (logged) return replica.AwaitCommitted(term, position, std::move(done));
  replica.LeaderRead([this, term, position, done = std::move(done)](std::optional<Error> error) {
    // A deposed leader's read succeeds too, by asking its successor.
    if (!error && replica.WritableTerm() != term) error = NotPrimaryError();
    if (error) return done(std::move(error));
    replica.AwaitCommitted(term, position, done);
  });
}

void Services::Park(Term term, const Wait& wait, Clock::time_point since,
                    std::function<void()> retry, const Done& give_up, Clock::duration longest) {
  // Once the term is over every wait fails at once, and a stopped pool would retry on this stack.
  if (term == 0 || replica.WritableTerm() != term) {
    return give_up(NotPrimaryError());
  }
  const auto now = Clock::now();
  if (now - since > longest) {
    return give_up(Error(Code::kExceededTimeLimit, fmt::format("timed out: {}", wait.reason)));
  }
  Done resume = [this, retry = std::move(retry)](const std::optional<Error>&) {
    quick.Post(retry);
  };
  if (wait.position != 0 || wait.pacer != nullptr) {
    // A full disk ends the wait for good. Otherwise the retry finds the term over.
    Done then = [resume, give_up](const std::optional<Error>& error) {
      error && error->code() == Code::kOutOfDiskSpace ? give_up(error) : resume(error);
    };
    if (wait.pacer != nullptr) return wait.pacer->Await(std::move(then));
    return replica.AwaitCommitted(term, wait.position, std::move(then));
  }
  if (wait.brief)
    return replica.AwaitApplied(replica.applied() + 1, now + kMoment, std::move(resume));
  timer.After(kMoment, std::bind_front(std::move(resume), std::nullopt));
}

}  // namespace underway::write
