#include "command/access/unconfirmed_logins.h"

#include "base/logging.h"
#include "command/service.h"

namespace underway::command {

std::shared_ptr<const UnconfirmedLogins::Login> UnconfirmedLogins::Add(const auth::User& user) {
  auto login = std::make_shared<Login>(auth::User::Id(user.database, user.name), user.credential);
  const std::lock_guard lock(mutex_);
  waiting_.push_back(login);
  return login;
}

void UnconfirmedLogins::Confirm() {
  replica::Replica& replica = service_.member().replica();
  std::unique_lock lock(mutex_);
  std::erase_if(waiting_, [](const auto& login) { return login.expired(); });
  const bool is_wanted = !waiting_.empty() || service_.options().require_login;
  if (!is_wanted || !replica.CanRead() || std::exchange(asking_, true)) return;
  Logins logins = std::exchange(waiting_, {});
  lock.unlock();
  replica.LeaderRead(
      [this, began = Clock::now(), logins = std::move(logins)](const std::optional<Error>& error) {
        const std::lock_guard again(mutex_);
        asking_ = false;
        if (error) return void(waiting_.insert(waiting_.end(), logins.begin(), logins.end()));
        service_.users().NoteConfirmed(began);
        if (!logins.empty()) service_.disk_pool().Post([this, logins] { Judge(logins); });
      });
}

void UnconfirmedLogins::Judge(const Logins& logins) try {
  for (const auto& each : logins) {
    const std::shared_ptr<Login> login = each.lock();
    if (!login) continue;
    const auto record = service_.users().Find(login->user_id);
    login->confirmed = record && auth::User::Decode(*record).credential == login->credential;
  }
} catch (const Error& error) {
  LogWarning("cannot confirm logins: {}", error.what());
}

}  // namespace underway::command
