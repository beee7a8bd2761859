// The extension pgcrypto.

#include <crypt.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <memory>

#include "sql/execution_context.h"
#include "sql/functions/builtin_functions.h"
#include "sql/functions/large_values.h"
#include "sql/types/ascii.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using enum TypeId;
using std::string_view;

// A hash with this cost takes about 4 s, during which it cannot be cancelled.
constexpr int kMaxBlowfishCost = 16;

const EVP_MD* get_digest_algorithm(string_view name) {
  for (const char* known_name :
       {"md5", "sha1", "sha224", "sha256", "sha384", "sha512", "sha3-256", "sha3-512"}) {
    if (ascii::equals_ignoring_case(name, known_name)) return EVP_get_digestbyname(known_name);
  }
  throw_formatted_error(sqlstate::kInvalidParameterValue, "Cannot use {}: No such hash algorithm",
                        quote_input(name));
}

// The arguments are the data, the key of an HMAC if any, and the algorithm.
Value compute_digest(Arguments arguments, const CallContext& /*context*/) {
  const EVP_MD* algorithm = get_digest_algorithm(arguments.back().get_string());
  const string_view data = arguments[0].get_string();
  const string_view key = arguments[1].get_string();
  std::string digest(EVP_MD_get_size(algorithm), '\0');
  auto* output = reinterpret_cast<unsigned char*>(digest.data());
  const auto* input = reinterpret_cast<const unsigned char*>(data.data());
  HOLDFAST_CHECK(arguments.size() == 2
                     ? EVP_Digest(input, data.size(), output, nullptr, algorithm, nullptr) == 1
                     : HMAC(algorithm, key.data(), static_cast<int>(key.size()), input, data.size(),
                            output, nullptr) != nullptr);
  return Value::from_string(digest);
}

std::string generate_random_bytes(std::int64_t size, const CallContext& context) {
  if (size < 1 || size > 1024)
    throw_formatted_error(SqlState{"39000"}, "length {} is not between 1 and 1024", size);
  std::string bytes(size, '\0');
  context.execution->random.fill_bytes(std::as_writable_bytes(std::span(bytes)));
  return bytes;
}

Value generate_salt(Arguments arguments, const CallContext& context) {
  struct Algorithm {
    string_view name;
    const char* prefix;
    std::int64_t default_cost;
  };
  constexpr auto kAlgorithms = std::to_array<Algorithm>(
      {{"bf", "$2a$", 6}, {"md5", "$1$", 0}, {"des", "", 0}, {"xdes", "_", 725}});
  const auto* algorithm = std::ranges::find(
      kAlgorithms, ascii::convert_to_lower(arguments[0].get_string()), &Algorithm::name);
  const std::string bytes = generate_random_bytes(16, context);
  std::array<char, CRYPT_GENSALT_OUTPUT_SIZE> salt{};
  if (algorithm == kAlgorithms.end() ||
      crypt_gensalt_rn(algorithm->prefix,
                       arguments.size() > 1 ? arguments[1].get_integer() : algorithm->default_cost,
                       bytes.data(), static_cast<int>(bytes.size()), salt.data(),
                       salt.size()) == nullptr) {
    throw_sql_error(sqlstate::kInvalidParameterValue,
                    "gen_salt: unknown algorithm or invalid number of rounds");
  }
  return Value::from_string(salt.data());
}

Value hash_password(string_view password, string_view salt) {
  constexpr std::size_t kMaxBlowfishKeySize = 72;
  if (salt.starts_with("$2") && salt.size() > 6) {
    if (ascii::parse_number<int>(salt.substr(4, 2)) > kMaxBlowfishCost)
      throw_unsupported(fmt::format("a Blowfish cost above {}", kMaxBlowfishCost));
    password = password.substr(0, kMaxBlowfishKeySize);
  } else if (salt.starts_with('$') && !salt.starts_with("$1$")) {
    throw_unsupported("the algorithm of this salt");
  }
  const auto state = std::make_unique<crypt_data>();
  const char* hash = crypt_rn(std::string(password).c_str(), std::string(salt).c_str(), state.get(),
                              sizeof(crypt_data));
  if (hash == nullptr)
    throw_sql_error(sqlstate::kInvalidParameterValue,
                    "invalid salt, or a password of 512 bytes or more");
  return Value::from_string(hash);
}

}  // namespace

void add_crypto_functions(FunctionBuilder& builder) {
  for (const TypeId type : {kText, kBytea}) {
    builder.add_function("digest", {type, kText}, kBytea, compute_digest);
    builder.add_function("hmac", {type, type, kText}, kBytea, compute_digest);
  }
  builder.add_function("gen_random_bytes", {kInt4}, kBytea, call_adapted<generate_random_bytes>,
                       Volatility::kVolatile);
  builder.add_with_optional_parameter("gen_salt", {kText, kInt4}, kText, generate_salt,
                                      Volatility::kVolatile);
  builder.add_function("crypt", {kText, kText}, kText,
                       [](Arguments arguments, const CallContext& context) {
                         return call_in_background(call_adapted<hash_password>, arguments, context);
                       });
}

}  // namespace holdfast::sql
