// Client::SendOnce, for a request whose sender must know where it went and whether it has ended.
#include <absl/cleanup/cleanup.h>

#include "client/client.h"

namespace underway::client {

bson::Document Client::SendOnce(const std::string& leader, std::string_view uuid,
                                std::string_view database, bson::View command, bool& answered) {
  bson::Document session = SessionId(uuid);
  std::function<void()> refuse = [&] {
    Fail(Code::kHostUnreachable, "the connection to {} has closed", leader);
  };
  const auto exchange = [&] {
    std::swap(session_, session);
    std::swap(on_connect_, refuse);
  };
  exchange();
  const absl::Cleanup undo = exchange;
  // Only a reply leaves the connection open.
  CheckStop();
  const absl::Cleanup note = [&] { answered = connections_[leader] != nullptr; };
  return Exchange(leader, database, command, true);
}

}  // namespace underway::client
