// The compact encodings of session records.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "session/message_packing.h"
#include "unit/engine/test_session.h"

namespace holdfast::testing {
namespace {

std::size_t count_occurrences(std::string_view text, std::string_view pattern) {
  std::size_t count = 0;
  for (std::size_t offset = text.find(pattern); offset != std::string_view::npos;
       offset = text.find(pattern, offset + 1)) {
    ++count;
  }
  return count;
}

std::string pack_messages(std::string_view messages) {
  std::string packed;
  append_packed_messages(packed, messages);
  return packed;
}

std::string unpack_messages(std::string_view packed) {
  Decoder decoder(packed);
  std::string messages;
  append_unpacked_messages(messages, decoder);
  EXPECT_TRUE(decoder.is_at_end());
  return messages;
}

std::string make_reply(int row_count) {
  EnginePair pair;
  TestSession session(pair);
  session.send_query(fmt::format(
      "SELECT n, NULL, '', repeat('x', 100 * n) FROM generate_series(1, {}) n", row_count));
  return session.wait_for_payload(std::chrono::seconds(1)).value_or("");
}

TEST(SessionEncodingTest, SendsASharedStatementOncePerWorkerAndRound) {
  constexpr std::size_t kSessionCount = 40;
  std::string stream;
  EnginePair pair;
  pair.on_frame_sealed = [&](std::string_view records) { stream += records; };
  std::deque<TestSession> sessions;
  while (sessions.size() < kSessionCount) {
    EXPECT_EQ(sessions.emplace_back(pair).run_query("PREPARE p AS SELECT 40 + 2 AS sum"),
              "C:PREPARE|Z:I");
  }
  EXPECT_LE(count_occurrences(stream, "40 + 2"), kSessionCount / 10);
  for (int takeover_count = 0; takeover_count < 3; ++takeover_count) {
    stream.clear();
    pair.take_over();
    EXPECT_TRUE(pair.are_digests_equal());
    EXPECT_GE(count_occurrences(stream, "40 + 2"), 1U);
    EXPECT_LE(count_occurrences(stream, "40 + 2"), kSessionCount / 10);
  }
  for (TestSession& session : sessions)
    EXPECT_EQ(session.run_query("EXECUTE p"), "T:sum|D:42|C:SELECT 1|Z:I");
}

TEST(SessionEncodingTest, MirrorsMoreStatementsThanTheDictionaryHolds) {
  constexpr int kStatementCount = 1100;
  EnginePair pair;
  TestSession session(pair);
  std::string script;
  for (int index = 0; index < kStatementCount; ++index)
    script += fmt::format("PREPARE p{0} AS SELECT {0} AS n;", index);
  EXPECT_TRUE(session.run_query(script).ends_with("C:PREPARE|Z:I"));
  for (int takeover_count = 0; takeover_count < 2; ++takeover_count) {
    EXPECT_TRUE(pair.are_digests_equal());
    pair.take_over();
  }
  for (int index = 0; index < kStatementCount; index += 31) {
    EXPECT_EQ(session.run_query(fmt::format("EXECUTE p{}", index)),
              fmt::format("T:n|D:{}|C:SELECT 1|Z:I", index));
  }
}

TEST(MessagePackingTest, ShortensEachLengthField) {
  const std::string reply = make_reply(3);
  EXPECT_LE(pack_messages(reply).size() + 50, reply.size());
  EXPECT_EQ(unpack_messages(pack_messages(reply)), reply);
}

TEST(MessagePackingTest, PreservesTruncatedAndMalformedMessages) {
  const std::string long_reply = make_reply(13);
  for (std::size_t size = 0; size <= long_reply.size(); ++size)
    ASSERT_EQ(unpack_messages(pack_messages(long_reply.substr(0, size))),
              long_reply.substr(0, size));
  const std::string reply = make_reply(2);
  for (std::size_t offset = 0; offset < reply.size(); ++offset) {
    for (const char byte : {'\0', '\3', 'D', '\xff'}) {
      std::string malformed = reply;
      malformed[offset] = byte;
      ASSERT_EQ(unpack_messages(pack_messages(malformed)), malformed);
    }
  }
}

TEST(MessagePackingTest, RejectsInvalidEncodings) {
  const std::string packed = pack_messages(make_reply(2));
  for (std::size_t size = 0; size < packed.size(); ++size)
    EXPECT_THROW(unpack_messages(packed.substr(0, size)), DecodeError);
  EXPECT_THROW(unpack_messages("\6Z\2II"), DecodeError);
}

}  // namespace
}  // namespace holdfast::testing
