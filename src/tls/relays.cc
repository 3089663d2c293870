#include "tls/relays.h"

#include <absl/strings/str_split.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <vector>

namespace underway::tls {
namespace {

namespace fs = std::filesystem;

using Row = std::vector<std::string>;
using Inodes = std::set<std::string>;

// Processes and their files come and go meanwhile.
std::vector<fs::path> Entries(const fs::path& directory) {
  std::vector<fs::path> entries;
  std::error_code error;
  for (fs::directory_iterator at(directory, error), end; !error && at != end; at.increment(error)) {
    entries.push_back(at->path());
  }
  return entries;
}

Inodes SocketsOf(const fs::path& process) {
  Inodes inodes;
  for (const fs::path& file : Entries(process / "fd")) {
    std::error_code gone;
    const std::string target = fs::read_symlink(file, gone);  // "socket:[INODE]"
    if (target.starts_with("socket:[")) inodes.insert(target.substr(8, target.size() - 9));
  }
  return inodes;
}

// See proc_net(5).
std::vector<Row> Table(const fs::path& process, const std::string& name, size_t columns) {
  std::vector<Row> rows;
  for (const char* suffix : {"", "6"}) {
    std::ifstream file(process / "net" / (name + suffix));
    for (std::string line; std::getline(file, line);) {
      Row row = absl::StrSplit(line, ' ', absl::SkipEmpty());
      if (row.size() >= columns) rows.push_back(std::move(row));
    }
  }
  return rows;
}

// Both take HOST:PORT in hexadecimal. A host is words of 32 bits, each with its last byte first.
std::string PortOf(const std::string& address) {
  return std::to_string(std::strtoul(address.c_str() + address.find(':') + 1, nullptr, 16));
}
bool IsLoopback(const std::string& address) {
  const std::string host = address.substr(0, address.find(':'));
  const bool is_v4 = host.size() == 8 || host.starts_with("0000000000000000FFFF0000");
  return is_v4 ? host.ends_with("7F") : host == "00000000000000000000000001000000";
}

bool IsReachable(const fs::path& process, const Inodes& sockets,
                 const std::set<std::string>& member_ports) {
  constexpr size_t kLocal = 1, kRemote = 2, kState = 3, kInode = 9;
  constexpr size_t kUnixFlags = 3, kUnixState = 5, kUnixInode = 6, kUnixPath = 7;
  const std::vector<Row> tcp = Table(process, "tcp", kInode + 1);
  std::set<std::string> listening;
  for (const Row& row : tcp) {
    if (row[kState] == "0A") listening.insert(PortOf(row[kLocal]));
  }
  const auto by_tcp = [&](const Row& row) {
    return sockets.contains(row[kInode]) &&
           (listening.contains(PortOf(row[kLocal])) ||
            !(IsLoopback(row[kRemote]) || member_ports.contains(PortOf(row[kRemote]))));
  };
  // A socket that only connects has no path, and one that is only bound gets nothing.
  const auto by_path = [&](const Row& row) {
    return sockets.contains(row[kUnixInode]) &&
           (row[kUnixFlags] == "00010000" || row[kUnixState] == "03");
  };
  return std::ranges::any_of(tcp, by_tcp) ||
         std::ranges::any_of(Table(process, "unix", kUnixPath + 1), by_path);
}

}  // namespace

bool MayRelay(ino_t inode, const std::set<std::string>& member_ports) {
  bool seen = false;
  for (const fs::path& process : Entries("/proc")) {
    struct stat owner{};
    if (std::isdigit(process.filename().native().front()) == 0 ||
        stat(process.c_str(), &owner) != 0 || owner.st_uid != geteuid()) {
      continue;
    }
    const Inodes sockets = SocketsOf(process);
    if (!sockets.contains(std::to_string(inode))) continue;
    if (IsReachable(process, sockets, member_ports)) return true;
    seen = true;
  }
  return !seen;
}

}  // namespace underway::tls
