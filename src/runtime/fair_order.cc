#include "runtime/fair_order.h"

#include <algorithm>

#include "base/check.h"

namespace underway::runtime {

void FairOrder::Level::Join(Account& account) {
  account = {.tag = now - kCredit};
  ++size;
}

// Neither a lead nor a debt lasts: one that has had less than its share could not use more, and
// one that has had more took what nobody wanted.
void FairOrder::Level::Charge(Account& account, Clock::duration cost) {
  account.used += cost;
  const Clock::duration from = account.used < kCredit ? account.tag : std::max(account.tag, now);
  now += cost / size;
  account.tag = std::min(from + cost, now + kCredit);
}

void FairOrder::Join(Member& member, ClientId client) {
  const auto [found, is_new] = clients_.try_emplace(client);
  if (is_new) level_.Join(found->second);
  member.id_ = client;
  member.client_ = &found->second;
  member.client_->members.Join(member);
}

void FairOrder::Leave(Member& member) {
  EndWait(member);
  if (--member.client_->members.size != 0) return;
  --level_.size;
  clients_.erase(member.id_);
}

void FairOrder::Charge(Member& member, Clock::duration cost) {
  CHECK(!member.waits_);
  Client& client = *member.client_;
  client.members.Charge(member, cost);
  const bool waits = !client.members.waiting.empty();
  if (waits) level_.waiting.erase(&client);
  level_.Charge(client, cost);
  if (waits) level_.waiting.insert(&client);
}

void FairOrder::Wait(Member& member) {
  CHECK(!member.waits_);
  Client& client = *member.client_;
  member.waits_ = true;
  member.arrival = ++arrivals_;
  ++waiting_;
  if (client.members.waiting.empty()) {
    client.arrival = member.arrival;
    level_.waiting.insert(&client);
  }
  client.members.waiting.insert(&member);
}

// The client goes behind its equals, so that none takes many turns before its first is charged.
void FairOrder::EndWait(Member& member) {
  if (!member.waits_) return;
  Client& client = *member.client_;
  member.waits_ = false;
  --waiting_;
  client.members.waiting.erase(&member);
  auto place = level_.waiting.extract(&client);
  client.arrival = ++arrivals_;
  if (!client.members.waiting.empty()) level_.waiting.insert(std::move(place));
}

FairOrder::Member* FairOrder::First() const {
  if (level_.waiting.empty()) return nullptr;
  const auto& client = static_cast<const Client&>(**level_.waiting.begin());
  return static_cast<Member*>(*client.members.waiting.begin());
}

size_t FairOrder::MembersOf(ClientId client) const {
  const auto found = clients_.find(client);
  return found == clients_.end() ? 0 : found->second.members.size;
}

}  // namespace underway::runtime
