// Framing of the MongoDB wire protocol: OP_MSG, and the OP_QUERY that opens some handshakes.
//
// Invariant: every document of a parsed Message is valid BSON inside the parsed bytes, which the
// Message borrows. No I/O.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "bson/value.h"

namespace underway::wire {

inline constexpr size_t kHeaderBytes = 16;
inline constexpr size_t kMaxMessageBytes = 48'000'000;
inline constexpr size_t kMaxBatchDocuments = 100'000;

enum class OpCode : int32_t { kReply = 1, kQuery = 2004, kMsg = 2013 };

inline constexpr uint32_t kMoreToCome = 1 << 1;  // No reply is due, or a further reply follows.
inline constexpr uint32_t kExhaustAllowed = 1 << 16;

struct Header {
  size_t length = 0;  // Of the whole message.
  int32_t request_id = 0;
  int32_t response_to = 0;
  OpCode op = OpCode::kMsg;
  uint32_t flags = 0;  // Of an OP_MSG, if the bytes given reach that far.
};

// Reads the start of a message, kHeaderBytes or more. Throws Code::kProtocolError for a length or
// an operation that no valid message has: the stream cannot be followed after that.
Header ParseHeader(std::string_view start);

// An array field of the body that travels beside it, such as an insert's `documents`.
struct Sequence {
  std::string_view name;
  std::vector<bson::View> documents;
};

struct Message {
  bson::View body;
  std::vector<Sequence> sequences;
  std::string_view legacy_database;  // Of an OP_QUERY, whose body has no `$db`.
};

// Parses one whole message. Throws Error if it is malformed.
Message ParseMessage(std::string_view bytes);
// The same, but the caller must validate the body.
Message ParseAroundBody(std::string_view bytes);

// The first field's name in an OP_MSG that begins with its body, or else empty. It checks nothing.
std::string_view PeekCommandName(const Header& header, std::string_view bytes);

// To write a message: Begin, append the body's bytes, then End.
// The Begin functions return where their frame starts in `out`.
size_t BeginMessage(std::string& out, int32_t request_id, int32_t response_to = 0,
                    uint32_t flags = 0);
size_t BeginLegacyReply(std::string& out, int32_t request_id, int32_t response_to);
// After the body: a sequence, of documents that lie one after another.
void AddSequence(std::string& out, std::string_view name, std::string_view documents);
// Ends the message that starts at `start`.
void End(std::string& out, size_t start);
// Replaces the flags of the OP_MSG that `message` begins with.
void SetFlags(std::string& message, uint32_t flags);

}  // namespace underway::wire
