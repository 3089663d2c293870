#include "sim/process.h"

#include <iterator>
#include <utility>

namespace underway::sim {
namespace {

constexpr uint64_t kWallSeconds = 1'800'000'000;
// As consensus is told. Every second voter is late with each, so old disks are sent for copies.
constexpr uint64_t kEntriesPerUniqueIndex = 64;

}  // namespace

Process::Process(World& world, Member& member, raft::Options options, raft::Recovered recovered)
    : world_(world),
      member_(member),
      nonce_(recovered.nonce),
      must_hold_(world.oracle.committed()),
      tick_interval_(world.random.In(40, 60) * kMilli),
      node_(std::move(options), std::move(recovered)),
      store_(member.disk.store),
      service_(*this),
      jobs_(*this),
      seen_commit_(store_.position) {
  member_.After(world.random.Below(tick_interval_), [this] { Tick(); });
}

void Process::Tick() {
  member_.After(tick_interval_, [this] { Tick(); });
  const Micros waited = world_.scheduler.now() - member_.reads_hung_from;
  node_.OnReadWait(TimeUntil(member_.reads_hung_until) > 0 ? waited / tick_interval_ : 0);
  const Settings& settings = world_.settings;
  if (!settings.unique_indexes || world_.random.Percent(20)) equipped_at_ = store_.position;
  const uint64_t newest = store_.position.number() / kEntriesPerUniqueIndex;
  const bool late = settings.unique_indexes && node_.log().config().IsVoter(id()) &&
                    (newest + member_.number()) % 2 == 0;
  node_.OnStoreState({.has_unique_indexes = settings.unique_indexes,
                      .unique_since = Position(newest * kEntriesPerUniqueIndex),
                      .equipped_at = late ? Position() : equipped_at_,
                      .lacks_unique_index = late,
                      .backlogged = node_.commit() > store_.position + settings.backlog_limit});
  node_.Tick(kWallSeconds + world_.scheduler.now() / kSecond);
  TickRoutes();
  if (world_.random.Percent(50)) node_.HurryReads();
  if (world_.random.Percent(50)) node_.EndNotice();
  if (!installing_) {
    jobs_.Tick();
    statements_.Tick();
    if (world_.random.Percent(10)) Barrier();
  }
  Pump();
}

void Process::TickRoutes() {
  const std::optional<raft::LinkReport> report = routes_.Tick();
  if (!report) return;
  if (node_.role() == raft::Role::kLeader) node_.OnLinks(routes_.Broken());
  world_.network.SendRoster(member_.number(), node_.log().config());
  for (const MemberId& other : routes_.Others()) {
    world_.network.Report(member_.number(), other, *report);
  }
}

void Process::Step(const MemberId& from, raft::Message message) {
  node_.Step(from, std::move(message));
  Wake();
}

void Process::Wake() {
  if (pump_scheduled_) return;
  if (world_.random.Percent(85)) return Pump();
  pump_scheduled_ = true;
  member_.After(world_.random.Below(3 * kMilli), [this] {
    pump_scheduled_ = false;
    Pump();
  });
}

void Process::Pump() {
  node_.TakeEffects(effects_);
  Observe();
  Perform(effects_);
}

void Process::Observe() {
  if (effects_.status_changed) {
    routes_.SetMembers(node_.log().config().members);
    world_.Trace("{} role={} term={} leader={} verified={} last={} commit={} config={}", id(),
                 static_cast<int>(node_.role()), node_.term().number(), node_.leader(),
                 node_.verified(), node_.log().last().position, node_.commit(),
                 node_.log().config().version);
  }
  if (node_.role() == raft::Role::kLeader && node_.term() != led_term_) {
    led_term_ = node_.term();
    world_.oracle.OnElected(id(), node_);
    if (!node_.serves_as_leader()) world_.coverage.Count(Outcome::kLogPassedOnByPriorityZero);
    world_.on_milestone(member_);
  }
  if (const uint64_t version = node_.log().config().version;
      std::exchange(seen_config_, version) != version) {
    world_.on_milestone(member_);
  }
  if (node_.commit() > seen_commit_) {
    member_.disk.set_id = node_.log().ConfigAt(node_.commit()).set_id;
    if (node_.commit() > world_.oracle.committed()) CheckNoRivalCanWin();
    world_.oracle.OnCommit(id(), node_, std::exchange(seen_commit_, node_.commit()));
  }
  if (std::exchange(nonce_, node_.nonce()) != node_.nonce()) {
    if (member_.mark && member_.stale) world_.coverage.Count(Outcome::kOutdatedMarkRefused);
    member_.mark.reset();
  }
  if (node_.verified() && !member_.mark) {
    Require(member_.disk.last() >= must_hold_ && node_.commit() >= must_hold_,
            "P6: {} was verified without entry {}", id(), must_hold_);
    member_.mark = member_.disk.mark = {nonce_, member_.disk.mark.syncs};
    if (std::exchange(member_.stale, false)) world_.coverage.Count(Outcome::kStaleDiskVerified);
    world_.on_milestone(member_);
  }
}

// Looks for the loss of a fresh commit at once, instead of waiting for faults to bring it about:
// no member without the entry may have a log that a majority would vote for.
void Process::CheckNoRivalCanWin() const {
  const raft::LogPoint entry{*node_.log().TermAt(node_.commit()), node_.commit()};
  const std::vector<MemberId> voters = node_.log().config().Voters();
  for (const MemberId& rival : voters) {
    const Member& candidate = world_.Named(rival);
    if (candidate.stale || candidate.disk.TermAt(entry.position) == entry.term) continue;
    const size_t votes = std::ranges::count_if(voters, [&](const MemberId& id) {
      const Member& voter = world_.Named(id);
      return !voter.stale && voter.disk.last_point() <= candidate.disk.last_point();
    });
    Require(2 * votes <= voters.size(), "P1: {} committed {}, yet {} could be elected without it",
            id(), entry.position, rival);
  }
}

// A vote or an acknowledgement must be on disk before it is sent.
void Process::CheckPromise(const raft::Outgoing& outgoing) {
  const Disk& disk = member_.disk;
  if (const auto* vote = std::get_if<raft::VoteReply>(&outgoing.message.body)) {
    if (vote->pre_vote || !vote->granted) return;
    Require(disk.state.term > vote->term ||
                (disk.state.term == vote->term && disk.state.vote == outgoing.to),
            "P1: {} sent a vote that is not on its disk", id());
    world_.on_milestone(member_);
  } else if (const auto* reply = std::get_if<raft::AppendReply>(&outgoing.message.body)) {
    Require(
        reply->durable == 0 || disk.TermAt(reply->durable) == node_.log().TermAt(reply->durable),
        "P1: {} acknowledged entry {}, which is not on its disk", id(), reply->durable);
  }
}

void Process::Perform(raft::Effects& effects) {
  Random& random = world_.random;
  for (raft::Outgoing& outgoing : effects.messages) {
    CheckPromise(outgoing);
    world_.Named(outgoing.to).asked_to_lead |=
        std::holds_alternative<raft::TimeoutNow>(outgoing.message.body);
    world_.network.Send(member_.number(), std::move(outgoing));
  }
  if (effects.write) {
    unsynced_.push_back(std::move(*effects.write));
    ScheduleSync();
  }
  for (const raft::LoadRequest& load : effects.loads) {
    member_.After(random.Below(4 * kMilli), [this, load, entries = member_.disk.Load(load)] {
      node_.OnLoaded(load.id, entries);
      Wake();
    });
  }
  if (!effects.apply.empty()) {
    if (unapplied_.empty()) {
      const bool hiccup = random.Percent(3) && member_.apply_hiccups;
      member_.After(
          TimeUntil(member_.apply_stalled_until) + random.Below(hiccup ? 400 * kMilli : 2 * kMilli),
          [this] { Apply(); });
    }
    std::ranges::move(effects.apply, std::back_inserter(unapplied_));
  }
  for (const raft::ReadResult& result : effects.reads) service_.OnReadResult(result);
  for (const raft::ReceivedNote& note : effects.notes) jobs_.OnNote(note);
  if (effects.snapshot) FetchSnapshot(*effects.snapshot);
}

Micros Process::TimeUntil(Micros time) const {
  const Micros now = world_.scheduler.now();
  return std::max(now, time) - now;
}

void Process::ScheduleSync() {
  if (syncing_ || unsynced_.empty()) return;
  syncing_ = true;
  member_.After(TimeUntil(member_.disk_stalled_until) + member_.sync_delay +
                    world_.random.In(100, world_.settings.sync_time),
                [this, writes = unsynced_.size()] {
                  syncing_ = false;
                  Sync(writes);
                  ScheduleSync();
                  Wake();
                });
}

void Process::Sync(size_t writes) {
  for (; writes > 0 && !unsynced_.empty(); --writes, unsynced_.pop_front()) {
    member_.disk.Write(unsynced_.front(), unsynced_.front().entries.size());
    ++member_.disk.mark.syncs;
    if (member_.mark) member_.mark = member_.disk.mark;
    node_.OnPersisted(unsynced_.front().id);
  }
}

void Process::SpillUnsyncedWrites() {
  for (const raft::Write& write : unsynced_) {
    if (world_.random.Percent(40)) return member_.Suffer(Fault::kLostWrites);
    const size_t count = world_.random.Percent(70) ? write.entries.size()
                                                   : world_.random.In(0, write.entries.size());
    member_.disk.Write(write, count);
    if (count < write.entries.size()) return member_.Suffer(Fault::kLostWrites);
  }
}

void Process::Apply() {
  if (unapplied_.empty()) return;
  for (const raft::Entry& entry : unapplied_) {
    Require(entry.position == store_.position + 1, "P1: {} applied {} after {}", id(),
            entry.position, store_.position);
    Require(world_.oracle.Includes(store_), "P1: {} applied {} to a store of another history", id(),
            entry.position);
    world_.oracle.OnApply(id(), entry);
    store_.ApplyAndMaintain(entry);
    service_.OnApplied(entry);
  }
  unapplied_.clear();
  const bool eventful = node_.OnApplied(store_.position);
  service_.AnswerWaitingReads();
  if (eventful) Wake();
}

void Process::Barrier() {
  if (store_.position > node_.durable_commit()) return;
  Require(member_.disk.TermAt(store_.position) == node_.log().TermAt(store_.position),
          "P1: {} flushes entry {}, which is not in its durable log", id(), store_.position);
  if (world_.oracle.Includes(store_)) world_.oracle.CheckStore(id(), store_);
  member_.disk.store = store_;
  Trim();
}

void Process::Trim() {
  const uint64_t retention = world_.settings.retention;
  if (store_.position <= node_.log().base().position + retention) return;
  const Position position = store_.position - retention;
  member_.disk.Trim(node_.log().BaseAt(position));
  node_.Compact(position);
}

void Process::FetchSnapshot(const raft::SnapshotNeed& need) {
  installing_ = true;
  member_.Suffer(Fault::kPastRetention);
  Random& random = world_.random;
  Member& donor = world_.Named(random.Percent(70) ? need.donors.front() : need.donors.back());
  Process* source = donor.running();
  std::optional<Disk> copy;
  if (source != nullptr && world_.network.Reaches(donor.number(), member_.number())) {
    // An old checkpoint comes with the committed entries after it, as a spool would give them.
    // Neither goes past the durable log, which may still hold a deposed leader's entries there.
    const Position end = std::min(source->store_.position, source->node_.durable_commit());
    const bool fresh = random.Percent(50) && end == source->store_.position;
    copy.emplace().store = fresh ? source->store_ : donor.disk.store;
    copy->base = source->node_.log().BaseAt(copy->store.position);
    copy->entries = donor.disk.Load({0, copy->store.position + 1, end, SIZE_MAX});
    const raft::LogPoint last = copy->Index().last();
    if (last.position < need.at_least || last.term < need.least_term) copy.reset();
  }
  const Micros stall = TimeUntil(std::max(member_.disk_stalled_until, member_.apply_stalled_until));
  member_.After(stall + random.In(1, random.Percent(20) ? 600 : 30) * kMilli, [this, copy] {
    if (copy && !node_.copy_called_off()) {
      Install(*copy);
    } else {
      node_.OnSnapshotAbandoned();
    }
    installing_ = false;
    Wake();
  });
}

void Process::Install(Disk copy) {
  Sync(unsynced_.size());
  unapplied_.clear();
  copy.state = member_.disk.state;
  copy.mark = member_.disk.mark;
  copy.exists = true;
  member_.disk.log() = copy.log();
  member_.disk.store = copy.store;
  store_ = member_.disk.store;
  world_.Trace("{} installs {}..{}", id(), store_.position, member_.disk.last());
  node_.OnSnapshotInstalled(member_.disk.Index(), store_.position);
  seen_commit_ = store_.position;
  service_.AnswerWaitingReads();
}

}  // namespace underway::sim
