#include "replica/copy/protocol.h"

#include "base/error.h"
#include "base/logging.h"
#include "log/frame.h"
#include "replica/history_reader.h"
#include "replica/peer/packer.h"

namespace underway::replica {
namespace {

using namespace std::chrono_literals;

constexpr auto kOpenPatience = 60s;  // A checkpoint waits for a flush.
constexpr auto kReadPatience = 15s;
constexpr auto kWatchInterval = 200ms;
constexpr size_t kRequestLimitBytes = 256;

// The numbers are sent.
enum class Verb : uint8_t {
  kOpen = 1,
  kReadFile = 2,
  kReadLog = 3,
  kClose = 4,
  kReadCommitted = 5,
  kRecheck = 6,
  kJobsLeft = 7,
  kReadNamedHistory = 9,  // 8 is retired.
};

// A request is a verb and three numbers. An answer is its body, an error code or 0, and a checksum.
std::string Request(Verb verb, uint64_t first, uint64_t second = 0, uint64_t third = 0) {
  std::string out;
  PutFixed(out, verb);
  for (const uint64_t number : {first, second, third}) PutVarint(out, number);
  return out;
}

constexpr size_t kTrailerBytes = sizeof(Code) + sizeof(uint64_t);

// The log is packed as replication packs it, or it could not catch up on a link that only just
// carries that. A request asks for it with a last byte, which releases before 0.5 ignore.
constexpr char kMayPack = 1;
constexpr Code kPacked{-1};  // In place of 0: the body is slices, each packed or after a zero.
constexpr size_t kSliceBytes = Packer::kMostBytes / 2;

bool MayPack(std::string_view request) {
  Reader reader(request);
  reader.Fixed<Verb>();
  for (int number = 0; number < 3; ++number) reader.Varint();
  return !reader.done();
}

std::string PackSlices(Packer& packer, std::string_view body) {
  std::string out;
  for (size_t at = 0; at < body.size(); at += kSliceBytes) {
    std::string slice = std::string(1, '\0').append(body.substr(at, kSliceBytes));
    packer.Pack(slice, 0, Clock::now());
    PutBytes(out, slice);
  }
  return out;
}

std::string UnpackSlices(std::string_view slices) {
  Packer packer;
  std::string body;
  for (Reader reader(slices); !reader.done();) {
    const std::string_view slice = reader.Bytes();
    const std::string whole = Packer::IsPacked(slice) ? packer.Unpack(slice) : std::string(slice);
    if (whole.empty() || body.size() > kMaxMessageBytes) {
      Fail(Code::kProtocolError, "a packed answer is malformed");
    }
    body.append(whole, 1);
  }
  return body;
}

void CheckSet(uint64_t set_id, const raft::Status& status) {
  if (set_id != 0 && set_id != status.config.set_id) {
    Fail(Code::kOperationFailed, "it belongs to another set");
  }
}

std::string Open(const CopyRequest& wanted, const MemberId& receiver, Checkpoints& checkpoints,
                 Resources& resources) {
  const raft::Status status = resources.node.status();
  CheckSet(wanted.set_id, status);
  if (status.applied < wanted.at_least) Fail(Code::kOperationFailed, "it is too far behind");
  if (!resources.machine.Has(wanted.complete)) {
    Fail(Code::kOperationFailed, "it is still building a committed index");
  }
  const Checkpoints::Opened opened = checkpoints.Open(receiver);
  std::string out;
  PutManifest(out, opened.manifest);
  PutBytes(out, raft::EncodeLogBase(opened.base));
  return out;
}

std::string Answer(std::string_view request, const MemberId& receiver, Checkpoints& checkpoints,
                   Resources& resources) {
  Reader reader(request);
  const auto verb = reader.Fixed<Verb>();
  const uint64_t first = reader.Varint();
  const uint64_t second = reader.Varint();
  const uint64_t third = reader.Varint();
  std::string out;
  switch (verb) {
    case Verb::kOpen:
      return Open({first, Position(second), static_cast<Completeness>(third)}, receiver,
                  checkpoints, resources);
    case Verb::kReadFile:
      return checkpoints.ReadFile(first, second, third);
    case Verb::kReadLog:
      log::PutEntries(out, checkpoints.ReadLog(first, {Term(second), Position(third)}));
      return out;
    case Verb::kReadCommitted:
      CheckSet(first, resources.node.status());
      log::PutEntries(out, checkpoints.ReadCommitted({Term(second), Position(third)}));
      return out;
    case Verb::kReadNamedHistory: {
      CheckSet(first, resources.node.status());
      // First, since a copy may replace an undone history meanwhile, and never the reverse.
      const uint64_t id = resources.machine.HistoryIdAt(Position(second));
      auto entries = ReadOwnHistory(resources, Position(second), std::min(third, kChunkBytes));
      KeepHistory(entries, id, resources.machine);
      PutFixed(out, id);
      log::PutEntries(out, entries);
      return out;
    }
    case Verb::kRecheck:
      checkpoints.Recheck(first, second);
      return out;
    case Verb::kJobsLeft: {
      const JobsLeft left = resources.machine.UnfinishedJobs();
      PutVarint(out, left.next_job);
      for (const auto& [job, documents] : left.documents) {
        PutVarint(out, job);
        PutVarint(out, documents);
      }
      return out;
    }
    case Verb::kClose:
      checkpoints.Close(first);
      return out;
  }
  Fail(Code::kProtocolError, "it does not know request {}", static_cast<int>(verb));
}

}  // namespace

void ServeCopies(const Channel& channel, Checkpoints& checkpoints, Resources& resources) try {
  Packer packer;
  while (true) {
    const std::string request =
        ReadMessage(*channel.socket, kRequestLimitBytes, Clock::now() + Checkpoints::kIdleLimit);
    std::string answer;
    Code code{};
    try {
      answer = Answer(request, channel.peer, checkpoints, resources);
      if (answer.size() >= Packer::kLeastBytes && MayPack(request)) {
        answer = PackSlices(packer, answer);
        code = kPacked;
      }
    } catch (const std::exception& error) {
      const auto* known = dynamic_cast<const Error*>(&error);
      code = known != nullptr ? known->code() : Code::kOperationFailed;
      answer = error.what();
    }
    PutFixed(answer, code);
    PutFixed(answer, Checksum(answer));
    WriteLongMessage(*channel.socket, answer, Checkpoints::kIdleLimit);
  }
} catch (const Error& error) {
  LogInfo("the copy connection from {} has ended: {}", channel.peer, error.what());
}

RemoteCheckpoints::RemoteCheckpoints(Channel channel, std::function<bool()> called_off)
    : channel_(std::move(channel)),
      watcher_([this, ended = ended_.get_future(), called_off = std::move(called_off)] {
        while (ended.wait_for(kWatchInterval) == std::future_status::timeout) {
          if (called_off()) return channel_.socket->Interrupt();
        }
      }) {}

RemoteCheckpoints::~RemoteCheckpoints() { ended_.set_value(); }

std::string RemoteCheckpoints::Call(const std::string& request, Clock::duration patience) {
  WriteMessage(*channel_.socket, request, Clock::now() + patience);
  std::string answer = ReadLongMessage(*channel_.socket, patience);
  if (answer.size() < kTrailerBytes) Fail(Code::kProtocolError, "an answer was cut short");
  const size_t summed = answer.size() - sizeof(uint64_t);
  if (Checksum(std::string_view(answer).substr(0, summed)) != Load<uint64_t>(&answer[summed])) {
    Fail(Code::kProtocolError, "an answer was damaged on its way");
  }
  const auto code = Load<Code>(&answer[answer.size() - kTrailerBytes]);
  answer.resize(answer.size() - kTrailerBytes);
  if (code == kPacked) return UnpackSlices(answer);
  if (code != Code{}) throw Error(code, answer);
  return answer;
}

std::vector<raft::Entry> RemoteCheckpoints::CallForEntries(const std::string& request) {
  return log::DecodeEntries(raft::Payload(Call(request + kMayPack, kReadPatience)));
}

Checkpoints::Opened RemoteCheckpoints::Open(const CopyRequest& wanted) {
  const std::string answer = Call(Request(Verb::kOpen, wanted.set_id, wanted.at_least.number(),
                                          static_cast<uint64_t>(wanted.complete)),
                                  kOpenPatience);
  Reader reader(answer);
  return {ReadManifest(reader), raft::DecodeLogBase(reader.Bytes())};
}

std::string RemoteCheckpoints::ReadFile(uint64_t id, size_t file, uint64_t offset) {
  return Call(Request(Verb::kReadFile, id, file, offset), kReadPatience);
}

std::vector<raft::Entry> RemoteCheckpoints::ReadLog(uint64_t id, raft::LogPoint after) {
  return CallForEntries(Request(Verb::kReadLog, id, after.term.number(), after.position.number()));
}

std::vector<raft::Entry> RemoteCheckpoints::ReadCommitted(uint64_t set_id, raft::LogPoint after) {
  return CallForEntries(
      Request(Verb::kReadCommitted, set_id, after.term.number(), after.position.number()));
}

RemoteCheckpoints::NamedHistory RemoteCheckpoints::ReadNamedHistory(uint64_t set_id, Position first,
                                                                    size_t max_bytes) {
  const raft::Payload answer(
      Call(Request(Verb::kReadNamedHistory, set_id, first.number(), max_bytes) + kMayPack,
           kReadPatience));
  const auto id = Reader(answer.bytes()).Fixed<uint64_t>();
  return {id, log::DecodeEntries(answer.Share(answer.bytes().substr(sizeof id)))};
}

void RemoteCheckpoints::Recheck(uint64_t id, size_t file) {
  Call(Request(Verb::kRecheck, id, file), kReadPatience);
}

JobsLeft RemoteCheckpoints::UnfinishedJobs() {
  const std::string answer = Call(Request(Verb::kJobsLeft, 0), kReadPatience);
  Reader reader(answer);
  JobsLeft left{.next_job = reader.Varint()};
  while (!reader.done()) {
    const uint64_t job = reader.Varint();
    left.documents[job] = reader.Varint();
  }
  return left;
}

void RemoteCheckpoints::Close(uint64_t id) { Call(Request(Verb::kClose, id), kReadPatience); }

}  // namespace underway::replica
