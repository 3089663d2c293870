#include "command/driver.h"

namespace underway::command {
namespace {

// Libraries on top of a driver append their names to its own.
std::string_view DriverName(bson::View hello) {
  bson::Value value = hello["client"];
  for (const std::string_view field : {"driver", "name"}) {
    if (!value.is(bson::Type::kDocument)) return {};
    value = value.AsView()[field];
  }
  return value.is(bson::Type::kString) ? value.AsString() : "";
}

}  // namespace

Driver Driver::FromHandshake(bson::View hello) {
  const std::string_view name = DriverName(hello);
  Driver driver{.hides_cluster_time = name.starts_with("nodejs"),
                .asynchronous = name.starts_with("nodejs") || name.find("|async") != name.npos ||
                                name.find("|Motor") != name.npos,
                .asks_for_backpressure = !hello["backpressure"].missing()};
  driver.backs_off = name.empty() || driver.asks_for_backpressure;
  driver.needs_long_notice = !driver.backs_off && name != "underway";
  driver.announces_login =
      !hello["saslSupportedMechs"].missing() || !hello["speculativeAuthenticate"].missing();
  if (name.starts_with("PyMongo")) {
    driver.pymongo = hello["compression"].missing() ? PyMongo::kMonitor : PyMongo::kPooled;
  }
  return driver;
}

}  // namespace underway::command
