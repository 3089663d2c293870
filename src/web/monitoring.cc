#include "web/monitoring.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <future>

#include "auth/user.h"
#include "base/audit_log.h"
#include "base/metrics.h"
#include "base/pool.h"
#include "bson/builder.h"
#include "bson/fields.h"
#include "runtime/disk_ledger.h"
#include "store/store.h"
#include "write/archive_mark.h"

namespace underway::web {
namespace {

// Nothing if the request names a user who may monitor every database, with the right password.
std::optional<Response> Refusal(member::Users& users, const Request& request) {
  if (request.user.empty()) return Unauthorized();
  const std::string id = auth::User::Id(auth::kAdminDatabase, request.user);
  const auto origin = auth::LoginThrottle::OriginOf(request.address, id);
  if (!users.throttle().TakeTurn(origin, Clock::now())) {
    return Response{429, "too many failed logins\n"};
  }
  const auto record = users.Find(id);
  // An unknown user takes as long to refuse as a wrong password.
  const auth::User user = record
                              ? auth::User::Decode(*record)
                              : auth::User{.credential = auth::Credential::Decoy("", request.user)};
  if (!user.credential.Matches(request.password)) {
    users.throttle().NoteFailure(origin, Clock::now());
    auth::LogFailedLogin(record ? &user : nullptr, request.address);
    return Unauthorized();
  }
  users.throttle().NoteSuccess(origin);
  LogAudit("login", {{"user", id}, {"address", request.address}});
  const auto monitors = [](const auth::Role& role) {
    return role.every_database && Includes(role.level, auth::Level::kMonitor);
  };
  if (std::ranges::any_of(user.roles, monitors)) return std::nullopt;
  LogAudit("denied", {{"user", id}, {"address", request.address}, {"command", request.path}});
  return Unauthorized();
}

std::string Label(std::string_view name, std::string_view value) {
  return fmt::format(
      R"({}="{}")", name,
      absl::StrReplaceAll(std::string(value), {{"\\", "\\\\"}, {"\"", "\\\""}, {"\n", "\\n"}}));
}

void AddHeader(std::string& out, std::string_view name, std::string_view help) {
  out += fmt::format("# HELP underway_{0} {1}\n# TYPE underway_{0} gauge\n", name, help);
}

void AddGauge(std::string& out, std::string_view name, std::string_view help, uint64_t value) {
  AddHeader(out, name, help);
  out += fmt::format("underway_{} {}\n", name, value);
}

// Any other job saves no checkpoint, and is right not to.
bool IsWorking(bson::View job) {
  const std::string_view phase = bson::Optional(job, "phase", bson::ToString).value_or("");
  return phase != "queued" && phase != "waiting" && !IsTruthy(job["paused"]) &&
         bson::Optional(job, "note", bson::ToString).value_or("").empty();
}

void AddJobs(std::string& out, std::vector<bson::Document> jobs) {
  for (bson::Document& job : jobs) {
    job = bson::Builder().AddAll(job).Add("working", int32_t{IsWorking(job)}).Finish();
  }
  static constexpr struct {
    std::string_view field, name, help;
  } kGauges[] = {
      {"percent", "job_percent", "This member's progress in an unfinished job."},
      {"backlog", "job_backlog_entries", "Entries in the job's side buffer."},
      {"checkpointAgeSeconds", "job_checkpoint_age_seconds", "Time since its last checkpoint."},
      {"working", "job_working", "0 while it is paused or waits, and otherwise 1."},
      {"docsRedone", "job_redone_documents", "Work that crashes made it repeat."},
  };
  for (const auto& gauge : kGauges) {
    AddHeader(out, gauge.name, gauge.help);
    for (const bson::Document& job : jobs) {
      const bson::Value value = job[gauge.field];
      if (value.missing()) continue;
      out += fmt::format("underway_{}{{id=\"{}\",{},{}}} {}\n", gauge.name,
                         ToInteger(Field(job, "id")), Label("kind", job["kind"].AsString()),
                         Label("ns", job["ns"].AsString()),
                         value.is(bson::Type::kDouble)
                             ? value.AsDouble()
                             : static_cast<double>(bson::ToInteger({gauge.field, value})));
    }
  }
}

void AddStore(std::string& out, const store::Statistics& store) {
  const auto add = std::bind_front(AddGauge, std::ref(out));
  add("cache_bytes", "Block cache in use.", store.cache_bytes);
  add("memtable_bytes", "Applied writes not yet flushed.", store.memtable_bytes);
  add("table_bytes", "The store's files.", store.table_bytes);
  add("pending_compaction_bytes", "Compaction still to do.", store.pending_compaction_bytes);
  add("column_bytes", "Column files.", store.columns.column_bytes);
  add("column_covered_bytes", "Tables of documents that have their column file.",
      store.columns.covered_bytes);
  add("column_uncovered_bytes", "Tables of documents that wait for one.",
      store.columns.uncovered_bytes);
}

// The gauges that may need the disk. They are left out while it hangs, so that the server's only
// thread goes on answering.
class StoredGauges {
 public:
  explicit StoredGauges(member::Member& member) : member_(member) {}

  std::string Render() {
    using namespace std::chrono_literals;
    if (reading_.valid() && reading_.wait_for(0s) != std::future_status::ready) return "";
    const auto task =
        std::make_shared<std::packaged_task<std::string()>>([this] { return Read(); });
    reading_ = task->get_future();
    pool_.Post([task] { (*task)(); });
    return reading_.wait_for(2s) == std::future_status::ready ? reading_.get() : "";
  }

 private:
  std::string Read() const {
    std::string text;
    const int64_t now_ms = member_.replica().clock().NowMillis();
    const runtime::DiskLedger& ledger = *member_.store().ledger();
    AddGauge(text, "disk_free_bytes", "Free on the store's disk.",
             member_.store().HoldFiles()->FreeBytes());
    AddGauge(text, "disk_room_for_jobs_bytes", "What may yet be filled before jobs wait.",
             ledger.RoomAtBest(runtime::Claim::kJobs));
    AddGauge(text, "disk_room_for_writes_bytes", "What may yet be filled before inserts fail.",
             ledger.RoomAtBest(runtime::Claim::kWrites));
    if (const auto age = write::ArchiveAge(*member_.store().Current(), now_ms)) {
      AddHeader(text, "archive_age_seconds", "Since the latest time that the archive can restore.");
      text += fmt::format("underway_archive_age_seconds {}\n", *age);
    }
    AddJobs(text, member_.ListJobs(false));
    return text;
  }

  member::Member& member_;
  std::future<std::string> reading_;
  Pool pool_{"metrics", 1};
};

}  // namespace

Server::Handler Monitoring(member::Member& member, member::Users* users) {
  return [&member, users,
          stored = std::make_shared<StoredGauges>(member)](const Request& request) -> Response {
    if (request.path == "/healthz") return {200, "alive\n"};
    if (request.path == "/readyz") {
      const replica::Status status = member.replica().status();
      return {status.healthy ? 200 : 503, fmt::format("{}\n", StateName(status.state))};
    }
    if (request.path != "/metrics") return NotFound();
    if (auto refusal = users != nullptr ? Refusal(*users, request) : std::nullopt) return *refusal;
    std::string text = metrics::RenderAll();
    AddHeader(text, "release", "Always 1. The label has the release.");
    text += "underway_release{release=\"" UNDERWAY_VERSION "\"} 1\n";
    AddGauge(text, "healthy", "1 if /readyz passes, and otherwise 0.",
             member.replica().status().healthy ? 1 : 0);
    AddStore(text, member.store().statistics());
    text += stored->Render();
    return {200, std::move(text), "text/plain; version=0.0.4; charset=utf-8"};
  };
}

}  // namespace underway::web
