#pragma once

#include <string>
#include <string_view>

namespace holdfast::scram {

// Returns the bytes that libpq hashes for `password`: its SASLprep form (RFC 4013), or the password
// itself if it is not UTF-8 or SASLprep rejects it. Unlike the RFC, libpq 18 checks the characters
// before it normalizes them, and normalizes by the current Unicode version.
std::string apply_saslprep(std::string_view password);

}  // namespace holdfast::scram
