#include "write/sequencer.h"

#include <algorithm>

namespace underway::write {
namespace {

// Each submission drops this many old entries at most, so that none holds the lock for long.
constexpr size_t kUsuallyForgotten = 4;
constexpr int64_t kIdleMs = 900;
constexpr int64_t kPauseMs = 4000;  // Less than archive::kLongestStepMs, by the clocks' tolerance.

// The set's time, if that has gone back behind `stamp`.
std::optional<int64_t> Setback(const replica::MajorityClock& clock, Stamp stamp,
                               LocalTime now = LocalTime::Now()) {
  const int64_t now_ms = clock.NowMillis(now);
  return clock.known() && now_ms < stamp.wall_ms ? std::optional(now_ms) : std::nullopt;
}

}  // namespace

// The log's own measure misses overlays, which are short there but whole documents here.
void Sequencer::AwaitRoom(Term term) {
  if (replica_.Congested()) throw Wait{0, "the set is overloaded"};
  if (crowded_at_.load() == 0) return;
  const std::lock_guard lock(mutex_);
  Enter(term);
  if (crowded_at_.load() > replica_.applied()) throw Wait{crowded_at_, "the set is overloaded"};
  crowded_at_ = 0;
}

Basis Sequencer::Open(Term term, std::string_view ns) {
  std::unique_lock lock(bases_mutex_);
  while (!Leads(term)) {
    lock.unlock();
    {
      const std::lock_guard ordering(mutex_);
      Enter(term);
    }
    lock.lock();
  }
  Basis basis{
      .term = term, .ns = ns, .snapshot = store_.Current(), .set_version = replica_.set_version()};
  const Position position = basis.snapshot->position();
  if (const Position changed = RedefinedAt(ns); changed > position) {
    throw Wait{changed, "the collection's definition is changing"};
  }
  basis.rules = RulesOf(basis.snapshot->catalog(), ns, rules_);
  ++open_[position];
  oldest_open_ = open_.begin()->first;
  newest_open_ = position;
  return basis;
}

void Sequencer::Close(const Basis& basis) {
  const std::lock_guard lock(bases_mutex_);
  const auto found = open_.find(basis.snapshot->position());
  if (--found->second == 0) open_.erase(found);
}

Latest Sequencer::Find(const Basis& basis, std::string_view slot) {
  if (!tail_.MayHoldAfter(slot, basis.snapshot->position())) return {};
  const std::lock_guard lock(mutex_);
  return tail_.FindAfter(slot, basis.snapshot->position());
}

Sequenced Sequencer::Submit(const Basis& basis, Submission submission) {
  Part part{&basis, std::move(submission)};
  return Submit({&part, 1});
}

Sequenced Sequencer::Submit(std::span<Part> parts) {
  Batches forgotten;  // Freed once the lock is.
  forgotten.reserve(kUsuallyForgotten);
  const std::lock_guard lock(mutex_);
  Enter(parts.front().basis->term);
  if (const Caller* caller = parts.front().submission.caller) Authorize(*caller);
  Verdict verdict = Verdict::kAccepted;
  for (const Part& part : parts) {
    if (verdict == Verdict::kAccepted) verdict = Judge(*part.basis, part.submission);
  }
  Trim(forgotten, parts.size());
  if (verdict != Verdict::kAccepted) return {verdict};
  if (!parts.front().submission.payload.empty()) Append(parts);
  return {Verdict::kAccepted, std::max(last_, parts.front().basis->snapshot->position())};
}

std::optional<Position> Sequencer::SubmitPassing(const Basis& basis,
                                                 absl::FunctionRef<Submission(Test)> seal) try {
  Batches forgotten;
  forgotten.reserve(kUsuallyForgotten);
  const std::lock_guard lock(mutex_);
  Enter(basis.term);
  if (Judge(basis, {}) != Verdict::kAccepted || HoldsBack(basis.collection(), nullptr)) {
    return std::nullopt;
  }
  Part part{&basis, seal([this](std::span<const Read> reads, const Caller* caller) {
              return !Changed(reads) && (caller == nullptr || Authorizes(*caller));
            })};
  Trim(forgotten, 1);
  if (part.submission.payload.empty()) return std::nullopt;
  Append({&part, 1});
  return last_;
} catch (const Wait&) {
  return std::nullopt;
} catch (const Error&) {
  return std::nullopt;
}

void Sequencer::Append(std::span<Part> parts) {
  if (timestamps_.Lapsed()) {
    timestamps_.Renew([this](std::string record) { Propose(std::move(record)); });
  }
  const Position position = Propose(std::move(parts.front().submission.payload));
  for (const Part& part : parts) {
    const std::shared_ptr<Batch>& batch = part.submission.batch;
    batch->position = position;
    tail_.Add(batch);
    for (Feed* feed : feeds_) {
      if (feed->collection_ == batch->collection) feed->Add(batch);
    }
  }
}

std::shared_ptr<const Rules> Sequencer::RulesFor(const catalog::Catalog& catalog,
                                                 std::string_view ns) {
  const std::lock_guard lock(bases_mutex_);
  // No later redefinition would take the rules of a name that is gone out of the cache.
  const std::shared_ptr<const store::Snapshot> now = store_.Current();
  const bool lasts = now->catalog().Find(ns) != nullptr && RedefinedAt(ns) <= now->position();
  RulesCache own;
  return RulesOf(catalog, ns, lasts ? transactions_rules_ : own);
}

Position Sequencer::Log(Term term, std::string payload, std::span<const std::string> redefined) {
  const std::lock_guard lock(mutex_);
  Enter(term);
  return Redefine(Propose(std::move(payload)), redefined);
}

Position Sequencer::LogChange(Term term, const effect::Entry& entry,
                              std::span<const std::string> redefined) {
  const std::lock_guard lock(mutex_);
  Enter(term);
  if (Setback(replica_.clock(), stamp_)) Propose(effect::Encode({.body = effect::Tick{}}));
  return Redefine(Propose(effect::Encode(entry)), redefined);
}

Position Sequencer::Redefine(Position position, std::span<const std::string> redefined) {
  const std::lock_guard bases(bases_mutex_);
  for (const std::string& ns : redefined) {
    redefined_[ns] = redefined_through_ = position;
    rules_.erase(ns);
    transactions_rules_.erase(ns);
  }
  return position;
}

void Sequencer::Tick(Term term) {
  const std::lock_guard lock(mutex_);
  Enter(term);
  const std::optional<int64_t> setback = Setback(replica_.clock(), stamp_);
  const int64_t idle_ms = setback ? std::abs(*setback - setback_ms_.value_or(stamp_.wall_ms))
                                  : StampMillis(LocalTime::Now()) - stamp_.wall_ms;
  if (last_ <= replica_.applied() && idle_ms >= kIdleMs) {
    Propose(effect::Encode({.body = effect::Tick{}}));
  }
}

bool Sequencer::Leads(Term term) const {
  return term != 0 && term == term_ && term == replica_.WritableTerm();
}

// A term becomes writable only when all earlier entries are applied, so it starts afresh.
void Sequencer::Enter(Term term) {
  if (Leads(term)) return;
  if (term == 0 || term != replica_.WritableTerm()) throw NotPrimaryError();
  timestamps_.TakeOver(*store_.Current());
  const std::lock_guard bases(bases_mutex_);
  term_ = term;
  last_ = 0;
  stamp_ = replica_.LastStamp();
  setback_ms_.reset();
  stamped_at_ms_ = LocalTime::Now().steady_ms;
  redefined_through_ = store_.Current()->position();
  // After a forced change, the store may be at an earlier position than it was.
  floor_ = crowded_at_ = oldest_open_ = newest_open_ = 0;
  tail_.Clear();
  feeds_.clear();
  redefined_.clear();
  rules_.clear();
  transactions_rules_.clear();
}

void Sequencer::Trim(Batches& forgotten, size_t added) {
  const auto full = [this] { return tail_.bytes() > tail_bytes_; };
  floor_ = std::max<Position>(floor_, oldest_open_);
  tail_.Trim(floor_, full() ? SIZE_MAX : added * kUsuallyForgotten, forgotten);
  if (full()) {
    floor_ = std::max<Position>(floor_, newest_open_);
    tail_.Trim(floor_, SIZE_MAX, forgotten);
    if (full()) crowded_at_ = last_;
  }
  if (redefined_.empty()) return;
  const std::lock_guard bases(bases_mutex_);
  absl::erase_if(redefined_, [&](auto& r) { return r.second <= floor_; });
}

int64_t Sequencer::StampMillis(LocalTime now) const {
  return replica_.clock().StampMillis(stamp_.wall_ms, now.steady_ms - stamped_at_ms_, now);
}

// Failing now would spend a driver's one retry on a member that still calls itself primary.
Position Sequencer::Propose(std::string payload) {
  if (payload.size() + sizeof(Stamp) > replica::kMaxPayloadBytes) {
    Fail(Code::kBSONObjectTooLarge, "the write would log over {} MiB at once",
         replica::kMaxPayloadBytes >> 20);
  }
  const replica::MajorityClock& clock = replica_.clock();
  const auto now = LocalTime::Now();
  if (clock.known()) {
    stamp_ = stamp_.Next(last_ != 0 ? last_ : replica_.applied(), StampMillis(now));
  }
  setback_ms_ = Setback(clock, stamp_, now);
  // A late tick tells a restore that this time really passed, and the clock did not jump.
  if (now.steady_ms - stamped_at_ms_ > kPauseMs) {
    std::string tick = effect::Encode({.body = effect::Tick{}});
    effect::AddStamp(tick, stamp_, /*late=*/true);
    Append(std::move(tick));
  }
  stamped_at_ms_ = now.steady_ms;
  if (setback_ms_) effect::NoteSetback(payload, *setback_ms_);
  effect::AddStamp(payload, stamp_, clock.MayBeLate(stamp_.wall_ms, now));
  return Append(std::move(payload));
}

Position Sequencer::Append(std::string payload) {
  const auto position = replica_.Propose(term_, std::move(payload));
  if (!position) throw Wait{0, "leadership is being handed over"};
  return last_ = *position;
}

void Sequencer::Authorize(const Caller& caller) const {
  if (caller.authorized_at >= redefined_through_) return;
  const std::shared_ptr<const store::Snapshot> snapshot = store_.Current();
  if (const Position changed = RedefinedAt(caller.name); changed > snapshot->position()) {
    throw Wait{changed, "the user is changing"};
  }
  caller.authorize(snapshot->catalog());
}

bool Sequencer::Authorizes(const Caller& caller) const try {
  Authorize(caller);
  return true;
} catch (const Wait&) {
  return false;
} catch (const Error&) {
  return false;
}

// A read from before a Renew may be older than the tail, which then cannot vouch for it.
bool Sequencer::Changed(std::span<const Read> reads) const {
  return std::ranges::any_of(reads, [this](const Read& read) {
    return read.position < floor_ || tail_.FindAfter(read.slot, read.position).batch;
  });
}

Verdict Sequencer::Judge(const Basis& basis, const Submission& submission) const {
  const Position position = basis.snapshot->position();
  if (floor_ > position) return Verdict::kOutrun;
  if (RedefinedAt(basis.ns) > position) return Verdict::kRedefined;
  if (Changed(submission.reads)) return Verdict::kConflict;
  if (submission.batch && HoldsBack(submission.batch->collection, submission.feed)) {
    return Verdict::kHeldBack;
  }
  if (submission.feed != nullptr) {
    for (const auto& batch : submission.feed->waiting_) {
      if (submission.feed->disturbs_(*batch)) return Verdict::kConflict;
    }
  }
  return Verdict::kAccepted;
}

bool Sequencer::HoldsBack(catalog::CollectionId collection, const Feed* own) const {
  return std::ranges::any_of(feeds_, [&](const Feed* feed) {
    return feed != own && feed->collection_ == collection && feed->HoldsBackOthers();
  });
}

Position Sequencer::RedefinedAt(std::string_view ns) const {
  if (redefined_.empty()) return 0;
  const auto found = redefined_.find(absl::string_view(ns.data(), ns.size()));
  return found == redefined_.end() ? 0 : found->second;
}

std::shared_ptr<const Rules> Sequencer::RulesOf(const catalog::Catalog& catalog,
                                                std::string_view ns, RulesCache& cache) {
  const auto collection = catalog.collections.find(ns);
  if (collection == catalog.collections.end()) return nullptr;
  auto& [rules, migrating] = cache[collection->first];
  const bool current = rules && &rules->collection() == collection->second.get();
  if (current && !migrating) return rules;
  const catalog::Job* job = catalog.FindJob(collection->second->migration);
  migrating = job != nullptr && job->running();
  if (current && migrating) return rules;
  // A migration can commit without the slowest members, which keep their old copies for a while.
  const bool earlier = job != nullptr && job->from.version == 2 &&
                       (migrating || job->votes.size() < replica_.status().members.size());
  const auto unbounded = [this, id = collection->second->id] {
    const replica::Status status = replica_.status();
    return std::ranges::any_of(status.members, [&](const replica::MemberStatus& member) {
      return id <= (member.id == status.self ? store_.Current()->LastUnboundedCopy()
                                             : member.last_unbounded_copy);
    });
  };
  return rules = std::make_shared<const Rules>(catalog, collection->second,
                                               earlier ? &job->from : nullptr, unbounded);
}

}  // namespace underway::write
