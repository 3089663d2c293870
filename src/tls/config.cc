#include "tls/config.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <array>
#include <mutex>
#include <set>
#include <vector>

#include "base/check.h"
#include "base/error.h"

namespace underway::tls {
namespace {

void Require(int result, std::string_view what, const std::filesystem::path& file) {
  if (result != 1) {
    Fail(Code::kInvalidOptions, "cannot load {} from {}: {}", what, file.string(), LastError());
  }
}

std::shared_ptr<SSL_CTX> Load(const Options& options, bool server) {
  SSL_CTX* context = SSL_CTX_new(server ? TLS_server_method() : TLS_client_method());
  CHECK(context != nullptr);
  std::shared_ptr<SSL_CTX> loaded(context, SSL_CTX_free);
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION | SSL_OP_IGNORE_UNEXPECTED_EOF);
  SSL_CTX_set_mode(context, SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
  if (server) {
    const std::filesystem::path& file = options.certificate_key_file;
    // An encrypted key must fail, and not prompt on the terminal.
    SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return 0; });
    Require(SSL_CTX_use_certificate_chain_file(context, file.c_str()), "a certificate", file);
    Require(SSL_CTX_use_PrivateKey_file(context, file.c_str(), SSL_FILETYPE_PEM), "a key", file);
    Require(SSL_CTX_check_private_key(context), "the certificate's key", file);
    SSL_CTX_set_num_tickets(context, 0);
    SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);  // Most connections are idle.
    return loaded;
  }
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER, nullptr);
  const std::filesystem::path& file = options.ca_file;
  Require(file.empty() ? SSL_CTX_set_default_verify_paths(context)
                       : SSL_CTX_load_verify_file(context, file.c_str()),
          "certificate authorities", file);
  return loaded;
}

// Why a peer with the same authorities would refuse the server's certificate. Empty if it would
// not.
std::string Objection(SSL_CTX* server, const Options& options, const std::string& host) {
  const std::shared_ptr<SSL_CTX> peer = Load(options, false);
  const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> check(X509_STORE_CTX_new(),
                                                                              X509_STORE_CTX_free);
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(server, static_cast<void*>(&chain));
  CHECK(X509_STORE_CTX_init(check.get(), SSL_CTX_get_cert_store(peer.get()),
                            SSL_CTX_get0_certificate(server), chain) == 1);
  X509_STORE_CTX_set_default(check.get(), "ssl_server");
  X509_VERIFY_PARAM* expected = X509_STORE_CTX_get0_param(check.get());
  if (X509_VERIFY_PARAM_set1_ip_asc(expected, host.c_str()) != 1) {
    X509_VERIFY_PARAM_set1_host(expected, host.data(), host.size());
  }
  const bool valid = X509_verify_cert(check.get()) == 1;
  ERR_clear_error();
  return valid ? "" : X509_verify_cert_error_string(X509_STORE_CTX_get_error(check.get()));
}

// A signal goes to the whole process, so the process lists its configs.
struct Configs {
  std::mutex mutex;
  std::set<Config*> all;
};

Configs& Listed() {
  static Configs configs;
  return configs;
}

}  // namespace

Config::Config(Options options, bool server, std::string host)
    : options_(std::move(options)),
      server_(server),
      host_(std::move(host)),
      native_(Load(options_, server)) {
  acceptable_ = !host_.empty() && Objection(native_.get(), options_, host_).empty();
  const std::lock_guard lock(Listed().mutex);
  Listed().all.insert(this);
}

Config::~Config() {
  const std::lock_guard lock(Listed().mutex);
  Listed().all.erase(this);
}

std::shared_ptr<ssl_ctx_st> Config::native() const {
  const std::lock_guard lock(Listed().mutex);
  return native_;
}

bool Config::ReloadAll() {
  const std::lock_guard lock(Listed().mutex);
  struct Loaded {
    Config* config;
    std::shared_ptr<SSL_CTX> native;
    bool acceptable = false;
  };
  std::vector<Loaded> loaded;
  for (Config* config : Listed().all) {
    loaded.push_back({config, Load(config->options_, config->server_)});
    if (config->host_.empty()) continue;
    const std::string why = Objection(loaded.back().native.get(), config->options_, config->host_);
    loaded.back().acceptable = why.empty();
    if (why.empty()) continue;
    // The one in use may have become valid since it was loaded.
    if (config->acceptable_ ||
        Objection(config->native_.get(), config->options_, config->host_).empty()) {
      Fail(Code::kInvalidOptions, "the other members would refuse {} for {}: {}",
           config->options_.certificate_key_file.string(), config->host_, why);
    }
  }
  for (auto& [config, native, acceptable] : loaded) {
    config->native_ = std::move(native);
    config->acceptable_ = acceptable;
  }
  return !loaded.empty();
}

std::shared_ptr<const Config> Config::ForServer(const Options& options, std::string host) {
  return std::shared_ptr<const Config>(new Config(options, true, std::move(host)));
}

std::shared_ptr<const Config> Config::ForClient(const Options& options) {
  return std::shared_ptr<const Config>(new Config(options, false));
}

void ExpectHost(ssl_st* session, const std::string& host) {
  if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(session), host.c_str()) == 1) return;
  if (SSL_set1_host(session, host.c_str()) != 1 ||
      SSL_set_tlsext_host_name(session, host.c_str()) != 1) {
    Fail(Code::kHostNotFound, "'{}' is not a host name", host);
  }
}

std::string LastError() {
  std::array<char, 256> text{};
  ERR_error_string_n(ERR_get_error(), text.data(), text.size());
  ERR_clear_error();
  return text.data();
}

}  // namespace underway::tls
