#include "write/transactions/document_locks.h"

#include "base/check.h"

namespace underway::write {

DocumentLocks::Result DocumentLocks::Acquire(const Owner& owner, const std::string& slot,
                                             Clock::time_point now) {
  CHECK(!Blocker(owner));
  const auto [found, fresh] = locks_.try_emplace(slot, Lock{{owner, now}});
  Lock& lock = found->second;
  if (fresh) owners_[owner].held.push_back(slot);
  if (lock.holder.owner == owner) return Result::kHeld;
  for (std::optional<Holder> ahead = lock.holder; ahead; ahead = Blocker(ahead->owner)) {
    if (ahead->owner == owner) return Result::kDeadlock;
  }
  lock.waiters.push_back(owner);
  owners_[owner].awaited = slot;
  return Result::kQueued;
}

void DocumentLocks::Withdraw(const Owner& owner) {
  const auto state = owners_.find(owner);
  if (state == owners_.end() || !state->second.awaited) return;
  std::erase(locks_.at(*std::exchange(state->second.awaited, std::nullopt)).waiters, owner);
}

std::vector<DocumentLocks::Owner> DocumentLocks::Release(const Owner& owner,
                                                         Clock::time_point now) {
  Withdraw(owner);
  std::vector<Owner> granted;
  auto state = owners_.extract(owner);
  if (!state) return granted;
  for (std::string& slot : state.mapped().held) {
    Lock& lock = locks_.at(slot);
    if (lock.waiters.empty()) {
      locks_.erase(slot);
      continue;
    }
    // The new holder waits for nothing, so those behind it are in no cycle.
    lock.holder = {std::move(lock.waiters.front()), now};
    lock.waiters.pop_front();
    State& next = owners_.at(granted.emplace_back(lock.holder.owner));
    next.awaited.reset();
    next.held.push_back(std::move(slot));
  }
  return granted;
}

std::optional<DocumentLocks::Holder> DocumentLocks::Blocker(const Owner& owner) const {
  const auto state = owners_.find(owner);
  if (state == owners_.end() || !state->second.awaited) return std::nullopt;
  return locks_.at(*state->second.awaited).holder;
}

}  // namespace underway::write
