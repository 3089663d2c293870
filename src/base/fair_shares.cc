#include "base/fair_shares.h"

#include <algorithm>

namespace underway {
namespace {

constexpr std::chrono::milliseconds kPeriod{250};

}  // namespace

bool FairShares::Admits(ClientId client, bool has_room, Clock::time_point now, bool has_reserve) {
  Age(now);
  Account& account = accounts_[client % accounts_.size()];
  if (account.asked++ == 0) ++active_;
  ++asked_;
  const bool has_had_little = 4 * (account.admitted + 1) * active_ <= 3 * admitted_;
  const bool asks_little = 2 * account.asked * active_ <= asked_;
  if (!has_room && !has_had_little && !(has_reserve && asks_little)) return false;
  ++account.admitted;
  ++admitted_;
  return true;
}

void FairShares::Age(Clock::time_point now) {
  const int64_t periods = std::min<int64_t>((now - aged_) / kPeriod, 63);
  if (periods <= 0) return;
  aged_ = now;
  active_ = asked_ = admitted_ = 0;
  for (Account& account : accounts_) {
    account = {account.asked >> periods, account.admitted >> periods};
    active_ += account.asked != 0;
    asked_ += account.asked;
    admitted_ += account.admitted;
  }
}

}  // namespace underway
