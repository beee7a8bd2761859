#include "session/effect_log.h"

#include <gtest/gtest.h>

#include <array>
#include <limits>
#include <random>
#include <vector>

#include "txn/attempt_table.h"

namespace holdfast {
namespace {

// Loops of various periods, with occasional gaps in their values.
std::vector<Effect> generate_effects(std::mt19937& random) {
  std::vector<Effect> effects;
  std::array<std::uint64_t, 3> values{0, 5, std::numeric_limits<std::int64_t>::max() - 9};
  for (auto loop_count = 1 + random() % 4; loop_count > 0; --loop_count) {
    std::vector<std::uint32_t> body(1 + random() % 40);
    for (std::uint32_t& index : body) index = random() % 4;
    for (auto iteration_count = 1 + random() % 9; iteration_count > 0; --iteration_count) {
      for (const std::uint32_t index : body) {
        if (index == values.size()) {
          effects.push_back({LockCall{{"key", LockMode::kShare}}, {.flag = random() % 50 != 0}});
          continue;
        }
        values[index] += random() % 50 == 0 ? random() : 1;
        effects.push_back({SequenceReadCall{TreeId{index}, true},
                           {static_cast<std::int64_t>(values[index]), true}});
      }
    }
  }
  return effects;
}

TEST(EffectLogTest, ReplaysAnyPrefixAndReplacesTheRest) {
  for (unsigned seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    std::vector<Effect> expected_effects;
    std::string mirrored_bytes;
    for (int attempt_count = 0; attempt_count < 4; ++attempt_count) {
      EffectLog log(mirrored_bytes);
      expected_effects.resize(random() % (expected_effects.size() + 1));
      for (const Effect& effect : expected_effects) ASSERT_EQ(log.read_effect(), effect);
      for (const Effect& effect : generate_effects(random)) {
        const std::size_t offset = log.append_effect(effect);
        mirrored_bytes.erase(offset).append(log.get_bytes(), offset);
        expected_effects.push_back(effect);
      }
      EffectLog copy(mirrored_bytes);
      for (const Effect& effect : expected_effects) {
        ASSERT_EQ(copy.peek_effect(), effect);
        ASSERT_EQ(copy.read_effect(), effect);
      }
      ASSERT_TRUE(copy.is_at_end());
    }
  }
}

TEST(EffectLogTest, LoopOverSequencesHasAConstantSize) {
  for (const std::string_view body :
       {"a", "ab", "aab", "aaabbb", "abcabd", "aaaaaaab", "abababc"}) {
    std::array<std::int64_t, 4> values{};
    EffectLog log;
    for (int row_count = 0; row_count < 10'000; ++row_count) {
      for (const char name : body) {
        const auto index = static_cast<std::uint32_t>(name - 'a');
        log.append_effect({SequenceReadCall{TreeId{index}, true}, {values.at(index) -= 3, true}});
      }
    }
    EXPECT_LT(log.get_bytes().size(), 200U) << body;
  }
}

TEST(EffectLogTest, RejectsOrDecodesDamagedBytes) {
  std::mt19937 random(1);
  int rejection_count = 0;
  for (int count = 0; count < 1000; ++count) {
    EffectLog log;
    for (const Effect& effect : generate_effects(random)) log.append_effect(effect);
    std::string bytes = log.get_bytes();
    bytes[random() % bytes.size()] = static_cast<char>(random() % 128);
    try {
      EffectLog damaged_log(bytes);
      for (int index = 0; index < 2000 && !damaged_log.is_at_end(); ++index) {
        const Effect effect = damaged_log.peek_effect();
        ASSERT_EQ(damaged_log.read_effect(), effect);
      }
    } catch (const DecodeError&) {
      ++rejection_count;
    }
  }
  EXPECT_GT(rejection_count, 0);
}

TEST(AttemptTableTest, ImageCompletesANewFollowerAndNeverShortensAnotherOne) {
  constexpr SessionId kSessionId{1};
  const std::string log(700'000, 'x');
  AttemptTable primary;
  primary.apply_record({kSessionId, AttemptLogRecord{log.size(), 0, log}});
  AttemptTable standby = primary;
  AttemptTable new_follower;
  primary.produce_image(kSessionId, [&](const AttemptRecord& record) {
    new_follower.apply_record({kSessionId, AttemptLogRecord{log.size(), log.size() - 1, "x"}});
    new_follower.apply_record(record);
    standby.apply_record(record);
    EXPECT_EQ(standby.find_attempt(kSessionId)->effect_log.size(), log.size());
  });
  EXPECT_TRUE(new_follower.find_attempt(kSessionId)->effect_log == log);
}

}  // namespace
}  // namespace holdfast
