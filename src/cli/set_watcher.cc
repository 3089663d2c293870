#include "cli/set_watcher.h"

#include "base/pool.h"
#include "bson/fields.h"
#include "fleet/changes.h"
#include "fleet/fleet_file.h"
#include "fleet/marks.h"
#include "fleet/observe.h"

namespace underway::cli {
namespace {

using namespace std::chrono_literals;
using fleet::SetName;

constexpr auto kInterval = 1s;
constexpr auto kHistory = 5min;
constexpr auto kStale = 15s;
constexpr auto kSilence = 3s;
constexpr auto kShapesInterval = 5s;
constexpr auto kSchemaInterval = 15s;
constexpr size_t kShapes = 5;

bson::Document Unknown(const client::Uri& uri, std::string_view why) {
  return client::Command("name", SetName(uri)).Add("health", "unknown").Add("error", why).Finish();
}

// A round of questions waits for a frozen member, while the topology goes on asking each.
SetStatus WithoutSilentMembers(SetStatus status, const client::TopologyView& view) {
  for (SetStatus::Member& member : status.members) {
    const auto now =
        std::ranges::find(view.servers, member.server.address, &client::Server::address);
    if (!member.server.answers() || now == view.servers.end()) continue;
    if (now->error.empty() && Clock::now() < now->asked + kSilence) continue;
    if (member.server.address == status.leader) status.leader.clear();
    member = {.server = {member.server.address, client::Role::kUnreachable},
              .note = now->error.empty() ? "it has stopped answering" : now->error};
  }
  return status;
}

}  // namespace

SetWatcher::SetWatcher(client::Uri uri)
    : uri_(std::move(uri)),
      thread_([this](const std::stop_token& stop) { Watch(stop); }),
      schema_thread_([this](const std::stop_token& stop) { WatchSchema(stop); }) {}

// It needs a leader, and may wait long for one.
void SetWatcher::WatchSchema(const std::stop_token& stop) {
  std::optional<client::Client> client;
  while (!client) {
    if (!Sleep(stop, 100ms)) return;
    const std::lock_guard lock(mutex_);
    if (topology_) client.emplace(topology_, stop);
  }
  bool may_read_schema = true, may_read_marks = true;
  const auto ask = [](bool& may, const auto& question) {
    try {
      if (may) question();
    } catch (const Error& error) {
      may = error.code() != Code::kUnauthorized;  // Each refusal is a line of the audit log.
    }
  };
  Clock::duration took{};
  do {
    const Clock::time_point began = Clock::now();
    std::shared_ptr<const fleet::Schema> schema;
    std::string rollout;
    ask(may_read_schema, [&] {
      schema = std::make_shared<fleet::Schema>(WithoutJobs(fleet::ObserveSchema(*client)));
    });
    ask(may_read_marks, [&] { rollout = fleet::ReadMarks(*client).Describe(); });
    const std::lock_guard lock(mutex_);
    schema_ = std::move(schema);
    rollout_ = std::move(rollout);
    if (schema_) took = Clock::now() - began;  // It grows with the number of collections.
  } while (Sleep(stop, std::clamp<Clock::duration>(20 * took, kSchemaInterval, kHistory)));
}

std::shared_ptr<const fleet::Schema> SetWatcher::schema() const {
  const std::lock_guard lock(mutex_);
  return schema_;
}

void SetWatcher::Watch(const std::stop_token& stop) {
  std::optional<client::Client> client;
  do {
    try {
      if (!client) {
        client.emplace(uri_);
        const std::lock_guard lock(mutex_);
        topology_ = client->topology();
      }
      const SetStatus status = SetStatus::Of(*client);
      bson::Builder out;
      const Sample sample = Measure(*client, status, out);
      AddShapes(*client, status, out);
      Publish(status, out.Finish(), sample);
    } catch (const Error& error) {
      Publish(std::nullopt, Unknown(uri_, error.what()), {Clock::now()});
    }
  } while (Sleep(stop, kInterval));
}

SetWatcher::Sample SetWatcher::Measure(client::Client& client, const SetStatus& status,
                                       bson::Builder& out) {
  Sample sample{Clock::now()};
  std::map<std::string, Reading> readings;
  out.OpenArray("load");
  for (const SetStatus::Member& member : status.members) {
    const std::string& address = member.server.address;
    if (!member.server.answers()) continue;
    bson::Document reply;
    try {
      reply = client.RunOn(address, "admin", client::Command("serverStatus", 1).Finish());
    } catch (const Error& error) {
      if (!client::MayRetry(error)) throw;
      continue;
    }
    const bson::View storage = ToDocument(Field(reply, "storageEngine"));
    const auto count = [&](const char* kind) {
      return ToInteger(Field(ToDocument(Field(reply, "opcounters")), kind));
    };
    const Reading& now = readings[address] = {Clock::now(), fleet::Reading::Of(reply),
                                              count("query") + count("getmore"),
                                              count("insert") + count("update") + count("delete")};
    out.PushOpen().Add("address", address).Add("storedBytes", storage["tableBytes"]);
    out.Add("freeBytes", storage["freeDiskBytes"]);
    if (const auto found = last_readings_.find(address); found != last_readings_.end()) {
      const Reading& last = found->second;
      const double seconds = std::chrono::duration<double>(now.at - last.at).count();
      const auto rate = [seconds](int64_t n) {
        return std::max(0.0, static_cast<double>(n) / seconds);
      };
      out.Add("readsPerSecond", rate(now.read_count - last.read_count));
      out.Add("writesPerSecond", rate(now.write_count - last.write_count));
      const auto traffic =
          fleet::Traffic::Between({{address, last.totals}}, {{address, now.totals}});
      sample.read_micros = std::max(sample.read_micros, traffic.reads.p99);
      sample.write_micros = std::max(sample.write_micros, traffic.writes.p99);
    }
    out.Close();
  }
  out.Close();
  last_readings_ = std::move(readings);
  return sample;
}

void SetWatcher::AddShapes(client::Client& client, const SetStatus& status, bson::Builder& out) {
  if (Clock::now() >= shapes_due_) {
    std::vector<std::string> serving, silent;
    for (const SetStatus::Member& member : status.members) {
      if (member.server.serves()) serving.push_back(member.server.address);
    }
    shapes_ = client::ListShapes(client, serving, "", kShapes, silent);
    shapes_due_ = Clock::now() + kShapesInterval;
  }
  out.OpenArray("shapes");
  for (const client::Shape& shape : shapes_) {
    shape.AddTo(out.PushOpen());
    out.Close();
  }
  out.Close();
}

void SetWatcher::Publish(std::optional<SetStatus> status, bson::Document details, Sample sample) {
  const std::lock_guard lock(mutex_);
  status_ = std::move(status);
  details_ = std::move(details);
  status_at_ = sample.at;
  samples_.push_back(sample);
  while (sample.at - samples_.front().at > kHistory) samples_.pop_front();
}

bson::Document SetWatcher::Describe(const fleet::Schema* wanted) const {
  const std::lock_guard lock(mutex_);
  const auto now = Clock::now();
  const bool fresh = !details_.empty() && now - status_at_ < kStale;
  bson::Builder out;
  if (fresh && status_) {
    const SetStatus status = WithoutSilentMembers(*status_, topology_->Current());
    out.Add("name", status.name.empty() ? SetName(uri_) : status.name);
    out.Add("health", status.Health()).AddAll(status.ToDocument());
  }
  if (wanted != nullptr && schema_)
    AddStrings(out, "drift", fleet::Texts(fleet::Diff(*wanted, *schema_)));
  if (!rollout_.empty()) out.Add("rollout", rollout_);
  out.AddAll(fresh ? details_ : Unknown(uri_, "no answer yet")).OpenArray("latency");
  for (const Sample& sample : samples_) {
    out.PushOpen().Add("age", int64_t{(now - sample.at) / 1s});
    if (sample.read_micros > 0) out.Add("read", static_cast<double>(sample.read_micros) / 1e3);
    if (sample.write_micros > 0) out.Add("write", static_cast<double>(sample.write_micros) / 1e3);
    out.Close();
  }
  return out.Close().Finish();
}

}  // namespace underway::cli
