// Structured logs: one JSON object a line on standard error, with time, level, thread and message.
// Never pass a secret. A reader that stalls holds callers up once, briefly, and then loses lines.
#pragma once

#include <fmt/core.h>

namespace underway {

enum class Severity { kInfo, kWarning, kError };

void LogFormatted(Severity severity, fmt::string_view format, fmt::format_args args);

template <class... Args>
void LogInfo(fmt::format_string<Args...> format, Args&&... args) {
  LogFormatted(Severity::kInfo, format, fmt::make_format_args(args...));
}

template <class... Args>
void LogWarning(fmt::format_string<Args...> format, Args&&... args) {
  LogFormatted(Severity::kWarning, format, fmt::make_format_args(args...));
}

template <class... Args>
void LogError(fmt::format_string<Args...> format, Args&&... args) {
  LogFormatted(Severity::kError, format, fmt::make_format_args(args...));
}

}  // namespace underway
