#include "command/handlers/formats.h"

#include "catalog/change.h"
#include "member/member.h"

namespace underway::command {

// So a member that is down, and has reported nothing to this leader, holds up no migration to it.
constexpr int kKnownToEveryRelease = 2;

catalog::Format ParseFormat(Call& call, const bson::Element& version) {
  return ParseFormat(call, version, call.arguments()["clusterBy"]);
}

catalog::Format ParseFormat(Call& call, const bson::Element& version,
                            const bson::Element& cluster) {
  const int64_t number = ToInteger(version);
  if (number < 1 || number > catalog::kNewestFormat) {
    Fail(Code::kInvalidOptions, "there is no storage format {}", number);
  }
  const std::string_view cluster_by = cluster.value.IsNullish() ? "" : ToString(cluster);
  catalog::Format format{static_cast<int>(number), std::string(cluster_by)};
  catalog::CheckFormat(format);
  CheckText(cluster);
  for (const replica::MemberStatus& member : call.member().replica().status().members) {
    if (member.learner && !member.heard) continue;  // It holds up no job by being away.
    if (std::max(member.newest_format, kKnownToEveryRelease) < format.version) {
      Fail(Code::kUnsupportedFormat, "member {} has not reported that its binary knows format {}",
           member.id, format.version);
    }
  }
  return format;
}

void AddFormat(bson::Builder& out, const catalog::Format& format) {
  out.Add("storageFormat", format.version);
  if (!format.cluster_by.empty()) out.Add("clusterBy", format.cluster_by);
}

}  // namespace underway::command
