#include "replica/number_file.h"

#include <fmt/format.h>

#include <sstream>

#include "base/coding.h"
#include "base/error.h"
#include "log/disk.h"
#include "replica/small_file.h"

namespace underway::replica {
namespace {

std::string Text(const std::vector<uint64_t>& numbers) {
  return fmt::format("{:020}\n", fmt::join(numbers, " "));
}

}  // namespace

std::vector<uint64_t> ReadNumbers(const std::filesystem::path& path) {
  std::vector<uint64_t> numbers;
  std::istringstream in(ReadIfPresent(path));
  for (uint64_t number = 0; in >> number;) numbers.push_back(number);
  if (numbers.empty()) return {};
  const uint64_t sum = numbers.back();
  numbers.pop_back();
  if (sum != Checksum(Text(numbers))) return {};
  return numbers;
}

bool WriteNumbers(const std::filesystem::path& path, const std::vector<uint64_t>& numbers) try {
  if (!std::filesystem::is_directory(path.parent_path())) return false;
  const std::string text = Text(numbers);
  log::Disk::Real().Replace(path, fmt::format("{}{:020}\n", text, Checksum(text)));
  return true;
} catch (const Error& error) {
  if (error.code() != Code::kOutOfDiskSpace) throw;
  return false;
}

}  // namespace underway::replica
