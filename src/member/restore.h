// Makes a member's directory from saved data. Members started on such directories found a new set.
//
// Invariant: the directory must be missing or empty, and no member serves half a restore.
#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "replica/state_machine.h"

namespace underway::member {

struct SavedStore {
  // Writes the files of a checkpoint into a folder.
  std::function<void(const std::filesystem::path&)> copy;
  // Applies the log that follows it. Returns the text for replica::kOriginName, or none.
  std::function<std::string(replica::StateMachine&)> replay;
  // The checkpoint's own folder, if it has one. It names the data if the origin does not.
  std::filesystem::path checkpoint;
  // After the replay: the set version that the log had come to, if the checkpoint may not say so.
  const int* set_version = nullptr;
};

// If it throws, it has removed what it wrote.
void Restore(const std::filesystem::path& directory, const SavedStore& saved);

// From the files of Replica::OpenCheckpoint under their names, and the origin that lies beside
// `backup`. It first reads every block, and throws if one is damaged.
void RestoreBackup(const std::filesystem::path& backup, const std::filesystem::path& directory);

}  // namespace underway::member
