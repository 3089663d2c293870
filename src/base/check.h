// Assertions for bugs. They stay on in release builds: a stopped member is safer than a wrong one.
#pragma once

namespace underway {

[[noreturn]] void CheckFailed(const char* condition, const char* file, int line);

}  // namespace underway

#define CHECK(...)                      \
  (__builtin_expect(!!(__VA_ARGS__), 1) \
       ? void(0)                        \
       : ::underway::CheckFailed(#__VA_ARGS__, __FILE__, __LINE__))
#define UNREACHABLE() ::underway::CheckFailed("unreachable", __FILE__, __LINE__)
