// TLS settings, for clients and members alike. TLS 1.2 is the oldest version accepted.
#pragma once

#include <filesystem>
#include <memory>
#include <string>

struct ssl_ctx_st;
struct ssl_st;

namespace underway::tls {

struct Options {
  // PEM: the certificate chain and its private key. A server needs it.
  std::filesystem::path certificate_key_file;
  // PEM: the authorities that a client trusts. Empty means the system's.
  std::filesystem::path ca_file;

  bool enabled() const { return !certificate_key_file.empty(); }
};

// Thread-safe. The factories throw Code::kInvalidOptions, naming the file that is wrong.
class Config {
 public:
  // A reload keeps the certificate valid for `host` and by the authorities, if it was so.
  static std::shared_ptr<const Config> ForServer(const Options& options, std::string host = "");
  static std::shared_ptr<const Config> ForClient(const Options& options);

  // Reads the files of every config of this process again, for the connections to come. If one is
  // wrong it throws, and none changes. Returns whether there was any.
  static bool ReloadAll();

  ~Config();

  // OpenSSL's SSL_CTX, with the certificate of the moment.
  std::shared_ptr<ssl_ctx_st> native() const;

 private:
  Config(Options options, bool server, std::string host = "");

  const Options options_;
  const bool server_;
  const std::string host_;
  bool acceptable_ = false;  // Whether a peer would have accepted a certificate of this config.
  std::shared_ptr<ssl_ctx_st> native_;  // Under the lock of the list of configs.
};

// Makes a client's handshake fail unless the certificate names `host`, a DNS name or an address.
void ExpectHost(ssl_st* session, const std::string& host);

// Why the last OpenSSL call on this thread failed.
std::string LastError();

}  // namespace underway::tls
