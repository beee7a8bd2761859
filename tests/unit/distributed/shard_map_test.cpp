#include "distributed/shard_map.h"

#include <gtest/gtest.h>

#include <string>

#include "distributed/message_signer.h"

namespace holdfast {
namespace {

using namespace std::string_view_literals;
using postgres::Format;

// From the published XXH64 values 0xef46db3751d8e999, 0xd24ec4f1a98c6e5b and 0x34c96acdcadb1bbb.
TEST(ShardMapTest, KeepsTheShardsOfStoredRows) {
  EXPECT_EQ(hash_string_key(""), ShardNumber{0x2999});
  EXPECT_EQ(hash_string_key("a"), ShardNumber{0x2e5b});
  EXPECT_EQ(hash_integer_key(0), ShardNumber{0x1bbb});
  EXPECT_EQ(hash_integer_key(258), hash_string_key("\2\1\0\0\0\0\0\0"sv));
  EXPECT_EQ(get_shard_owner(ShardNumber{5461}, 3), PairIndex{0});
  EXPECT_EQ(get_shard_owner(ShardNumber{5462}, 3), PairIndex{1});
  EXPECT_EQ(get_shard_owner(ShardNumber{kShardCount - 1}, 3), PairIndex{2});
}

TEST(ShardMapTest, HashesEachFormOfAParameterAlike) {
  using enum ShardKeyKind;
  for (const auto bytes :
       {"\xff\xfe"sv, "\xff\xff\xff\xfe"sv, "\xff\xff\xff\xff\xff\xff\xff\xfe"sv}) {
    EXPECT_EQ(hash_parameter(kInteger, bytes, Format::kBinary), hash_integer_key(-2));
  }
  EXPECT_EQ(hash_parameter(kInteger, "-2", Format::kText), hash_integer_key(-2));
  EXPECT_EQ(hash_parameter(kInteger, "2x", Format::kText), std::nullopt);
  EXPECT_EQ(hash_parameter(kUuid, "6a6A6a6a-6a6a-6a6a-6a6a-6a6a6a6a6a6a", Format::kText),
            hash_string_key(std::string(16, 'j')));
  EXPECT_EQ(hash_parameter(kUuid, "6a", Format::kText), std::nullopt);
}

TEST(MessageSignerTest, AcceptsOnlyTheSameKeyRoleKindAndContent) {
  const std::string key(kSigningKeySize, 'k');
  const std::string other_key(kSigningKeySize, 'K');
  const MessageSigner signer(key, 7);
  const std::string message = signer.sign_message(SignedKind::kWork, "rows");
  EXPECT_EQ(signer.verify_message(SignedKind::kWork, message), "rows");

  const auto expect_refusal = [](const MessageSigner& verifier, SignedKind kind,
                                 std::string_view bytes) {
    EXPECT_THROW(std::ignore = verifier.verify_message(kind, bytes), SqlException);
  };
  expect_refusal({other_key, 7}, SignedKind::kWork, message);
  expect_refusal({key, 8}, SignedKind::kWork, message);
  expect_refusal(signer, SignedKind::kContext, message);
  expect_refusal(signer, SignedKind::kWork, "R" + message.substr(1));
  expect_refusal(signer, SignedKind::kWork, "rows");
}

}  // namespace
}  // namespace holdfast
