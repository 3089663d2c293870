// The decisions of a shared scan, alone and in a simulated set whose members stop, lag and restart.
#include "job/sharing/shares.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>
#include <set>

#include "base/error.h"

namespace underway::job {
namespace {

constexpr int kKeys = 240;
constexpr int kPieceKeys = 4;
constexpr int kRoundTicks = 12;
constexpr int kMostTicks = 20'000;
constexpr uint64_t kEntryBytes = 1 << 20;

std::string Key(int number) { return fmt::format("{:04}", number); }
RangeSet Everything() { return RangeSet({Key(0), Key(kKeys)}); }

std::vector<std::string> Cuts(int first) {
  std::vector<std::string> cuts;
  for (int key = first; key < kKeys; key += kPieceKeys) cuts.push_back(Key(key));
  return cuts;
}

using Entry = std::pair<int, int>;  // A document's value, and its key.
using Entries = std::set<Entry>;

// Every state of the documents, by position. A value of 0 means that there is no such document.
struct Log {
  struct State {
    std::vector<int> values;
    uint64_t history;
  };

  Position end() const { return Position(states.size() - 1); }
  int ValueAt(Position position, int key) const { return states[position.number()].values[key]; }

  std::vector<State> states;
  uint64_t lineage = 1;
};

struct Rules {
  int members = 5;
  bool dear = true;
  int slow_ticks = 1;           // That the last member takes for a document. The others take one.
  double transfer_seconds = 1;  // What a member finds that a run took. A tick is a second.
  bool faults = false;
  bool silent = false;
  // Each breaks one of the invariants, as a member that does not check them would.
  bool ignores_first = false;
  bool ignores_last = false;
};

class Set {
 public:
  Set(const Rules& rules, uint64_t seed) : rules_(rules), random_(seed), members_(rules.members) {
    log_.states.assign(2, {std::vector<int>(kKeys), 1});
    for (int& value : log_.states[1].values) value = Below(50);
    for (Member& member : members_) {
      member.down_ticks = Below(rules.faults ? 60 : 3);
      member.skips = rules.faults && Below(2) == 0;
    }
  }

  // Whether every member finishes with an index that equals its documents.
  bool Run() {
    const auto finished = [](const Member& member) { return member.finished_at != 0; };
    for (tick_ = 1; tick_ < kMostTicks && !std::ranges::all_of(members_, finished); ++tick_) {
      Write();
      if (rules_.faults && Below(400) == 0) Force();
      for (size_t self = 0; self < members_.size(); ++self) Step(self);
    }
    EXPECT_LT(tick_, kMostTicks) << "a member never finished";
    return exact_;
  }

  struct Counts {
    int scanned = 0;  // Documents, by all members.
    int taken = 0;    // Runs.
    int last_tick = 0;
    int from_leader = 0;
  };
  Counts counts() const { return counts_; }

 private:
  struct Saved {
    RangeSet left = Everything();
    Entries entries;
    Position buffered_from;
    Taken taken;
  };

  struct Stored {
    Position applied = 1;
    std::map<Entry, bool> side;  // True for a put.
    Saved record;
  };

  struct Member {
    Stored store, durable;
    Saved state, filed;
    bool begun = false;
    bool skips = false;  // It buffers nothing yet in the second half of the keys.
    int down_ticks = 0, stalled_ticks = 0, cut_ticks = 0, finished_at = 0;

    std::optional<Shares> shares;
    int age = 0, round_ticks = 0;
    std::optional<Range> piece;
    Offer making;
    Entries made;
    std::map<size_t, Offer> coming;
  };

  int Below(int bound) { return static_cast<int>(random_() % bound); }

  void Write() {
    Log::State next = log_.states.back();
    next.values[Below(kKeys)] = Below(50);
    log_.states.push_back(std::move(next));
  }

  // All crash, and the set goes on without the writes that no store has kept.
  void Force() {
    Position kept = 1;
    for (Member& member : members_) {
      Crash(member);
      kept = std::max(kept, member.durable.applied);
    }
    log_.states.resize(kept.number() + 1);
    ++log_.lineage;
    Write();
    log_.states.back().history = log_.lineage;
  }

  // The filed checkpoint outlasts the store's last steps.
  void Crash(Member& member) {
    if (member.finished_at != 0) member.durable = member.store;
    member.shares.reset();
    member.down_ticks = 1 + Below(40);
    member.stalled_ticks = Below(80);
    if (!member.begun) return void(member.store = member.durable);
    member.store = member.durable;
    member.state = member.filed;
    member.skips = false;
    member.coming.clear();
    member.piece.reset();
    member.making = {};
    member.made.clear();
  }

  void Apply(Member& member) {
    if (member.stalled_ticks > 0) return void(--member.stalled_ticks);
    for (int count = 3; count > 0 && member.store.applied < log_.end(); --count) {
      const Position before = member.store.applied;
      ++member.store.applied;
      for (int key = 0; member.begun && key < (member.skips ? kKeys / 2 : kKeys); ++key) {
        const int old = log_.ValueAt(before, key), now = log_.ValueAt(before + 1, key);
        if (old != now && old != 0) member.store.side[{old, key}] = false;
        if (old != now && now != 0) member.store.side[{now, key}] = true;
      }
    }
  }

  void Step(size_t self) {
    Member& member = members_[self];
    if (member.down_ticks > 0) {
      if (!member.begun) Apply(member);
      return void(--member.down_ticks);
    }
    if (member.finished_at != 0) return;
    if (rules_.faults) {
      if (Below(300) == 0) return Crash(member);
      if (Below(60) == 0) member.stalled_ticks = Below(60);
      if (Below(150) == 0) member.cut_ticks = Below(60);
      if (Below(100) == 0) member.durable = member.store;
      member.cut_ticks = std::max(0, member.cut_ticks - 1);
    }
    Apply(member);
    if (!member.shares) {
      if (!std::exchange(member.begun, true)) member.durable = member.store;
      member.shares.emplace(self, members_.size());
      member.age = 0;
      BeginRound(self);
    }
    ++member.age;
    for (size_t peer = 0; peer < members_.size(); ++peer) {
      if (peer != self) Follow(member, peer);
    }
    const bool pauses = self + 1 == members_.size() && tick_ % rules_.slow_ticks != 0;
    if ((pauses || ScanOne(member)) && ++member.round_ticks < kRoundTicks) return;
    EndRound(member);
    if (member.finished_at == 0) BeginRound(self);
  }

  void BeginRound(size_t self) {
    Member& member = members_[self];
    Saved& state = member.state;
    if (member.skips && (member.shares->takes() || !state.left.Overlaps({"", Key(kKeys / 2)}))) {
      member.skips = false;
      member.durable = member.store;
    }
    if (!member.skips && state.buffered_from == 0) state.buffered_from = member.store.applied;
    RangeSet reach = state.left;
    if (member.skips) reach.Remove({Key(kKeys / 2), Key(kKeys)});
    member.shares->BeginRound(
        {state.left, reach, Cuts(1 + static_cast<int>(self) % kPieceKeys), state.buffered_from});
    member.round_ticks = 0;
  }

  // From the tables, which a barrier first brings up to the floor. False if the round is over.
  bool ScanOne(Member& member) {
    if (!member.piece) member.piece = member.shares->NextPiece();
    if (!member.piece || member.shares->finished()) return false;
    if (member.durable.applied < member.shares->floor()) member.durable = member.store;
    const Position at = member.durable.applied;
    const int key = std::stoi(member.piece->begin);
    if (log_.ValueAt(at, key) != 0) member.made.insert({log_.ValueAt(at, key), key});
    if (member.making.run.documents++ == 0) member.making.first = at;
    member.making.run.sources.Add({Key(key), Key(key + 1)});
    ++counts_.scanned;
    member.piece->begin = Key(key + 1);
    if (member.piece->empty()) member.piece.reset();
    return true;
  }

  void EndRound(Member& member) {
    member.piece.reset();
    Saved& state = member.state;
    if (Offer offer = std::exchange(member.making, {}); offer.run.documents > 0) {
      offer.id = runs_.size() + 1;
      offer.last = member.store.applied;
      offer.history = log_.states[offer.last.number()].history;
      offer.run.segments.push_back(
          {.id = offer.id, .raw_bytes = offer.run.documents * kEntryBytes});
      state.left.Remove(offer.run.sources);
      state.entries.insert(member.made.begin(), member.made.end());
      runs_[offer.id] = std::exchange(member.made, {});
      member.shares->Scanned(offer.run, rules_.dear ? 100 * offer.run.raw_bytes() : 0);
      member.shares->Shelve(std::move(offer));
    }
    const Grounding grounding = CheckTaken(member);
    member.filed = state;
    if (state.left.empty() && grounding == Grounding::kApplied) Finish(member);
  }

  Grounding CheckTaken(Member& member) {
    const auto history_at = [&](Position at) { return log_.states[at.number()].history; };
    const Grounding grounding =
        GroundingOf(member.state.taken, {member.store.applied, history_at}, log_.lineage);
    if (grounding == Grounding::kLost) member.state = {.buffered_from = member.state.buffered_from};
    return grounding;
  }

  static double ShareOf(const Member& member) {
    int left = -static_cast<int>(member.making.run.documents);
    for (const Range& range : member.state.left.ranges()) {
      left += std::stoi(range.end) - std::stoi(range.begin);
    }
    return 1 - static_cast<double>(std::max(left, 0)) / kKeys;
  }

  // A transfer takes a tick. A finished member goes on giving, as it does while it merges.
  void Follow(Member& member, size_t peer) {
    Member& giver = members_[peer];
    const bool heard = !rules_.silent && giver.shares && member.cut_ticks + giver.cut_ticks == 0;
    if (auto coming = member.coming.extract(peer)) {
      const Offer& offer = coming.mapped();
      const bool taken = heard && giver.shares->FindSegment(offer.id) != nullptr;
      member.shares->EndTaking(offer, taken, rules_.transfer_seconds);
      if (taken) Adopt(member, offer);
      if (taken && peer == 0) ++counts_.from_leader;
    }
    std::optional<News> news;
    if (heard) {
      Poll poll =
          std::get<Poll>(DecodeRequest(Encode(Request{.body = member.shares->MakePoll()})).body);
      if (rules_.ignores_first) poll.buffered_from = 0;
      news = giver.shares->Answer(poll, giver.store.applied, ShareOf(giver), /*leads=*/peer == 0);
      for (Offer& offer : news->offers) {
        if (rules_.ignores_first) offer.first = kMaxPosition;
        if (rules_.ignores_last) offer.last = 1, offer.history = 1;
      }
    }
    member.shares->Hear(peer, std::move(news));
    if (member.age > 2 * kRoundTicks)
      member.shares->Consider(ShareOf(member), 1.0 / rules_.slow_ticks);
    const auto history_at = [&](Position at) { return log_.states[at.number()].history; };
    if (auto wanted = member.shares->BeginTaking(peer, {member.store.applied, history_at})) {
      member.coming[peer] = std::move(wanted->offer);
    }
  }

  void Adopt(Member& member, const Offer& offer) {
    CheckTaken(member);
    Saved& state = member.state;
    if (offer.last > state.taken.last) state.taken = {offer.last, offer.history, log_.lineage};
    state.left.Remove(offer.run.sources);
    state.entries.insert(runs_[offer.id].begin(), runs_[offer.id].end());
    ++counts_.taken;
  }

  void Finish(Member& member) {
    Entries index = member.state.entries, expected;
    for (const auto& [entry, put] : member.store.side) {
      put ? void(index.insert(entry)) : void(index.erase(entry));
    }
    for (int key = 0; key < kKeys; ++key) {
      const int value = log_.ValueAt(member.store.applied, key);
      if (value != 0) expected.insert({value, key});
    }
    exact_ = exact_ && index == expected;
    counts_.last_tick = member.finished_at = tick_;
  }

  const Rules rules_;
  std::mt19937_64 random_;
  Log log_;
  std::vector<Member> members_;
  std::map<uint64_t, Entries> runs_;
  int tick_ = 0;
  bool exact_ = true;
  Counts counts_;
};

constexpr uint64_t kSeeds = 60;

Rules WithFaults(uint64_t seed) {
  return {.members = seed % 3 == 0 ? 3 : 5,
          .dear = seed % 2 == 0,
          .slow_ticks = 1 + static_cast<int>(seed % 5),
          .faults = true};
}

Set::Counts CountsOf(const Rules& rules, uint64_t seed = 1) {
  Set set(rules, seed);
  EXPECT_TRUE(set.Run()) << "seed " << seed;
  return set.counts();
}

bool FailsSomewhere(bool Rules::* broken) {
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    Rules rules = WithFaults(seed);
    rules.*broken = true;
    if (!Set(rules, seed).Run()) return true;
  }
  return false;
}

TEST(SharesTest, EveryIndexIsExactThroughCrashesLagsCutsAndForces) {
  int taken = 0;
  for (uint64_t seed = 0; seed < kSeeds; ++seed) taken += CountsOf(WithFaults(seed), seed).taken;
  EXPECT_GT(taken, 10 * kSeeds);
}

TEST(SharesTest, ARunFromBeforeTheBufferMakesAWrongIndex) {
  EXPECT_TRUE(FailsSomewhere(&Rules::ignores_first));
}

TEST(SharesTest, ARunFromTheFutureMakesAWrongIndex) {
  EXPECT_TRUE(FailsSomewhere(&Rules::ignores_last));
}

TEST(SharesTest, EachFinishesAloneWhileTheOthersAreSilent) {
  const Set::Counts counts = CountsOf({.silent = true});
  EXPECT_EQ(counts.scanned, 5 * kKeys);
  EXPECT_EQ(counts.taken, 0);
}

TEST(SharesTest, MembersThatKeepPaceScanAlone) {
  const Set::Counts counts = CountsOf({.dear = false});
  EXPECT_EQ(counts.scanned, 5 * kKeys);
  EXPECT_EQ(counts.taken, 0);
}

TEST(SharesTest, ADearScanIsDivided) {
  for (const int slow_ticks : {1, 6}) {
    EXPECT_LT(CountsOf({.slow_ticks = slow_ticks}).last_tick, kKeys * 45 / 100) << slow_ticks;
  }
}

TEST(SharesTest, ASlowMemberEndsItsScanWithTheOthers) {
  const Set::Counts counts = CountsOf({.dear = false, .slow_ticks = 4});
  EXPECT_LT(counts.last_tick, kKeys * 5 / 4);
  EXPECT_EQ(counts.from_leader, 0);
}

TEST(SharesTest, FromColumnsItStopsTakingIfThatIsHardlyFaster) {
  EXPECT_EQ(CountsOf({.dear = false, .slow_ticks = 4, .transfer_seconds = 40}).taken, 1);
  EXPECT_GT(CountsOf({.dear = true, .transfer_seconds = 40}).taken, 20);
}

TEST(SharesTest, TakenRunsAwaitTheLogOfTheSameSetAlone) {
  const auto history_at = [](Position /*position*/) -> uint64_t { return 7; };
  const Taken taken{.last = 10, .history = 7, .lineage = 1};
  EXPECT_EQ(GroundingOf(taken, {10, history_at}, 2), Grounding::kApplied);
  EXPECT_EQ(GroundingOf(taken, {9, history_at}, 1), Grounding::kAwaited);
  EXPECT_EQ(GroundingOf(taken, {9, history_at}, 2), Grounding::kLost);
  EXPECT_EQ(GroundingOf({.last = 10, .history = 8}, {11, history_at}, 0), Grounding::kLost);
}

TEST(SharesTest, MessagesAreReadBackAndCutOnesAreRefused) {
  const sort::Run run{{{.id = 5, .entries = 2, .keys = {"a", "b"}}}, Everything(), 9};
  const News news{500, true, true, false, RangeSet({"x", "y"}), {{3, run, 4, 6, 77}}};
  const std::string bytes = Encode(news);
  EXPECT_EQ(DecodeNews(bytes), news);
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THROW(DecodeNews(bytes.substr(0, size)), Error) << size;
  }
  const Request fetch{1, 2, Fetch{3, 4}};
  EXPECT_EQ(DecodeRequest(Encode(fetch)), fetch);
}

}  // namespace
}  // namespace underway::job
