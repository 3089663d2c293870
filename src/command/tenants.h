// Tells which firm a request is for, and keeps what each firm has lately cost this member.
//
// A request is for a firm if its collection has a tenant field, and its filter, first $match or
// first statement gives that field one plain value. Equal values in one database are one firm.
//
// Invariant: it holds at most kMaxFirms, of bounded size. To make room it forgets those that have
// cost least. Thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <memory>
#include <mutex>
#include <vector>

#include "base/tenant.h"
#include "bson/value.h"

namespace underway::command {

struct Request;

// Missing if the request is for no single firm.
bson::Value TenantValueOf(const Request& request, std::string_view field);

class Tenants {
 public:
  static constexpr size_t kMaxFirms = 16'384;
  static constexpr size_t kMaxValueBytes = 128;
  // Costs cover between one and two of these.
  static constexpr std::chrono::minutes kPeriod{5};

  struct Cost {
    Clock::duration time{};
    int64_t reads = 0;
    int64_t writes = 0;
  };
  struct Listed {
    std::shared_ptr<const Tenant> tenant;
    Cost cost;
  };

  explicit Tenants(Clock::time_point now) : since_(now), period_began_(now) {}

  // `value` is from TenantValueOf.
  std::shared_ptr<Tenant> Of(std::string_view database, bson::Value value);
  // From one thread, now and then.
  void Age(Clock::time_point now);
  // What each has cost from since() on, in no order.
  std::vector<Listed> List() const;
  Clock::time_point since() const { return since_; }

 private:
  static constexpr size_t kShards = 64;

  struct Kept {
    Cost Recent() const;

    std::shared_ptr<Tenant> tenant;
    Cost at_since;  // The tenant's totals then.
    Cost at_period;
  };
  struct alignas(64) Shard {
    void ForgetCheaperHalf();

    mutable std::mutex mutex;  // Guards the map.
    absl::flat_hash_map<ClientId, Kept> firms;
  };

  std::array<Shard, kShards> shards_;
  std::atomic<Clock::time_point> since_;
  Clock::time_point period_began_;
};

}  // namespace underway::command
