// Reaches each member of a MongoDB set that holds data, and the hidden ones too.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "mirror/link.h"

namespace underway::mirror {

struct Member {
  std::string host;  // As the set's configuration names it.
  bool is_hidden = false;
  bool is_delayed = false;
  bool is_leader = false;
  // The way to ask it. There is no topology if it serves no reads, or is out of reach.
  std::shared_ptr<const client::Topology> topology;
  std::string address;
};

// It dials nobody, so the hidden ones have no topology.
std::vector<Member> ListMembers(Link& mongodb);

class Members {
 public:
  // A URI with directConnection reaches only its own host.
  std::vector<Member> Dial(Link& mongodb);

 private:
  std::map<std::string, std::shared_ptr<const client::Topology>> hidden_;
  Deadline dial_at_;
};

}  // namespace underway::mirror
