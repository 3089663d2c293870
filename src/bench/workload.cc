#include "bench/workload.h"

#include <algorithm>

#include "bson/fields.h"
#include "bson/json.h"
#include "wire/message.h"

namespace underway::bench {
namespace {

constexpr int32_t kLatestLimit = 10;
// A picked invoice may be busy, or its firm have none.
constexpr int kMaxPicks = 8;

std::string Excerpt(bson::View document) { return fmt::format("{:.400}", bson::ToJson(document)); }

Mismatch CheckWrite(const Session& session, bson::View reply) {
  const bool updated = session.kind != Kind::kUpdate || bson::ExactInteger(reply["nModified"]) == 1;
  if (updated && bson::ExactInteger(reply["n"]) == 1) return std::nullopt;
  return fmt::format("a write to invoice {} got {}", session.target.version.id, Excerpt(reply));
}

}  // namespace

void Tally::Note(std::atomic<uint64_t>& counter, const std::string& example) {
  if (counter++ >= kMaxExamples) return;
  const std::lock_guard lock(mutex_);
  examples_.push_back(example);
}

std::vector<std::string> Tally::Examples() const {
  const std::lock_guard lock(mutex_);
  return examples_;
}

SharedState::SharedState(client::Namespace name, const Dataset& dataset, Part part)
    : ns(std::move(name)),
      invoices(dataset),
      firms(dataset.firms, part),
      ledger(dataset.firms),
      last_id_(dataset.documents) {}

void SharedState::AddExisting(Version version) {
  const Firm firm = invoices.FirmOf(version.id);
  if (!firms.Has(firm)) return;
  ledger.AddExisting(firm, version);
  last_id_ = std::max(last_id_, version.id);
}

Handle SharedState::BeginInsert() {
  const std::lock_guard lock(mutex_);
  for (;;) {
    CHECK(++last_id_ != 0);
    const Firm firm = invoices.FirmOf(last_id_);
    if (firms.Has(firm)) return ledger.BeginInsert(firm, last_id_);
  }
}

void SharedState::AddDoubt(const Handle& write) {
  const std::lock_guard lock(mutex_);
  doubts_.push_back(write);
}

std::vector<Handle> SharedState::Doubts() const {
  const std::lock_guard lock(mutex_);
  return doubts_;
}

Workload::Workload(SharedState& shared, const Mix& mix, client::ClusterClock clock, uint64_t stream)
    : shared_(shared),
      mix_(mix),
      clock_(std::move(clock)),
      random_(~shared.invoices.dataset().seed ^ mix.seed, stream) {}

// Without the index the whole firm is read, so the largest tenth of the firms are left out.
bool Workload::BeginFindStatus(Session& session) {
  for (int picks = 0; picks < kMaxPicks; ++picks) {
    const Firm firm = shared_.firms.Pick(random_);
    if (firm <= shared_.invoices.dataset().firms / 10) continue;
    const auto sample = shared_.ledger.Pick(firm, random_);
    if (!sample) continue;
    session.kind = Kind::kFindStatus;
    session.target = *sample;
    session.status = shared_.invoices.MutableFieldsOf({sample->version.id, 1}).status;
    return true;
  }
  return false;
}

void Workload::Begin(Session& session, Direction direction) {
  const bool by_status = direction == kRead && mix_.status_share > 0;
  if (by_status && random_.Fraction() < mix_.status_share && BeginFindStatus(session)) return;
  const double dice = random_.Fraction();
  if (direction == kRead) {
    session.kind = dice < mix_.by_id_share ? Kind::kFindOne : Kind::kFindLatest;
  } else {
    ++session.transactions;
    const bool deletes = mix_.balanced && dice >= (1 + mix_.update_share) / 2;
    session.kind = dice < mix_.update_share ? Kind::kUpdate
                   : deletes                ? Kind::kDelete
                                            : Kind::kInsert;
  }
  std::optional<Handle> target;
  const bool needs_invoice = session.kind != Kind::kFindLatest && session.kind != Kind::kInsert;
  for (int picks = 0; needs_invoice && !target && picks < kMaxPicks; ++picks) {
    const Firm firm = shared_.firms.Pick(random_);
    Ledger& ledger = shared_.ledger;
    if (session.kind == Kind::kFindOne) target = ledger.Pick(firm, random_, mix_.pick_from);
    if (session.kind == Kind::kUpdate) target = ledger.BeginUpdate(firm, random_, mix_.pick_from);
    if (session.kind == Kind::kDelete) target = ledger.BeginDeleteOldest(firm);
  }
  if (target) {
    session.target = *target;
  } else if (direction == kRead) {
    session.kind = Kind::kFindLatest;
    session.target = {.firm = shared_.firms.Pick(random_)};
  } else {
    session.kind = Kind::kInsert;
    session.target = shared_.BeginInsert();
  }
}

void Workload::AddFilter(bson::Builder& command, const Session& session) {
  command.Open("filter");
  if (session.kind == Kind::kFindOne) {
    shared_.invoices.AddId(command, session.target.version.id);
    command.Close().Add("limit", 1).Add("singleBatch", true);
  } else if (session.kind == Kind::kFindStatus) {
    command.Add("firm", session.target.firm).Add("status", session.status).Close();
    command.Open("sort").Add("due", 1).Close().Add("batchSize", INT32_MAX);
    if (clock_.time() >= shared_.hint_time && random_.Below(2) == 0) command.Add("hint", kDueIndex);
  } else {
    command.Add("firm", session.target.firm).Close();
    command.Open("sort").Add("issued", -1).Close().Add("limit", kLatestLimit);
  }
}

void Workload::AddRead(bson::Builder& command, Session& session) {
  AddFilter(command.Add("find", shared_.ns.collection), session);
  const bool causal = mix_.reads == Reads::kCausal && session.operation_time != 0;
  command.Open("readConcern").Add("level", "majority");
  if (causal) command.Add("afterClusterTime", bson::Timestamp{session.operation_time});
  command.Close();
  if (ReadsOnLeader()) {
    session.floor = shared_.local_time;
    return;
  }
  command.Open("$readPreference").Add("mode", "nearest").Close();
  session.floor = shared_.peer.underway ? clock_.time() : causal ? session.operation_time : 0;
}

void Workload::AddWrite(bson::Builder& command, const Session& session) {
  const Version version = session.target.version;
  const auto open_statement = [&](const char* name, const char* list) {
    command.Add(name, shared_.ns.collection).OpenArray(list).PushOpen();
    shared_.invoices.AddId(command.Open("q"), version.id);
    command.Close();
  };
  if (session.kind == Kind::kInsert) {
    scratch_.clear();
    shared_.invoices.Append(scratch_, version);
    command.Add("insert", shared_.ns.collection).OpenArray("documents").Push(bson::View(scratch_));
  } else if (session.kind == Kind::kUpdate) {
    const MutableFields fields = shared_.invoices.MutableFieldsOf(version);
    open_statement("update", "updates");
    command.Open("u").Open("$set").Add("status", fields.status).Add("due", fields.due);
    // An increment, so that a write that runs twice shows.
    command.Add("paid", fields.paid).Close().Open("$inc").Add("rev", 1).Close().Close().Close();
  } else {
    open_statement("delete", "deletes");
    command.Add("limit", 1).Close();
  }
  command.Close().Add("ordered", true);
  command.Open("writeConcern").Add("w", "majority").Add("j", true).Close();
  if (shared_.peer.replicated) command.Add("txnNumber", session.transactions);
}

std::string_view Workload::Encode(Session& session, int32_t request_id) {
  message_.clear();
  wire::BeginMessage(message_, request_id);
  bson::Builder command(std::move(message_));
  if (session.direction() == kRead) {
    AddRead(command, session);
  } else {
    AddWrite(command, session);
  }
  command.Add("lsid", session.id.view()).Add("$clusterTime", clock_.gossip());
  message_ = command.Add("$db", shared_.ns.database).FinishBytes();
  wire::End(message_, 0);
  return message_;
}

Mismatch Workload::CheckStatus(const Session& session, TimeBounds bounds) {
  const Invoices& invoices = shared_.invoices;
  const auto due = [&](Version version) { return invoices.MutableFieldsOf(version).due.millis; };
  if (!std::ranges::is_sorted(found_, {}, due)) return "invoices are not in order of due date";
  std::ranges::sort(found_, {}, &Version::id);
  const auto matches = [&](Version version) {
    return invoices.MutableFieldsOf(version).status == session.status;
  };
  ++shared_.tally.by_status;
  return shared_.ledger.CheckMatching(session.target.firm, found_, matches, bounds);
}

Mismatch Workload::CheckRead(const Session& session, bson::View reply, uint64_t time) {
  TimeBounds bounds{session.floor, time};
  if (shared_.peer.underway && !ReadsOnLeader()) {
    if (time < session.floor) {
      return fmt::format("a read after cluster time {} was answered at {}", session.floor, time);
    }
    bounds.floor = time;
  }
  found_.clear();
  const bson::View cursor = bson::ToDocument(bson::Field(reply, "cursor"));
  for (const bson::Element& row : bson::ToArray(bson::Field(cursor, "firstBatch"))) {
    const auto version = shared_.invoices.Recognize(bson::ToDocument(row), scratch_);
    if (!version) return "we never wrote " + Excerpt(row.value.AsView());
    found_.push_back(*version);
  }
  if (session.kind == Kind::kFindStatus) return CheckStatus(session, bounds);
  const Handle& asked = session.target;
  if (session.kind == Kind::kFindLatest) {
    return shared_.ledger.CheckLatest(asked.firm, found_, kLatestLimit, bounds);
  }
  if (found_.empty()) return shared_.ledger.CheckOne(asked, kAbsent, bounds);
  if (found_.size() > 1 || found_[0].id != asked.version.id) {
    return fmt::format("asking for invoice {} got invoice {}", asked.version.id, found_.back().id);
  }
  return shared_.ledger.CheckOne(asked, found_[0].revision, bounds);
}

void Workload::Finish(Session& session, bson::View reply) {
  clock_.Observe(reply);
  client::ThrowIfFailed(reply);
  const uint64_t operation_time = client::OperationTime(reply);
  session.operation_time = std::max(session.operation_time, operation_time);
  const uint64_t time = ReadsOnLeader() ? ++shared_.local_time : operation_time;
  const bool reads = session.direction() == kRead;
  if (const auto mismatch = reads ? CheckRead(session, reply, time) : CheckWrite(session, reply)) {
    shared_.tally.Wrong(*mismatch);
  }
  if (!reads) shared_.ledger.Acknowledge(session.target, time);
}

void Workload::GiveUp(const Session& session, const std::string& why) {
  shared_.tally.Failed(why);
  if (session.direction() == kWrite) shared_.AddDoubt(session.target);
}

}  // namespace underway::bench
