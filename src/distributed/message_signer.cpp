#include "distributed/message_signer.h"

#include <absl/strings/escaping.h>
#include <openssl/evp.h>

#include <boost/endian/conversion.hpp>
#include <memory>

#include "common/check.h"
#include "common/sql_error.h"
#include "distributed/routing_version.h"
#include "protocol/digest.h"

namespace holdfast {
namespace {

// SipHash with a 128-bit result. A message has about 100 bytes, and most transactions sign two.
EVP_MAC_CTX* get_mac_context() {
  using Algorithm = std::unique_ptr<EVP_MAC, decltype(&EVP_MAC_free)>;
  thread_local const std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)> kContext(
      EVP_MAC_CTX_new(Algorithm(EVP_MAC_fetch(nullptr, "SIPHASH", nullptr), EVP_MAC_free).get()),
      EVP_MAC_CTX_free);
  return kContext.get();
}

}  // namespace

std::array<char, kSignatureSize> MessageSigner::compute_signature(SignedKind kind,
                                                                  std::string_view content) const {
  std::array<unsigned char, sizeof(role_id_) + 2> header{};
  boost::endian::store_big_u64(header.data(), role_id_);
  header[sizeof(role_id_)] = kRoutingVersion;
  header.back() = static_cast<unsigned char>(kind);
  std::array<char, kSignatureSize> signature{};
  std::size_t size = 0;
  EVP_MAC_CTX* context = get_mac_context();
  HOLDFAST_CHECK(EVP_MAC_init(context, reinterpret_cast<const unsigned char*>(key_.data()),
                              key_.size(), nullptr) == 1);
  HOLDFAST_CHECK(EVP_MAC_update(context, header.data(), header.size()) == 1);
  HOLDFAST_CHECK(EVP_MAC_update(context, reinterpret_cast<const unsigned char*>(content.data()),
                                content.size()) == 1);
  HOLDFAST_CHECK(EVP_MAC_final(context, reinterpret_cast<unsigned char*>(signature.data()), &size,
                               signature.size()) == 1);
  return signature;
}

std::string MessageSigner::make_ticket() const {
  return absl::BytesToHexString(sign_message(SignedKind::kTicket, {}));
}

std::string MessageSigner::sign_message(SignedKind kind, std::string content) const {
  content.append(compute_signature(kind, content).data(), kSignatureSize);
  return content;
}

std::string_view MessageSigner::verify_message(SignedKind kind, std::string_view message) const {
  if (message.size() >= kSignatureSize) {
    const std::string_view content = message.substr(0, message.size() - kSignatureSize);
    if (are_digests_equal({compute_signature(kind, content).data(), kSignatureSize},
                          message.substr(content.size()))) {
      return content;
    }
  }
  throw_sql_error(sqlstate::kProtocolViolation,
                  "routing message was not signed by a pair of this database");
}

}  // namespace holdfast
