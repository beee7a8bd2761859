#pragma once

// SCRAM-SHA-256 (RFC 5802, RFC 7677), split so that only nodes hold verifiers. The gateway runs the
// SASL exchange with the salt from a SaltReply, and relays AuthMessage and proof in an OpenRequest.
// The node keeps no state between the two, so any primary can answer either.

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "common/random.h"

namespace holdfast::scram {

inline constexpr std::string_view kMechanismName = "SCRAM-SHA-256";
inline constexpr std::uint32_t kDefaultIterationCount = 4096;

// All byte strings are raw, not base64.
struct Verifier {
  std::string salt;
  std::uint32_t iteration_count = kDefaultIterationCount;
  std::string stored_key;
  std::string server_key;

  friend bool operator==(const Verifier&, const Verifier&) = default;
};

// The node's side.

std::string generate_salt(Random& random);
// Applies SASLprep, and like PostgreSQL uses the raw bytes if that fails. Runs PBKDF2, which takes
// milliseconds.
Verifier make_verifier(std::string_view password, std::string_view salt,
                       std::uint32_t iteration_count);
// Returns a verifier for an unknown user. It depends only on the arguments, its salt looks like a
// real one, and it accepts no proof.
Verifier make_mock_verifier(std::string_view secret, std::string_view user);

// PostgreSQL's text form: SCRAM-SHA-256$<iteration count>:<salt>$<stored key>:<server key>.
std::string format_verifier(const Verifier& verifier);
std::optional<Verifier> parse_verifier(std::string_view text);

// Checks the fields of an OpenRequest. Returns the server signature if the proof is valid.
std::optional<std::string> verify_proof(const Verifier& verifier, std::string_view auth_message,
                                        std::string_view client_proof);

// The side that knows the password.

struct Proof {
  std::string client_proof;
  std::string server_signature;  // What a server that holds the verifier answers.
};

// The keys of one password and salt. Construction runs PBKDF2; proofs are cheap.
class ClientKeys {
 public:
  ClientKeys(std::string_view password, std::string_view salt, std::uint32_t iteration_count);

  [[nodiscard]] Proof compute_proof(std::string_view auth_message) const;
  [[nodiscard]] const Verifier& get_verifier() const { return verifier_; }

 private:
  std::string client_key_;
  Verifier verifier_;
};

// Returns 24 random printable characters.
std::string generate_nonce(Random& random);

// Runs PBKDF2 once for each salt and iteration count.
class ClientKeyCache {
 public:
  explicit ClientKeyCache(std::string password) : password_(std::move(password)) {}

  const ClientKeys& get_keys(const std::string& salt, std::uint32_t iteration_count);

 private:
  std::string password_;
  std::map<std::pair<std::string, std::uint32_t>, ClientKeys> keys_;
};

// A PostgreSQL client's part of one SASL exchange without channel binding. Call the functions in
// declaration order. They throw SqlException 08P01 for an invalid message.
class ClientExchange {
 public:
  explicit ClientExchange(std::string nonce) : nonce_(std::move(nonce)) {}

  [[nodiscard]] std::string make_client_first_message() const;
  std::string make_client_final_message(std::string_view server_first_message,
                                        ClientKeyCache& key_cache);
  void check_server_final_message(std::string_view message) const;

 private:
  std::string nonce_;
  std::string server_signature_;
};

// The gateway's side.

struct RelayedProof {
  std::string auth_message;
  std::string client_proof;
};

// One SASL exchange without channel binding. Call the functions in declaration order. They throw
// SqlException: 08P01 for a malformed message, 0A000 for an unsupported SCRAM feature.
class ServerExchange {
 public:
  explicit ServerExchange(std::string_view client_first_message);

  std::string make_server_first_message(std::string_view salt, std::uint32_t iteration_count,
                                        std::string_view server_nonce);
  [[nodiscard]] RelayedProof read_client_final_message(std::string_view message) const;
  static std::string make_server_final_message(std::string_view server_signature);

 private:
  std::string gs2_header_;
  std::string nonce_;
  std::string auth_message_prefix_;
};

}  // namespace holdfast::scram
