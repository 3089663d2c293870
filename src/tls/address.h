// Network addresses, written "host:port" or "[v6 address]:port".
#pragma once

#include <netdb.h>

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <utility>

namespace underway::tls {

// Throws Code::kInvalidOptions.
std::pair<std::string, uint16_t> SplitAddress(std::string_view address);

// Never empty. Throws Code::kHostNotFound.
using AddressList = std::unique_ptr<addrinfo, decltype(&freeaddrinfo)>;
AddressList Resolve(std::string_view address);
// The two halves of Resolve: getaddrinfo's status with what it found, and the error for a status.
std::pair<int, AddressList> LookUp(std::string_view address, int flags = 0);
[[noreturn]] void FailLookUp(std::string_view address, int status);

// The one that a listener binds: the first of IPv4, which every client can reach, if there is any.
const addrinfo& ToListenOn(const AddressList& list);

bool IsLoopback(const sockaddr& address);
// Whether every address that it resolves to is reachable only from this machine.
bool IsLoopback(std::string_view address);

// Whether both ends of a connection have the same address, as is usual within one machine.
bool HasOneAddress(int connected_fd);

// Whether a connection to `address` arrives at this machine's listener on `listen`, which may be a
// wildcard. It sends nothing to `address`, and a name that does not resolve reaches nothing.
bool Reaches(std::string_view address, std::string_view listen);

}  // namespace underway::tls
