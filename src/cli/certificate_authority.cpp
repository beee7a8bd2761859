#include "cli/certificate_authority.h"

#include <absl/strings/str_join.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <stdexcept>

namespace holdfast::cli {
namespace {

using Key = OpensslPointer<EVP_PKEY, EVP_PKEY_free>;
using Certificate = OpensslPointer<X509, X509_free>;
using Buffer = OpensslPointer<BIO, BIO_free>;

// Allows for machines whose clocks are behind.
constexpr int kBackdatedDayCount = 1;
constexpr int kSerialBitCount = 127;

void check_success(bool is_successful) {
  if (is_successful) return;
  throw std::runtime_error("cannot create a certificate: " + take_openssl_error());
}

Key generate_key() {
  Key key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  check_success(key != nullptr);
  return key;
}

void add_subject_field(X509& certificate, const char* field, std::string_view value) {
  check_success(X509_NAME_add_entry_by_txt(X509_get_subject_name(&certificate), field,
                                           MBSTRING_UTF8,
                                           reinterpret_cast<const unsigned char*>(value.data()),
                                           static_cast<int>(value.size()), -1, 0) == 1);
}

Certificate start_certificate(EVP_PKEY& key, const std::string& name, std::chrono::days validity) {
  Certificate certificate(X509_new());
  const OpensslPointer<BIGNUM, BN_free> serial(BN_new());
  X509* native = certificate.get();
  check_success(certificate && serial && X509_set_version(native, X509_VERSION_3) == 1 &&
                BN_rand(serial.get(), kSerialBitCount, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) == 1 &&
                BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(native)) != nullptr &&
                X509_time_adj_ex(X509_getm_notBefore(native), -kBackdatedDayCount, 0, nullptr) !=
                    nullptr &&
                X509_time_adj_ex(X509_getm_notAfter(native), static_cast<int>(validity.count()), 0,
                                 nullptr) != nullptr &&
                X509_set_pubkey(native, &key) == 1);
  add_subject_field(*certificate, "O", "Holdfast");
  add_subject_field(*certificate, "CN", name);
  return certificate;
}

// `value` has the syntax of OpenSSL's configuration files.
void add_extension(X509& certificate, X509& issuer, int extension_id, const std::string& value) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, &issuer, &certificate, nullptr, nullptr, 0);
  const OpensslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
      X509V3_EXT_conf_nid(nullptr, &context, extension_id, value.c_str()));
  check_success(extension && X509_add_ext(&certificate, extension.get(), -1) == 1);
}

template <typename Writer>
std::string encode_pem(Writer write_pem) {
  const Buffer buffer(BIO_new(BIO_s_mem()));
  check_success(buffer && write_pem(buffer.get()) == 1);
  std::string text(BIO_ctrl_pending(buffer.get()), '\0');
  BIO_read(buffer.get(), text.data(), static_cast<int>(text.size()));
  return text;
}

KeyAndCertificate sign_certificate(X509& certificate, const EVP_PKEY& key, X509& issuer,
                                   EVP_PKEY& issuer_key) {
  add_extension(certificate, issuer, NID_subject_key_identifier, "hash");
  check_success(X509_set_issuer_name(&certificate, X509_get_subject_name(&issuer)) == 1 &&
                X509_sign(&certificate, &issuer_key, EVP_sha256()) > 0);
  return {encode_pem([&](BIO* buffer) {
            return PEM_write_bio_PrivateKey(buffer, &key, nullptr, nullptr, 0, nullptr, nullptr);
          }),
          encode_pem([&](BIO* buffer) { return PEM_write_bio_X509(buffer, &certificate); })};
}

Buffer open_text(const std::string& text) {
  return Buffer(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

void append_alternative_name(std::string* output, const std::string& host) {
  const OpensslPointer<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free> address(
      a2i_IPADDRESS(host.c_str()));
  *output += (address ? "IP:" : "DNS:") + host;
}

}  // namespace

KeyAndCertificate create_authority(const std::string& name, std::chrono::days validity) {
  const Key key = generate_key();
  const Certificate authority = start_certificate(*key, name, validity);
  add_extension(*authority, *authority, NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  add_extension(*authority, *authority, NID_key_usage, "critical,keyCertSign,cRLSign");
  return sign_certificate(*authority, *key, *authority, *key);
}

KeyAndCertificate issue_certificate(const KeyAndCertificate& authority, const Identity& identity,
                                    std::chrono::days validity) {
  const Certificate issuer(
      PEM_read_bio_X509(open_text(authority.certificate).get(), nullptr, nullptr, nullptr));
  const Key issuer_key(
      PEM_read_bio_PrivateKey(open_text(authority.key).get(), nullptr, nullptr, nullptr));
  check_success(issuer && issuer_key &&
                X509_check_private_key(issuer.get(), issuer_key.get()) == 1);

  const Key key = generate_key();
  const Certificate certificate = start_certificate(*key, identity.name, validity);
  const ASN1_TIME* latest_expiry = X509_get0_notAfter(issuer.get());
  if (ASN1_TIME_compare(X509_get0_notAfter(certificate.get()), latest_expiry) > 0) {
    check_success(X509_set1_notAfter(certificate.get(), latest_expiry) == 1);
  }
  add_subject_field(*certificate, "OU", get_role_name(identity.role));
  add_extension(*certificate, *issuer, NID_basic_constraints, "critical,CA:FALSE");
  add_extension(*certificate, *issuer, NID_key_usage, "critical,digitalSignature");
  add_extension(*certificate, *issuer, NID_authority_key_identifier, "keyid:always");
  add_extension(*certificate, *issuer, NID_ext_key_usage,
                identity.hosts.empty() ? "clientAuth" : "clientAuth,serverAuth");
  if (!identity.hosts.empty()) {
    add_extension(*certificate, *issuer, NID_subject_alt_name,
                  absl::StrJoin(identity.hosts, ",", append_alternative_name));
  }
  return sign_certificate(*certificate, *key, *issuer, *issuer_key);
}

}  // namespace holdfast::cli
