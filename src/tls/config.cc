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
    return loaded;
  }
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER, nullptr);
  const std::filesystem::path& file = options.ca_file;
  Require(file.empty() ? SSL_CTX_set_default_verify_paths(context)
                       : SSL_CTX_load_verify_file(context, file.c_str()),
          "certificate authorities", file);
  return loaded;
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

Config::Config(Options options, bool server)
    : options_(std::move(options)), server_(server), native_(Load(options_, server)) {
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
  std::vector<std::pair<Config*, std::shared_ptr<SSL_CTX>>> loaded;
  for (Config* config : Listed().all) {
    loaded.emplace_back(config, Load(config->options_, config->server_));
  }
  for (auto& [config, native] : loaded) config->native_ = std::move(native);
  return !loaded.empty();
}

std::shared_ptr<const Config> Config::ForServer(const Options& options) {
  return std::shared_ptr<const Config>(new Config(options, true));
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
