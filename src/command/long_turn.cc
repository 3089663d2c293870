#include "command/long_turn.h"

#include <condition_variable>
#include <mutex>

#include "command/call.h"
#include "command/service.h"

namespace underway::command {
namespace {

constexpr auto kKillPoll = std::chrono::milliseconds(20);

}  // namespace

struct LongTurn::Signals {
  const std::thread::id requester = std::this_thread::get_id();
  std::mutex mutex;
  std::condition_variable changed;
  bool granted = false;
  bool ended = false;
};

LongTurn::LongTurn(Call& call, Pool& own, std::function<void()> on_turn)
    : call_(call), own_(own), on_turn_(std::move(on_turn)) {
  call_.op().SetGate(this);
}

LongTurn::~LongTurn() {
  call_.op().SetGate(nullptr);
  if (!signals_) return;
  const std::lock_guard lock(signals_->mutex);
  signals_->ended = true;
  signals_->changed.notify_all();
}

// It passes the fair queue by, which might give the free thread to another's long read.
bool LongTurn::TryPass() {
  if (!call_.service().query_pool().TryPost(MakeStandIn())) return false;
  call_.op().SetGate(nullptr);
  AwaitStandIn();
  return true;
}

void LongTurn::Pass() {
  Service& service = call_.service();
  service.turns().Post(service.query_pool(), call_.client_id(), MakeStandIn());
  AwaitStandIn();
}

std::function<void()> LongTurn::MakeStandIn() {
  signals_ = std::make_shared<Signals>();
  return [signals = signals_] {
    std::unique_lock lock(signals->mutex);
    signals->granted = true;
    signals->changed.notify_all();
    // A pool that has no thread runs its task on the caller's.
    if (std::this_thread::get_id() == signals->requester) return;
    signals->changed.wait(lock, [&] { return signals->ended; });
  };
}

void LongTurn::AwaitStandIn() {
  absence_.emplace(own_);
  std::unique_lock lock(signals_->mutex);
  while (!signals_->changed.wait_for(lock, kKillPoll, [this] { return signals_->granted; })) {
    call_.op().Check();
  }
  lock.unlock();
  on_turn_();
}

}  // namespace underway::command
