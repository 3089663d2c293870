#include "replica/peer/channel.h"

#include <array>

#include "base/coding.h"
#include "base/error.h"

namespace underway::replica {
namespace {

constexpr size_t kPieceBytes = 64 << 10;

template <class NextDeadline>
void Write(tls::Socket& socket, std::string_view message, NextDeadline deadline) {
  std::string framed;
  PutFixed<uint32_t>(framed, message.size());
  framed.append(message);
  for (size_t at = 0; at < framed.size(); at += kPieceBytes) {
    socket.WriteAll(std::string_view(framed).substr(at, kPieceBytes), deadline());
  }
}

template <class NextDeadline>
std::string Read(tls::Socket& socket, size_t limit_bytes, NextDeadline deadline) {
  std::array<char, kLengthBytes> length{};
  socket.ReadAll(length, deadline());
  std::string message(MessageLength(length.data(), limit_bytes), '\0');
  for (size_t at = 0; at < message.size(); at += kPieceBytes) {
    socket.ReadAll({&message[at], std::min(kPieceBytes, message.size() - at)}, deadline());
  }
  return message;
}

}  // namespace

void WriteMessage(tls::Socket& socket, std::string_view message, Deadline deadline) {
  Write(socket, message, [=] { return deadline; });
}

std::string ReadMessage(tls::Socket& socket, size_t limit_bytes, Deadline deadline) {
  return Read(socket, limit_bytes, [=] { return deadline; });
}

void WriteLongMessage(tls::Socket& socket, std::string_view message, Clock::duration patience) {
  Write(socket, message, [=] { return Clock::now() + patience; });
}

std::string ReadLongMessage(tls::Socket& socket, Clock::duration patience) {
  return Read(socket, kMaxMessageBytes, [=] { return Clock::now() + patience; });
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
