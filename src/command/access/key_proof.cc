#include "command/access/key_proof.h"

#include "auth/scram.h"
#include "base/text.h"
#include "command/service.h"
#include "member/key.h"
#include "member/member.h"

namespace underway::command {

void RequireKeyProof(Call& call) {
  if (!call.service().options().require_login) return;
  if (!call.arguments().Has("keyProof")) {
    Fail(Code::kUnauthorized,
         "without a leader this member's users may be out of date, so this also needs the "
         "members' key: use `underway member force` or `underway backup` with --key-file");
  }
  const std::string_view proof = ToString(call.arguments()["keyProof"]);
  const auto view = call.service().topology().Current();
  const auto connection = static_cast<int32_t>(call.client().connection().peer().number);
  const replica::Options& options = call.member().replica().options();
  for (const std::string& saved : {options.shared_key, options.second_key}) {
    // An editor may have marked either side's file.
    const std::string key(WithoutByteOrderMark(saved));
    for (const std::string& spelling : {key, "\xEF\xBB\xBF" + key}) {
      if (!key.empty() &&
          auth::SameSecret(proof,
                           member::KeyProof(spelling, view->process_id.value(), connection))) {
        return;
      }
    }
  }
  Fail(Code::kUnauthorized, "that is not this member's key");
}

}  // namespace underway::command
