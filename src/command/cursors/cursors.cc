#include "command/cursors/cursors.h"

#include <algorithm>

#include "base/coding.h"
#include "base/error.h"
#include "watch/stream.h"
#include "wire/connection.h"

namespace underway::command {
namespace {

constexpr Code kOtherSession{50738};
// The limit on their number bounds what such cursors hold.
constexpr size_t kSmallCursorBytes = 16 << 10;

// Returns the memory that the cursor holds while it waits.
size_t Park(Cursor& cursor) {
  const size_t held = cursor.changes ? cursor.changes->Park() : cursor.stream->Park();
  if (Operation* const op = Operation::Current()) cursor.accounts.push_back(op->memory());
  std::erase_if(cursor.accounts, [](const auto& account) { return account->bytes() == 0; });
  size_t charged = 0;
  size_t drawn = 0;
  for (const auto& account : cursor.accounts) {
    charged += account->bytes();
    drawn += MemoryHold::DrawnFor(account->bytes());
  }
  const size_t bytes = std::max(held, charged) + cursor.branch_bytes +
                       (cursor.held_over ? cursor.held_over->bytes().size() : 0);
  cursor.undrawn.Set(bytes - drawn);
  return bytes;
}

}  // namespace

int64_t Cursors::Add(std::shared_ptr<Cursor> cursor) {
  const size_t bytes = Park(*cursor);
  const Clock::time_point now = Clock::now();
  Closed closed;
  const std::lock_guard lock(mutex_);
  if (entries_.size() >= limits_.max_open && !MakeRoom(places_, cursor->owner, 1, closed)) {
    throw wire::OverloadError(fmt::format("{} cursors are open", limits_.max_open));
  }
  while (bytes_.total() + bytes > limits_.max_idle_bytes) {
    if (!MakeRoom(bytes_, cursor->owner, bytes, closed)) {
      throw wire::OverloadError("open cursors hold too much memory");
    }
  }
  if (bytes > kSmallCursorBytes && bytes_.total() > MemoryHold::kAssuredBytes &&
      MemoryHold::Overdrawn() && !MakeRoom(bytes_, cursor->owner, bytes, closed)) {
    throw wire::OverloadError("requests and cursors hold too much memory");
  }
  // Random, so that an id from before a restart names no cursor after it.
  int64_t id = 0;
  while (id <= 0 || entries_.contains(id)) id = Load<int64_t>(RandomBytes(sizeof id).data());
  places_.Resize(cursor->owner, 0, 1);
  bytes_.Resize(cursor->owner, 0, bytes);
  entries_[id] = {std::move(cursor), now, now, bytes};
  return id;
}

Cursors::Entries::iterator Cursors::Remove(Entries::iterator entry, Closed& closed) {
  Operation* const borrower = entry->second.borrower;
  if (borrower != nullptr && borrower != Operation::Current()) borrower->Kill();
  const Cursor& cursor = *closed.emplace_back(std::move(entry->second.cursor));
  places_.Resize(cursor.owner, 1, 0);
  bytes_.Resize(cursor.owner, entry->second.bytes, 0);
  return entries_.erase(entry);
}

// Closes the longest unused cursor of a user who holds more. False if there is none.
bool Cursors::MakeRoom(const runtime::Shares& shares, const std::string& owner, size_t wanted,
                       Closed& closed) {
  const std::optional<std::string> holder = shares.Above(owner, wanted);
  if (!holder) return false;
  const auto last_use = [&](const Entries::value_type& item) {
    const Entry& entry = item.second;
    const bool helps = entry.cursor->owner == *holder && (&shares == &places_ || entry.bytes != 0);
    return helps ? entry.last_used : kNoDeadline;
  };
  Remove(std::ranges::min_element(entries_, {}, last_use), closed);
  return true;
}

std::shared_ptr<Cursor> Cursors::Borrow(int64_t id, std::string_view ns, std::string_view owner,
                                        std::string_view session) {
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(id);
  if (found == entries_.end()) Fail(Code::kCursorNotFound, "cursor id {} not found", id);
  Entry& entry = found->second;
  if (entry.cursor->owner != owner || entry.cursor->ns != ns) {
    Fail(Code::kUnauthorized, "cursor id {} belongs to another user or collection", id);
  }
  if (!entry.cursor->session.empty() && entry.cursor->session != session) {
    Fail(kOtherSession, "cursor id {} belongs to another session", id);
  }
  if (entry.in_use) Fail(Code::kCursorInUse, "cursor id {} is already in use", id);
  entry.borrower = Operation::Current();
  entry.in_use = true;
  return entry.cursor;
}

void Cursors::Return(int64_t id, Cursor& cursor) {
  const size_t bytes = Park(cursor);
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(id);
  if (found == entries_.end()) Fail(Code::kCursorKilled, "cursor id {} was killed", id);
  Entry& entry = found->second;
  // The slack lets a cursor that was admitted go on, unless it grows without end.
  if (bytes > entry.bytes &&
      bytes_.total() - entry.bytes + bytes > limits_.max_idle_bytes * 3 / 2) {
    throw OverloadError("open cursors hold too much memory");
  }
  bytes_.Resize(cursor.owner, std::exchange(entry.bytes, bytes), bytes);
  entry.in_use = false;
  entry.borrower = nullptr;
  entry.last_used = Clock::now();
}

std::shared_ptr<Tenant> Cursors::TenantOf(int64_t id) const {
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(id);
  return found == entries_.end() ? nullptr : found->second.cursor->tenant;
}

bool Cursors::IsChangeStream(int64_t id) const {
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(id);
  return found != entries_.end() && found->second.cursor->changes;
}

bool Cursors::IsIdle(int64_t id) const {
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(id);
  return found != entries_.end() && !found->second.in_use;
}

void Cursors::Touch(const Match& match) {
  const std::lock_guard lock(mutex_);
  for (auto& [id, entry] : entries_) {
    if (match(*entry.cursor)) entry.last_used = Clock::now();
  }
}

bool Cursors::Close(int64_t id, const Match& match) {
  Closed closed;
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(id);
  if (found == entries_.end() || (match && !match(*found->second.cursor))) return false;
  Remove(found, closed);
  return true;
}

void Cursors::CloseAll(const Match& match) {
  CloseWhere([&](const Entry& entry) { return match(*entry.cursor); });
}

size_t Cursors::CloseOlderHalf(Position position) {
  std::vector<Position> old;
  std::unique_lock lock(mutex_);
  for (const auto& [id, entry] : entries_) {
    const Cursor& cursor = *entry.cursor;
    if (!cursor.changes && cursor.position < position) old.push_back(cursor.position);
  }
  lock.unlock();
  if (old.empty()) return 0;
  std::ranges::sort(old);
  return CloseWhere([middle = old[(old.size() - 1) / 2]](const Entry& entry) {
    return !entry.cursor->changes && entry.cursor->position <= middle;
  });
}

// They stay listed, so that a getMore can say why it fails.
void Cursors::FreeEnded() {
  std::vector<std::unique_ptr<query::Stream>> freed;  // Destroyed outside the lock.
  const std::lock_guard lock(mutex_);
  for (auto& [id, entry] : entries_) {
    Cursor& cursor = *entry.cursor;
    if (entry.in_use || !cursor.transaction_ended || !cursor.stream) continue;
    if (!cursor.transaction_ended()) continue;
    freed.push_back(std::move(cursor.stream));
    cursor.held_over.reset();
    cursor.undrawn.Set(0);
    bytes_.Resize(cursor.owner, std::exchange(entry.bytes, 0), 0);
  }
}

void Cursors::Expire(Clock::time_point now) {
  FreeEnded();
  timed_out_ += CloseWhere([&](const Entry& entry) {
    const Clock::duration idle = entry.cursor->patient ? kSessionTimeout : limits_.idle;
    // The lifetime is for snapshots, and a change stream has none.
    const bool too_old = !entry.cursor->changes && now - entry.opened > limits_.lifetime;
    return too_old || (!entry.in_use && now - entry.last_used > idle);
  });
}

size_t Cursors::open() const {
  const std::lock_guard lock(mutex_);
  return entries_.size();
}

size_t Cursors::CloseWhere(const std::function<bool(const Entry&)>& match) {
  Closed closed;
  const std::lock_guard lock(mutex_);
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    entry = match(entry->second) ? Remove(entry, closed) : std::next(entry);
  }
  return closed.size();
}

}  // namespace underway::command
