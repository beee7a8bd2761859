#include "protocol/scram.h"

#include <absl/strings/escaping.h>

#include "support/seeded_random.h"
#include "unit/protocol/expect_sql_error.h"

namespace holdfast::scram {
namespace {

using holdfast::testing::expect_sql_error;

TEST(ScramTest, RelayedExchangeAgreesWithTheClientKeys) {
  const Verifier verifier = make_verifier("pencil", "salt", 64);
  ServerExchange exchange("n,,n=,r=abc");
  EXPECT_EQ(exchange.make_server_first_message(verifier.salt, 64, "xyz"),
            "r=abcxyz,s=c2FsdA==,i=64");
  const std::string auth_message = "n=,r=abc,r=abcxyz,s=c2FsdA==,i=64,c=biws,r=abcxyz";
  const Proof proof = ClientKeys("pencil", "salt", 64).compute_proof(auth_message);
  const RelayedProof relayed = exchange.read_client_final_message(
      "c=biws,r=abcxyz,p=" + absl::Base64Escape(proof.client_proof));
  EXPECT_EQ(relayed.auth_message, auth_message);
  EXPECT_EQ(verify_proof(verifier, relayed.auth_message, relayed.client_proof),
            proof.server_signature);
  // Computed with Python's hashlib and hmac.
  EXPECT_EQ(ServerExchange::make_server_final_message(proof.server_signature),
            "v=GRZQImQ9WmqmCZQ2fJPKQRKue+wItpEtHMo4qv/4bmo=");
}

TEST(ScramTest, ClientExchangeVerifiesTheServer) {
  ClientKeyCache key_cache("pencil");
  EXPECT_EQ(&key_cache.get_keys("salt", 64), &key_cache.get_keys("salt", 64));
  ClientExchange client("abc");
  const auto expect_rejection = [&](std::string_view message, std::string_view expected_text) {
    expect_sql_error([&] { client.make_client_final_message(message, key_cache); },
                     sqlstate::kProtocolViolation, expected_text);
  };
  expect_rejection("r=xyz,s=c2FsdA==,i=64", "nonce");
  expect_rejection("r=abcxyz,s=?,i=64", "salt");
  expect_rejection("r=abcxyz,s=c2FsdA==,i=0", "iteration count");

  ServerExchange server(client.make_client_first_message());
  const RelayedProof relayed = server.read_client_final_message(client.make_client_final_message(
      server.make_server_first_message("salt", 64, "xyz"), key_cache));
  const auto signature =
      verify_proof(make_verifier("pencil", "salt", 64), relayed.auth_message, relayed.client_proof);
  ASSERT_TRUE(signature);
  client.check_server_final_message(ServerExchange::make_server_final_message(*signature));
  expect_sql_error([&] { client.check_server_final_message("v=c2FsdA=="); },
                   sqlstate::kProtocolViolation, "server signature");
}

TEST(ScramTest, RejectsAWrongPasswordAnotherMessageAndAnUnknownUser) {
  const Verifier verifier = make_verifier("pencil", "salt", 64);
  const std::string proof = ClientKeys("pencil", "salt", 64).compute_proof("a").client_proof;
  EXPECT_FALSE(verify_proof(make_verifier("pen", "salt", 64), "a", proof));
  EXPECT_FALSE(verify_proof(verifier, "b", proof));
  EXPECT_FALSE(verify_proof(verifier, "a", proof.substr(1)));
  EXPECT_FALSE(verify_proof(make_mock_verifier("secret", "nobody"), "a", proof));
}

TEST(ScramTest, MockSaltIsStableAndLooksReal) {
  holdfast::testing::SeededRandom random(1);
  const Verifier mock = make_mock_verifier("secret", "a");
  EXPECT_EQ(mock, make_mock_verifier("secret", "a"));
  EXPECT_NE(mock.salt, make_mock_verifier("secret", "b").salt);
  EXPECT_NE(mock.salt, make_mock_verifier("other", "a").salt);
  EXPECT_EQ(mock.salt.size(), generate_salt(random).size());
}

TEST(ScramTest, NormalizesPasswordsAndKeepsInvalidOnesRaw) {
  const auto make = [](std::string_view password) { return make_verifier(password, "salt", 1); };
  EXPECT_EQ(make("a\u00ADb"), make("ab"));  // A soft hyphen is removed.
  EXPECT_EQ(make("\u2163"), make("IV"));
  EXPECT_NE(make("\xff"), make("\xfe"));
  EXPECT_NE(make("\xe2"), make(""));
}

TEST(ScramTest, TextFormRoundTrips) {
  const Verifier verifier = make_verifier("pencil", "salt", 64);
  const std::string text = format_verifier(verifier);
  EXPECT_THAT(text, ::testing::StartsWith("SCRAM-SHA-256$64:c2FsdA==$"));
  EXPECT_EQ(parse_verifier(text), verifier);
  EXPECT_FALSE(parse_verifier("pencil"));
  EXPECT_FALSE(parse_verifier("X" + text));
  EXPECT_FALSE(parse_verifier(text.substr(0, text.size() - 4)));
}

TEST(ScramTest, MalformedMessagesNameTheirCause) {
  const auto run_exchange = [](std::string_view first_message, std::string_view final_message) {
    return [=] {
      ServerExchange exchange(first_message);
      exchange.make_server_first_message("salt", 1, "y");
      static_cast<void>(exchange.read_client_final_message(final_message));
    };
  };
  expect_sql_error(run_exchange("p=tls-server-end-point,,n=,r=x", ""),
                   sqlstate::kFeatureNotSupported, "channel binding");
  expect_sql_error(run_exchange("n,,n=", ""), sqlstate::kProtocolViolation, "attribute \"r\"");
  expect_sql_error(run_exchange("y,,n=,r=x", "c=biws,r=xy,p="), sqlstate::kProtocolViolation,
                   "channel binding differs");
  expect_sql_error(run_exchange("n,,n=,r=x", "c=biws,r=xz,p="), sqlstate::kProtocolViolation,
                   "nonce does not match");
  expect_sql_error(run_exchange("n,,n=,r=x", "c=biws,r=xy,p=AAAA"), sqlstate::kProtocolViolation,
                   "32 bytes");
}

}  // namespace
}  // namespace holdfast::scram
