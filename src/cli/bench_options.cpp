#include "cli/bench_options.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "cli/option_builders.h"
#include "cli/option_values.h"

namespace holdfast::cli {
namespace {

constexpr std::uint64_t kMaxSessionCount = 1'000'000;
constexpr std::uint64_t kMaxWorkerCount = 256;
constexpr std::uint64_t kMaxRate = 100'000'000;
constexpr std::uint64_t kMaxWeight = 1'000'000;
constexpr std::uint64_t kMaxUnixTime = 9'000'000'000;

// Parses NAME or NAME=WEIGHT.
void add_database(std::vector<bench::WeightedDatabase>& databases, const std::string& text) {
  const std::size_t separator_index = text.find('=');
  bench::WeightedDatabase database{.name = text.substr(0, separator_index)};
  if (separator_index != std::string::npos)
    database.weight = parse_integer(text.substr(separator_index + 1), 1, kMaxWeight);
  if (std::ranges::count(databases, database.name, &bench::WeightedDatabase::name) > 0)
    throw std::invalid_argument(fmt::format("database \"{}\" is repeated", database.name));
  databases.push_back(std::move(database));
}

Duration parse_duration_or_zero(const std::string& text) {
  return text == "0" || text == "0s" || text == "0ms" ? Duration::zero() : parse_duration(text);
}

}  // namespace

std::vector<OptionDefinition> define_options(bench::BenchmarkOptions& options) {
  return {
      mark_required(define_scalar(
          "uri", "URI",
          "postgresql://USER[:PASSWORD]@IP[:PORT]/DATABASE[?PARAMETERS]; PGPASSWORD is also read",
          options.uri, bench::parse_connection_uri)),
      {.key = "databases",
       .value_name = "NAME[=WEIGHT]",
       .description = "Divide the sessions and the rate among these databases (default: the URI's)",
       .kind = OptionKind::kList,
       .apply_value =
           [&options](const std::string& text) { add_database(options.databases, text); }},
      {.key = "shard_uris",
       .value_name = "URI",
       .description =
           "Further PostgreSQL servers. Service N is on server N modulo the count of all",
       .kind = OptionKind::kList,
       .apply_value =
           [&options](const std::string& text) {
             options.shard_uris.push_back(bench::parse_connection_uri(text));
           }},
      define_integer("sessions", "INTEGER",
                     fmt::format("Connections (default: {})", options.session_count),
                     options.session_count, 1, kMaxSessionCount),
      define_integer("buyers", "INTEGER",
                     "Buyers of a sale that opens after the warm-up (default: 0)",
                     options.buyer_count, 0, kMaxSessionCount),
      define_integer("workers", "INTEGER",
                     "Processes (default: 4, or as many as the open file limit requires)",
                     options.worker_count, 1, kMaxWorkerCount),
      define_integer("rate", "INTEGER", "Offered statements per second (default: saturation)",
                     options.statements_per_second, 1, kMaxRate),
      define_integer("start_time", "INTEGER",
                     "Unix time in seconds (default: when the sessions are ready)",
                     options.start_unix_time, 0, kMaxUnixTime),
      define_integer("journeys", "PERCENT",
                     "Bookings that span two services. Lookups then name a service",
                     options.journey_percent, 0, 100),
      define_duration("warmup", "Load before the measurement", options.warmup,
                      parse_duration_or_zero),
      define_duration("duration", "Length of the measurement", options.duration),
      define_duration("think_time", "Each of the three pauses of a booking", options.think_time,
                      parse_duration_or_zero),
      define_duration("timeout",
                      "Limit for a login, and for open transactions to finish after the end",
                      options.timeout),
      define_choice("protocol", "Query protocol", options.protocol,
                    {"prepared", bench::QueryProtocol::kPrepared},
                    {"simple", bench::QueryProtocol::kSimple}),
      define_choice("isolation", "Isolation level of bookings", options.isolation,
                    {"serializable", bench::BookingIsolation::kSerializable},
                    {"read-committed", bench::BookingIsolation::kReadCommitted}),
      define_choice("booking_end", "Last statement of a booking", options.booking_end,
                    {"commit", bench::BookingEnd::kCommit},
                    {"rollback", bench::BookingEnd::kRollback}),
      define_polling(options.polling_mode),
      define_integer("seed", "INTEGER",
                     fmt::format("Seed of arrivals and parameters (default: {})", options.seed),
                     options.seed, 0, std::numeric_limits<std::uint64_t>::max()),
      define_path("timeline", "Write a CSV file with one line for each 10 ms",
                  options.timeline_path),
      define_path("result", "Write a JSON file with the histograms and bookings of each database",
                  options.result_path),
  };
}

}  // namespace holdfast::cli
