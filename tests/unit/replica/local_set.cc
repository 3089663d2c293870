#include "unit/replica/local_set.h"

#include <arpa/inet.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "base/check.h"
#include "base/coding.h"
#include "log/disk.h"
#include "log/mark.h"

namespace underway::replica {

namespace fs = std::filesystem;

void Eventually(const std::function<bool()>& condition) {
  const Deadline deadline = Clock::now() + std::chrono::minutes(1);
  while (!condition()) {
    if (Clock::now() > deadline) throw std::runtime_error("the condition never came true");
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
}

std::optional<Error> Await(const std::function<void(Done)>& call) {
  const auto outcome = std::make_shared<std::promise<std::optional<Error>>>();
  call([outcome](const std::optional<Error>& error) { outcome->set_value(error); });
  return outcome->get_future().get();
}

ListMachine::ListMachine(fs::path file, std::function<uint64_t()> free_bytes)
    : file_(std::move(file)), ledger_(std::move(free_bytes)) {
  Load();
}

void ListMachine::Load() {
  const auto file = log::Disk::Real().Open(file_);
  const std::string bytes = file->Read(0, file->Size());
  entries_.clear();
  history_ids_.clear();
  Reader reader(bytes);
  if (!reader.done()) history_ = {reader.Varint(), Term(reader.Varint()), reader.Varint()};
  while (!reader.done()) {
    entries_.emplace_back(reader.Bytes());
    history_ids_.push_back(reader.Varint());
  }
  durable_ = Position(entries_.size());
}

Position ListMachine::Save(const fs::path& file) {
  const std::lock_guard lock(mutex_);
  Eventually([&] { return Position(entries_.size()) <= log_synced_; });
  std::string bytes;
  for (const uint64_t number : {history_.set_id, history_.term.number(), history_.id}) {
    PutVarint(bytes, number);
  }
  for (size_t i = 0; i < entries_.size(); ++i) {
    PutBytes(bytes, entries_[i]);
    PutVarint(bytes, history_ids_[i]);
  }
  log::Disk::Real().Replace(file, bytes);
  if (file == file_) durable_ = Position(entries_.size());
  return Position(entries_.size());
}

void ListMachine::Sync() {
  Save(file_);
  const std::lock_guard wait(slow_sync);
}

Position ListMachine::AppliedPosition() {
  const std::lock_guard lock(mutex_);
  return Position(entries_.size());
}

History ListMachine::AppliedHistory() {
  const std::lock_guard lock(mutex_);
  return history_;
}

uint64_t ListMachine::HistoryIdAt(Position position) {
  const std::lock_guard lock(mutex_);
  const bool applied = position > 0 && position.number() <= history_ids_.size();
  return applied ? history_ids_[position.number() - 1] : 0;
}

void ListMachine::ForgetHistory() {
  const std::lock_guard lock(mutex_);
  history_ = {};
}

void ListMachine::Apply(std::span<const Committed> entries) {
  const std::scoped_lock lock(pause, mutex_);
  for (const Committed& entry : entries) {
    entries_.emplace_back(entry.payload);
    history_ids_.push_back(entry.history.id);
    history_ = entry.history;
    CHECK(entry.position.number() == entries_.size());
  }
}

Position ListMachine::Checkpoint(const fs::path& directory) {
  fs::create_directories(directory / "data");
  return Save(directory / "data" / "list");
}

std::string ListMachine::ReadCheckpoint(const std::filesystem::path& file, uint64_t offset,
                                        size_t size, Deadline /*due*/) {
  std::string bytes = log::Disk::Real().Open(file)->Read(offset, size);
  if (bytes.size() != size) Fail(Code::kNoSuchKey, "{} is shorter than it was", file.string());
  return bytes;
}

void ListMachine::Install(const fs::path& directory) {
  const std::lock_guard lock(mutex_);
  fs::rename(directory / "data" / "list", file_);
  fs::remove_all(directory);
  Load();
  ++installs;
}

std::vector<std::string> ListMachine::payloads() {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> payloads = entries_;
  std::erase(payloads, "");
  return payloads;
}

Listener::Listener(std::function<void(int)> accepted) : fd_(socket(AF_INET, SOCK_STREAM, 0)) {
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK + 1)}};
  auto* generic = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  CHECK(bind(fd_, generic, size) == 0 && listen(fd_, 64) == 0);
  CHECK(getsockname(fd_, generic, &size) == 0);
  address_ = fmt::format("127.0.0.2:{}", ntohs(address.sin_port));
  thread_ = std::thread([this, accepted = std::move(accepted)] {
    for (int fd = 0; (fd = accept(fd_, nullptr, nullptr)) >= 0;) accepted(fd);
  });
}

Listener::~Listener() {
  shutdown(fd_, SHUT_RDWR);
  thread_.join();
  close(fd_);
}

LocalMember::LocalMember()
    : listener_([this](int fd) {
        const std::lock_guard lock(mutex_);
        replica ? replica->AdoptPeer(fd) : void(close(fd));
      }) {
  options.directory = directory_.path() / "member";
  options.self = listener_.address();
  options.set_name = "test";
  options.halt = [](const std::exception& fault) { ADD_FAILURE() << "halted: " << fault.what(); };
}

LocalMember::~LocalMember() {
  Stop();
  ClearMark();
}

void LocalMember::Start() {
  fs::create_directories(options.directory);
  const std::lock_guard lock(mutex_);
  machine = std::make_unique<ListMachine>(options.directory / "list",
                                          [this] { return options.free_bytes(options.directory); });
  replica = std::make_unique<Replica>(options, *machine);
  replica->Start();
}

void LocalMember::Stop() {
  const std::lock_guard lock(mutex_);
  replica.reset();
}

void LocalMember::ClearMark() const { fs::remove(log::Mark::PathFor(options.self)); }

void LocalMember::Wipe() const { fs::remove_all(options.directory); }

LocalSet::LocalSet(size_t size, const std::function<void(Options&)>& configure) {
  std::vector<MemberId> addresses;
  addresses.reserve(size);
  while (members.size() < size) {
    addresses.push_back(members.emplace_back(std::make_unique<LocalMember>())->options.self);
  }
  for (const auto& member : members) {
    member->options.members = addresses;
    if (configure) configure(member->options);
    member->Start();
  }
}

LocalMember& LocalSet::Leader() {
  LocalMember* leader = nullptr;
  Eventually([&] {
    for (const auto& member : members) {
      if (member->replica && member->replica->WritableTerm() != 0) leader = member.get();
    }
    return leader != nullptr;
  });
  return *leader;
}

LocalMember& LocalSet::Follower(size_t index) {
  const LocalMember* leader = &Leader();
  for (const auto& member : members) {
    if (member.get() != leader && index-- == 0) return *member;
  }
  UNREACHABLE();
}

// A busy machine can cause an election, so what was committed is read back rather than assumed.
void LocalSet::Write(int count, size_t bytes) {
  const size_t goal = written.size() + count;
  Eventually([&] {
    LocalMember& leader = Leader();
    Replica& replica = *leader.replica;
    const Term term = replica.WritableTerm();
    size_t next = leader.machine->payloads().size();
    Position last = 0;
    for (; next < goal; ++next) {
      const auto position = replica.Propose(term, fmt::format("{:.<{}}", next, bytes + 1));
      if (!position) break;
      last = *position;
    }
    if (Await([&](Done done) { replica.AwaitCommitted(term, last, std::move(done)); }))
      return false;
    return next >= goal;
  });
  while (written.size() < goal)
    written.push_back(fmt::format("{:.<{}}", written.size(), bytes + 1));
}

void LocalSet::ExpectConverged() {
  for (const auto& member : members) {
    if (!member->replica) continue;
    Eventually([&] {
      return member->replica->CanRead() && member->machine->payloads().size() >= written.size();
    });
    EXPECT_TRUE(member->machine->payloads() == written) << member->options.self;
  }
}

std::vector<raft::ConfigMember> AsVoters(const std::vector<MemberId>& ids) {
  std::vector<raft::ConfigMember> voters(ids.size());
  for (size_t i = 0; i < ids.size(); ++i) voters[i].id = ids[i];
  return voters;
}

}  // namespace underway::replica
