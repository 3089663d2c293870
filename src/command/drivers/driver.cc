#include "command/drivers/driver.h"

namespace underway::command {
namespace {

std::string_view ClientField(bson::View hello, std::string_view part, std::string_view name) {
  bson::Value value = hello["client"];
  for (const std::string_view field : {part, name}) {
    if (!value.is(bson::Type::kDocument)) return {};
    value = value.AsView()[field];
  }
  return value.is(bson::Type::kString) ? value.AsString() : "";
}

}  // namespace

Driver Driver::FromHandshake(bson::View hello) {
  // Libraries on top of a driver append their names to its own.
  const std::string_view name = ClientField(hello, "driver", "name");
  Driver driver{.hides_cluster_time = name.starts_with("nodejs"),
                .asynchronous = name.starts_with("nodejs") || name.find("|async") != name.npos ||
                                name.find("|Motor") != name.npos,
                .asks_for_backpressure = !hello["backpressure"].missing()};
  driver.backs_off = name.empty() || driver.asks_for_backpressure;
  driver.needs_long_notice = !driver.backs_off && name != "underway";
  driver.is_mongodump = ClientField(hello, "application", "name") == "mongodump";
  driver.announces_login =
      !hello["saslSupportedMechs"].missing() || !hello["speculativeAuthenticate"].missing();
  if (name.starts_with("PyMongo")) {
    driver.pymongo = hello["compression"].missing() ? PyMongo::kMonitor : PyMongo::kPooled;
  }
  return driver;
}

}  // namespace underway::command
