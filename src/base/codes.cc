#include "base/codes.h"

#include <string_view>
#include <utility>

namespace underway {
namespace {

// Codes that only one module gives, and that MongoDB has a name for.
constexpr std::pair<int, std::string_view> kOtherNames[] = {
    {34, "CannotBackfillArray"},       {47, "NoMatchingDocument"},
    {64, "WriteConcernFailed"},        {111, "NotExactValueField"},
    {181, "AmbiguousIndexKeyPattern"}, {201, "CannotBuildIndexKeys"},
    {224, "QueryFeatureNotAllowed"},   {232, "MaxSubPipelineDepthExceeded"},
    {260, "InvalidResumeToken"},       {278, "UnsatisfiableCommitQuorum"},
    {291, "NoQueryExecutionPlans"},    {322, "APIVersionError"},
    {323, "APIStrictError"},
};

}  // namespace

std::string CodeName(Code code) {
  switch (code) {
#define UNDERWAY_NAME(name, number) \
  case Code::k##name:               \
    return #name;
    UNDERWAY_CODES(UNDERWAY_NAME)
#undef UNDERWAY_NAME
  }
  for (const auto& [number, name] : kOtherNames) {
    if (Code{number} == code) return std::string(name);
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
