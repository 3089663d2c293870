#include "member/users.h"

#include "auth/dumped_user.h"
#include "base/text.h"
#include "effect/entry.h"
#include "log/log.h"
#include "store/store.h"

namespace underway::member {
namespace {

constexpr size_t kReadBytes = 4 << 20;

std::vector<catalog::SetUser> UserChangesIn(const raft::Entry& logged) {
  if (logged.kind != raft::EntryKind::kData) return {};
  const effect::Entry entry = effect::Decode(logged.payload.bytes());
  const auto* change = std::get_if<catalog::Change>(&entry.body);
  if (change == nullptr) return {};
  const std::span<const catalog::SetUser> users = catalog::UserChangesIn(*change);
  return {users.begin(), users.end()};
}

std::shared_ptr<const bson::Document> StoredIn(
    const std::shared_ptr<const store::Snapshot>& snapshot, std::string_view id) {
  const auto& stored = snapshot->catalog().users;
  const auto found = stored.find(id);
  if (found == stored.end()) return nullptr;
  return {snapshot, &found->second};
}

}  // namespace

void Users::ReadLog() {
  const std::lock_guard reading(reading_mutex_);
  const std::shared_ptr<const log::Log> log = member_.replica().log();
  const raft::LogIndex index = log->index();
  const Position applied = member_.store().Current()->position();
  std::vector<Logged> logged = logged_;
  raft::LogPoint read_to = read_to_;
  if (!index.Has(read_to) || read_to.position < applied) {
    logged.clear();
    read_to = {.position = applied};
  }
  while (read_to.position < index.last().position) {
    const auto entries = log->Read(read_to.position + 1, index.last().position, kReadBytes);
    if (entries.empty()) break;
    for (const raft::Entry& entry : entries) {
      read_to = {entry.term, entry.position};
      for (auto& change : UserChangesIn(entry)) logged.push_back({read_to, std::move(change)});
    }
  }
  read_to_ = read_to;
  const std::lock_guard lock(mutex_);
  logged_ = std::move(logged);
  last_logged_ = logged_.empty() ? 0 : logged_.back().point.position;
}

void Users::NoteConfirmed(Clock::time_point when) {
  const Deadline later = when + kLongestUnconfirmed;
  for (Deadline at = stale_at_; at < later && !stale_at_.compare_exchange_weak(at, later);) {
  }
}

std::shared_ptr<const bson::Document> Users::Find(std::string_view id) const {
  if (id != kKeyHolder || !IsStale(Clock::now())) return FindReplicated(id);
  std::call_once(key_holder_made_, [this] {
    const std::string_view key = WithoutByteOrderMark(member_.replica().options().shared_key);
    if (key.empty()) return;
    const std::string salt = auth::Credential::Decoy("", kKeyHolder).salt;
    const auth::User user{.database = "local",
                          .name = "__system",
                          .uuid = auth::RandomUserId(),
                          .credential = auth::Credential::Derive(key, salt, auth::kIterations),
                          .roles = {{"backup", auth::kAdminDatabase}}};
    key_holder_ = std::make_shared<const bson::Document>(user.Encode());
  });
  return key_holder_;
}

std::shared_ptr<const bson::Document> Users::FindAt(
    const std::shared_ptr<const store::Snapshot>& snapshot, std::string_view id) const {
  return id == kKeyHolder || last_logged_ > snapshot->position() ? Find(id)
                                                                 : StoredIn(snapshot, id);
}

std::shared_ptr<const bson::Document> Users::FindReplicated(std::string_view id) const {
  // The lock comes first: ReadLog forgets the changes that a newer snapshot holds.
  std::unique_lock lock(mutex_, std::defer_lock);
  if (last_logged_ > member_.replica().applied()) lock.lock();
  const std::shared_ptr<const store::Snapshot> snapshot = member_.store().Current();
  std::shared_ptr<const bson::Document> record = StoredIn(snapshot, id);
  if (!lock) return record;
  const raft::LogIndex index = member_.replica().log()->index();
  for (const auto& [point, change] : logged_) {
    if (change.id == id && point.position > snapshot->position() && index.Has(point) &&
        (record ? change.expected == *record : !change.expected)) {
      record = change.record ? std::make_shared<bson::Document>(*change.record) : nullptr;
    }
  }
  return record;
}

}  // namespace underway::member
