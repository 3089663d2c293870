#include "write/lane.h"

#include <absl/container/fixed_array.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <tuple>

#include "bson/key.h"
#include "runtime/event_loop.h"
#include "write/execution.h"

namespace underway::write {
namespace {

constexpr size_t kWritesPerEntry = 32;
constexpr size_t kPrefetchedWrites = 8;  // More would push each other out of the first cache.
constexpr size_t kMostPrefetchedIdBytes = 256;

// Writes cost less in longer runs, since the caches stay warm. So a thread that has many in flight
// lets the next ones gather until some commit, or for about as long as those took to evaluate.
constexpr int64_t kLeastWritesToRest = 16;
constexpr std::chrono::microseconds kRestPerWrite{25};
constexpr std::chrono::microseconds kLongestRest{1000};

void Prefetch(const Draft& draft, std::span<const std::shared_ptr<Execution>> writes) {
  absl::InlinedVector<std::string, kPrefetchedWrites> id_keys, session_keys;
  for (const auto& write : writes) {
    const Request& request = write->request();
    const Statement& statement = request.statements.front();
    const auto [name, id] =
        (request.verb == Verb::kInsert ? statement.document : statement.filter).front();
    if (name == "_id" && id.bytes().size() <= kMostPrefetchedIdBytes) {
      id_keys.push_back(bson::Key(id));
    }
    if (request.retry) session_keys.push_back(RecordKey(*request.retry, 0));
  }
  draft.Prefetch(id_keys, session_keys);
}

// By its _id or a unique key. If it does not, the lane only costs it a second parse.
bool MayNameOne(const Statement& statement) {
  const auto [name, value] = statement.filter.front();
  return name == "_id" || (statement.sort.empty() && !value.missing() &&
                           !value.is(bson::Type::kDocument) && !value.is(bson::Type::kArray));
}

// What the writes of an entry have in common.
auto TargetOf(const std::shared_ptr<Execution>& write) {
  return std::tuple(&write->services(), write->term(), std::string_view(write->request().ns));
}

// False if each write must find out for itself why that failed, and wait or report it.
bool TryOpen(std::optional<Draft>& draft, const Execution& write) try {
  draft.emplace(write.services().sequencer, write.term(), write.request().ns);
  return draft->basis().rules != nullptr;
} catch (const Wait&) {
  return false;
} catch (const Error&) {
  return false;
}

}  // namespace

Lane* Lane::For(const Request& request) {
  if (runtime::EventLoop::Current() == nullptr || request.statements.size() != 1) return nullptr;
  const Statement& statement = request.statements.front();
  thread_local const auto lane = std::make_shared<Lane>();
  return (request.verb == Verb::kInsert || MayNameOne(statement)) && !statement.multi ? lane.get()
                                                                                      : nullptr;
}

void Lane::Add(std::shared_ptr<Execution> write) {
  if (gathered_.empty()) runtime::EventLoop::Current()->Post([this] { Run(); });
  gathered_.push_back(std::move(write));
}

void Lane::Run() {
  if (const int64_t in_flight = in_flight_; in_flight >= kLeastWritesToRest) {
    runtime::EventLoop::Current()->RestUntil(Clock::now() +
                                             std::min(kLongestRest, in_flight * kRestPerWrite));
  }
  Writes writes(std::move_iterator(gathered_.begin()), std::move_iterator(gathered_.end()));
  gathered_.clear();
  if (!std::ranges::is_sorted(writes, {}, TargetOf)) std::ranges::stable_sort(writes, {}, TargetOf);
  for (Span rest = writes; !rest.empty();) {
    const auto end = std::ranges::upper_bound(rest, TargetOf(rest.front()), {}, TargetOf);
    rest = rest.subspan(RunEntry({rest.begin(), end}));
  }
}

// Returns how many of them it has dealt with.
size_t Lane::RunEntry(Span writes) {
  const std::shared_ptr<Execution> first = writes.front();  // The basis borrows its namespace.
  std::optional<Draft> lender;
  if (!TryOpen(lender, *first)) {
    first->Run();
    return 1;
  }
  absl::InlinedVector<Draft*, kWritesPerEntry> parts;
  Writes staged;
  writes = writes.first(std::min(writes.size(), kWritesPerEntry));
  staged.reserve(writes.size());
  absl::FixedArray<std::optional<Draft>, kWritesPerEntry> drafts(writes.size());
  size_t count = 0;
  for (size_t weight = 0; count < writes.size() && weight < Pacer::kShortEntry; ++count) {
    if (const Span next = writes.subspan(count);
        count % kPrefetchedWrites == 0 && next.size() > 1) {
      Prefetch(*lender, next.first(std::min(next.size(), kPrefetchedWrites)));
    }
    Draft& draft = drafts[count].emplace(*lender, writes[count]->request().caller.get());
    if (!writes[count]->StageIn(draft)) continue;
    weight += std::max(draft.weight(), draft.LoggedBytes());
    parts.push_back(&draft);
    staged.push_back(std::move(writes[count]));
  }
  if (staged.empty()) return count;
  const Position position = lender->SubmitBorrowers(parts);
  for (size_t i = 0; i < staged.size(); ++i) {
    parts[i] != nullptr ? staged[i]->OnLogged(position)
                        : std::exchange(staged[i], nullptr)->OnLost();
  }
  std::erase(staged, nullptr);
  if (!staged.empty()) Confirm(std::move(staged), position);
  return count;
}

void Lane::Confirm(Writes logged, Position position) {
  replica::Replica& replica = logged.front()->services().replica;
  const Term term = logged.front()->term();
  const int64_t joined = std::ssize(logged) - 1;
  in_flight_ += std::ssize(logged);
  replica.CountJoinedWrites(joined);
  replica.AwaitCommitted(term, position,
                         [&replica, joined, self = shared_from_this(),
                          logged = std::move(logged)](const std::optional<Error>& error) {
                           self->in_flight_ -= std::ssize(logged);
                           replica.CountJoinedWrites(-joined);
                           for (const auto& write : logged) write->Finish(error);
                         });
}

}  // namespace underway::write
