#include "replica/peer/channel.h"

#include <array>

#include "base/coding.h"
#include "base/error.h"

namespace underway::replica {

void WriteMessage(tls::Socket& socket, std::string_view message, Deadline deadline) {
  std::string framed;
  PutFixed<uint32_t>(framed, message.size());
  framed.append(message);
  socket.WriteAll(framed, deadline);
}

std::string ReadMessage(tls::Socket& socket, size_t limit_bytes, Deadline deadline) {
  std::array<char, kLengthBytes> length{};
  socket.ReadAll(length, deadline);
  std::string message(MessageLength(length.data(), limit_bytes), '\0');
  socket.ReadAll(message, deadline);
  return message;
}

size_t MessageLength(const char* bytes, size_t limit_bytes) {
  const size_t length = Load<uint32_t>(bytes);
  if (length > limit_bytes) {
    Fail(Code::kProtocolError, "a message of {} bytes is over the limit of {}", length,
         limit_bytes);
  }
  return length;
}

}  // namespace underway::replica
