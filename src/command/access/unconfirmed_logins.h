// Logins that were checked while no leader answered. Thread-safe.
//
// Invariant: one is confirmed only if its password is still the user's after a leader's round that
// began later. So it was not a replaced one, and later changes need not end the login.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "auth/user.h"

namespace underway::command {

class Service;

class UnconfirmedLogins {
 public:
  struct Login {
    std::string user_id;
    auth::Credential credential;
    std::atomic<bool> confirmed = false;
  };

  explicit UnconfirmedLogins(Service& service) : service_(service) {}

  std::shared_ptr<const Login> Add(const auth::User& user);
  // Asks the leader, which also keeps the users from going stale. Call it from time to time.
  void Confirm();

 private:
  using Logins = std::vector<std::weak_ptr<Login>>;

  void Judge(const Logins& logins);

  Service& service_;
  std::mutex mutex_;
  Logins waiting_;
  bool asking_ = false;
};

}  // namespace underway::command
