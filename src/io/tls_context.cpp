#include "io/tls_context.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <map>
#include <mutex>
#include <stdexcept>
#include <system_error>
#include <vector>

namespace holdfast {
namespace {

// Indexed by CertificateRole.
constexpr std::array<std::string_view, 4> kRoleNames = {"node", "gateway", "etcd", "administrator"};

// In ALPN's format, preceded by its length.
constexpr std::string_view kPostgresProtocol = "\x0apostgresql";

// Returns each value of the field, in UTF-8.
std::vector<std::string> list_subject_values(const X509* certificate, int field_id) {
  const X509_NAME* subject = X509_get_subject_name(certificate);
  std::vector<std::string> values;
  for (int index = -1; (index = X509_NAME_get_index_by_NID(subject, field_id, index)) >= 0;) {
    unsigned char* text = nullptr;
    const int size =
        ASN1_STRING_to_UTF8(&text, X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index)));
    values.emplace_back(text, text + std::max(size, 0));
    OPENSSL_free(text);
  }
  return values;
}

bool has_subject_value(const X509* certificate, int field_id, std::string_view value) {
  return std::ranges::count(list_subject_values(certificate, field_id), value) > 0;
}

std::optional<CertificateRole> get_certificate_role(const X509* certificate) {
  const std::vector<std::string> units =
      list_subject_values(certificate, NID_organizationalUnitName);
  return units.size() == 1 ? find_role(units.front()) : std::nullopt;
}

bool has_gateway_authority(const X509_STORE_CTX* store) {
  const auto* chain = X509_STORE_CTX_get0_chain(store);
  for (int index = 1; index < sk_X509_num(chain); ++index) {
    const X509* authority = sk_X509_value(chain, index);
    if (has_subject_value(authority, NID_commonName, kGatewayAuthorityName) ||
        has_subject_value(authority, NID_organizationalUnitName,
                          get_role_name(CertificateRole::kGateway))) {
      return true;
    }
  }
  return false;
}

template <CertificateRole... kAllowedRoles>
int verify_role(int is_chain_valid, X509_STORE_CTX* store) {
  if (is_chain_valid != 1 || X509_STORE_CTX_get_error_depth(store) > 0) return is_chain_valid;
  const auto role = get_certificate_role(X509_STORE_CTX_get_current_cert(store));
  if (((role == kAllowedRoles) || ...) &&
      (role == CertificateRole::kGateway || !has_gateway_authority(store))) {
    return 1;
  }
  X509_STORE_CTX_set_error(store, X509_V_ERR_APPLICATION_VERIFICATION);
  return 0;
}

SSL_verify_cb get_role_verifier(TlsPurpose purpose) {
  using enum CertificateRole;
  if (purpose == TlsPurpose::kConnectToNode) return verify_role<kNode>;
  // An etcd proxy has the certificate of a node.
  if (purpose == TlsPurpose::kConnectToEtcd) return verify_role<kEtcd, kNode>;
  if (purpose == TlsPurpose::kAcceptClients) return verify_role<kGateway, kNode, kAdministrator>;
  return verify_role<kNode, kAdministrator>;
}

int select_postgres_protocol(SSL* /*connection*/, const unsigned char** selection,
                             unsigned char* selection_size, const unsigned char* offers,
                             unsigned int offers_size, void* /*argument*/) {
  const int result =
      SSL_select_next_proto(const_cast<unsigned char**>(selection), selection_size,
                            reinterpret_cast<const unsigned char*>(kPostgresProtocol.data()),
                            kPostgresProtocol.size(), offers, offers_size);
  return result == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_ALERT_FATAL;
}

void check_loaded(int result, const std::filesystem::path& path) {
  if (result == 1) return;
  throw std::runtime_error(fmt::format("cannot load {}: {}", path.string(), take_openssl_error()));
}

void load_identity(SSL_CTX* context, const std::filesystem::path& directory) {
  const std::filesystem::path certificate_path = directory / kCertificateFileName;
  check_loaded(SSL_CTX_use_certificate_chain_file(context, certificate_path.c_str()),
               certificate_path);
  if (X509_cmp_current_time(X509_get0_notAfter(SSL_CTX_get0_certificate(context))) <= 0) {
    throw std::runtime_error(certificate_path.string() + " has expired; issue a new certificate");
  }

  const std::filesystem::path key_path = directory / kKeyFileName;
  // An encrypted key is an error, instead of a prompt on the terminal.
  SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return -1; });
  check_loaded(SSL_CTX_use_PrivateKey_file(context, key_path.c_str(), SSL_FILETYPE_PEM), key_path);
  check_loaded(SSL_CTX_check_private_key(context), key_path);
  using std::filesystem::perms;
  if ((status(key_path).permissions() & (perms::group_all | perms::others_all)) != perms::none) {
    throw std::runtime_error(
        fmt::format("other users can access {0}; run: chmod 600 {0}", key_path.string()));
  }
}

std::shared_ptr<SSL_CTX> create_handle() {
  std::shared_ptr<SSL_CTX> handle(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  if (!handle) throw std::runtime_error("cannot set up TLS: " + take_openssl_error());
  return handle;
}

std::chrono::sys_seconds get_expiry(const X509* certificate) {
  std::tm fields{};
  ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &fields);
  return std::chrono::sys_seconds{std::chrono::seconds(timegm(&fields))};
}

// Returns the authority of `context` that has issued `certificate` and expires last, or null.
X509* find_issuer(SSL_CTX* context, X509* certificate) {
  X509* issuer = nullptr;
  const auto* objects = X509_STORE_get0_objects(SSL_CTX_get_cert_store(context));
  for (int index = 0; index < sk_X509_OBJECT_num(objects); ++index) {
    X509* authority = X509_OBJECT_get0_X509(sk_X509_OBJECT_value(objects, index));
    if (authority != nullptr && X509_check_issued(authority, certificate) == X509_V_OK &&
        (issuer == nullptr || get_expiry(authority) > get_expiry(issuer)))
      issuer = authority;
  }
  return issuer;
}

// Returns when the certificate of `context`, an intermediate one or their authority expires.
std::chrono::sys_seconds find_chain_expiry(SSL_CTX* context) {
  constexpr int kMaxAuthorityCount = 8;  // A root is its own issuer.
  X509* certificate = SSL_CTX_get0_certificate(context);
  std::chrono::sys_seconds time = get_expiry(certificate);
  STACK_OF(X509)* intermediates = nullptr;
  // NOLINTNEXTLINE(bugprone-multi-level-implicit-pointer-conversion): in the macro.
  SSL_CTX_get0_chain_certs(context, &intermediates);
  for (int index = 0; index < sk_X509_num(intermediates); ++index) {
    certificate = sk_X509_value(intermediates, index);
    time = std::min(time, get_expiry(certificate));
  }
  for (int count = 0; count < kMaxAuthorityCount; ++count) {
    certificate = find_issuer(context, certificate);
    if (certificate == nullptr) break;
    time = std::min(time, get_expiry(certificate));
  }
  return time;
}

std::shared_ptr<SSL_CTX> load_handle(const std::filesystem::path& directory, TlsPurpose purpose) {
  std::shared_ptr<SSL_CTX> handle = create_handle();
  SSL_CTX* context = handle.get();
  load_identity(context, directory);
  // Connections are long-lived, and a resumed one would skip the verification of its peer.
  SSL_CTX_set_options(context, SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);

  if (purpose == TlsPurpose::kAcceptApplications) {
    SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
    SSL_CTX_set_cipher_list(context, "ECDHE+AESGCM:ECDHE+CHACHA20");
    SSL_CTX_set_alpn_select_cb(context, select_postgres_protocol, nullptr);
    // Most of a gateway's connections are idle.
    SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
    return handle;
  }
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384");
  const std::filesystem::path authorities_path = directory / kAuthoritiesFileName;
  check_loaded(SSL_CTX_load_verify_file(context, authorities_path.c_str()), authorities_path);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT,
                     get_role_verifier(purpose));
  return handle;
}

// Never destroyed, because a thread may load a context during the exit of the process.
std::map<std::pair<std::filesystem::path, TlsPurpose>, TlsContext>& get_pinned_contexts() {
  static auto* const contexts =
      new std::map<std::pair<std::filesystem::path, TlsPurpose>, TlsContext>();
  return *contexts;
}

}  // namespace

struct TlsContext::Credentials {
  static std::vector<std::shared_ptr<Credentials>> list_loaded() {
    const std::scoped_lock lock(mutex);
    std::vector<std::shared_ptr<Credentials>> result;
    for (const std::weak_ptr<Credentials>& entry : get_registry()) {
      if (auto credentials = entry.lock()) result.push_back(std::move(credentials));
    }
    return result;
  }

  // Never destroyed, because a reload may overlap the exit of the process.
  static std::vector<std::weak_ptr<Credentials>>& get_registry() {
    static auto* const registry = new std::vector<std::weak_ptr<Credentials>>();
    return *registry;
  }

  static inline std::mutex mutex;  // Guards the registry and each `handle`.

  std::filesystem::path directory;
  TlsPurpose purpose;
  std::shared_ptr<SSL_CTX> handle;
};

std::string_view get_role_name(CertificateRole role) {
  return kRoleNames.at(static_cast<std::size_t>(role));
}

std::optional<CertificateRole> find_role(std::string_view name) {
  const auto* entry = std::ranges::find(kRoleNames, name);
  if (entry == kRoleNames.end()) return std::nullopt;
  return static_cast<CertificateRole>(entry - kRoleNames.begin());
}

std::string take_openssl_error() {
  const auto code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::system_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "unknown OpenSSL error";
}

TlsContext TlsContext::create_for_application(const std::filesystem::path& authorities_path,
                                              const std::string& server_ip) {
  const Credentials credentials{.purpose = TlsPurpose::kConnectAsApplication,
                                .handle = create_handle()};
  SSL_CTX* context = credentials.handle.get();
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
  if (!authorities_path.empty()) {
    check_loaded(SSL_CTX_load_verify_file(context, authorities_path.c_str()), authorities_path);
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER, nullptr);
  }
  if (!server_ip.empty() &&
      X509_VERIFY_PARAM_set1_ip_asc(SSL_CTX_get0_param(context), server_ip.c_str()) != 1) {
    throw std::runtime_error(fmt::format("\"{}\" is not an IP address", server_ip));
  }
  return {credentials.purpose, std::make_shared<Credentials>(credentials)};
}

TlsContext::TlsContext(const std::filesystem::path& directory, TlsPurpose purpose)
    : TlsContext(purpose, std::make_shared<Credentials>(
                              Credentials{directory, purpose, load_handle(directory, purpose)})) {
  const std::scoped_lock lock(Credentials::mutex);
  std::erase_if(Credentials::get_registry(), [](const auto& entry) { return entry.expired(); });
  Credentials::get_registry().push_back(credentials_);
}

std::shared_ptr<SSL_CTX> TlsContext::get_handle() const {
  const std::scoped_lock lock(Credentials::mutex);
  return credentials_->handle;
}

SSL* TlsContext::create_connection() const { return SSL_new(get_handle().get()); }

void TlsContext::reload_all() {
  const std::vector<std::shared_ptr<Credentials>> loaded = Credentials::list_loaded();
  std::vector<std::shared_ptr<SSL_CTX>> handles;
  handles.reserve(loaded.size());
  for (const auto& credentials : loaded)
    handles.push_back(load_handle(credentials->directory, credentials->purpose));
  const std::scoped_lock lock(Credentials::mutex);
  for (std::size_t index = 0; index < loaded.size(); ++index)
    loaded[index]->handle.swap(handles[index]);
}

std::optional<std::chrono::sys_seconds> TlsContext::find_earliest_expiry() {
  std::optional<std::chrono::sys_seconds> earliest_time;
  for (const auto& credentials : Credentials::list_loaded()) {
    const std::scoped_lock lock(Credentials::mutex);
    const std::chrono::sys_seconds time = find_chain_expiry(credentials->handle.get());
    earliest_time = std::min(earliest_time.value_or(time), time);
  }
  return earliest_time;
}

std::optional<CertificateRole> TlsContext::get_own_role() const {
  return get_certificate_role(SSL_CTX_get0_certificate(get_handle().get()));
}

std::optional<TlsContext> load_tls_context(const std::filesystem::path& directory,
                                           TlsPurpose purpose) {
  if (directory.empty()) return std::nullopt;
  const auto entry = get_pinned_contexts().find({directory, purpose});
  return entry != get_pinned_contexts().end() ? entry->second : TlsContext(directory, purpose);
}

void pin_tls_context(const std::filesystem::path& directory, TlsPurpose purpose) {
  if (!directory.empty())
    get_pinned_contexts().try_emplace({directory, purpose}, directory, purpose);
}

std::optional<std::string> describe_verification_failure(const SSL& connection) {
  const auto result = SSL_get_verify_result(&connection);
  if (result == X509_V_OK) return std::nullopt;
  return fmt::format("the peer's certificate was rejected: {}",
                     result == X509_V_ERR_APPLICATION_VERIFICATION
                         ? "its role (OU) is not allowed on this connection or for its authority"
                         : X509_verify_cert_error_string(result));
}

}  // namespace holdfast
