// One firm, and what its requests have cost this member. Thread-safe.
#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "base/fair_shares.h"
#include "base/types.h"

namespace underway {

struct Tenant {
  // Charges the time for which it exists. Without a tenant it reads no clock.
  class Stopwatch {
   public:
    explicit Stopwatch(std::shared_ptr<Tenant> tenant)
        : tenant_(std::move(tenant)), began_(tenant_ ? Clock::now() : Clock::time_point()) {}
    ~Stopwatch() {
      if (tenant_) tenant_->AddTime(Clock::now() - began_);
    }
    Stopwatch(const Stopwatch&) = delete;
    Stopwatch& operator=(const Stopwatch&) = delete;

   private:
    const std::shared_ptr<Tenant> tenant_;
    const Clock::time_point began_;
  };

  void AddTime(Clock::duration more) { time.fetch_add(more.count(), std::memory_order_relaxed); }

  // These never change.
  ClientId id = 0;
  std::string database;
  std::string value;  // A BSON document whose one field has it.
  std::string text;   // For logs: JSON, so it is one line.

  std::atomic<Clock::rep> time = 0;
  std::atomic<int64_t> reads = 0;   // Requests.
  std::atomic<int64_t> writes = 0;  // Statements.
};

// What a line of the slow log ends with.
inline std::string ForTenant(const std::shared_ptr<Tenant>& tenant) {
  return tenant ? ", for the firm " + tenant->text : "";
}

}  // namespace underway
