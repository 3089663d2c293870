#include "base/error.h"

#include <fmt/format.h>

#include <cerrno>
#include <system_error>

namespace underway {
namespace {

// {overloaded: true}
constexpr std::string_view kOverloadDetails{"\x12\0\0\0\x08overloaded\0\x01\0", 18};

}  // namespace

// Of the codes that every driver retries, this one does not make it drop its connections.
Error OverloadError(std::string_view why) {
  return {Code::kExceededTimeLimit, fmt::format("the member is overloaded: {}", why),
          std::string(kOverloadDetails)};
}

bool IsOverload(const Error& error) { return error.details() == kOverloadDetails; }

void FailFormatted(Code code, fmt::string_view format, fmt::format_args args) {
  throw Error(code, fmt::vformat(format, args));
}

void FailErrno(std::string_view action) {
  const int number = errno;
  Fail(number == ENOSPC ? Code::kOutOfDiskSpace : Code::kFileStreamFailed, "cannot {}: {}", action,
       std::generic_category().message(number));
}

}  // namespace underway
