#include "write/statements/settling.h"

#include <thread>

#include "base/set_version.h"
#include "write/services.h"
#include "write/statements/settling_note.h"

namespace underway::write {
namespace {

using namespace std::chrono_literals;

// A layer of fewer keys settles in a step of a few milliseconds.
constexpr size_t kManyKeys = 4096;
constexpr size_t kManyDocuments = kManyKeys / 64;  // Each may have a key in every index.
constexpr uint64_t kSliceBytes = 256 << 10;
constexpr auto kNoteInterval = 20ms;
constexpr auto kNoteLasts = 3 * kNoteInterval;
constexpr auto kLeastPatience = 1s;
constexpr auto kPoll = 1ms;

}  // namespace

Settling::Settling(Services& services) : services_(services) {
  services.replica.OnNote([this](const MemberId& /*from*/, std::string_view note) {
    if (note == kSettlingNote) heard_at_ = Clock::now();
  });
}

bool Settling::SettlesHere() const { return services_.store.SettlingKeys() >= kManyKeys; }

void Settling::OnApplied() {
  if (SettlesHere() && !telling_.exchange(true)) services_.timer.After({}, [this] { Tell(); });
}

void Settling::Tell() {
  replica::Replica& replica = services_.replica;
  if (!SettlesHere() || services_.timer.stopped() || replica.WritableTerm() != 0 ||
      !replica.AllMembersRead(kSetVersion9)) {
    telling_ = false;
    return;
  }
  replica.SendToLeader(std::string(kSettlingNote));
  services_.timer.After(kNoteInterval, [this] { Tell(); });
}

void Settling::OnCommit(Position position, size_t documents) {
  if (documents >= kManyDocuments) last_commit_ = position;
}

// The others get as long again as this member took. A full or failed disk may keep its
// own steps from coming, and then the write finds that out for itself.
void Settling::Await(Term term, const Operation& operation) {
  const replica::Replica& replica = services_.replica;
  const auto wait_while = [&](const auto& goes_on, Clock::duration longest) {
    for (const Deadline end = Clock::now() + longest; goes_on() && Clock::now() < end;) {
      if (replica.WritableTerm() != term) throw NotPrimaryError();
      operation.Check();
      std::this_thread::sleep_for(kPoll);
    }
  };
  const Clock::time_point began = Clock::now();
  const Position commit = last_commit_.exchange(0);
  wait_while([&] { return replica.applied() < commit && !replica.RefusalToGrow(); }, 1min);
  // The store pauses between slices for the sake of small requests. Without any, this need not.
  while (SettlesHere() && !services_.small_requests.Recent()) {
    operation.Check();
    services_.store.Settle(kSliceBytes);
  }
  wait_while([this] { return SettlesHere(); }, 1min);
  wait_while([this] { return Clock::now() < heard_at_.load() + kNoteLasts; },
             Clock::now() - began + kLeastPatience);
}

}  // namespace underway::write
