#include "bench/workload.h"

#include <gmock/gmock.h>
#include <re2/re2.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <sstream>

#include "bench/arrival_schedule.h"
#include "bench/connection_uri.h"
#include "bench/request_encoder.h"

namespace holdfast::bench {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

// Returns the script's statements, each followed by ";", with "|" for each \sleep.
std::string read_script(const std::string& name) {
  std::ostringstream content;
  content << std::ifstream(WORKLOAD_DIRECTORY "/" + name + ".pgbench").rdbuf();
  std::string text = content.str();
  RE2::GlobalReplace(&text, R"((?m)^(--|\\set ).*\n)", "");
  RE2::GlobalReplace(&text, R"( \\gset)", ";");
  RE2::GlobalReplace(&text, R"(\\sleep .*)", "|");
  RE2::GlobalReplace(&text, R"(\n +)", " ");
  RE2::GlobalReplace(&text, R"(\n)", "");
  return text;
}

std::string join_statements(StatementKind first, StatementKind last) {
  std::string text;
  for (auto index = static_cast<int>(first); index <= static_cast<int>(last); ++index) {
    const StatementDefinition& definition = get_definition(static_cast<StatementKind>(index));
    text.append(definition.text).append(definition.is_followed_by_think_time ? ";|" : ";");
  }
  return text;
}

TEST(WorkloadTest, StatementsEqualThePgbenchScripts) {
  using enum StatementKind;
  EXPECT_EQ(join_statements(kBegin, kCommit), read_script("book"));
  EXPECT_EQ(join_statements(kSearch, kSearch), read_script("search"));
  EXPECT_EQ(join_statements(kLookup, kLookup), read_script("lookup"));
}

TEST(WorkloadTest, HasTheWeightsAndSkewOfThePgbenchScripts) {
  constexpr std::size_t kServiceCount = 100;
  TransactionGenerator generator(kServiceCount, 1);
  std::map<std::int64_t, int> booking_counts;
  std::map<std::int64_t, int> search_counts;
  int lookup_count = 0;
  for (int index = 0; index < 600'000; ++index) {
    const auto [statement, variables, other_booking, is_second_booking] =
        generator.generate_transaction();
    if (statement == StatementKind::kBegin) ++booking_counts[variables.service_id];
    if (statement == StatementKind::kSearch) ++search_counts[variables.service_id];
    if (statement == StatementKind::kLookup) ++lookup_count;
  }
  EXPECT_NEAR(lookup_count, 400'000, 2000);
  ASSERT_EQ(booking_counts.size(), kServiceCount);
  EXPECT_EQ(booking_counts.begin()->first, 1);
  EXPECT_EQ(booking_counts.rbegin()->first, kServiceCount);
  // Of 100,000 bookings, a hot service gets 2,000 and another 889.
  EXPECT_EQ(std::ranges::count_if(booking_counts, [](auto entry) { return entry.second > 1800; }),
            10);
  EXPECT_EQ(std::ranges::count_if(booking_counts, [](auto entry) { return entry.second < 1050; }),
            90);
  // The sum of k^-1.01 for k from 1 to 100 is 5.08.
  const auto [service_id, search_count] =
      *std::ranges::max_element(search_counts, {}, [](auto entry) { return entry.second; });
  EXPECT_NEAR(search_count, 100'000 / 5.08, 600);
  EXPECT_GT(booking_counts[service_id], 1800);
}

TEST(WorkloadTest, SeedDeterminesTheTransactions) {
  const auto generate_sequence = [](std::uint64_t seed) {
    TransactionGenerator generator(10, seed);
    std::vector<Variables> sequence(100);
    for (Variables& variables : sequence) variables = generator.generate_transaction().variables;
    return sequence;
  };
  EXPECT_EQ(generate_sequence(1), generate_sequence(1));
  EXPECT_NE(generate_sequence(1), generate_sequence(2));
}

TEST(ArrivalScheduleTest, KeepsTheRateWhenIntervalsAreNearTheClockResolution) {
  const TimePoint start_time(std::chrono::hours(1000));
  ArrivalSchedule schedule(start_time, 500'000, 1);
  EXPECT_NEAR(schedule.count_arrivals_before(start_time + std::chrono::seconds(1)), 500'000, 3000);
}

TEST(RequestEncoderTest, SubstitutesVariablesAndIsolationLevel) {
  RequestEncoder encoder(QueryProtocol::kSimple, BookingIsolation::kReadCommitted);
  EXPECT_THAT(std::string(encoder.encode_statement({StatementKind::kBegin})),
              HasSubstr("READ COMMITTED"));
  const Variables variables{.service_id = 7, .leg_count = 3, .customer_id = 42, .base_fare = 17};
  EXPECT_THAT(std::string(encoder.encode_statement({StatementKind::kInsertBooking, variables})),
              HasSubstr("VALUES (42, 7, CAST(17.00 AS numeric) * CAST(3 AS int))"));
}

TEST(ConnectionUriTest, ParsesEachPart) {
  EXPECT_THAT(parse_connection_uri("postgresql://ada:p%40:s@127.0.0.1:7432/pair1"),
              testing::FieldsAre("127.0.0.1:7432", "ada", "p@:s", "pair1", SslMode::kDisable, ""));
  EXPECT_THAT(parse_connection_uri("postgres://ada@[::1]/a%20b"),
              testing::FieldsAre("[::1]:5432", "ada", std::nullopt, "a b", SslMode::kDisable, ""));
  EXPECT_THAT(
      parse_connection_uri("postgres://ada@127.0.0.1/a?sslmode=verify-full&sslrootcert=%2Fca"),
      testing::FieldsAre("127.0.0.1:5432", "ada", std::nullopt, "a", SslMode::kVerifyFull, "/ca"));
  for (const char* text : {"postgres://ada@/a?host=/run&port=7", "postgres://ada@%2Frun:7/a",
                           "postgres://ada@127.0.0.1:7/a?sslmode=require&host=/run"}) {
    EXPECT_THAT(
        parse_connection_uri(text),
        testing::FieldsAre("/run/.s.PGSQL.7", "ada", std::nullopt, "a", SslMode::kDisable, ""));
  }
}

TEST(ConnectionUriTest, RejectsInvalidUrisWithoutRevealingThePassword) {
  for (const char* text :
       {"", "postgresql:///pair1", "postgresql://ada:secret@127.0.0.1",
        "postgresql://ada:secret@localhost/pair1", "postgresql://ada:secret@127.0.0.1:70000/pair1",
        "postgresql://ada:secret%4@127.0.0.1/pair1", "postgresql://ada:secret%00@127.0.0.1/pair1",
        "postgresql://ada:a@secret@127.0.0.1/pair1",
        "postgresql://ada:secret@127.0.0.1/pair1?sslmode=verify-full",
        "postgresql://ada@127.0.0.1/pair1?sslmode=secret",
        "postgresql://ada@127.0.0.1/pair1?password=secret"}) {
    EXPECT_THAT([text] { parse_connection_uri(text); },
                ThrowsMessage<std::invalid_argument>(testing::Not(HasSubstr("secret"))))
        << text;
  }
}

}  // namespace
}  // namespace holdfast::bench
