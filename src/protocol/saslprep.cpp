#include "protocol/saslprep.h"

#include <absl/strings/ascii.h>
#include <stringprep.h>
#include <unicode/bytestream.h>
#include <unicode/normalizer2.h>

#include <algorithm>
#include <vector>

#include "common/check.h"

namespace holdfast::scram {
namespace {

// Returns the steps of libidn's profile other than normalization, and the terminating entry.
std::vector<Stringprep_profile> list_mappings_and_checks() {
  std::vector<Stringprep_profile> steps;
  for (const Stringprep_profile* step = stringprep_saslprep; step->operation != 0; ++step) {
    if (step->operation != STRINGPREP_NFKC) steps.push_back(*step);
  }
  steps.emplace_back();
  return steps;
}

std::string normalize_to_nfkc(const char* text) {
  UErrorCode status = U_ZERO_ERROR;
  const icu::Normalizer2* normalizer = icu::Normalizer2::getNFKCInstance(status);
  HOLDFAST_CHECK(U_SUCCESS(status));
  std::string normalized;
  icu::StringByteSink sink(&normalized);
  normalizer->normalizeUTF8(0, text, sink, nullptr, status);
  HOLDFAST_CHECK(U_SUCCESS(status));
  return normalized;
}

}  // namespace

std::string apply_saslprep(std::string_view password) {
  static const std::vector<Stringprep_profile> kSteps = list_mappings_and_checks();
  std::string buffer(password);
  if (std::ranges::all_of(buffer, absl::ascii_isascii) || buffer.find('\0') != std::string::npos)
    return buffer;
  // No mapping lengthens the text.
  const int status =
      stringprep(buffer.data(), buffer.size() + 1, STRINGPREP_NO_UNASSIGNED, kSteps.data());
  if (status != STRINGPREP_OK || buffer.front() == '\0') return std::string(password);
  return normalize_to_nfkc(buffer.c_str());
}

}  // namespace holdfast::scram
