#include "base/error.h"

#include <fmt/format.h>

#include <cerrno>
#include <system_error>

namespace underway {

void FailFormatted(Code code, fmt::string_view format, fmt::format_args args) {
  throw Error(code, fmt::vformat(format, args));
}

void FailErrno(std::string_view action) {
  const int number = errno;
  Fail(number == ENOSPC ? Code::kOutOfDiskSpace : Code::kFileStreamFailed, "cannot {}: {}", action,
       std::generic_category().message(number));
}

}  // namespace underway
