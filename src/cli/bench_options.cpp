#include "cli/bench_options.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "cli/option_values.h"
#include "cli/server_options.h"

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

template <typename Integer>
OptionDefinition define_integer(const std::string& key, const std::string& description,
                                Integer& target, std::uint64_t minimum, std::uint64_t maximum) {
  return {.key = key,
          .value_name = "INTEGER",
          .description = description,
          .apply_value = [&target, minimum, maximum](const std::string& text) {
            target = parse_integer(text, minimum, maximum);
          }};
}

// A duration whose default is 0 also accepts 0.
OptionDefinition define_duration(const std::string& key, std::string_view description,
                                 Duration& target) {
  return {.key = key,
          .value_name = "DURATION",
          .description = fmt::format("{} (default: {})", description, format_duration(target)),
          .apply_value = [&target,
                          is_zero_valid = target == Duration::zero()](const std::string& text) {
            const bool is_zero = text == "0" || text == "0s" || text == "0ms";
            target = is_zero && is_zero_valid ? Duration::zero() : parse_duration(text);
          }};
}

// The names are those of the enumerators 0, which is the default, and 1.
template <typename Enum>
OptionDefinition define_choice(const std::string& key, std::string_view description, Enum& target,
                               const char* first_name, const char* second_name) {
  return {.key = key,
          .value_name = fmt::format("{}|{}", first_name, second_name),
          .description = fmt::format("{} (default: {})", description, first_name),
          .apply_value = [&target, first_name, second_name](const std::string& text) {
            if (text != first_name && text != second_name) {
              throw std::invalid_argument(
                  fmt::format("\"{}\" is neither {} nor {}", text, first_name, second_name));
            }
            target = static_cast<Enum>(text == second_name);
          }};
}

}  // namespace

std::vector<OptionDefinition> define_options(bench::BenchmarkOptions& options) {
  return {
      {.key = "uri",
       .value_name = "URI",
       .description =
           "postgresql://USER[:PASSWORD]@IP[:PORT]/DATABASE[?PARAMETERS]; PGPASSWORD is also read",
       .is_required = true,
       .apply_value =
           [&options](const std::string& text) {
             options.uri = bench::parse_connection_uri(text);
           }},
      {.key = "databases",
       .value_name = "NAME[=WEIGHT]",
       .description = "Divide the sessions and the rate among these databases (default: the URI's)",
       .kind = OptionKind::kList,
       .apply_value =
           [&options](const std::string& text) { add_database(options.databases, text); }},
      define_integer("sessions", fmt::format("Connections (default: {})", options.session_count),
                     options.session_count, 1, kMaxSessionCount),
      define_integer("workers",
                     "Processes (default: 4, or as many as the open file limit requires)",
                     options.worker_count, 1, kMaxWorkerCount),
      define_integer("rate", "Offered statements per second (default: saturation)",
                     options.statements_per_second, 1, kMaxRate),
      define_integer("start_time", "Unix time in seconds (default: when the sessions are ready)",
                     options.start_unix_time, 0, kMaxUnixTime),
      define_duration("warmup", "Load before the measurement", options.warmup),
      define_duration("duration", "Length of the measurement", options.duration),
      define_duration("think_time", "Each of the three pauses of a booking", options.think_time),
      define_duration("timeout",
                      "Limit for a login, and for open transactions to finish after the end",
                      options.timeout),
      define_choice("protocol", "Query protocol", options.protocol, "prepared", "simple"),
      define_choice("isolation", "Isolation level of bookings", options.isolation, "serializable",
                    "read-committed"),
      define_choice("booking_end", "Last statement of a booking", options.booking_end, "commit",
                    "rollback"),
      define_polling(options.polling_mode),
      define_integer("seed",
                     fmt::format("Seed of arrivals and parameters (default: {})", options.seed),
                     options.seed, 0, std::numeric_limits<std::uint64_t>::max()),
      {.key = "timeline",
       .value_name = "PATH",
       .description = "Write a CSV file with one line for each 10 ms",
       .apply_value = [&options](const std::string& text) { options.timeline_path = text; }},
      {.key = "result",
       .value_name = "PATH",
       .description = "Write a JSON file with the histograms and bookings of each database",
       .apply_value = [&options](const std::string& text) { options.result_path = text; }},
  };
}

}  // namespace holdfast::cli
