#include "cli/set_watcher.h"

#include "base/pool.h"
#include "bson/fields.h"
#include "cli/fleet_file.h"

namespace underway::cli {
namespace {

using namespace std::chrono_literals;

constexpr auto kInterval = 1s;
constexpr auto kHistory = 5min;
constexpr auto kStale = 15s;

metrics::Distribution DistributionOf(bson::View buckets, std::string_view name) {
  metrics::Distribution distribution;
  size_t bucket = 0;
  for (const bson::Element& count : ToArray(Field(buckets, name))) {
    if (bucket < distribution.counts.size()) distribution.counts[bucket++] = ToInteger(count);
  }
  return distribution;
}

bson::Document Unknown(const client::Uri& uri, std::string_view why) {
  return client::Command("name", SetName(uri)).Add("health", "unknown").Add("error", why).Finish();
}

}  // namespace

SetWatcher::SetWatcher(client::Uri uri)
    : uri_(std::move(uri)), thread_([this](const std::stop_token& stop) { Watch(stop); }) {}

void SetWatcher::Watch(const std::stop_token& stop) {
  std::optional<client::Client> client;
  do {
    try {
      if (!client) client.emplace(uri_);
      const SetStatus status = SetStatus::Of(*client);
      bson::Builder out =
          client::Command("name", status.name.empty() ? SetName(uri_) : status.name);
      Publish(out.Add("health", status.Health()).AddAll(status.ToDocument()).Finish(),
              Measure(*client, status));
    } catch (const Error& error) {
      Publish(Unknown(uri_, error.what()), {Clock::now()});
    }
  } while (Sleep(stop, kInterval));
}

SetWatcher::Sample SetWatcher::Measure(client::Client& client, const SetStatus& status) {
  Sample sample{Clock::now()};
  std::map<std::string, Latency> readings;
  for (const SetStatus::Member& member : status.members) {
    const std::string& address = member.server.address;
    if (!member.server.serves()) continue;
    try {
      const bson::Document reply =
          client.RunOn(address, "admin", client::Command("serverStatus", 1).Finish());
      const bson::View buckets = ToDocument(Field(reply, "latencyBuckets"));
      readings[address] = {DistributionOf(buckets, "reads"), DistributionOf(buckets, "writes")};
    } catch (const Error& error) {
      if (!client::MayRetry(error)) throw;
    }
  }
  for (const auto& [address, now] : readings) {
    const auto last = last_readings_.find(address);
    if (last == last_readings_.end()) continue;
    const auto p99 = [](const metrics::Distribution& between) {
      const bool restarted = std::ranges::any_of(between.counts, [](int64_t n) { return n < 0; });
      return restarted ? 0 : between.QuantileMicros(0.99);
    };
    sample.read_micros = std::max(sample.read_micros, p99(now.reads - last->second.reads));
    sample.write_micros = std::max(sample.write_micros, p99(now.writes - last->second.writes));
  }
  last_readings_ = std::move(readings);
  return sample;
}

void SetWatcher::Publish(bson::Document status, Sample sample) {
  const std::lock_guard lock(mutex_);
  status_ = std::move(status);
  status_at_ = sample.at;
  samples_.push_back(sample);
  while (sample.at - samples_.front().at > kHistory) samples_.pop_front();
}

bson::Document SetWatcher::Describe() const {
  const std::lock_guard lock(mutex_);
  const auto now = Clock::now();
  const bool fresh = !status_.empty() && now - status_at_ < kStale;
  bson::Builder out;
  out.AddAll(fresh ? status_ : Unknown(uri_, "no answer yet")).OpenArray("latency");
  for (const Sample& sample : samples_) {
    out.PushOpen().Add("age", int64_t{(now - sample.at) / 1s});
    if (sample.read_micros > 0) out.Add("read", static_cast<double>(sample.read_micros) / 1e3);
    if (sample.write_micros > 0) out.Add("write", static_cast<double>(sample.write_micros) / 1e3);
    out.Close();
  }
  return out.Close().Finish();
}

}  // namespace underway::cli
