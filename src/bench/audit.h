// The check after the traffic: on every member, each firm's totals against the ledger's, and
// `validate`. A member that cannot be checked fails.
#pragma once

#include <string>
#include <vector>

#include "bench/workload.h"

namespace underway::bench {

struct MemberAudit {
  std::string address;
  int64_t documents = 0;
  int64_t firms = 0;                 // Whose totals were compared.
  std::vector<std::string> indexes;  // That were validated.
  std::string problem;               // Empty if all is well.
};

std::vector<MemberAudit> Audit(client::Client& client, SharedState& shared, bool validate);

}  // namespace underway::bench
