// Faults: bad input, a failed disk, lost leadership. Bugs use CHECK instead.
#pragma once

#include <fmt/core.h>

#include <functional>
#include <optional>
#include <stdexcept>
#include <string>
#include <utility>

#include "base/codes.h"

namespace underway {

class Error : public std::runtime_error {
 public:
  Error(Code code, const std::string& message, std::string details = {})
      : std::runtime_error(message), code_(code), details_(std::move(details)) {}

  Code code() const { return code_; }
  // Empty, or a BSON document of further fields for the reply, such as `keyValue`.
  const std::string& details() const { return details_; }

 private:
  Code code_;
  std::string details_;
};

[[noreturn]] void FailFormatted(Code code, fmt::string_view format, fmt::format_args args);

template <class... Args>
[[noreturn]] void Fail(Code code, fmt::format_string<Args...> format, Args&&... args) {
  FailFormatted(code, format, fmt::make_format_args(args...));
}

// Throws for the current errno: "cannot ACTION: No space left on device".
[[noreturn]] void FailErrno(std::string_view action);

// Drivers know this refusal by its text as well as its code.
inline Error NotPrimaryError() { return {Code::kNotWritablePrimary, "not primary"}; }

// Refuses work that has changed nothing. Drivers send it again.
Error OverloadError(std::string_view why);
bool IsOverload(const Error& error);

// Ends an asynchronous call, exactly once. No error means success.
using Done = std::function<void(std::optional<Error>)>;

}  // namespace underway
