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
class Context {
 public:
  static std::shared_ptr<const Context> ForServer(const Options& options);
  static std::shared_ptr<const Context> ForClient(const Options& options);

  // OpenSSL's SSL_CTX, still owned here. Call SSL_CTX_up_ref before handing it to Asio.
  ssl_ctx_st* native() const { return native_.get(); }

 private:
  explicit Context(const Options& options, bool server);

  std::shared_ptr<ssl_ctx_st> native_;
};

// Makes a client's handshake fail unless the certificate names `host`, a DNS name or an address.
void ExpectHost(ssl_st* session, const std::string& host);

// Why the last OpenSSL call on this thread failed.
std::string LastError();

}  // namespace underway::tls
