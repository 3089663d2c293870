#include "mirror/holds.h"

#include <algorithm>

#include "mirror/login.h"
#include "mirror/record_store.h"
#include "mirror/route.h"

namespace underway::mirror::holds {
namespace {

using bson::Field;

// Release 0.6.0 takes its turn to pause under this key, and so cannot pause beside the holds.
constexpr std::string_view kKey = "pause";

struct Hold {
  WriteBlock block;
  uint64_t stood_at = 0;  // A cluster time up to which the mode has stayed on. 0 until it is on.
  uint64_t made_at = 0;   // A cluster time.
};

struct Request {
  std::string nonce;
  std::optional<WriteBlock> block;  // None for a lift.
  Route route;
};

struct Ledger {
  Hold* Find(std::string_view name) {
    const auto found = std::ranges::find_if(holds, [&](auto& h) { return h.block.name == name; });
    return found == holds.end() ? nullptr : &*found;
  }
  void Erase(std::string_view name) {
    std::erase_if(holds, [&](const Hold& hold) { return hold.block.name == name; });
  }
  void ForgetRequestsFor(std::string_view name) {
    std::erase_if(unanswered, [&](auto& each) { return each.block && each.block->name == name; });
  }
  // Their mirrors may have died. One that has not only fails its finish.
  bool EraseReservations(uint64_t made_before = UINT64_MAX) {
    return std::erase_if(holds, [&](const Hold& hold) {
             return IsReservation(hold.block) && hold.made_at < made_before;
           }) != 0;
  }
  int64_t CountNeedingMode() const {
    return std::ranges::count_if(holds, std::not_fn(IsReservation), &Hold::block);
  }
  bool AwaitsLift() const {
    return std::ranges::any_of(unanswered, [](const Request& each) { return !each.block; });
  }
  std::vector<WriteBlock> Blocks() const {
    std::vector<WriteBlock> blocks;
    std::ranges::transform(holds, std::back_inserter(blocks), &Hold::block);
    return blocks;
  }

  int64_t revision = 0;
  std::vector<Hold> holds;
  std::vector<Hold> unproven;  // The oplog has a gap since they stood. They count only after Vouch.
  std::vector<Request> unanswered;
  // Not stored: what Load found, and a cluster time just before.
  bool mode_is_on = false;
  uint64_t now = 0;
};

void Fields(Hold& hold, auto&& field) {
  field("block", hold.block);
  field("stoodAt", hold.stood_at);
  field("madeAt", hold.made_at);
}

void Fields(Request& request, auto&& field) {
  field("nonce", request.nonce);
  field("block", request.block);
  field("route", request.route);
}

void Fields(Ledger& ledger, auto&& field) {
  field("revision", ledger.revision);
  field("holds", ledger.holds);
  field("unproven", ledger.unproven);
  field("unanswered", ledger.unanswered);
}

// MongoDB cannot tell while its global lock is held or awaited. That error may be retried.
bool ModeIsOnNow(Link& link) {
  constexpr int kUnknown = 0, kEnabled = 2;
  bson::Builder command = Command("serverStatus", 1);
  for (const char* large : {"metrics", "wiredTiger", "tcmalloc"}) command.Add(large, 0);
  const bson::Document status = link.Run("admin", command.Finish());
  const auto mode =
      bson::Optional(ToDocument(Field(status, "repl")), "userWriteBlockMode", bson::ToInteger);
  if (mode == kUnknown)
    Fail(Code::kExceededTimeLimit, "{} cannot say whether it blocks writes", link.set().name);
  return mode == kEnabled;
}

bool ModeIsOn(Link& link) {
  bool is_on = false;
  link.Retry([&] { is_on = ModeIsOnNow(link); });
  return is_on;
}

Ledger Stored(Link& link, std::string_view level) {
  std::vector<Ledger> found = FindRecords<Ledger>(link, Command("_id", kKey).Finish(), level);
  return found.empty() ? Ledger() : std::move(found.front());
}

// With what the mode and its history say of the holds.
Ledger Load(Link& link) {
  Ledger ledger = Stored(link, "linearizable");
  ledger.now = link.CommittedTime();
  ledger.mode_is_on = ModeIsOn(link);
  const auto judge = [&](Hold hold, bool proven) {
    if (hold.stood_at == 0) return ledger.holds.push_back(std::move(hold));
    const History history = ledger.mode_is_on ? ModeSince(link, hold.stood_at) : History::kLifted;
    proven &= history == History::kUnbroken;
    if (history == History::kLifted || (!proven && IsUnsealed(hold.block))) return;
    hold.stood_at = std::max(hold.stood_at, ledger.now);
    (proven ? ledger.holds : ledger.unproven).push_back(std::move(hold));
  };
  for (Hold& hold : std::exchange(ledger.unproven, {})) judge(std::move(hold), false);
  for (Hold& hold : std::exchange(ledger.holds, {})) judge(std::move(hold), true);
  if (!ledger.mode_is_on || ledger.CountNeedingMode() != 0) return ledger;
  WriteBlock cause;  // A request that came after its hold was lifted, or else an operator.
  for (const Request& request : ledger.unanswered) cause = request.block.value_or(cause);
  ledger.ForgetRequestsFor(cause.name);
  ledger.holds.push_back({cause, ledger.now});
  return ledger;
}

// Stores what `edit` makes of the ledger, unless it returns false. It may be called several times.
bool Update(Link& link, const std::function<bool(Ledger&)>& edit) {
  while (true) {
    Ledger ledger = Load(link);
    if (!edit(ledger)) return false;
    const int64_t revision = ledger.revision++;
    bson::Builder unchanged = Command("_id", kKey);
    revision == 0 ? unchanged.Open("revision").Add("$exists", false).Close()
                  : unchanged.Add("revision", revision);
    if (ReplaceRecord(link, unchanged.Finish(), Encode(ledger), /*upsert=*/revision == 0))
      return true;
  }
}

// For an edit that adds holds on an operator's word.
void AddHolds(Link& link, const std::function<bool(Ledger&)>& edit) {
  if (!link.supposed_holds()) {
    Update(link, edit);
    return;
  }
  Ledger ledger = Load(link);
  const size_t before = ledger.holds.size();
  edit(ledger);
  for (size_t i = before; i < ledger.holds.size(); ++i)
    link.supposed_holds()->push_back(ledger.holds[i].block);
}

// Whether the error is the server's own word that the request has ended.
bool IsAnswer(const Error& error) {
  return error.code() == Code::kWriteConflict || error.code() == Code::kNotWritablePrimary ||
         error.code() == Code::kInterruptedDueToReplStateChange ||
         error.code() == Code::kInterrupted || error.code() == Code::kUnauthorized;
}

// Stores an edit, and turns the mode on for `block`, or off, if the edit asks for that. Returns the
// time of that change, or 0 if there was none, or nothing if the edit refused.
enum class Verdict { kRefuse, kStore, kStoreAndSend };
std::optional<uint64_t> Change(Link& link, const std::optional<WriteBlock>& block,
                               const std::function<Verdict(Ledger&)>& edit) {
  bson::Builder builder = Command("setUserWriteBlockMode", 1);
  builder.Add("global", block.has_value());
  if (block) builder.Add("comment", block->name);
  const bson::Document command = builder.Finish();
  std::optional<uint64_t> result;
  link.Retry([&] {
    const Request request{Hex(RandomBytes(8)), block, NewRoute(link)};
    Verdict verdict{};
    Update(link, [&](Ledger& ledger) {
      verdict = edit(ledger);
      if (verdict == Verdict::kStoreAndSend) ledger.unanswered.push_back(request);
      return verdict != Verdict::kRefuse;
    });
    if (verdict == Verdict::kStore) result = 0;
    if (verdict != Verdict::kStoreAndSend) return;
    uint64_t time = 0;
    const auto note_answer = [&](Ledger& ledger) {
      std::erase_if(ledger.unanswered, [&](auto& each) { return each.nonce == request.nonce; });
      if (Hold* hold = block ? ledger.Find(block->name) : nullptr) hold->stood_at = time;
      return true;
    };
    bool ended = false;
    try {
      time = client::OperationTime(SendOn(link, request.route, "admin", command, ended));
    } catch (const Error& error) {
      // The member may have made the change before it failed with any other error.
      if (ended && (IsAnswer(error) || error.code() == Code::kHostUnreachable))
        Update(link, note_answer);
      // MongoDB does not retry this command's own write conflicts.
      if (error.code() != Code::kWriteConflict) throw;
      throw Error(Code::kExceededTimeLimit, error.what());
    }
    Update(link, note_answer);
    result = time;
  });
  return result;
}

// No signal interrupts it, since a lift that is left unanswered needs an operator.
bool ChangeToLift(const Link& link, const std::function<Verdict(Ledger&)>& edit) {
  Link steady(link.set());
  const bool lifted = Change(steady, std::nullopt, edit).has_value();
  ReleaseLogins(steady);
  return lifted;
}

}  // namespace

std::vector<WriteBlock> List(Link& link) {
  std::vector<WriteBlock> blocks = Load(link).Blocks();
  for (const WriteBlock& block : link.supposed_holds().value_or(std::vector<WriteBlock>())) {
    if (std::ranges::count(blocks, block.name, &WriteBlock::name) == 0) blocks.push_back(block);
  }
  return blocks;
}

std::optional<uint64_t> Set(Link& link, const WriteBlock& block, int64_t if_epoch) {
  return Change(link, block, [&](Ledger& ledger) {
    Hold* hold = ledger.Find(block.name);
    const int64_t epoch = hold != nullptr ? hold->block.epoch : kNoBlock;
    if (epoch != if_epoch && epoch != block.epoch) return Verdict::kRefuse;
    if (hold == nullptr) hold = &ledger.holds.emplace_back(Hold{.made_at = ledger.now});
    const bool seals = IsUnsealed(hold->block) && !IsUnsealed(block);
    if ((!IsUnsealed(block) && hold->stood_at == 0) || (seals && ledger.AwaitsLift()))
      return Verdict::kRefuse;
    hold->block = block;
    return IsUnsealed(block) && !IsReservation(block) ? Verdict::kStoreAndSend : Verdict::kStore;
  });
}

// The last hold stays until the lift voids it, so that a crash cannot leave the mode unexplained.
bool Lift(Link& link, const WriteBlock& block) {
  return ChangeToLift(link, [&](Ledger& ledger) {
    Hold* hold = ledger.Find(block.name);
    if (hold == nullptr || hold->block.epoch != block.epoch) return Verdict::kRefuse;
    if (!ledger.mode_is_on || IsReservation(block) || ledger.CountNeedingMode() > 1) {
      ledger.Erase(block.name);
      return Verdict::kStore;
    }
    hold->stood_at = std::max(hold->stood_at, ledger.now);
    std::erase_if(ledger.unanswered, [&](const Request& each) {
      return each.block && each.block->name == block.name && !IsInFlight(link, each.route);
    });
    return Verdict::kStoreAndSend;
  });
}

// If another process has just lifted the mode, the write waits for a majority to have that.
void LiftAll(Link& link, const std::function<bool(const std::vector<WriteBlock>&)>& may) {
  ChangeToLift(link, [&](Ledger& ledger) {
    if (!ledger.mode_is_on || !may(ledger.Blocks())) return Verdict::kStore;
    ledger.EraseReservations();
    return Verdict::kStoreAndSend;
  });
}

// A later pause voids this hold before it turns the mode on again, so the mode is read first.
bool Stands(Link& link, const WriteBlock& block) {
  if (!ModeIsOn(link)) return false;
  Ledger ledger = Stored(link, "local");
  const Hold* hold = ledger.Find(block.name);
  return hold != nullptr && hold->block.epoch == block.epoch;
}

void ReleaseLogins(Link& link) {
  constexpr uint64_t kLongestReservation = uint64_t{600} << 32;  // Ten minutes.
  UnblockLogins(link, [&] {
    Update(link, [](Ledger& ledger) {
      return !ledger.mode_is_on && ledger.EraseReservations(ledger.now - kLongestReservation);
    });
    const Ledger ledger = Load(link);
    return !ledger.mode_is_on && ledger.holds.empty();
  });
}

void Renew(Link& link) {
  Update(link, [](Ledger&) { return true; });
}

void CallOff(Link& link, const std::function<bool(const std::string&)>& unwanted) {
  if (link.set().is_underway) return;
  bson::Builder builder = Command("currentOp", 1);
  // While it writes its record it shows as an insert, with only the comment unchanged.
  builder.Open("command.comment").Add("$regex", "^[0-9a-fA-F]{24}-[0-9]+$").Close();
  const bson::Document list = builder.Finish();
  link.Retry([&] {
    const bson::Document reply = link.Run("admin", list);
    for (const bson::Element& each : ToArray(Field(reply, "inprog"))) {
      const bson::View operation = ToDocument(each);
      const bson::Value name = ToDocument(Field(operation, "command"))["comment"];
      if (!name.is(bson::Type::kString) || !unwanted(std::string(name.AsString()))) continue;
      link.Run("admin", Command("killOp", 1).Add("op", operation["opid"]).Finish());
      Fail(Code::kExceededTimeLimit, "the source is still setting the mirror's write block");
    }
    ModeIsOnNow(link);
  });
}

bool AwaitsBlock(Link& link, const std::function<bool(const std::string&)>& unwanted) {
  return !link.set().is_underway &&
         std::ranges::any_of(Stored(link, "majority").unanswered, [&](const Request& each) {
           return each.block && unwanted(each.block->name) && IsInFlight(link, each.route);
         });
}

bool HasUnansweredLift(Link& link) {
  return !link.set().is_underway && Stored(link, "majority").AwaitsLift();
}

void ForgetUnansweredLifts(Link& link) {
  Update(link, [](Ledger& ledger) {
    return std::erase_if(ledger.unanswered, [](const Request& each) { return !each.block; }) != 0;
  });
}

History ModeSince(Link& link, uint64_t time) {
  const Namespace oplog{"local", "oplog.rs"};
  bson::Builder lifts = Command("ns", "config.user_writes_critical_sections");
  lifts.Open("ts").Add("$gt", bson::Timestamp{time}).Close().OpenArray("$or");
  lifts.Push(Command("op", "d").Finish()).Push(Command("o.diff.u.blockUserWrites", false).Finish());
  if (link.HasMatch(oplog, lifts.Close().Finish())) return History::kLifted;
  bson::Builder oldest = Command("find", oplog.collection);
  oldest.Open("projection").Add("ts", 1).Close().Add("limit", 1);
  bool reaches = false;
  link.ForEach(oplog.database, oldest.Finish(), [&](bson::View entry) {
    reaches = entry["ts"].is(bson::Type::kTimestamp) && entry["ts"].AsTimestamp() <= time;
  });
  return reaches ? History::kUnbroken : History::kUnknown;
}

void Vouch(Link& link, const std::function<bool(const WriteBlock&)>& applies) {
  AddHolds(link, [&](Ledger& ledger) {
    const auto vouched = [&](const Hold& hold) { return applies(hold.block); };
    std::ranges::copy_if(ledger.unproven, std::back_inserter(ledger.holds), vouched);
    return std::erase_if(ledger.unproven, vouched) != 0;
  });
}

void Adopt(Link& link, const WriteBlock& block) {
  AddHolds(link, [&](Ledger& ledger) {
    if (ledger.Find("") == nullptr || ledger.Find(block.name) != nullptr) return false;
    std::erase_if(ledger.unproven, [&](const Hold& hold) { return hold.block.name == block.name; });
    ledger.holds.push_back({block, ledger.now});
    return true;
  });
}

}  // namespace underway::mirror::holds
