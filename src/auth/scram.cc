#include "auth/scram.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <algorithm>
#include <charconv>
#include <map>
#include <mutex>
#include <tuple>

#include "base/check.h"
#include "base/coding.h"
#include "base/error.h"

namespace underway::auth {
namespace {

constexpr size_t kKeyBytes = SHA256_DIGEST_LENGTH;
constexpr size_t kSaltBytes = 28;
constexpr size_t kNonceBytes = 24;
constexpr int kMinIterations = 4096;
constexpr int kMaxIterations = 10'000'000;

[[noreturn]] void Refuse() { Fail(Code::kAuthenticationFailed, "Authentication failed."); }

const unsigned char* In(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}
unsigned char* Out(std::string& bytes) { return reinterpret_cast<unsigned char*>(bytes.data()); }

std::string FromBase64(std::string_view text) {
  std::string bytes(text.size(), '\0');
  const int size = EVP_DecodeBlock(Out(bytes), In(text), static_cast<int>(text.size()));
  const int padding = text.ends_with("==") ? 2 : text.ends_with('=') ? 1 : 0;
  if (size < padding) Refuse();
  bytes.resize(size - padding);
  return bytes;
}

std::string Hash(std::string_view bytes) {
  std::string digest(kKeyBytes, '\0');
  SHA256(In(bytes), bytes.size(), Out(digest));
  return digest;
}

std::string Sign(std::string_view key, std::string_view text) {
  std::string digest(kKeyBytes, '\0');
  CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), In(text), text.size(),
             Out(digest), nullptr) != nullptr);
  return digest;
}

std::string SaltedPassword(std::string_view password, std::string_view salt, int iterations) {
  std::string key(kKeyBytes, '\0');
  CHECK(PKCS5_PBKDF2_HMAC(password.data(), static_cast<int>(password.size()), In(salt),
                          static_cast<int>(salt.size()), iterations, EVP_sha256(), kKeyBytes,
                          Out(key)) == 1);
  return key;
}

// A client's connections all need the same key, and deriving it takes milliseconds.
std::string RememberedSaltedPassword(const std::string& password, const std::string& salt,
                                     int iterations) {
  static std::mutex mutex;
  static std::map<std::tuple<std::string, std::string, int>, std::string> keys;
  constexpr size_t kMaxKeys = 256;
  const std::tuple inputs(password, salt, iterations);
  std::unique_lock lock(mutex);
  if (const auto known = keys.find(inputs); known != keys.end()) return known->second;
  lock.unlock();
  const std::string key = SaltedPassword(password, salt, iterations);
  lock.lock();
  if (keys.size() == kMaxKeys) keys.clear();
  return keys[inputs] = key;
}

std::string Xor(std::string a, std::string_view b) {
  if (a.size() != b.size()) Refuse();
  for (size_t i = 0; i < a.size(); ++i) a[i] = static_cast<char>(a[i] ^ b[i]);
  return a;
}

// Takes "NAME=value" and its comma from the front of `message`.
std::string_view TakeAttribute(std::string_view& message, char name) {
  if (message.size() < 2 || message[0] != name || message[1] != '=') Refuse();
  const size_t end = std::min(message.find(','), message.size());
  const std::string_view value = message.substr(2, end - 2);
  message.remove_prefix(std::min(end + 1, message.size()));
  return value;
}

std::string EscapeName(std::string_view name) {
  std::string escaped;
  for (const char c : name) escaped += c == ',' ? "=2C" : c == '=' ? "=3D" : std::string(1, c);
  return escaped;
}

std::string UnescapeName(std::string_view escaped) {
  std::string name;
  while (!escaped.empty()) {
    const bool comma = escaped.starts_with("=2C");
    if (escaped[0] == '=' && !comma && !escaped.starts_with("=3D")) Refuse();
    name += comma ? ',' : escaped[0];
    escaped.remove_prefix(escaped[0] == '=' ? 3 : 1);
  }
  return name;
}

}  // namespace

bool SameSecret(std::string_view a, std::string_view b) {
  return a.size() == b.size() && CRYPTO_memcmp(a.data(), b.data(), a.size()) == 0;
}

Credential Credential::FromPassword(std::string_view password) {
  const auto printable = [](char c) { return c >= ' ' && c <= '~'; };
  if (password.empty() || !std::ranges::all_of(password, printable)) {
    Fail(Code::kBadValue, "a password must be one or more printable ASCII characters");
  }
  return Derive(password, RandomBytes(kSaltBytes), kIterations);
}

std::string Base64(std::string_view bytes) {
  std::string text(bytes.size() / 3 * 4 + 5, '\0');
  text.resize(EVP_EncodeBlock(Out(text), In(bytes), static_cast<int>(bytes.size())));
  return text;
}

Credential Credential::Parse(int64_t iterations, std::string_view salt, std::string_view stored_key,
                             std::string_view server_key) try {
  constexpr size_t kMaxSaltBytes = 256;
  Credential parsed{static_cast<int>(iterations), FromBase64(salt), FromBase64(stored_key),
                    FromBase64(server_key)};
  if (iterations < kMinIterations || iterations > kMaxIterations || parsed.salt.empty() ||
      parsed.salt.size() > kMaxSaltBytes || parsed.stored_key.size() != kKeyBytes ||
      parsed.server_key.size() != kKeyBytes) {
    Refuse();
  }
  return parsed;
} catch (const Error&) {
  Fail(Code::kBadValue, "the {} credential is malformed", kMechanism);
}

Credential Credential::Derive(std::string_view password, std::string salt, int iterations) {
  const std::string key = SaltedPassword(password, salt, iterations);
  return {iterations, std::move(salt), Hash(Sign(key, "Client Key")), Sign(key, "Server Key")};
}

Credential Credential::Decoy(std::string_view secret, std::string_view user_id) {
  static const std::string own_secret = RandomBytes(kKeyBytes);
  return {kIterations, Sign(secret.empty() ? own_secret : secret, user_id).substr(0, kSaltBytes),
          RandomBytes(kKeyBytes), RandomBytes(kKeyBytes)};
}

bool Credential::Matches(std::string_view password) const {
  return SameSecret(Derive(password, salt, iterations).stored_key, stored_key);
}

ScramClient::ScramClient(std::string_view user, std::string password)
    : ScramClient(user, std::move(password), Base64(RandomBytes(kNonceBytes))) {}

ScramClient::ScramClient(std::string_view user, std::string password, std::string nonce)
    : password_(std::move(password)),
      nonce_(std::move(nonce)),
      first_bare_(fmt::format("n={},r={}", EscapeName(user), nonce_)) {}

std::string ScramClient::First() const { return "n,," + first_bare_; }

std::string ScramClient::Final(std::string_view server_first) {
  std::string_view rest = server_first;
  const std::string_view nonce = TakeAttribute(rest, 'r');
  const std::string salt = FromBase64(TakeAttribute(rest, 's'));
  const std::string_view count = TakeAttribute(rest, 'i');
  int iterations = 0;
  std::from_chars(count.data(), count.data() + count.size(), iterations);
  if (!nonce.starts_with(nonce_) || iterations < kMinIterations || iterations > kMaxIterations) {
    Refuse();
  }
  const std::string unproven = fmt::format("c=biws,r={}", nonce);
  const std::string transcript = fmt::format("{},{},{}", first_bare_, server_first, unproven);
  const std::string key = RememberedSaltedPassword(password_, salt, iterations);
  const std::string client_key = Sign(key, "Client Key");
  server_signature_ = Sign(Sign(key, "Server Key"), transcript);
  return unproven + ",p=" + Base64(Xor(client_key, Sign(Hash(client_key), transcript)));
}

void ScramClient::Verify(std::string_view server_final) const {
  const std::string signature = FromBase64(TakeAttribute(server_final, 'v'));
  if (server_signature_.empty() || !SameSecret(signature, server_signature_)) Refuse();
}

ScramServer::ScramServer() : ScramServer(Base64(RandomBytes(kNonceBytes))) {}

std::string ScramServer::First(std::string_view client_first, const Lookup& lookup) {
  if (!client_first.starts_with("n,,") && !client_first.starts_with("y,,")) Refuse();
  binding_ = Base64(client_first.substr(0, 3));
  const std::string_view bare = client_first.substr(3);
  std::string_view rest = bare;
  const std::string user = UnescapeName(TakeAttribute(rest, 'n'));
  nonce_.insert(0, TakeAttribute(rest, 'r'));
  credential_ = lookup(user);
  std::string challenge =
      fmt::format("r={},s={},i={}", nonce_, Base64(credential_.salt), credential_.iterations);
  transcript_ = fmt::format("{},{},", bare, challenge);
  return challenge;
}

std::string ScramServer::Final(std::string_view client_final) {
  // One guess for each challenge.
  std::string transcript = std::exchange(transcript_, {});
  const size_t proof_at = client_final.rfind(",p=");
  if (transcript.empty() || proof_at == std::string_view::npos) Refuse();
  std::string_view unproven = client_final.substr(0, proof_at);
  transcript += unproven;
  if (TakeAttribute(unproven, 'c') != binding_ || TakeAttribute(unproven, 'r') != nonce_) Refuse();
  const std::string client_key =
      Xor(FromBase64(client_final.substr(proof_at + 3)), Sign(credential_.stored_key, transcript));
  if (!SameSecret(Hash(client_key), credential_.stored_key)) Refuse();
  return "v=" + Base64(Sign(credential_.server_key, transcript));
}

}  // namespace underway::auth
