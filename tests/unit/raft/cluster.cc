#include "unit/raft/cluster.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace underway::raft {
namespace {

void MoveBaseToCommit(TestDisk& disk, const Node& node) {
  const LogIndex& log = node.log();
  for (Position position = log.base().position; position <= node.commit(); ++position) {
    disk.trimmed_ids[position] = log.HistoryAt(position).id;
  }
  disk.base = log.BaseAt(node.commit());
}

}  // namespace

std::vector<MemberId> Names(std::string_view letters) {
  std::vector<MemberId> names;
  for (const char letter : letters) names.emplace_back(1, letter);
  return names;
}

void Cluster::Found(std::string_view names) {
  Add(names, names);
  Elect(names.front());
}

void Cluster::Add(std::string_view names, std::string_view seeds) {
  for (const char name : names) members_[name].seeds = Names(seeds);
  Start(names);
}

void Cluster::Start(std::string_view names) {
  for (const char name : names) Boot(name, false);
}

void Cluster::Stop(std::string_view names) {
  for (const char name : names) members_[name].node.reset();
}

void Cluster::RestartUnderMark(char name) { Boot(name, true); }

void Cluster::RestartWith(char name, TestDisk disk) {
  members_[name].disk = std::move(disk);
  Boot(name, false);
}

void Cluster::Boot(char name, bool under_mark) {
  TestMember& member = members_[name];
  member = {.disk = std::move(member.disk),
            .seeds = std::move(member.seeds),
            .nonce = under_mark ? member.nonce : ++seed_,
            .set_version = member.set_version};
  Recovered recovered{member.disk.state, LogIndex(member.disk.base),
                      member.disk.base.point.position, member.nonce, under_mark};
  for (const Entry& entry : member.disk.entries) recovered.log.Append(entry);
  Options options{MemberId(1, name), member.seeds, 2, ++seed_, limits_, member.set_version};
  options.applied_history_id = [&member](Position at) { return member.disk.trimmed_ids[at]; };
  member.node = std::make_unique<Node>(std::move(options), std::move(recovered));
}

void Cluster::Isolate(std::string side) {
  fate = [side = std::move(side)](const Packet& packet) {
    const bool crosses =
        std::ranges::count(side, packet.from) != std::ranges::count(side, packet.to);
    return crosses ? Fate::kDrop : Fate::kDeliver;
  };
}

void Cluster::ReleaseHeld(const std::function<bool(const Packet&)>& which) {
  for (Packet& packet : std::exchange(held, {})) {
    if (which && !which(packet)) {
      held.push_back(std::move(packet));
    } else if (members_[packet.to].node) {
      node(packet.to).Step(MemberId(1, packet.from), std::move(packet.message));
    }
  }
  Settle();
}

void Cluster::SyncOne(char name) {
  TestMember& member = members_[name];
  const raft::Write write = std::move(member.unsynced.front());
  member.unsynced.pop_front();
  if (write.state) member.disk.state = *write.state;
  for (const Entry& entry : write.entries) {
    member.disk.entries.resize(entry.position - member.disk.base.point.position - 1);
    member.disk.entries.push_back(entry);
  }
  member.node->OnPersisted(write.id);
}

bool Cluster::Pump(char name) {
  TestMember& member = members_[name];
  Effects effects;
  member.node->TakeEffects(effects);
  member.nonce = member.node->nonce();
  for (const Outgoing& outgoing : effects.messages) {
    const auto* request = std::get_if<VoteRequest>(&outgoing.message.body);
    if (member.abstains && request != nullptr && request->pre_vote) continue;
    std::string bytes;
    EncodeMessage(outgoing.message, bytes);
    in_flight_.push_back({name, outgoing.to[0], DecodeMessage(Payload(std::move(bytes)))});
  }
  if (effects.write) member.unsynced.push_back(std::move(*effects.write));
  const bool syncs = !member.disk_stalled && !member.unsynced.empty();
  if (syncs) SyncOne(name);
  for (const LoadRequest& load : effects.loads) {
    const Position base = member.disk.base.point.position;
    member.node->OnLoaded(load.id, {member.disk.entries.at(load.first - base - 1)});
  }
  std::ranges::copy(effects.apply, std::back_inserter(member.applied));
  const bool applies = !member.apply_stalled && !member.applied.empty() &&
                       member.applied.back().position > member.node->status().applied;
  if (applies) member.node->OnApplied(member.applied.back().position);
  std::ranges::copy(effects.reads, std::back_inserter(member.reads));
  std::ranges::copy(effects.notes, std::back_inserter(member.notes));
  if (effects.snapshot) member.snapshot = effects.snapshot;
  return syncs || !effects.loads.empty() || applies || effects.status_changed;
}

void Cluster::Settle() {
  for (bool busy = true; busy;) {
    busy = false;
    for (auto& [name, member] : members_) {
      if (member.node && !member.paused) busy |= Pump(name);
    }
    for (Packet& packet : std::exchange(in_flight_, {})) {
      busy = true;
      TestMember& receiver = members_[packet.to];
      const Fate decided = fate ? fate(packet) : Fate::kDeliver;
      if (decided == Fate::kDrop || !receiver.node) continue;
      if (decided == Fate::kHold || receiver.paused) {
        held.push_back(std::move(packet));
      } else {
        receiver.node->Step(MemberId(1, packet.from), std::move(packet.message));
      }
    }
  }
}

void Cluster::Tick(uint64_t ticks) {
  for (; ticks > 0; --ticks) {
    for (auto& [name, member] : members_) {
      if (member.node && !member.paused) member.node->Tick(wall_seconds);
    }
    Settle();
  }
}

void Cluster::Elect(char name) {
  for (auto& [other, member] : members_) member.abstains = other != name;
  for (uint64_t tick = 0; tick < kPatienceTicks && node(name).role() != Role::kLeader; ++tick) {
    Tick();
  }
  for (auto& [other, member] : members_) member.abstains = false;
  ASSERT_EQ(node(name).role(), Role::kLeader) << name;
}

char Cluster::LeaderAmong(std::string_view names) {
  char leader = 0;
  for (const char name : names) {
    if (!members_[name].node || node(name).role() != Role::kLeader) continue;
    if (leader == 0 || node(name).term() > node(leader).term()) leader = name;
  }
  return leader;
}

Position Cluster::Write(char leader, std::string data) {
  const Position position = node(leader).Propose(Payload(std::move(data))).value();
  Settle();
  return position;
}

std::string Cluster::Data(char name) {
  std::string data;
  for (const Entry& entry : members_[name].applied) {
    if (entry.kind == EntryKind::kData) data += entry.payload.bytes();
  }
  return data;
}

void Cluster::Install(char receiver, char donor) {
  TestMember& member = members_[receiver];
  CHECK(member.snapshot && node(donor).commit() >= member.snapshot->at_least);
  member.snapshot.reset();
  member.disk.trimmed_ids = members_[donor].disk.trimmed_ids;
  MoveBaseToCommit(member.disk, node(donor));
  member.disk.entries.clear();
  member.applied = members_[donor].applied;
  member.node->OnSnapshotInstalled(LogIndex(member.disk.base), member.disk.base.point.position);
}

void Cluster::Compact(char name) {
  TestDisk& disk = members_[name].disk;
  const Position position = node(name).commit();
  MoveBaseToCommit(disk, node(name));
  std::erase_if(disk.entries, [&](const Entry& entry) { return entry.position <= position; });
  node(name).Compact(position);
}

}  // namespace underway::raft
