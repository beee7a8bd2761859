#pragma once

// `holdfast certificates create`. docs/security.md describes the files.

#include <chrono>
#include <filesystem>
#include <string>
#include <vector>

#include "cli/certificate_authority.h"
#include "cli/option_set.h"

namespace holdfast::cli {

// What applications need in order to verify gateways, relative to the output directory.
inline constexpr const char* kGatewayAuthorityPath = "authorities/gateway.crt";

struct CertificateRequest {
  std::filesystem::path output_directory;
  std::vector<Identity> identities;
  std::chrono::days validity{3650};
};

std::vector<OptionDefinition> define_options(CertificateRequest& request);

// Returns the name of the TLS directory of an identity in the output directory.
std::string make_tls_directory_name(CertificateRole role, const std::string& name);

// Creates the authorities unless they exist, and returns a new TLS directory for each identity.
// Throws std::runtime_error, before it writes anything, if one of these exists.
std::vector<std::filesystem::path> create_certificates(const CertificateRequest& request);

}  // namespace holdfast::cli
