#pragma once

// TLS credentials, and the rule that says who may connect to what. docs/security.md describes both.

#include <openssl/types.h>

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

namespace holdfast {

// The files of a TLS directory, which holds the credentials of one process. All are PEM.
inline constexpr const char* kCertificateFileName = "tls.crt";
inline constexpr const char* kKeyFileName = "tls.key";
inline constexpr const char* kAuthoritiesFileName = "ca.crt";

// An authority with this common name, or with the gateway role, can certify only gateways.
inline constexpr const char* kGatewayAuthorityName = "gateway authority";

// The organizational unit (OU) of a certificate's subject.
enum class CertificateRole : std::uint8_t { kNode, kGateway, kEtcd, kAdministrator };

std::string_view get_role_name(CertificateRole role);
std::optional<CertificateRole> find_role(std::string_view name);

enum class TlsPurpose : std::uint8_t {
  kConnectToNode,
  kConnectToEtcd,
  kConnectAsApplication,
  kAcceptClients,       // Gateways, nodes and administrators.
  kAcceptPeers,         // Nodes and administrators.
  kAcceptApplications,  // Anybody, without a certificate, and also with TLS 1.2.
};

template <auto kFree>
struct OpensslDeleter {
  template <typename Object>
  void operator()(Object* object) const {
    kFree(object);
  }
};

template <typename Object, auto kFree>
using OpensslPointer = std::unique_ptr<Object, OpensslDeleter<kFree>>;

// Returns the cause of the thread's oldest OpenSSL error, and clears its error queue.
std::string take_openssl_error();

// The settings of all connections with one purpose. Except for applications, both sides use TLS 1.3
// and present a certificate, and the peer's must have a role that the purpose allows.
// Thread-safe. Copies share their credentials.
class TlsContext {
 public:
  // Throws std::runtime_error, naming the file, if one is unreadable, if other users can access the
  // key, or if the certificate has expired or does not match the key.
  TlsContext(const std::filesystem::path& directory, TlsPurpose purpose);
  // For a client without a certificate. The server's must be from an authority in the file
  // `authorities_path` and list `server_ip`. An empty argument skips its check.
  static TlsContext create_for_application(const std::filesystem::path& authorities_path,
                                           const std::string& server_ip);

  [[nodiscard]] bool is_server() const { return purpose_ >= TlsPurpose::kAcceptClients; }
  [[nodiscard]] TlsPurpose get_purpose() const { return purpose_; }
  [[nodiscard]] std::optional<CertificateRole> get_own_role() const;
  // The caller owns the result, which keeps its credentials through a reload.
  [[nodiscard]] SSL* create_connection() const;

  // Reads the directory of every context of the process again. Throws as the constructor does, and
  // then changes none of them.
  static void reload_all();
  // Returns when the first of their certificates expires, if there are any.
  static std::optional<std::chrono::sys_seconds> find_earliest_expiry();

 private:
  struct Credentials;

  TlsContext(TlsPurpose purpose, std::shared_ptr<Credentials> credentials)
      : purpose_(purpose), credentials_(std::move(credentials)) {}
  [[nodiscard]] std::shared_ptr<SSL_CTX> get_handle() const;

  TlsPurpose purpose_;
  std::shared_ptr<Credentials> credentials_;
};

// Returns nothing, which stands for plaintext, if `directory` is empty.
std::optional<TlsContext> load_tls_context(const std::filesystem::path& directory,
                                           TlsPurpose purpose);

// Makes each later load_tls_context() with these arguments return the context that this call loads,
// also in a child process. Its credentials then change only with reload_all(). Precondition: the
// process has one thread.
void pin_tls_context(const std::filesystem::path& directory, TlsPurpose purpose);

// Returns why the peer's certificate was rejected, or nothing if it was not.
std::optional<std::string> describe_verification_failure(const SSL& connection);

}  // namespace holdfast
