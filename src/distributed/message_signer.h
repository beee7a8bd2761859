#pragma once

// Authenticates what one pair sends to another through a gateway, which could otherwise claim any
// role, or write rows without a privilege. Only the pairs of a database know the keys; see
// engine/branch_login.h.

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

namespace holdfast {

inline constexpr std::size_t kSigningKeySize = 16;
inline constexpr std::size_t kSignatureSize = 16;

enum class SignedKind : std::uint8_t { kTicket, kProfile, kContext, kWork, kAnswer };

// Signs messages for the sessions of one role. Thread-safe.
class MessageSigner {
 public:
  // `key` must outlive the signer.
  MessageSigner(std::string_view key, std::uint64_t role_id) : key_(key), role_id_(role_id) {}

  // Returns the LoginTicket of the role, which is text.
  [[nodiscard]] std::string make_ticket() const;
  // Returns `content`, followed by its signature.
  [[nodiscard]] std::string sign_message(SignedKind kind, std::string content) const;
  // Returns the content of `message`. Throws 08P01 if the signature is wrong.
  [[nodiscard]] std::string_view verify_message(SignedKind kind, std::string_view message) const;

 private:
  [[nodiscard]] std::array<char, kSignatureSize> compute_signature(SignedKind kind,
                                                                   std::string_view content) const;

  std::string_view key_;
  std::uint64_t role_id_;
};

}  // namespace holdfast
