#include "mirror/state.h"

#include "bson/compare.h"
#include "bson/json.h"
#include "bson/record.h"

namespace underway::mirror {

void Fields(Control& control, auto&& field) {
  field("mirror", control.id);
  field("revision", control.revision);
  field("sourceId", control.source_id);
  field("sourceName", control.source_name);
  field("scope", control.scope);
  field("leftOut", control.left_out);
  field("returns", control.returns);
  field("epoch", control.epoch);
  field("stage", control.stage);
  field("comparisons", control.comparisons);
  field("pauses", control.pauses);
  field("longestPause", control.longest_pause_ms);
  field("blocksSource", control.blocks_source);
  field("failure", control.failure);
  field("agreedAt", control.agreed_at);
  field("reported", control.reported);
  field("removed", control.removed);
}

namespace {

constexpr int32_t kVersion = 2;  // Release 0.6.0 would strip the fields that it does not know.
constexpr std::string_view kCollection = "underway_mirror";
constexpr std::string_view kLatest = "latest";  // An earlier control record has its mirror's id.

template <class Record>
std::string KeyOf(const std::string& id) {
  return id + (std::is_same_v<Record, Contents> ? "/contents"
               : std::is_same_v<Record, Status> ? "/status"
                                                : "/checkpoint");
}

template <class Record>
std::vector<Record> Find(Link& target, bson::View filter, std::string_view level = "majority") {
  bson::Builder builder = Command("find", kCollection);
  builder.Add("filter", filter).Open("readConcern").Add("level", level).Close();
  const bson::Document find = builder.Finish();
  std::vector<Record> records;
  target.ForEach("admin", find, [&](bson::View record) {
    records.push_back(bson::DecodeRecord<Record>(record.bytes(), kVersion, "a mirror's record"));
  });
  return records;
}

// Returns whether it matched or inserted a document.
bool WriteOne(Link& target, std::string_view verb, bson::View statement) {
  const bson::Document reply = target.WriteEach(verb, {"admin", std::string(kCollection)},
                                                {std::string(verb) + "s", statement.bytes()});
  client::ThrowIfFailed(reply);
  return client::NumberIn(reply, "n") == 1;
}

bool Replace(Link& target, bson::View filter, bson::View record, bool upsert) {
  return WriteOne(target, "update",
                  Command("q", filter).Add("u", record).Add("upsert", upsert).Finish());
}

template <class Record>
void Put(Link& target, std::string_view key, const Record& record) {
  Replace(target, Command("_id", key).Finish(), bson::EncodeRecord(record, kVersion), true);
}

void Delete(Link& target, bson::View filter) {
  WriteOne(target, "delete", Command("q", filter).Add("limit", 1).Finish());
}

bson::Document PauseTurn(const std::string& id) {
  return Command("_id", "pause").Add("mirror", id).Finish();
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

catalog::WriteBlock Control::SourceBlock() const {
  return {.name = fmt::format("{}-{}", id, pauses), .scope = SourceScope()};
}

bool Control::HasSet(const catalog::WriteBlock& block) const {
  return block.name.empty() || block.name.starts_with(id + "-");
}

std::optional<Control> LoadControl(Link& target) {
  std::vector<Control> found = Find<Control>(target, Command("_id", kLatest).Finish());
  return found.empty() ? std::nullopt : std::optional(std::move(found.front()));
}

Control RequireControl(Link& target) {
  std::optional<Control> control = LoadControl(target);
  if (!control) throw Halt("nothing is being mirrored to the set {}", target.set().name);
  return std::move(*control);
}

std::vector<Control> LoadFinished(Link& target) {
  return Find<Control>(target, Command("stage", static_cast<int32_t>(Stage::kFinished)).Finish());
}

bool Begin(Link& target, const std::optional<Control>& last, const Control& control) try {
  if (last) Put(target, last->id, *last);
  return Replace(target, Command("_id", kLatest).Add("mirror", last ? last->id : "").Finish(),
                 bson::EncodeRecord(control, kVersion), /*upsert=*/!last);
} catch (const Error& error) {
  if (error.code() != Code::kDuplicateKey) throw;
  return false;
}

Control Update(Link& target, const std::string& id, const std::function<bool(Control&)>& edit) {
  for (std::string_view key = kLatest;;) {
    const bson::Document filter = Command("_id", key).Add("mirror", id).Finish();
    const std::vector<Control> found = Find<Control>(target, filter, "linearizable");
    if (found.empty()) {
      if (std::exchange(key, id) == id) throw Halt("the mirror has been discarded");
      continue;
    }
    Control control = found.front();
    if (!edit(control)) return found.front();
    const bson::Document unchanged =
        Command("revision", control.revision++).AddAll(filter).Finish();
    if (Replace(target, unchanged, bson::EncodeRecord(control, kVersion), false)) return control;
  }
}

void Forget(Link& target, const std::string& id) {
  for (const std::string& key : {KeyOf<Contents>(id), KeyOf<Checkpoint>(id), KeyOf<Status>(id)}) {
    Delete(target, Command("_id", key).Finish());
  }
  Delete(target, Command("_id", kLatest).Add("mirror", id).Finish());
}

bool TakePauseTurn(Link& source, const std::string& id) try {
  return source.set().is_underway || Replace(source, PauseTurn(id), PauseTurn(id), /*upsert=*/true);
} catch (const Error& error) {
  if (error.code() != Code::kDuplicateKey) throw;
  return false;
}

void EndPauseTurn(Link& source, const std::string& id) {
  if (!source.set().is_underway) Delete(source, PauseTurn(id));
}

template <class Record>
Record LoadRecord(Link& target, const std::string& id) {
  std::vector<Record> found = Find<Record>(target, Command("_id", KeyOf<Record>(id)).Finish());
  return found.empty() ? Record() : std::move(found.front());
}

template <class Record>
void SaveRecord(Link& target, const std::string& id, const Record& record) {
  Put(target, KeyOf<Record>(id), record);
}

template Contents LoadRecord(Link&, const std::string&);
template Checkpoint LoadRecord(Link&, const std::string&);
template Status LoadRecord(Link&, const std::string&);
template void SaveRecord(Link&, const std::string&, const Contents&);
template void SaveRecord(Link&, const std::string&, const Checkpoint&);
template void SaveRecord(Link&, const std::string&, const Status&);

void Authorize(Link& target, const Control& control) {
  target.UsePass(control.TargetBlock().Pass(),
                 [control](Link& link) { CheckOwner(control, LoadControl(link)); });
  if (target.set().is_underway || !control.returns) return;
  target.GuardWrites([](Link& link) {
    if (link.Blocks().empty()) throw Halt("the target's write block was lifted");
  });
}

void TakeSession(Link& target, const Control& control, size_t session) {
  constexpr int kWriteBits = 40;
  CHECK(session < kSessions);
  std::string uuid;
  for (const size_t half : {0, 1}) PutFixed(uuid, Checksum(control.id, 2 * session + half));
  target.JoinSession(uuid, control.epoch << kWriteBits);
  Fence(target);
}

void Fence(Link& target) {
  Replace(target, Command("_id", "fence").Finish(), Command("nonce", Hex(RandomBytes(8))).Finish(),
          true);
}

void CheckOwner(const Control& own, const std::optional<Control>& now) {
  if (!now || now->id != own.id || (now->stage >= Stage::kAborted && own.stage < Stage::kAborted)) {
    throw Halt("the mirror was aborted");
  }
  if (now->epoch != own.epoch) throw Halt("another process has taken this mirror over");
}

bool IsOwnCollection(std::string_view name) { return name.starts_with(kCollection); }

std::string OwnCollection(std::string_view purpose) {
  return fmt::format("{}_{}", kCollection, purpose);
}

}  // namespace underway::mirror
