// Reaches each member of a MongoDB set that holds data, and the hidden ones too.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "mirror/link.h"

namespace underway::mirror {

struct Member {
  std::string host;  // As the set's configuration names it.
  bool is_delayed = false;
  bool is_apart = false;  // The link's own topology leaves it out.
  bool is_leader = false;
  // The way to ask it. There is no topology if it serves no reads, or is out of reach.
  std::shared_ptr<const client::Topology> topology;
  std::string address;
};

// Calls `ask` with a client for a follower's address, and bears a follower that is out of reach or
// refuses the login.
void TryFollower(Link& mongodb, const Member& member,
                 const std::function<void(client::Client&)>& ask);

class Members {
 public:
  // In spite of a URI's directConnection.
  std::vector<Member> Dial(Link& mongodb);

 private:
  std::map<std::string, std::shared_ptr<const client::Topology>> apart_;
  Deadline dial_at_;
};

}  // namespace underway::mirror
