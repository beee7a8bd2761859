#include "distributed/shard_map.h"

#include <gtest/gtest.h>

#include <random>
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
  EXPECT_EQ(make_initial_map(3).get_owner(ShardNumber{5461}), PairIndex{0});
  EXPECT_EQ(make_initial_map(3).get_owner(ShardNumber{5462}), PairIndex{1});
  EXPECT_EQ(make_initial_map(3).get_owner(ShardNumber{kShardCount - 1}), PairIndex{2});
}

TEST(ShardMapTest, AssignsRangesAndPlansMinimalMoves) {
  constexpr std::size_t kPairCount = 5;
  std::mt19937 random(1);  // NOLINT(*-msc51-cpp,*-msc32-c)
  ShardMap map = make_initial_map(kPairCount);
  std::vector<PairIndex> expected_owners(kShardCount);
  for (std::size_t shard = 0; shard < kShardCount; ++shard)
    expected_owners[shard] = static_cast<PairIndex>(shard * kPairCount / kShardCount);
  for (int round = 0; round < 50; ++round) {
    const std::size_t first = round == 0 ? 0 : random() % kShardCount;
    const std::size_t last = std::min(first + random() % 3000, kShardCount - 1);
    const auto pair = static_cast<PairIndex>(random() % kPairCount);
    map.assign_shards({{static_cast<ShardNumber>(first), static_cast<ShardNumber>(last)}, pair});
    for (std::size_t shard = 0; shard < kShardCount; ++shard) {
      if (shard >= first && shard <= last) expected_owners[shard] = pair;
      ASSERT_EQ(map.get_owner(static_cast<ShardNumber>(shard)), expected_owners[shard]);
    }

    ShardMap balanced = map;
    for (const ShardAssignment& move : plan_moves(map, std::nullopt)) {
      EXPECT_LE(map.count_shards(move.pair), kShardCount / kPairCount);
      EXPECT_GT(map.count_shards(map.get_owner(move.shards.first)), kShardCount / kPairCount);
      balanced.assign_shards(move);
    }
    for (const PairIndex other : map.list_active_pairs())
      EXPECT_LE(balanced.count_shards(other) - kShardCount / kPairCount, 1U);

    ShardMap drained = map;
    for (const ShardAssignment& move : plan_moves(map, pair)) {
      EXPECT_EQ(map.get_owner(move.shards.last), pair);
      drained.assign_shards(move);
    }
    EXPECT_EQ(drained.count_shards(pair), 0U);
  }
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
