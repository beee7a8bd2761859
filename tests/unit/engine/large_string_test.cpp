// Large strings reach the standby in short frames, and survive a takeover between any two of them.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "common/large_strings.h"
#include "unit/engine/test_session.h"

namespace holdfast::testing {
namespace {

using postgres::FrontendType;

class LargeStringTest : public ::testing::TestWithParam<int> {
 protected:
  LargeStringTest() {
    while (value.size() < 8 * kFragmentSize) value += std::to_string(value.size());
    session.run_query("CREATE TABLE notes (id int PRIMARY KEY, body text)");
    pair.uses_switchovers = GetParam() % 3 == 2;
    pair.takeover_probability = GetParam() < 2 ? 0 : 0.02;
    // The image round after a takeover adds fragments of its own.
    pair.on_frame_sealed = [this](std::string_view records) {
      stream_size += records.size();
      if (pair.takeover_count == 0) max_frame_size = std::max(max_frame_size, records.size());
    };
  }

  void TearDown() override {
    EXPECT_LT(max_frame_size, 3 * kFragmentSize);
    pair.takeover_probability = 0;
    EXPECT_TRUE(pair.are_digests_equal());
  }

  // Returns the result with "V" in place of `value`.
  std::string run_messages(const std::string& messages) {
    std::string result = session.run_messages(messages);
    for (std::size_t offset = 0; (offset = result.find(value)) != std::string::npos;) {
      result.replace(offset, value.size(), "V");
    }
    return result.substr(0, 200);
  }

  // Replaces {0} with `value`.
  std::string run_query(std::string_view text) {
    std::string messages;
    postgres::append_query(messages, fmt::format(fmt::runtime(text), value));
    return run_messages(messages);
  }

  std::string value;
  std::size_t stream_size = 0;
  std::size_t max_frame_size = 0;
  EnginePair pair{static_cast<std::uint64_t>(GetParam())};
  TestSession session{pair};
};

TEST_P(LargeStringTest, MirrorsTextsRowsAndReplies) {
  EXPECT_EQ(run_query("INSERT INTO notes VALUES (1, '{0}') RETURNING body"),
            "T:body|D:V|C:INSERT 0 1|Z:I");
  EXPECT_EQ(run_query("BEGIN; UPDATE notes SET body = body || 'a'; ROLLBACK"),
            "C:BEGIN|C:UPDATE 1|C:ROLLBACK|Z:I");
  EXPECT_EQ(run_query("INSERT INTO notes SELECT 2, body || 'b' FROM notes"), "C:INSERT 0 1|Z:I");
  EXPECT_EQ(run_query("SELECT body FROM notes ORDER BY -id"), "T:body|D:Vb|D:V|C:SELECT 2|Z:I");
}

TEST_P(LargeStringTest, MirrorsStatementsAndPortals) {
  const std::string text = fmt::format("SELECT '{}' AS a, $1::text AS b", value);
  const std::string parameter = "p" + value;
  std::string messages;
  postgres::append_parse(messages, {.statement_name = "s", .text = text});
  postgres::append_bind(messages, {.statement_name = "s", .parameters = {parameter}});
  EXPECT_EQ(run_messages(messages), "1|2");
  pair.take_over();
  messages.clear();
  postgres::append_execute(messages, {});
  postgres::append_message(messages, FrontendType::kSync);
  EXPECT_EQ(run_messages(messages), "D:V,pV|C:SELECT 1|Z:I");
}

TEST_P(LargeStringTest, MirrorsACopyRowInLinearSize) {
  run_query("COPY notes FROM STDIN");
  const std::string input = fmt::format("1\t{0}\n2\tshort\n3\t{0}\n", value);
  constexpr std::size_t kPieceSize = 60'000;
  for (std::size_t offset = 0; offset < input.size(); offset += kPieceSize) {
    std::string message;
    postgres::append_message(message, FrontendType::kCopyData, input.substr(offset, kPieceSize));
    EXPECT_EQ(run_messages(message), "");
  }
  std::string message;
  postgres::append_message(message, FrontendType::kCopyDone);
  EXPECT_EQ(run_messages(message), "C:COPY 3|Z:I");
  EXPECT_LT(stream_size, (7 + 3 * pair.takeover_count) * input.size());
  EXPECT_EQ(run_query("SELECT body FROM notes"), "T:body|D:V|D:short|D:V|C:SELECT 3|Z:I");
}

TEST_P(LargeStringTest, RepeatsAndCancelsARequestWhileItIsMirrored) {
  pair.takeover_probability = 0;
  const std::string text = fmt::format("INSERT INTO notes VALUES (1, '{}')", value);
  for (const bool is_cancelled : {true, false}) {
    stream_size = 0;
    session.send_query(text);
    pair.loop.run_until([&] { return stream_size > kFragmentSize; });
    is_cancelled ? session.send_cancel() : session.send_repetition();
    EXPECT_EQ(session.wait_for_result(), is_cancelled ? "E:57014|Z:I" : "C:INSERT 0 1|Z:I");
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, LargeStringTest, ::testing::Range(0, 6));

}  // namespace
}  // namespace holdfast::testing
