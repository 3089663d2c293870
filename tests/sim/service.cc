#include "sim/service.h"

#include <utility>

#include "sim/process.h"

namespace underway::sim {

bool Service::Writable() {
  if (!process_.leading() || !process_.node().accepts_proposals()) return false;
  if (std::exchange(term_, process_.node().term()) != term_) {
    head_ = process_.store().data;
    last_change_ = 0;
    writes_.clear();
  }
  return true;
}

bool Service::changing() const {
  return term_ == process_.node().term() && process_.store().position < last_change_;
}

// A leader that lacks an enforced index holds the writes that it affects.
bool Service::Admits(const Put& put) {
  bool admitted = true;
  process_.store().ForEachIndex([&](size_t collection, const catalog::Index& index) {
    if (collection != put.collection || FieldOf(index) != put.field) return;
    if (!index.RefusesDuplicates()) return;
    if (!process_.store().IsComplete(index.id)) {
      admitted = false;
    } else if (Lookup(EntriesOf(head_[collection], put.field), put.value) != 0) {
      admitted = false;
      process_.world().coverage.Count(Outcome::kDuplicateRefused);
    }
  });
  return admitted;
}

void Service::Write(const Put& put, Reply reply) {
  if (!Writable() || changing() || !Admits(put)) return;
  head_[put.collection][put.document][put.field] = put.value;
  writes_.push_back({{term_, *process_.node().Propose(ToPayload(put))}, std::move(reply)});
}

void Service::Change(const catalog::Change& change) {
  if (Writable()) last_change_ = *process_.node().Propose(ToPayload(change));
}

void Service::OnApplied(const raft::Entry& entry) {
  for (; !writes_.empty() && writes_.front().point.position <= entry.position;
       writes_.pop_front()) {
    if (writes_.front().point != raft::LogPoint{entry.term, entry.position}) continue;
    process_.world().coverage.Count(Outcome::kWriteAcknowledged);
    writes_.front().reply(entry.position);
  }
}

void Service::LeaderRead(const Put& query, Reply reply) {
  const bool leads = process_.node().role() == raft::Role::kLeader;
  unconfirmed_.push_back({query, std::move(reply),
                          leads ? Outcome::kLeaderRead : Outcome::kLeaderReadOnFollower,
                          process_.node().RequestRead()});
}

void Service::SessionRead(const Put& query, Position after, Reply reply) {
  if (!process_.node().readable()) return;
  waiting_.push_back({query, std::move(reply), Outcome::kSessionRead, 0, after});
  AnswerWaitingReads();
}

void Service::OnReadResult(const raft::ReadResult& result) {
  for (; !unconfirmed_.empty() && unconfirmed_.front().ticket <= result.ticket;
       unconfirmed_.pop_front()) {
    if (!result.position) continue;
    unconfirmed_.front().after = *result.position;
    waiting_.push_back(std::move(unconfirmed_.front()));
  }
  AnswerWaitingReads();
}

void Service::AnswerWaitingReads() {
  if (!process_.node().readable()) return;
  std::erase_if(waiting_, [&](const Read& read) {
    if (read.after > process_.store().position) return false;
    Answer(read);
    return true;
  });
}

void Service::Answer(const Read& read) {
  const Store& store = process_.store();
  World& world = process_.world();
  const Put& query = read.query;
  Require(store.position >= process_.must_hold(), "P6: {} answered at {}, before catching up to {}",
          process_.id(), store.position, process_.must_hold());
  Require(world.oracle.Includes(store), "P2: {} answered from another history", process_.id());
  IndexEntries entries = EntriesOf(store.data[query.collection], query.field);
  store.ForEachIndex([&](size_t collection, const catalog::Index& index) {
    if (collection != query.collection || FieldOf(index) != query.field) return;
    if (index.state != catalog::IndexState::kCommitted) return;
    const bool ready = store.IsComplete(index.id);
    if (ready) entries = store.indexes.at(index.id).entries;
    world.coverage.Count(ready ? Outcome::kAnswerByIndex : Outcome::kAnswerDespiteUnfinishedIndex);
  });
  if (const catalog::Collection* collection = store.catalog->Find(Namespace(query.collection))) {
    for (const catalog::Index& retired : collection->retired) {
      if (FieldOf(retired) != query.field || !store.IsComplete(retired.id)) continue;
      entries = store.indexes.at(retired.id).entries;
      world.coverage.Count(Outcome::kAnswerByRetiredIndex);
    }
  }
  world.oracle.CheckAnswer(process_.id(), store.position, query, Lookup(entries, query.value));
  world.coverage.Count(read.kind);
  read.reply(store.position);
}

}  // namespace underway::sim
