#include "wire/message.h"

#include "base/coding.h"
#include "base/error.h"

namespace underway::wire {
namespace {

constexpr char kBodySection = 0;
constexpr char kSequenceSection = 1;
// A receiver must refuse any of the low 16 flags that it does not act on, such as the checksum.
constexpr uint32_t kRefusedFlags = 0xffff & ~kMoreToCome;
constexpr size_t kMaxSequences = 8;
// A command or a statement may wrap a document of the largest size.
constexpr size_t kMaxWrappedBytes = bson::kMaxDocumentBytes + (16 << 10);

[[noreturn]] void Malformed(std::string_view what) {
  Fail(Code::kProtocolError, "malformed message: {}", what);
}

std::string_view Take(std::string_view& rest, size_t size) {
  if (size > rest.size()) Malformed("a part runs past its end");
  const std::string_view taken = rest.substr(0, size);
  rest.remove_prefix(size);
  return taken;
}

// Takes a part whose first four bytes give its whole size.
std::string_view TakeSized(std::string_view& rest) {
  std::string_view peek = rest;
  return Take(rest, Load<uint32_t>(Take(peek, 4).data()));
}

std::string_view TakeName(std::string_view& rest) {
  const std::string_view name = Take(rest, rest.find('\0'));
  rest.remove_prefix(1);
  return name;
}

std::string_view TakeUnchecked(std::string_view& rest) {
  const std::string_view bytes = TakeSized(rest);
  if (bytes.size() > kMaxWrappedBytes) {
    Fail(Code::kBSONObjectTooLarge, "a document of {} bytes is past the limit of {}", bytes.size(),
         bson::kMaxDocumentBytes);
  }
  return bytes;
}

bson::View TakeDocument(std::string_view& rest) { return bson::Validate(TakeUnchecked(rest)); }

Sequence ParseSequence(std::string_view section) {
  Take(section, 4);
  Sequence sequence{TakeName(section)};
  while (!section.empty()) {
    if (sequence.documents.size() == kMaxBatchDocuments) {
      Fail(Code::kInvalidLength, "a batch may hold at most {} documents", kMaxBatchDocuments);
    }
    sequence.documents.push_back(TakeDocument(section));
  }
  return sequence;
}

Message ParseSections(std::string_view rest) {
  const auto flags = Load<uint32_t>(Take(rest, 4).data());
  if ((flags & kRefusedFlags) != 0) {
    Fail(Code::kProtocolError, "message flags {:#x} are not supported", flags & kRefusedFlags);
  }
  Message message;
  int bodies = 0;
  while (!rest.empty()) {
    const char kind = Take(rest, 1)[0];
    if (kind == kBodySection) {
      message.body = bson::View(TakeUnchecked(rest));
      ++bodies;
    } else if (kind == kSequenceSection && message.sequences.size() < kMaxSequences) {
      message.sequences.push_back(ParseSequence(TakeSized(rest)));
    } else {
      Malformed("an unknown kind of section, or too many");
    }
  }
  if (bodies != 1) Malformed("it needs exactly one body");
  return message;
}

Message ParseLegacyQuery(std::string_view rest) {
  constexpr std::string_view kSuffix = ".$cmd";
  Take(rest, 4);  // Flags.
  std::string_view database = TakeName(rest);
  if (!database.ends_with(kSuffix) || database == kSuffix) {
    Fail(Code::kProtocolError, "OP_QUERY is supported only for the handshake");
  }
  database.remove_suffix(kSuffix.size());
  Take(rest, 8);  // Skip and limit.
  bson::View body = TakeDocument(rest);
  if (const bson::Value inner = body["$query"]; inner.is(bson::Type::kDocument)) {
    body = inner.AsView();
  }
  return {.body = body, .legacy_database = database};
}

size_t BeginFrame(std::string& out, int32_t request_id, int32_t response_to, OpCode op) {
  const size_t start = out.size();
  const int32_t header[] = {0, request_id, response_to, static_cast<int32_t>(op)};
  out.append(reinterpret_cast<const char*>(header), sizeof header);
  return start;
}

}  // namespace

Header ParseHeader(std::string_view start) {
  Reader reader(start);
  Header header{reader.Fixed<uint32_t>(), reader.Fixed<int32_t>(), reader.Fixed<int32_t>(),
                reader.Fixed<OpCode>()};
  if (header.length < kHeaderBytes + 4 || header.length > kMaxMessageBytes) {
    Fail(Code::kProtocolError, "a message of {} bytes is outside the limits", header.length);
  }
  if (header.op != OpCode::kMsg && header.op != OpCode::kQuery) {
    Fail(Code::kProtocolError, "operation {} is not supported", static_cast<int32_t>(header.op));
  }
  if (header.op == OpCode::kMsg && reader.rest().size() >= 4) {
    header.flags = reader.Fixed<uint32_t>();
  }
  return header;
}

Message ParseMessage(std::string_view bytes) {
  Message message = ParseAroundBody(bytes);
  bson::Validate(message.body.bytes());
  return message;
}

Message ParseAroundBody(std::string_view bytes) {
  const Header header = ParseHeader(bytes);
  if (header.length != bytes.size()) Malformed("its length is not the one in its header");
  bytes.remove_prefix(kHeaderBytes);
  return header.op == OpCode::kMsg ? ParseSections(bytes) : ParseLegacyQuery(bytes);
}

std::string_view PeekCommandName(const Header& header, std::string_view bytes) {
  constexpr size_t kKindAt = kHeaderBytes + sizeof header.flags;
  constexpr size_t kNameAt = kKindAt + 1 + sizeof(uint32_t) + sizeof(bson::Type);
  if (header.op != OpCode::kMsg || bytes.size() < kNameAt || bytes[kKindAt] != kBodySection) {
    return {};
  }
  bytes.remove_prefix(kNameAt);
  return bytes.substr(0, bytes.find('\0'));
}

size_t BeginMessage(std::string& out, int32_t request_id, int32_t response_to, uint32_t flags) {
  const size_t start = BeginFrame(out, request_id, response_to, OpCode::kMsg);
  PutFixed(out, flags);
  out.push_back(kBodySection);
  return start;
}

size_t BeginLegacyReply(std::string& out, int32_t request_id, int32_t response_to) {
  const size_t start = BeginFrame(out, request_id, response_to, OpCode::kReply);
  out.append(16, '\0');       // Flags, cursor and offset.
  PutFixed<int32_t>(out, 1);  // Documents.
  return start;
}

void AddSequence(std::string& out, std::string_view name, std::string_view documents) {
  out.push_back(kSequenceSection);
  PutFixed(out, static_cast<uint32_t>(sizeof(uint32_t) + name.size() + 1 + documents.size()));
  out.append(name).append(1, '\0').append(documents);
}

void End(std::string& out, size_t start) {
  StoreAt(out.data() + start, static_cast<uint32_t>(out.size() - start));
}

void SetFlags(std::string& message, uint32_t flags) {
  StoreAt(message.data() + kHeaderBytes, flags);
}

}  // namespace underway::wire
