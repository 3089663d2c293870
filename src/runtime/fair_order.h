// Decides whose turn it is, by what each has used: first among clients, then within one client.
//
// Both levels are fair queueing by virtual time. Whoever runs is charged afterwards, so no size
// need be known before. A newcomer begins with a little credit, so short work passes long work even
// where nothing tells the two apart.
//
// Invariant: virtual time advances with every charge, so whoever waits comes first in the end.
// Newcomers that never pause still leave the others a slice for each credit. No clock; not
// thread-safe.
#pragma once

#include <absl/container/node_hash_map.h>

#include <set>
#include <tuple>

#include "base/fair_shares.h"
#include "base/types.h"

namespace underway::runtime {

class FairOrder {
  struct Account {
    Clock::duration tag{};  // The least goes first.
    Clock::duration used{};
    uint64_t arrival = 0;  // Of its wait. It breaks ties.
  };
  struct Client;

 public:
  static constexpr Clock::duration kCredit = std::chrono::milliseconds(4);

  // One piece of work, from Join until Leave.
  class Member : Account {
   public:
    bool is_new() const { return used < kCredit; }
    bool waits() const { return waits_; }

   private:
    friend class FairOrder;

    ClientId id_ = 0;
    Client* client_ = nullptr;
    bool waits_ = false;
  };

  void Join(Member& member, ClientId client);
  void Leave(Member& member);
  // Only while it does not wait.
  void Charge(Member& member, Clock::duration cost);

  void Wait(Member& member);
  // Does nothing unless it waits.
  void EndWait(Member& member);
  // Null if none waits.
  Member* First() const;

  size_t waiting() const { return waiting_; }
  size_t MembersOf(ClientId client) const;

 private:
  // Accounts that share one thing.
  struct Level {
    struct Before {
      bool operator()(const Account* a, const Account* b) const {
        return std::tie(a->tag, a->arrival) < std::tie(b->tag, b->arrival);
      }
    };

    void Join(Account& account);
    void Charge(Account& account, Clock::duration cost);

    Clock::duration now{};
    int64_t size = 0;
    std::set<Account*, Before> waiting;
  };
  struct Client : Account {
    Level members;
  };

  absl::node_hash_map<ClientId, Client> clients_;  // Each has a member.
  Level level_;
  uint64_t arrivals_ = 0;
  size_t waiting_ = 0;
};

}  // namespace underway::runtime
