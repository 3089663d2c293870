// Tells a local client that speaks for itself from a proxy or a tunnel.
#pragma once

#include <sys/types.h>

#include <set>
#include <string>

namespace underway::tls {

// Whether a process that holds the socket `inode` has another stream by which a stranger could
// reach it: one that listens or was accepted, or leads to another machine on a port that is not
// among `member_ports`. True too if no such process can be seen. It reads /proc, and may take long.
bool MayRelay(ino_t inode, const std::set<std::string>& member_ports);

}  // namespace underway::tls
