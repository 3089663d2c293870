#include "archive/remote_checkpoint.h"

#include <fstream>
#include <thread>

#include "base/logging.h"
#include "bson/record.h"
#include "log/disk.h"
#include "replica/copy/manifest.h"
#include "replica/directory.h"
#include "store/files/check.h"

namespace underway::archive {
namespace {

namespace fs = std::filesystem;
using client::Command;

constexpr size_t kBlockBytes = 1 << 20;                // Stored checksums depend on it.
constexpr std::chrono::seconds kOverloadPatience{90};  // A member keeps an idle checkpoint longer.
constexpr std::chrono::milliseconds kOverloadPause{100};

}  // namespace

SavedFile Measure(const fs::path& path, const OnBlock& on_block) {
  std::ifstream in(path, std::ios::binary);
  if (!in) FailErrno("read " + path.string());
  SavedFile file;
  std::string block(kBlockBytes, '\0');
  while (const size_t size = in.read(block.data(), std::ssize(block)).gcount()) {
    file.checksum = Checksum({block.data(), size}, file.checksum);
    file.bytes += size;
    if (on_block) on_block({block.data(), size});
  }
  if (in.bad()) FailErrno("read " + path.string());
  return file;
}

bool Matches(const fs::path& path, const SavedFile& file, const OnBlock& on_block) {
  const SavedFile found = Measure(path, on_block);
  return found.bytes == file.bytes && found.checksum == file.checksum;
}

bson::Document DespiteOverload(const std::function<bson::Document()>& ask) {
  for (const Deadline until = Clock::now() + kOverloadPatience;;) {
    try {
      return ask();
    } catch (const Error& error) {
      const bool overload = std::string_view(error.what()).starts_with(OverloadError("").what());
      if (!overload || Clock::now() > until) throw;
    }
    std::this_thread::sleep_for(kOverloadPause);
  }
}

RemoteCheckpoint::RemoteCheckpoint(client::Client& client, std::string member, bson::View opened)
    : client_(client),
      member_(std::move(member)),
      id_(ToInteger(Field(opened, "id"))),
      files_(bson::record::Get<std::vector<SavedFile>>(Field(opened, "files"))) {
  for (const SavedFile& file : files_) replica::CheckFileName(file.name);
}

RemoteCheckpoint::~RemoteCheckpoint() {
  try {
    // The other client may have been told to stop.
    client::Client client(client_.topology());
    DespiteOverload(
        [&] { return client.RunOn(member_, "admin", Command("closeCheckpoint", id_).Finish()); });
  } catch (const std::exception& error) {
    LogInfo("{} will drop its checkpoint by itself: {}", member_, error.what());
  }
}

uint64_t RemoteCheckpoint::bytes() const {
  uint64_t total = 0;
  for (const SavedFile& file : files_) total += file.bytes;
  return total;
}

bson::Document RemoteCheckpoint::Ask(bson::Builder command) const {
  const bson::Document request = command.Finish();
  return DespiteOverload([&] { return client_.RunOn(member_, "admin", request); });
}

void RemoteCheckpoint::Fetch(size_t number, const fs::path& path, const OnBlock& on_block) {
  Download(number, path, on_block);
  try {
    store::CheckFile(path);
  } catch (const Error& error) {
    if (error.code() != Code::kDataCorruptionDetected) throw;
    throw ReportDamage(number, error);
  }
}

void RemoteCheckpoint::Download(size_t number, const fs::path& path, const OnBlock& on_block) {
  SavedFile& file = files_[number];
  replica::MakeDirectory(path.parent_path());
  const auto out = log::Disk::Real().Open(path);
  for (uint64_t offset = 0; offset < file.bytes;) {
    bson::Builder request = Command("readCheckpoint", id_);
    request.Add("file", uint64_t{number}).Add("offset", offset);
    const bson::Document chunk = Ask(std::move(request));
    const std::string_view data = ToBinary(Field(chunk, "data"));
    if (data.empty() ||
        Checksum(data) != static_cast<uint64_t>(ToInteger(Field(chunk, "checksum")))) {
      Fail(Code::kDataCorruptionDetected, "{} arrived damaged from {}", file.name, member_);
    }
    out->Write(offset, data);
    offset += data.size();
    on_block(data);
  }
  out->Sync();
  log::Disk::Real().SyncDirectory(path.parent_path());
  file.checksum = Measure(path, {}).checksum;
}

void RemoteCheckpoint::KeepOpen() const {
  bson::Builder request = Command("readCheckpoint", id_);
  request.Add("offset", files_.front().bytes);
  Ask(std::move(request));
}

Error RemoteCheckpoint::ReportDamage(size_t number, const Error& damage) const {
  bson::Builder request = Command("closeCheckpoint", id_);
  request.Add("damagedFile", uint64_t{number});
  std::string told = "It checks its own file, and repairs itself if it can";
  try {
    Ask(std::move(request));
  } catch (const Error& refusal) {
    told = fmt::format("It has not checked its own file ({})", refusal.what());
  }
  return {Code::kDataCorruptionDetected,
          fmt::format("the copy from {} is damaged, and must be taken again: {}. {}", member_,
                      damage.what(), told)};
}

}  // namespace underway::archive
