#pragma once

// Creates X.509 certificates with ECDSA P-256 keys. Every function throws std::runtime_error with
// OpenSSL's cause.

#include <chrono>
#include <string>
#include <vector>

#include "io/tls_context.h"

namespace holdfast::cli {

// Both are PEM.
struct KeyAndCertificate {
  std::string key;
  std::string certificate;
};

struct Identity {
  CertificateRole role;
  std::string name;
  std::vector<std::string> hosts;  // Host names and IP addresses. Without any, it is only a client.
};

KeyAndCertificate create_authority(const std::string& name, std::chrono::days validity);

// The certificate expires with `authority` at the latest.
KeyAndCertificate issue_certificate(const KeyAndCertificate& authority, const Identity& identity,
                                    std::chrono::days validity);

}  // namespace holdfast::cli
