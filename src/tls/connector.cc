#include "tls/connector.h"

#include <system_error>
#include <thread>
#include <utility>

#include "base/error.h"

namespace underway::tls {
namespace {

// Ample for a name server that works, and short beside the time that a new leader has for its
// links.
constexpr std::chrono::milliseconds kPatience{200};

}  // namespace

std::unique_ptr<Socket> Connector::Connect(const std::string& address,
                                           Clock::duration timeout) const {
  if (const auto [status, found] = LookUp(address, AI_NUMERICHOST); status == 0) {
    return Socket::Connect(address, *found, Clock::now() + timeout);
  }
  const Answer answer = Locate(address);
  try {
    if (answer.found) return Socket::Connect(address, *answer.found, Clock::now() + timeout);
  } catch (const Error&) {
    if (answer.status == 0) throw;  // Otherwise the host may have moved unseen.
  }
  FailLookUp(address, answer.status);
}

Connector::Answer Connector::Locate(const std::string& address) const {
  std::unique_lock lock(mutex_);
  Name& name = names_[address];
  name.Collect();
  if (!name.pending.valid()) name.pending = BeginLookUp(address);
  const Name before = name;
  lock.unlock();
  if (before.last.found) {
    before.pending.wait_for(kPatience);
  } else {
    before.pending.wait();
  }
  lock.lock();
  name.Collect();
  return name.last;
}

// A look-up cannot be interrupted, so nothing joins its thread, which owns all that it uses.
std::shared_future<Connector::Answer> Connector::BeginLookUp(const std::string& address) try {
  std::promise<Answer> promise;
  std::shared_future<Answer> future = promise.get_future();
  std::thread([address, promise = std::move(promise)]() mutable {
    auto [status, found] = LookUp(address);
    promise.set_value({status, std::move(found)});
  }).detach();
  return future;
} catch (const std::system_error&) {
  FailLookUp(address, EAI_MEMORY);
}

void Connector::Name::Collect() {
  if (!pending.valid() || pending.wait_for(Clock::duration()) != std::future_status::ready) return;
  const Answer answer = std::exchange(pending, {}).get();
  last.status = answer.status;
  // EAI_NONAME proves nothing: it is the verdict of the last source in nsswitch.conf alone.
  if (answer.status == 0) last.found = answer.found;
}

}  // namespace underway::tls
