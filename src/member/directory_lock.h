// A member's exclusive hold on its directory, and the file that says whose directory it is.
#pragma once

#include <filesystem>
#include <string>

#include "base/types.h"

namespace underway::member {

inline constexpr const char* kJobProgressName = "job-progress";

class DirectoryLock {
 public:
  // Creates the directory if it is missing and locks it, until this object or the process ends.
  // Throws if it is in use. Changes nothing in a directory that exists.
  explicit DirectoryLock(const std::filesystem::path& directory);
  ~DirectoryLock();
  DirectoryLock(const DirectoryLock&) = delete;
  DirectoryLock& operator=(const DirectoryLock&) = delete;

  // Throws if the directory is newer than this binary, another member's, or not Underway's.
  void Check(const std::string& set_name, const MemberId& self) const;
  // The member whose directory it is. Empty if it does not say.
  MemberId Owner() const;
  // Records the owner and makes the data private. With empty names, any member may take it.
  void Stamp(const std::string& set_name, const MemberId& self) const;

  const std::filesystem::path& directory() const { return directory_; }

 private:
  std::filesystem::path directory_;
  int fd_;
};

// The whole of a small file. Throws if it cannot be read or is past `limit_bytes`.
std::string ReadSmallFile(const std::filesystem::path& path, size_t limit_bytes);

// Makes what this process creates from now on readable by its user alone.
void KeepFilesPrivate();

}  // namespace underway::member
