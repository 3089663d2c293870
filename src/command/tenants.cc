#include "command/tenants.h"

#include <algorithm>

#include "base/coding.h"
#include "bson/builder.h"
#include "bson/json.h"
#include "bson/key.h"
#include "command/request.h"

namespace underway::command {
namespace {

using bson::Type;
using bson::Value;

// A huge filter must not hold up a network thread.
constexpr int kMostConditions = 64;

Value In(Value document, std::string_view name) {
  return document.is(Type::kDocument) ? document.AsView()[name] : Value();
}

Value FirstOf(Value array) { return array.is(Type::kArray) ? array.AsView()["0"] : Value(); }

Value InDocument(bson::View document, std::string_view path) {
  const size_t dot = path.find('.');
  const Value first = document[path.substr(0, dot)];
  if (dot == path.npos) return first;
  return first.is(Type::kDocument) ? InDocument(first.AsView(), path.substr(dot + 1)) : Value();
}

Value InFilter(Value filter, std::string_view field, int& left) {
  if (!filter.is(Type::kDocument)) return {};
  for (const auto& [name, value] : filter.AsView()) {
    if (--left < 0) break;
    if (name == field) return value.is(Type::kDocument) ? In(value, "$eq") : value;
    if (name != "$and" || !value.is(Type::kArray)) continue;
    for (const bson::Element& part : value.AsView()) {
      if (const Value found = InFilter(part.value, field, left); !found.missing()) return found;
      if (--left < 0) break;
    }
  }
  return {};
}

Value FilterOf(const Request& request) {
  const std::string_view name = request.command->name;
  if (!request.batch.empty()) return request.batch.front()["q"];
  if (name == "aggregate") return In(FirstOf(request.body["pipeline"]), "$match");
  return request.body[name == "find" ? "filter" : "query"];
}

bool CanNameFirm(Value value) {
  if (value.bytes().size() > Tenants::kMaxValueBytes) return false;
  if (value.is(Type::kString)) return IsText(value.AsString());
  if (value.is(Type::kBinary)) {
    return value.AsBinary().size() == kUuidBytes && value.bytes()[sizeof(int32_t)] == kUuidSubtype;
  }
  return value.IsNumber() || value.is(Type::kObjectId);
}

Tenants::Cost TotalsOf(const Tenant& tenant) {
  return {Clock::duration(tenant.time), tenant.reads, tenant.writes};
}

}  // namespace

Value TenantValueOf(const Request& request, std::string_view field) {
  int left = kMostConditions;
  const Value value = request.command->name == "insert" && !request.batch.empty()
                          ? InDocument(request.batch.front(), field)
                          : InFilter(FilterOf(request), field, left);
  return CanNameFirm(value) ? value : Value();
}

Tenants::Cost Tenants::Kept::Recent() const {
  const Cost now = TotalsOf(*tenant);
  return {now.time - at_since.time, now.reads - at_since.reads, now.writes - at_since.writes};
}

void Tenants::Shard::ForgetCheaperHalf() {
  std::vector<std::pair<Clock::duration, ClientId>> ranked;
  ranked.reserve(firms.size());
  for (const auto& [id, kept] : firms) ranked.emplace_back(kept.Recent().time, id);
  const auto middle = ranked.begin() + std::ssize(ranked) / 2;
  std::ranges::nth_element(ranked, middle);
  std::for_each(ranked.begin(), middle, [this](const auto& each) { firms.erase(each.second); });
}

std::shared_ptr<Tenant> Tenants::Of(std::string_view database, Value value) {
  const ClientId id = Checksum(bson::Key(value), Checksum(database));
  Shard& shard = shards_[id % kShards];
  const std::lock_guard lock(shard.mutex);
  if (const auto found = shard.firms.find(id); found != shard.firms.end()) {
    return found->second.tenant;
  }
  if (shard.firms.size() == kMaxFirms / kShards) shard.ForgetCheaperHalf();
  auto tenant = std::make_shared<Tenant>();
  tenant->id = id;
  tenant->database = database;
  tenant->value = bson::Builder().Add("firm", value).FinishBytes();
  tenant->text = bson::ToJson(value);
  return shard.firms[id].tenant = std::move(tenant);
}

void Tenants::Age(Clock::time_point now) {
  if (now - period_began_ < kPeriod) return;
  since_ = std::exchange(period_began_, now);
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.mutex);
    absl::erase_if(shard.firms, [](auto& firm) {
      Kept& kept = firm.second;
      kept.at_since = std::exchange(kept.at_period, TotalsOf(*kept.tenant));
      return kept.at_period.time == kept.at_since.time && kept.tenant.use_count() == 1;
    });
  }
}

std::vector<Tenants::Listed> Tenants::List() const {
  std::vector<Listed> listed;
  for (const Shard& shard : shards_) {
    const std::lock_guard lock(shard.mutex);
    for (const auto& [id, kept] : shard.firms) listed.push_back({kept.tenant, kept.Recent()});
  }
  return listed;
}

}  // namespace underway::command
