#include "member/key.h"

#include <fmt/format.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <array>

#include "base/check.h"
#include "base/error.h"
#include "base/logging.h"
#include "base/text.h"
#include "bson/json.h"
#include "member/directory_lock.h"

namespace underway::member {
namespace {

namespace fs = std::filesystem;

constexpr size_t kLeastKeyBytes = 16;
constexpr size_t kKeyFileLimitBytes = 4096;

}  // namespace

std::string ReadKey(const fs::path& path) {
  if (path.empty()) return {};
  std::string key = ReadSmallFile(path, kKeyFileLimitBytes);
  if ((fs::status(path).permissions() & fs::perms::others_all) != fs::perms::none) {
    Fail(Code::kInvalidOptions, "{} is open to every user: run chmod 600 on it", path.string());
  }
  std::erase_if(key, [](unsigned char c) { return std::isspace(c) != 0; });
  if (IsUtf16(key)) {
    LogWarning("{} begins with the byte-order mark of UTF-16, so it matches no key saved as UTF-8",
               path.string());
  }
  if (key.size() < kLeastKeyBytes) {
    Fail(Code::kInvalidOptions, "the key in {} is shorter than {} characters", path.string(),
         kLeastKeyBytes);
  }
  return key;
}

std::string KeyProof(std::string_view key, bson::Value process_id, int32_t connection_id) {
  const std::string text = fmt::format("key proof {} {}", bson::ToJson(process_id), connection_id);
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
             reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data(),
             nullptr) != nullptr);
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

}  // namespace underway::member
