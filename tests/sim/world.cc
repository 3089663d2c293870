#include "sim/world.h"

#include "sim/member.h"

namespace underway::sim {
namespace {

Store Backup(Position position) {
  Store store;
  store.position = position;
  if (position != 0) store.data[0][0] = {7, 9};
  return store;
}

}  // namespace

Settings Settings::Draw(Random& random, size_t voters) {
  Settings s{.voters = voters, .members = voters, .fewest_voters = voters};
  s.grows = voters > 3 && random.Percent(20);
  if (s.grows) {
    s.voters = random.In(1, 3);
  } else if (random.Percent(35)) {
    s.members = std::min<size_t>(voters + 2, 8);
    s.fewest_voters = std::min<size_t>(voters, 5);
  }
  if (random.Percent(70)) {  // Shorter timeouts fit more elections into a run.
    s.limits.election_ticks = 6;
    s.limits.quorum_ticks = random.OneOf({10, 20});
    s.limits.stall_ticks = 12;
  }
  if (random.Percent(60)) {
    s.limits.append_bytes = random.OneOf({1, 200, 1000});
    s.limits.in_flight_bytes = random.OneOf({200, 2000});
    s.limits.apply_bytes = random.OneOf({100, 4000});
    s.limits.unsynced_apply_bytes = random.OneOf({0, 300, 4000});
    s.limits.cache_bytes = random.OneOf({0, 500, 5000});
  }
  s.limits.notice_ticks = random.OneOf({0, 2});
  s.limits.listen_ticks = 4;
  s.backup_position = random.Percent(10) ? Position(1000) : Position();
  s.retention = random.OneOf({0, 10, 40, 100'000});
  s.sync_time = random.OneOf({1, 5, 40}) * kMilli;
  s.request_gap = random.OneOf({20, 50, 200}) * kMilli;
  s.fault_gap = random.OneOf({100, 300, 800}) * kMilli;
  s.duration = random.In(8, 20) * kSecond;
  s.weather = {.latency = random.OneOf({1, 5, 30}) * kMilli,
               .loss_percent = random.OneOf<uint64_t>({0, 1, 5, 15}),
               .repeat_percent = random.OneOf<uint64_t>({0, 3}),
               .straggler_percent = random.OneOf<uint64_t>({0, 2, 10})};
  s.ambush_percent = random.OneOf({0, 5, 25});
  s.unique_indexes = random.Percent(30);
  s.backlog_limit = random.OneOf({2, 20, 100'000});
  s.priorities = random.Percent(40);
  s.split_brain = random.Percent(35);
  if (s.split_brain) {
    s.limits.quorum_ticks = 200;
    s.fault_gap = random.OneOf({300, 800}) * kMilli;
  }
  return s;
}

World::World(uint64_t seed, size_t voters, bool trace)
    : tracing(trace),
      random(seed),
      settings(Settings::Draw(random, voters)),
      oracle(coverage, Backup(settings.backup_position)),
      network(*this, settings.weather) {
  for (size_t number = 0; number < settings.members; ++number) {
    Disk disk;
    if (number == 0 || (number < settings.voters && random.Percent(50))) {
      disk.store = Backup(settings.backup_position);
      disk.restoring = true;
    }
    members.push_back(std::make_unique<Member>(*this, number, std::move(disk)));
  }
}

World::~World() = default;

}  // namespace underway::sim
