// SCRAM-SHA-256 (RFC 5802, RFC 7677), both halves, without channel binding.
//
// A server stores only a Credential, from which the password cannot be recovered or replayed.
// No I/O. Every failure throws Code::kAuthenticationFailed and ends the conversation.
#pragma once

#include <functional>
#include <string>
#include <string_view>

namespace underway::auth {

inline constexpr std::string_view kMechanism = "SCRAM-SHA-256";
inline constexpr int kIterations = 15000;

// Compares in a time that does not depend on where they differ.
bool SameSecret(std::string_view a, std::string_view b);

std::string Base64(std::string_view bytes);

struct Credential {
  // Throws Code::kBadValue unless the password is printable ASCII, for which the normalization
  // that clients apply (SASLprep) changes nothing.
  static Credential FromPassword(std::string_view password);
  static Credential Derive(std::string_view password, std::string salt, int iterations);
  // From three parts in base 64. Throws Code::kBadValue if it is malformed.
  static Credential Parse(int64_t iterations, std::string_view salt, std::string_view stored_key,
                          std::string_view server_key);
  // Stands in for a user that does not exist, and matches no password. Like a real user's, its salt
  // is the same at every attempt and on every member that is given this `secret`, and differs for
  // each `user_id`. An empty `secret` stands for one of this process's own.
  static Credential Decoy(std::string_view secret, std::string_view user_id);

  bool Matches(std::string_view password) const;
  bool operator==(const Credential&) const = default;

  int iterations = 0;
  std::string salt;
  std::string stored_key;
  std::string server_key;
};

// Send First() in `saslStart`, Final(its reply) in `saslContinue`, then Verify(that reply).
class ScramClient {
 public:
  ScramClient(std::string_view user, std::string password);
  ScramClient(std::string_view user, std::string password, std::string nonce);

  std::string First() const;
  std::string Final(std::string_view server_first);
  void Verify(std::string_view server_final) const;

 private:
  std::string password_;
  std::string nonce_;
  std::string first_bare_;
  std::string server_signature_;
};

class ScramServer {
 public:
  // Gives an unknown user a Decoy, so that it fails in Final like a wrong password.
  using Lookup = std::function<Credential(const std::string& user)>;

  ScramServer();
  explicit ScramServer(std::string nonce) : nonce_(std::move(nonce)) {}

  std::string First(std::string_view client_first, const Lookup& lookup);
  // Returns only if the client knows the password of the user that it named.
  std::string Final(std::string_view client_final);

 private:
  std::string nonce_;
  std::string binding_;
  std::string transcript_;
  Credential credential_;
};

}  // namespace underway::auth
