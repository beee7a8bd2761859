#include "protocol/scram.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "common/sql_error.h"
#include "protocol/digest.h"
#include "protocol/saslprep.h"

namespace holdfast::scram {
namespace {

constexpr std::size_t kSaltSize = 16;
constexpr std::size_t kNonceSize = 18;

std::string encode_base64(std::string_view bytes) {
  return absl::Base64Escape({bytes.data(), bytes.size()});
}

std::optional<std::string> decode_base64(std::string_view text) {
  std::string bytes;
  if (!absl::Base64Unescape({text.data(), text.size()}, &bytes)) return std::nullopt;
  return bytes;
}

std::string generate_bytes(Random& random, std::size_t size) {
  std::string bytes(size, '\0');
  random.fill_bytes(std::as_writable_bytes(std::span(bytes)));
  return bytes;
}

// Precondition: the sizes are equal.
std::string xor_bytes(std::string first, std::string_view second) {
  std::ranges::transform(first, second, first.begin(), std::bit_xor<>());
  return first;
}

[[noreturn]] void throw_malformed(std::string_view cause) {
  throw_sql_error(sqlstate::kProtocolViolation, fmt::format("malformed SCRAM message: {}", cause));
}

// Removes and returns the text up to the next comma, and removes that comma.
std::string_view take_field(std::string_view& input) {
  const std::string_view field = input.substr(0, input.find(','));
  input.remove_prefix(std::min(field.size() + 1, input.size()));
  return field;
}

std::string_view take_attribute(std::string_view& input, char name) {
  const std::string_view field = take_field(input);
  if (field.size() < 2 || field[0] != name || field[1] != '=') {
    throw_malformed(fmt::format("expected attribute \"{}\"", name));
  }
  return field.substr(2);
}

}  // namespace

std::string generate_salt(Random& random) { return generate_bytes(random, kSaltSize); }

Verifier make_verifier(std::string_view password, std::string_view salt,
                       std::uint32_t iteration_count) {
  return ClientKeys(password, salt, iteration_count).get_verifier();
}

Verifier make_mock_verifier(std::string_view secret, std::string_view user) {
  // A proof would need a SHA-256 preimage of the stored key.
  return {.salt = compute_hmac(secret, fmt::format("mock salt:{}", user)).substr(0, kSaltSize),
          .stored_key = std::string(kDigestSize, '\0'),
          .server_key = std::string(kDigestSize, '\0')};
}

std::string format_verifier(const Verifier& verifier) {
  return fmt::format("{}${}:{}${}:{}", kMechanismName, verifier.iteration_count,
                     encode_base64(verifier.salt), encode_base64(verifier.stored_key),
                     encode_base64(verifier.server_key));
}

std::optional<Verifier> parse_verifier(std::string_view text) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), absl::ByAnyChar("$:"));
  int iteration_count = 0;
  if (parts.size() != 5 || !absl::SimpleAtoi(parts[1], &iteration_count) || iteration_count < 1) {
    return std::nullopt;
  }
  Verifier verifier{.salt = decode_base64(parts[2]).value_or(""),
                    .iteration_count = static_cast<std::uint32_t>(iteration_count),
                    .stored_key = decode_base64(parts[3]).value_or(""),
                    .server_key = decode_base64(parts[4]).value_or("")};
  // The comparison checks the mechanism name and the separators.
  if (verifier.salt.empty() || verifier.stored_key.size() != kDigestSize ||
      verifier.server_key.size() != kDigestSize || format_verifier(verifier) != text) {
    return std::nullopt;
  }
  return verifier;
}

std::optional<std::string> verify_proof(const Verifier& verifier, std::string_view auth_message,
                                        std::string_view client_proof) {
  if (client_proof.size() != kDigestSize) return std::nullopt;
  const std::string client_key =
      xor_bytes(compute_hmac(verifier.stored_key, auth_message), client_proof);
  if (!are_digests_equal(compute_sha256(client_key), verifier.stored_key)) return std::nullopt;
  return compute_hmac(verifier.server_key, auth_message);
}

ClientKeys::ClientKeys(std::string_view password, std::string_view salt,
                       std::uint32_t iteration_count) {
  const std::string salted_password = derive_key(apply_saslprep(password), salt, iteration_count);
  client_key_ = compute_hmac(salted_password, "Client Key");
  verifier_ = {.salt = std::string(salt),
               .iteration_count = iteration_count,
               .stored_key = compute_sha256(client_key_),
               .server_key = compute_hmac(salted_password, "Server Key")};
}

Proof ClientKeys::compute_proof(std::string_view auth_message) const {
  return {.client_proof = xor_bytes(compute_hmac(verifier_.stored_key, auth_message), client_key_),
          .server_signature = compute_hmac(verifier_.server_key, auth_message)};
}

std::string generate_nonce(Random& random) {
  return encode_base64(generate_bytes(random, kNonceSize));
}

const ClientKeys& ClientKeyCache::get_keys(const std::string& salt, std::uint32_t iteration_count) {
  return keys_.try_emplace({salt, iteration_count}, password_, salt, iteration_count).first->second;
}

std::string ClientExchange::make_client_first_message() const { return "n,,n=,r=" + nonce_; }

std::string ClientExchange::make_client_final_message(std::string_view server_first_message,
                                                      ClientKeyCache& key_cache) {
  std::string_view input = server_first_message;
  const std::string_view nonce = take_attribute(input, 'r');
  if (!nonce.starts_with(nonce_)) throw_malformed("nonce does not match");
  const std::optional<std::string> salt = decode_base64(take_attribute(input, 's'));
  if (!salt) throw_malformed("salt is not in base64");
  int iteration_count = 0;
  if (!absl::SimpleAtoi(std::string(take_attribute(input, 'i')), &iteration_count) ||
      iteration_count < 1) {
    throw_malformed("iteration count is not a positive integer");
  }
  const std::string signed_part = fmt::format("c={},r={}", encode_base64("n,,"), nonce);
  Proof proof =
      key_cache.get_keys(*salt, iteration_count)
          .compute_proof(fmt::format("n=,r={},{},{}", nonce_, server_first_message, signed_part));
  server_signature_ = std::move(proof.server_signature);
  return fmt::format("{},p={}", signed_part, encode_base64(proof.client_proof));
}

void ClientExchange::check_server_final_message(std::string_view message) const {
  if (server_signature_.empty() ||
      decode_base64(take_attribute(message, 'v')) != server_signature_) {
    throw_malformed("server signature does not match the password");
  }
}

ServerExchange::ServerExchange(std::string_view client_first_message) {
  std::string_view input = client_first_message;
  const std::string_view binding_flag = take_field(input);
  if (binding_flag.starts_with("p=")) throw_unsupported("SCRAM channel binding");
  if (binding_flag != "n" && binding_flag != "y") throw_malformed("unknown channel binding flag");
  if (!take_field(input).empty()) throw_unsupported("a SCRAM authorization identity");
  gs2_header_ = fmt::format("{},,", binding_flag);
  auth_message_prefix_ = input;

  if (input.starts_with("m=")) throw_unsupported("a mandatory SCRAM extension");
  take_attribute(input, 'n');  // As in PostgreSQL, the startup packet names the user.
  nonce_ = take_attribute(input, 'r');
  if (nonce_.empty() || !std::ranges::all_of(nonce_, absl::ascii_isgraph)) {
    throw_malformed("nonce is empty or has non-printable characters");
  }
}

std::string ServerExchange::make_server_first_message(std::string_view salt,
                                                      std::uint32_t iteration_count,
                                                      std::string_view server_nonce) {
  nonce_ += server_nonce;
  std::string message = fmt::format("r={},s={},i={}", nonce_, encode_base64(salt), iteration_count);
  auth_message_prefix_ += fmt::format(",{},", message);
  return message;
}

RelayedProof ServerExchange::read_client_final_message(std::string_view message) const {
  constexpr std::string_view kProofPrefix = ",p=";
  const std::size_t proof_offset = message.rfind(kProofPrefix);
  if (proof_offset == std::string_view::npos) throw_malformed("expected attribute \"p\"");
  const std::string_view signed_part = message.substr(0, proof_offset);

  std::string_view input = signed_part;
  if (take_attribute(input, 'c') != encode_base64(gs2_header_)) {
    throw_malformed("channel binding differs from the first message");
  }
  if (take_attribute(input, 'r') != nonce_) throw_malformed("nonce does not match");
  std::optional<std::string> proof =
      decode_base64(message.substr(proof_offset + kProofPrefix.size()));
  if (!proof || proof->size() != kDigestSize) throw_malformed("proof is not 32 bytes in base64");
  return {.auth_message = auth_message_prefix_ + std::string(signed_part),
          .client_proof = std::move(*proof)};
}

std::string ServerExchange::make_server_final_message(std::string_view server_signature) {
  return "v=" + encode_base64(server_signature);
}

}  // namespace holdfast::scram
