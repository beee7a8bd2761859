#include "protocol/postgres_messages.h"

#include "protocol/data_row_builder.h"
#include "protocol/postgres_startup.h"
#include "support/seeded_random.h"
#include "unit/protocol/expect_sql_error.h"

namespace holdfast::postgres {
namespace {

using namespace std::string_view_literals;
using holdfast::testing::expect_sql_error;
using ::testing::ElementsAre;

std::string_view get_body(std::string_view message) { return take_frontend_message(message).body; }

const Bind kBind{"portal", "statement", {Format::kBinary}, {"ab", std::nullopt, ""}, {}};

TEST(PostgresMessagesTest, EncodesAnExtendedQueryAsTheProtocolSpecifies) {
  std::string output;
  append_parse(output, {"s", "q", {23}});
  append_bind(output, {"", "s", {}, {"7", std::nullopt}, {Format::kBinary}});
  append_describe(output, {ObjectKind::kPortal, ""});
  append_execute(output, {"", 2});
  append_message(output, FrontendType::kSync);
  EXPECT_EQ(output,
            "P\0\0\0\x0es\0q\0\0\1\0\0\0\x17"
            "B\0\0\0\x18\0s\0\0\0\0\2\0\0\0\0017\xff\xff\xff\xff\0\1\0\1"
            "D\0\0\0\6P\0"
            "E\0\0\0\x09\0\0\0\0\2"
            "S\0\0\0\4"sv);
}

TEST(PostgresMessagesTest, EncodesAResultAsTheProtocolSpecifies) {
  std::string output;
  const FieldDescription field{.name = "n", .type_oid = 23, .type_size = 4};
  append_row_description(output, {&field, 1});
  DataRowBuilder::Buffer buffer;
  DataRowBuilder row(output, buffer, 2);
  row.append_field([](std::string& bytes) { bytes += "xy"; });
  row.append_null();
  row.finish();
  append_command_complete(output, "SELECT", 12);
  append_copy_out_response(output, Format::kBinary, 1);
  append_ready_for_query(output, TransactionStatus::kInTransaction);
  EXPECT_EQ(output,
            "T\0\0\0\x1a\0\1n\0\0\0\0\0\0\0\0\0\0\x17\0\4\xff\xff\xff\xff\0\0"
            "D\0\0\0\x10\0\2\0\0\0\2xy\xff\xff\xff\xff"
            "C\0\0\0\x0eSELECT 12\0"
            "H\0\0\0\x09\1\0\1\0\1"
            "Z\0\0\0\5T"sv);

  std::string_view input = output;
  EXPECT_EQ(decode_row_description(take_backend_message(input).body).at(0).type_oid, 23);
  std::vector<FieldValue> fields;
  decode_data_row(take_backend_message(input).body, fields);
  EXPECT_THAT(fields, ElementsAre("xy", std::nullopt));
  EXPECT_EQ(decode_command_complete(take_backend_message(input).body), "SELECT 12");
}

TEST(PostgresMessagesTest, BindKeepsNullApartFromEmpty) {
  std::string output;
  append_bind(output, kBind);
  Bind bind;
  decode_bind(get_body(output), bind);
  EXPECT_EQ(bind.statement_name, "statement");
  EXPECT_EQ(bind.parameters, kBind.parameters);
  EXPECT_EQ(get_format(bind.parameter_formats, 2), Format::kBinary);
  EXPECT_EQ(get_format(bind.result_formats, 2), Format::kText);
}

TEST(PostgresMessagesTest, DataRowKeepsFieldsOfEverySizeInOrder) {
  constexpr std::size_t kGroupCount = 100;
  std::string output;
  std::vector<std::optional<std::string>> expected_fields;
  DataRowBuilder::Buffer buffer;
  DataRowBuilder row(output, buffer, 3 * kGroupCount);
  for (std::size_t size = 0; size < kGroupCount; ++size) {
    const std::int64_t number = INT64_MIN >> (size % 64);
    const std::string bytes(size, 'x');
    row.append_decimal(number);
    row.append_bytes(bytes);
    row.append_null();
    expected_fields.insert(expected_fields.end(), {std::to_string(number), bytes, std::nullopt});
  }
  row.finish();

  std::vector<FieldValue> fields;
  decode_data_row(get_body(output), fields);
  EXPECT_THAT(fields, ::testing::ElementsAreArray(expected_fields));
}

TEST(PostgresMessagesTest, UnfinishedDataRowLeavesNoBytes) {
  std::string output = "earlier";
  DataRowBuilder::Buffer buffer;
  DataRowBuilder(output, buffer, 2).append_null();
  EXPECT_EQ(output, "earlier");
}

TEST(PostgresMessagesTest, ErrorFieldsAreBoundedAndCannotInjectOthers) {
  std::string detail = "x";
  while (detail.size() < 100000) detail += "é";
  std::string output;
  append_error(output,
               {.sqlstate = sqlstate::kSyntaxError,
                .message = std::string("before\0C00000"sv),
                .detail = detail,
                .position = 7},
               Severity::kFatal);
  const ErrorFields fields = decode_error(get_body(output));
  EXPECT_EQ(fields.severity, "FATAL");
  EXPECT_EQ(fields.sqlstate, "42601");
  EXPECT_EQ(fields.message, "before");
  EXPECT_EQ(fields.position, "7");
  EXPECT_EQ(fields.detail, detail.substr(0, 32767));
}

TEST(PostgresMessagesTest, MalformedInputNamesItsCause) {
  Bind bind;
  const std::pair<std::function<void()>, std::string_view> test_cases[] = {
      {[] { peek_message_size("Q\0\0\0\3"sv); }, "length 3"},
      {[] { peek_message_size("Q\x7f\0\0\0"sv); }, "length 2130706432"},
      {[] { get_body("Q\0\0\0\6a"sv); }, "middle of a message"},
      {[] { decode_query("abc"); }, "no terminator"},
      {[] { decode_query("a\0b\0"sv); }, "unexpected bytes"},
      {[] { decode_parse("\0q\0\0\1"sv); }, "truncated"},
      {[] { decode_describe("X\0"sv); }, "subtype 88"},
      {[&] { decode_bind("\0\0\0\1\0\2"sv, bind); }, "format code 2"},
      {[&] { decode_bind("\0\0\0\2\0\0\0\0\0\1"sv, bind); }, "2 parameter formats but 1"},
      {[&] { decode_bind("\0\0\0\0\0\1\xff\xff\xff\xfe"sv, bind); }, "length -2"},
  };
  for (const auto& [action, cause] : test_cases) {
    expect_sql_error(action, sqlstate::kProtocolViolation, cause);
  }
}

TEST(PostgresMessagesTest, MutatedBindIsRejectedOrEncodesToTheSameBytes) {
  holdfast::testing::SeededRandom random(1);
  std::string original;
  append_bind(original, kBind);
  for (int iteration = 0; iteration < 5000; ++iteration) {
    std::string body(get_body(original));
    body[random.generate_below(body.size())] = random.generate_value<char>();
    try {
      Bind bind;
      decode_bind(body, bind);
      std::string encoded;
      append_bind(encoded, bind);
      ASSERT_EQ(get_body(encoded), body);
    } catch (const SqlException& exception) {
      ASSERT_EQ(exception.get_error().sqlstate, sqlstate::kProtocolViolation);
    }
  }
}

TEST(PostgresStartupTest, WaitsForAWholePacketAndNegotiatesTheVersion) {
  std::string packet;
  append_startup_packet(packet, StartupMessage{3, {{"_pq_.x", "1"}, {"user", "agent"}}});
  for (std::size_t size = 0; size < packet.size(); ++size) {
    std::string_view prefix(packet.data(), size);
    ASSERT_FALSE(take_startup_packet(prefix));
  }
  std::string_view input = packet;
  auto message = std::get<StartupMessage>(take_startup_packet(input).value());
  std::string output;
  negotiate_protocol_version(output, message);
  EXPECT_EQ(output, "v\0\0\0\x13\0\3\0\2\0\0\0\1_pq_.x\0"sv);
  EXPECT_THAT(message.parameters, ElementsAre(::testing::Pair("user", "agent")));
}

}  // namespace
}  // namespace holdfast::postgres
