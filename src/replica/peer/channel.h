// Framing between members: a 4-byte length, then that many bytes.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "base/types.h"
#include "tls/socket.h"

namespace underway::replica {

// What a connection carries. Each has its own, so that nothing urgent waits behind bulk.
enum class Lane : uint8_t {
  kControl = 0,    // Heartbeats, votes, acknowledgements and reads. From the dialler only.
  kEntries = 1,    // Log entries. From the dialler only.
  kCopy = 2,       // A store, from the member that is dialled.
  kQuestions = 3,  // About the store of the member that is dialled.
  kRuns = 4,       // Likewise, about its builds' runs. From set version 9.
};

inline constexpr size_t kLengthBytes = sizeof(uint32_t);
inline constexpr size_t kMaxMessageBytes = size_t{96} << 20;

// A connection whose handshake has succeeded.
struct Channel {
  std::shared_ptr<tls::Socket> socket;
  MemberId peer;
  Lane lane = Lane::kControl;
  int protocol = 0;  // The newest that both ends know. Send nothing newer.
};

// These block, and throw as the socket does.
void WriteMessage(tls::Socket& socket, std::string_view message, Deadline deadline);
std::string ReadMessage(tls::Socket& socket, size_t limit_bytes, Deadline deadline);
// Likewise, but the link may be slow: `patience` is for each few kilobytes.
void WriteLongMessage(tls::Socket& socket, std::string_view message, Clock::duration patience);
std::string ReadLongMessage(tls::Socket& socket, Clock::duration patience);

// The length that `bytes` begin with. Throws Code::kProtocolError if it is over the limit.
size_t MessageLength(const char* bytes, size_t limit_bytes);

}  // namespace underway::replica
