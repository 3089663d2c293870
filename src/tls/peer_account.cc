#include "tls/peer_account.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstring>

namespace underway::tls {
namespace {

union Address {
  sockaddr any;
  sockaddr_in v4;
  sockaddr_in6 v6;
};

void Split(const Address& address, __be32* host, __be16& port) {
  if (address.any.sa_family == AF_INET6) {
    std::memcpy(host, &address.v6.sin6_addr, sizeof address.v6.sin6_addr);
    port = address.v6.sin6_port;
  } else {
    *host = address.v4.sin_addr.s_addr;
    port = address.v4.sin_port;
  }
}

}  // namespace

// See sock_diag(7).
std::optional<uid_t> PeerAccount(int connected_fd, ino_t* inode) {
  Address own{};
  Address other{};
  socklen_t size = sizeof own;
  if (getsockname(connected_fd, &own.any, &size) != 0) return std::nullopt;
  if (getpeername(connected_fd, &other.any, &size) != 0) return std::nullopt;
  struct {
    nlmsghdr header;
    inet_diag_req_v2 wanted;
  } request{
      {.nlmsg_len = sizeof request,
       .nlmsg_type = SOCK_DIAG_BY_FAMILY,
       .nlmsg_flags = NLM_F_REQUEST},
      {.sdiag_family = static_cast<uint8_t>(other.any.sa_family),
       .sdiag_protocol = IPPROTO_TCP,
       .id = {.idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}},
  };
  Split(other, request.wanted.id.idiag_src, request.wanted.id.idiag_sport);
  Split(own, request.wanted.id.idiag_dst, request.wanted.id.idiag_dport);

  struct {
    nlmsghdr header;
    inet_diag_msg found;
  } reply{};
  const int kernel = socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG);
  if (kernel < 0) return std::nullopt;
  const bool answered = send(kernel, &request, sizeof request, 0) == sizeof request &&
                        recv(kernel, &reply, sizeof reply, MSG_DONTWAIT) == sizeof reply &&
                        reply.header.nlmsg_type == SOCK_DIAG_BY_FAMILY;
  close(kernel);
  // Without a match the kernel offers a listener on that port, and it gives a closed socket to
  // root.
  if (!answered || reply.found.idiag_state != TCP_ESTABLISHED) return std::nullopt;
  if (inode != nullptr) *inode = reply.found.idiag_inode;
  return reply.found.idiag_uid;
}

}  // namespace underway::tls
