#include "base/logging.h"

#include <bson/bson.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <memory>

namespace underway {
namespace {

// Never destroyed: threads may log while the process exits.
spdlog::logger& Logger() {
  static auto* const logger = [] {
    auto* made = new spdlog::logger("", std::make_shared<spdlog::sinks::stderr_sink_mt>());
    made->set_pattern(R"({"time":"%Y-%m-%dT%T.%eZ","level":"%l","thread":%t,"message":"%v"})",
                      spdlog::pattern_time_type::utc);
    return made;
  }();
  return *logger;
}

}  // namespace

void LogFormatted(Severity severity, fmt::string_view format, fmt::format_args args) {
  static constexpr spdlog::level::level_enum kLevels[] = {spdlog::level::info, spdlog::level::warn,
                                                          spdlog::level::err};
  const std::string message = fmt::vformat(format, args);
  const bool text = bson_utf8_validate(message.c_str(), message.size(), false);
  const std::unique_ptr<char, decltype(&bson_free)> escaped(
      bson_utf8_escape_for_json(text ? message.c_str() : format.data(), -1), bson_free);
  Logger().log(kLevels[static_cast<int>(severity)], "{}", escaped.get());
}

}  // namespace underway
