#include "base/codes.h"

namespace underway {

std::string CodeName(Code code) {
  switch (code) {
#define UNDERWAY_NAME(name, number) \
  case Code::k##name:               \
    return #name;
    UNDERWAY_CODES(UNDERWAY_NAME)
#undef UNDERWAY_NAME
  }
  return "Location" + std::to_string(static_cast<int>(code));
}

bool IsRetryable(Code code) {
  switch (code) {
    case Code::kHostUnreachable:
    case Code::kHostNotFound:
    case Code::kNetworkTimeout:
    case Code::kShutdownInProgress:
    case Code::kPrimarySteppedDown:
    case Code::kExceededTimeLimit:
    case Code::kSocketException:
    case Code::kNotWritablePrimary:
    case Code::kInterruptedAtShutdown:
    case Code::kInterruptedDueToReplStateChange:
    case Code::kNotPrimaryNoSecondaryOk:
    case Code::kNotPrimaryOrSecondary:
      return true;
    default:
      return false;
  }
}

}  // namespace underway
