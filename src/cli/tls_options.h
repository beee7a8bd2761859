#pragma once

// The options that name TLS credentials, and the rule that only TLS may leave the machine.

#include <filesystem>
#include <string>
#include <vector>

#include "cli/option_set.h"
#include "io/tls_context.h"

namespace holdfast::cli {

// Options apply in the order of their definitions, so these must precede every address.

// Defines tls_directory, whose certificate must have `role`. It sets `directory`, and is the
// default of `other_directories`, which the next two options override.
OptionDefinition define_tls_directory(CertificateRole role, std::filesystem::path& directory,
                                      std::vector<std::filesystem::path*> other_directories);
OptionDefinition define_etcd_tls_directory(std::filesystem::path& directory);
OptionDefinition define_application_tls_directory(std::filesystem::path& directory);

// Like resolve_address(), but also throws if the address is not a loopback address and
// `tls_directory` is empty.
std::string parse_address(const std::string& text, const std::filesystem::path& tls_directory);
// The same, with an optional scheme, which must agree with `tls_directory`. A name that does not
// resolve is kept, with a warning on stderr.
std::string parse_etcd_endpoint(const std::string& text,
                                const std::filesystem::path& tls_directory);

}  // namespace holdfast::cli
