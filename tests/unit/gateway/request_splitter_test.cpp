#include "gateway/request_splitter.h"

#include "io/input_buffer.h"
#include "protocol/postgres_messages.h"
#include "protocol/session_messages.h"
#include "support/seeded_random.h"
#include "unit/protocol/expect_sql_error.h"

namespace holdfast::testing {
namespace {

using namespace std::string_view_literals;
using postgres::FrontendType;

// Returns one message for each character of `types`. '#' is a CopyData just short of a chunk.
std::string make_messages(std::string_view types) {
  std::string output;
  for (const char type : types) {
    if (type == '#') {
      postgres::append_message(output, FrontendType::kCopyData, std::string(kChunkSize - 8, 'x'));
    } else if (type == 'Q' || type == 'f') {
      postgres::append_message(output, static_cast<FrontendType>(type), "text\0"sv);
    } else if (type == 'B') {
      postgres::append_bind(output, {});
    } else if (type == 'E') {
      postgres::append_execute(output, {});
    } else {
      postgres::append_message(output, static_cast<FrontendType>(type));
    }
  }
  return output;
}

TEST(RequestSplitterTest, CutsAtTheSameBoundariesHoweverTheInputIsFragmented) {
  const std::vector<std::string_view> expected_types = {"Q",  "BES", "BEBEH", "ddc", "df",
                                                        "#d", "#ES", "#BES",  "#BE", "BE"};
  std::vector<std::string> expected_payloads;
  std::string stream;
  for (const auto types : expected_types) {
    stream += expected_payloads.emplace_back(make_messages(types));
  }
  stream += make_messages("X");

  SeededRandom random(1);
  for (int iteration = 0; iteration < 50; ++iteration) {
    InputBuffer input;
    RequestSplitter splitter;
    std::vector<std::string> payloads;
    for (std::size_t offset = 0; offset < stream.size();) {
      std::string fragment = stream.substr(offset, 1U << random.generate_below(iteration % 20 + 1));
      offset += fragment.size();
      input.borrow_bytes(fragment);
      while (const auto batch = splitter.take_batch(input.get_bytes())) {
        payloads.emplace_back(batch->payload);
        ASSERT_EQ(batch->is_last, payloads.size() == expected_payloads.size());
      }
      input.retain_bytes();
      std::ranges::fill(fragment, '?');
    }
    ASSERT_TRUE(payloads == expected_payloads) << "iteration " << iteration;
  }
}

TEST(RequestSplitterTest, CutsTheBodyOfACopyDataThatNoRequestCanHold) {
  std::string stream = make_messages("d");
  postgres::append_message(stream, FrontendType::kCopyData,
                           std::string(kMaxPostgresMessageSize + 1, 'x'));
  stream += make_messages("c");
  std::string_view input = stream;
  RequestSplitter splitter;
  EXPECT_EQ(splitter.take_batch(input)->payload, make_messages("d"));
  std::size_t body_size = 0;
  std::optional<RequestBatch> batch;
  while ((batch = splitter.take_batch(input))->is_copy_data) {
    ASSERT_LE(batch->payload.size(), kChunkSize);
    body_size += batch->payload.size();
  }
  EXPECT_EQ(body_size, kMaxPostgresMessageSize + 1);
  EXPECT_EQ(batch->payload, make_messages("c"));
}

TEST(RequestSplitterTest, RejectsInvalidMessagesWithoutWaitingForTheirBodies) {
  const auto split_input = [](std::string_view input) {
    return [input]() mutable { RequestSplitter().take_batch(input); };
  };
  expect_sql_error(split_input("?"), sqlstate::kProtocolViolation, "message type 63");
  expect_sql_error(split_input("Q\4\0\0\1"sv), sqlstate::kProtocolViolation, "length 67108865");
  expect_sql_error(split_input("S\0\0\0\5x"sv), sqlstate::kProtocolViolation, "expected no body");
  expect_sql_error(split_input("F"), sqlstate::kFeatureNotSupported, "FunctionCall");
}

TEST(RequestSplitterTest, FindsTerminateOnlyAfterValidMessages) {
  EXPECT_TRUE(reaches_terminate(make_messages("QBESX")));
  EXPECT_FALSE(reaches_terminate(make_messages("QBES")));
  EXPECT_FALSE(reaches_terminate(make_messages("Q?X")));
}

}  // namespace
}  // namespace holdfast::testing
