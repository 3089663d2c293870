#include "command/handlers/job_requests.h"

#include "command/client.h"
#include "command/service.h"
#include "member/member.h"
#include "write/request.h"

namespace underway::command {

bool AsksForJob(const Request& request) {
  const bson::Value comment = request.comment;
  return comment.is(bson::Type::kString) && comment.AsString() == write::kRunAsJob;
}

std::optional<Error> RefusalOfLateJob(Call& call, const ListingFence::OpenRequest& request) {
  if (call.client().connection().HasClientLeft()) {
    return Error(Code::kInterrupted, "the client left before the statement began");
  }
  if (call.service().listing_fence().Passes(
          request, std::string(call.request().session).append(call.owner()),
          call.client().last_reply(), call.member().replica().WritableTerm(), Clock::now())) {
    return std::nullopt;
  }
  call.AskToResend();
  return Error(Code::kExceededTimeLimit,
               "the statement may be older than a list of jobs that lacked it. It has changed "
               "nothing: send it again");
}

}  // namespace underway::command
