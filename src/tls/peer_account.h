// Who is at the other end of a TCP connection within this machine.
#pragma once

#include <sys/types.h>

#include <optional>

namespace underway::tls {

// The account that made the other end's socket. None if that socket is on another machine or in
// another network namespace, if it has been closed, or if the kernel does not tell. `inode` gets
// that socket's.
std::optional<uid_t> PeerAccount(int connected_fd, ino_t* inode = nullptr);

}  // namespace underway::tls
