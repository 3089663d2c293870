// Fetches one checkpoint of a member's store, for a backup or for a base of an archive.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "client/client.h"

namespace underway::archive {

struct SavedFile {
  std::string name;  // Relative to the checkpoint.
  uint64_t bytes = 0;
  uint64_t checksum = 0;
  uint64_t identity = 0;  // Two checkpoints of a member share the files that have the same.
};

void Fields(SavedFile& file, auto&& field) {
  field("name", file.name);
  field("bytes", file.bytes);
  field("checksum", file.checksum);
  field("identity", file.identity);
}

// Called with each block that passes. It may throw to give up.
using OnBlock = std::function<void(std::string_view)>;

// Reads all of `path`, for its size and checksum.
SavedFile Measure(const std::filesystem::path& path, const OnBlock& on_block = {});
// Reads all of `path`, and returns whether it has the file's size and checksum.
bool Matches(const std::filesystem::path& path, const SavedFile& file,
             const OnBlock& on_block = {});

// A refusal for overload has changed nothing, and another member would have to begin again.
bson::Document DespiteOverload(const std::function<bson::Document()>& ask);

class RemoteCheckpoint {
 public:
  // `opened` is the member's reply to openCheckpoint.
  RemoteCheckpoint(client::Client& client, std::string member, bson::View opened);
  ~RemoteCheckpoint();
  RemoteCheckpoint(const RemoteCheckpoint&) = delete;
  RemoteCheckpoint& operator=(const RemoteCheckpoint&) = delete;

  // A file has its checksum once it is fetched.
  std::vector<SavedFile>& files() { return files_; }
  uint64_t bytes() const;

  // Durably writes file `number` to `path`, which has its extension, and checks every block.
  // Throws Code::kDataCorruptionDetected for damage, after telling the member.
  void Fetch(size_t number, const std::filesystem::path& path, const OnBlock& on_block);
  // The same in parts: Download checks only the journey, and ReportDamage ends the checkpoint. It
  // returns the error that Fetch would throw.
  void Download(size_t number, const std::filesystem::path& path, const OnBlock& on_block);
  Error ReportDamage(size_t number, const Error& damage) const;
  // A member drops a checkpoint that it hears nothing of for minutes.
  void KeepOpen() const;

 private:
  bson::Document Ask(bson::Builder command) const;

  client::Client& client_;
  const std::string member_;
  const int64_t id_;
  std::vector<SavedFile> files_;
};

}  // namespace underway::archive
