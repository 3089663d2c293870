#include "collation/ascii_keys.h"

#include <cstring>

namespace underway::collation {
namespace {

// A level ends with 1, and the last with 0.
size_t PrimarySize(std::string_view key) { return key.find_first_of({"\0\1", 2}); }

}  // namespace

AsciiKeys::AsciiKeys(absl::FunctionRef<std::string(std::string_view)> key_of) {
  for (size_t length = 0; length <= kMaxLength; ++length) {
    const std::string key = key_of(std::string(length, 'a'));
    endings_[length] = key.substr(PrimarySize(key));
  }
  for (char character = ' '; character <= '~'; ++character) {
    const std::string key = key_of({&character, 1});
    const size_t size = PrimarySize(key);
    Primary& primary = primaries_[static_cast<uint8_t>(character)];
    if (size > primary.bytes.size() || key.substr(size) != endings_[1]) continue;
    primary.size = static_cast<uint8_t>(key.copy(primary.bytes.data(), size));
  }
}

bool AsciiKeys::Append(std::string_view text, std::string& out) const {
  if (text.size() > kMaxLength) return false;
  char bytes[kMaxLength * sizeof(Primary)];
  size_t size = 0;
  for (const char character : text) {
    const Primary& primary = primaries_[static_cast<uint8_t>(character)];
    if (primary.size == 0) return false;
    std::memcpy(bytes + size, &primary, sizeof primary);
    size += primary.size;
  }
  out.append(bytes, size).append(endings_[text.size()]);
  return true;
}

}  // namespace underway::collation
