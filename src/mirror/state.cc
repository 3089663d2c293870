#include "mirror/state.h"

#include "bson/compare.h"
#include "bson/fields.h"
#include "bson/json.h"
#include "mirror/holds.h"
#include "mirror/record_store.h"

namespace underway::mirror {

void Fields(Control& control, auto&& field) {
  field("mirror", control.id);
  field("revision", control.revision);
  field("sourceId", control.source_id);
  field("sourceName", control.source_name);
  field("targetId", control.target_id);
  field("block", control.block);
  field("departure", control.departure);
  field("consents", control.consents);
  field("leaves", control.leaves);
  field("scope", control.scope);
  field("leftOut", control.left_out);
  field("returns", control.returns);
  field("epoch", control.epoch);
  field("renewedEpoch", control.renewed_epoch);
  field("stage", control.stage);
  field("comparisons", control.comparisons);
  field("pauses", control.pauses);
  field("released", control.released);
  field("longestPause", control.longest_pause_ms);
  field("blocksSource", control.nameless_block);
  field("failure", control.failure);
  field("agreedAt", control.agreed_at);
  field("reported", control.reported);
  field("removed", control.removed);
}

namespace {

constexpr std::string_view kLatest = "latest";  // An earlier control record has its mirror's id.
constexpr int kWriteBits = 40;                  // Of a session's numbers, below the epoch.
constexpr std::string_view kTakenOver = "another process has taken this mirror over";

template <class Record>
std::string KeyOf(const std::string& id) {
  return id + (std::is_same_v<Record, Contents>     ? "/contents"
               : std::is_same_v<Record, Status>     ? "/status"
               : std::is_same_v<Record, Adopted>    ? "/adopted/"
               : std::is_same_v<Record, HeldExpiry> ? "/expiry/"
                                                    : "/checkpoint");
}

bson::Document KeysFrom(std::string_view start) {
  bson::Builder filter;
  return filter.Open("_id").Add("$regex", fmt::format("^{}", start)).Close().Finish();
}

std::string SessionOf(const Control& control, size_t session) {
  CHECK(session < kSessions);
  std::string uuid;
  for (const size_t half : {0, 1}) PutFixed(uuid, Checksum(control.id, 2 * session + half));
  return uuid;
}

std::vector<Control> FindControls(Link& target, bson::View filter, std::string_view level) {
  std::vector<Control> found = FindRecords<Control>(target, filter, level);
  for (const Control& control : found) {
    if (control.stage == Stage::kFinished || !(control.is_of_0_6_0() || control.nameless_block))
      continue;
    throw Halt(
        "release 0.6.0 began the unfinished mirror of {}. Use the command of release 0.6.1 to "
        "finish it, or to end it with `mirror abort --discard`",
        control.Describe());
  }
  return found;
}

template <class Record>
void Put(Link& target, std::string_view key, const Record& record) {
  ReplaceRecord(target, Command("_id", key).Finish(), Encode(record), true);
}

}  // namespace

std::string Control::Describe() const {
  return fmt::format("{}{} from the set {}",
                     scope.where.empty() ? "" : bson::ToJson(scope.where) + " in ",
                     scope.database.empty() ? "all databases" : scope.database, source_name);
}

bool Control::Moves(const Scope& other) const {
  return scope.database == other.database && bson::Compare(scope.where, other.where) == 0;
}

// A firm that returns stays out of answers until it has arrived.
WriteBlock Control::TargetBlock() const {
  WriteBlock incoming{block, epoch, scope, /*incoming=*/true};
  if (departure && !scope.where.empty()) incoming.moved_to = source_name;
  return incoming;
}

void Control::TakeDeparture(const WriteBlock& found) {
  departure = found;
  block = found.name;
  epoch = std::max(epoch, found.epoch);
}

std::optional<Control> LoadControl(Link& target) {
  std::vector<Control> found = FindControls(target, Command("_id", kLatest).Finish(), "majority");
  return found.empty() ? std::nullopt : std::optional(std::move(found.front()));
}

Control RequireControl(Link& target) {
  std::optional<Control> control = LoadControl(target);
  if (!control) throw Halt("nothing is being mirrored to the set {}", target.set().name);
  return std::move(*control);
}

bson::Document Arrivals(client::Client& set) {
  bson::Builder ids = Command("distinct", kRecordCollection);
  ids.Add("key", "mirror").Open("query").Open("stage").OpenArray("$in");
  for (const Stage stage : {Stage::kAgreed, Stage::kFinished})
    ids.Push(static_cast<int32_t>(stage));
  const bson::Document reply = set.Run("admin", ids.Close().Close().Close().Finish());
  return bson::Document(ToArray(bson::Field(reply, "values")));
}

std::vector<Control> LoadFinished(Link& target) {
  return FindRecords<Control>(target,
                              Command("stage", static_cast<int32_t>(Stage::kFinished)).Finish());
}

bool Begin(Link& target, const std::optional<Control>& last, const Control& control) {
  if (last) Put(target, last->id, *last);
  return ReplaceRecord(target, Command("_id", kLatest).Add("mirror", last ? last->id : "").Finish(),
                       Encode(control), /*upsert=*/!last);
}

Control Update(Link& target, const std::string& id, const std::function<bool(Control&)>& edit) {
  for (std::string_view key = kLatest;;) {
    const bson::Document filter = Command("_id", key).Add("mirror", id).Finish();
    const std::vector<Control> found = FindControls(target, filter, "linearizable");
    if (found.empty()) {
      if (std::exchange(key, id) == id) throw Halt("the mirror has been discarded");
      continue;
    }
    Control control = found.front();
    if (!edit(control)) return found.front();
    const bson::Document unchanged =
        Command("revision", control.revision++).AddAll(filter).Finish();
    if (ReplaceRecord(target, unchanged, Encode(control), false)) return control;
  }
}

Control Reload(Link& target, const std::string& id) {
  return Update(target, id, [](Control&) { return false; });
}

void Forget(Link& target, const std::string& id) {
  while (DeleteRecord(target, KeysFrom(id + "/"))) continue;
  DeleteRecord(target, Command("_id", kLatest).Add("mirror", id).Finish());
}

bool HasLapsed(Link& target, const Control& control) {
  if (control.guarded()) return !FindBlock(target, control.block);
  return control.target_id != target.set().id;
}

template <class Record>
Record LoadRecord(Link& target, const std::string& id) {
  std::vector<Record> found =
      FindRecords<Record>(target, Command("_id", KeyOf<Record>(id)).Finish());
  return found.empty() ? Record() : std::move(found.front());
}

template <class Record>
void SaveRecord(Link& target, const std::string& id, const Record& record) {
  Put(target, KeyOf<Record>(id), record);
}

template <class Record>
void SaveOwnRecord(Link& target, const Control& own, const Record& record,
                   std::string_view collection) {
  bson::Builder filter = Command("_id", KeyOf<Record>(own.id).append(collection));
  filter.Open("epoch").Open("$not").Add("$gt", own.epoch).Close().Close();
  const bson::Document stamped = Command("epoch", own.epoch).AddAll(Encode(record)).Finish();
  if (!ReplaceRecord(target, filter.Finish(), stamped, true)) throw Halt("{}", kTakenOver);
}

template <class Record>
std::vector<Record> LoadRecords(Link& target, const std::string& id) {
  return FindRecords<Record>(target, KeysFrom(KeyOf<Record>(id)));
}

template std::vector<Adopted> LoadRecords(Link&, const std::string&);
template std::vector<HeldExpiry> LoadRecords(Link&, const std::string&);
template Contents LoadRecord(Link&, const std::string&);
template Checkpoint LoadRecord(Link&, const std::string&);
template Status LoadRecord(Link&, const std::string&);
template void SaveRecord(Link&, const std::string&, const Contents&);
template void SaveRecord(Link&, const std::string&, const Checkpoint&);
template void SaveRecord(Link&, const std::string&, const Status&);
template void SaveOwnRecord(Link&, const Control&, const Contents&, std::string_view);
template void SaveOwnRecord(Link&, const Control&, const Checkpoint&, std::string_view);
template void SaveOwnRecord(Link&, const Control&, const Adopted&, std::string_view);
template void SaveOwnRecord(Link&, const Control&, const HeldExpiry&, std::string_view);

// MongoDB forgets a session after half an hour, and its fence with it.
void Authorize(Link& target, const Control& control) {
  target.UsePass(control.TargetBlock().Pass());
  if (target.set().is_underway) return;
  target.GuardWrites([control](Link& link) {
    CheckOwner(control, LoadControl(link));
    CheckGuard(link, control);
  });
}

void CheckGuard(Link& target, const Control& control) {
  if (!control.guarded()) return;
  if (target.set().is_underway) {
    const std::optional<WriteBlock> block = FindBlock(target, control.block);
    if (block && block->epoch == control.epoch) return;
  } else if (holds::Stands(target, control.TargetBlock())) {
    return;
  }
  CheckOwner(control, LoadControl(target));
  throw Halt("{}", kLapsed);
}

void TakeSession(Link& target, const Control& control, size_t session) {
  target.JoinSession(SessionOf(control, session), control.epoch << kWriteBits);
  Fence(target);
}

void EndTransactions(Link& target, const Control& control) {
  if (target.set().is_underway) return;
  bson::Builder list = Command("aggregate", 1), kill;
  list.Add("cursor", bson::View()).OpenArray("pipeline");
  list.PushOpen().Open("$currentOp").Add("allUsers", true).Close().Close();
  list.PushOpen().Open("$match").Open("lsid.id").OpenArray("$in");
  kill.OpenArray("killSessions");
  for (size_t session = 0; session < kSessions; ++session) {
    const std::string uuid = SessionOf(control, session);
    list.Push(bson::Binary{uuid, client::kUuidSubtype});
    kill.Push(client::SessionId(uuid));
  }
  // A session belongs to its user, and `run` may have had another.
  target.ForEach("admin", list.Close().Close().Close().Close().Close().Finish(),
                 [&](bson::View open) {
                   const bson::View session = ToDocument(bson::Field(open, "lsid"));
                   kill.PushOpen().Add("id", session["id"]).Add("uid", session["uid"]).Close();
                 });
  target.Run("admin", kill.Close().Finish());
}

void Fence(Link& target) {
  ReplaceRecord(target, Command("_id", "fence").Finish(),
                Command("nonce", Hex(RandomBytes(8))).Finish(), true);
}

void CheckOwner(const Control& own, const std::optional<Control>& now) {
  if (!now || now->id != own.id || (now->stage >= Stage::kAborted && own.stage < Stage::kAborted)) {
    throw Halt("the mirror was aborted");
  }
  if (now->epoch != own.epoch) throw Halt("{}", kTakenOver);
}

bool IsOwnCollection(std::string_view name) { return name.starts_with(kRecordCollection); }

std::string OwnCollection(std::string_view purpose) {
  return fmt::format("{}_{}", kRecordCollection, purpose);
}

}  // namespace underway::mirror
