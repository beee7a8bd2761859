#include "session/setting_definitions.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>

#include "common/ids.h"
#include "common/memory_setting.h"
#include "common/sql_error.h"
#include "sql/parser/name_text.h"
#include "sql/types/format_settings.h"
#include "sql/types/value.h"

namespace holdfast {
namespace {

using OptionalText = std::optional<std::string>;
using namespace std::chrono_literals;

constexpr std::array<std::string_view, 4> kIsolationLevelNames = {
    "read uncommitted", "read committed", "repeatable read", "serializable"};
constexpr std::array<std::pair<std::string_view, Duration>, 6> kTimeUnits = {
    {{"d", 24h}, {"h", 1h}, {"min", 1min}, {"s", 1s}, {"ms", 1ms}, {"us", 1us}}};

std::string convert_to_lowercase(std::string_view text) {
  return absl::AsciiStrToLower(std::string(text));
}

OptionalText accept_any_text(std::string_view value) { return std::string(value); }

OptionalText normalize_boolean(std::string_view value) {
  const std::optional<bool> parsed = parse_boolean_setting(value);
  return parsed ? OptionalText(format_boolean_setting(*parsed)) : std::nullopt;
}

OptionalText normalize_duration(std::string_view value) {
  const std::optional<Duration> duration = parse_duration_setting(value);
  if (!duration) return std::nullopt;
  if (*duration == Duration::zero()) return "0";
  const auto* unit = std::ranges::find_if(
      kTimeUnits, [&](const auto& entry) { return *duration % entry.second == Duration::zero(); });
  return fmt::format("{}{}", *duration / unit->second, unit->first);
}

OptionalText normalize_memory_size(std::string_view value) {
  const std::optional<std::uint64_t> size = parse_memory_setting(value);
  return size ? OptionalText(format_memory_setting(*size)) : std::nullopt;
}

// -1 disables the feature.
OptionalText normalize_optional_duration(std::string_view value) {
  return value == "-1" || value == "-1ms" ? "-1" : normalize_duration(value);
}

OptionalText normalize_isolation_level(std::string_view value) {
  const std::optional<sql::IsolationLevel> level = parse_isolation_level(value);
  return level ? OptionalText(format_isolation_level(*level)) : std::nullopt;
}

OptionalText normalize_time_zone(std::string_view value) {
  const std::optional<sql::NamedTimeZone> zone = sql::find_time_zone(value);
  return zone ? OptionalText(zone->name) : std::nullopt;
}

OptionalText normalize_float_digits(std::string_view value) {
  int digits = 0;
  if (!absl::SimpleAtoi(std::string(value), &digits) || digits < -15 || digits > 3) {
    return std::nullopt;
  }
  return std::to_string(digits);
}

OptionalText normalize_application_name(std::string_view value) {
  std::string name(value.substr(0, sql::kMaxNameSize));
  std::ranges::replace_if(name, [](unsigned char byte) { return !absl::ascii_isprint(byte); }, '?');
  return name;
}

OptionalText normalize_client_encoding(std::string_view value) {
  std::string name = convert_to_lowercase(value);
  std::erase_if(name, [](unsigned char byte) { return !absl::ascii_isalnum(byte); });
  if (name == "utf8" || name == "unicode") return "UTF8";
  // SQL_ASCII asks for no conversion. Input is still validated as UTF-8.
  if (name == "sqlascii") return "SQL_ASCII";
  throw_unsupported(fmt::format("client encoding \"{}\"", value));
}

// Of several field orders, the last applies.
OptionalText normalize_date_style(std::string_view value) {
  const std::string style = convert_to_lowercase(value);
  bool is_day_first = false;
  for (const auto part : absl::StrSplit(style, absl::ByAnyChar(", "), absl::SkipEmpty())) {
    if (part == "iso") continue;
    is_day_first = part == "dmy" || part == "euro" || part == "european";
    if (!is_day_first && part != "mdy" && part != "us") {
      throw_unsupported(fmt::format("DateStyle \"{}\"", std::string(part)));
    }
  }
  return is_day_first ? "ISO, DMY" : "ISO, MDY";
}

OptionalText normalize_interval_style(std::string_view value) {
  const std::string style = convert_to_lowercase(value);
  if (style == "postgres_verbose" || style == "sql_standard") {
    throw_unsupported(fmt::format("IntervalStyle \"{}\"", style));
  }
  return style == "postgres" || style == "iso_8601" ? OptionalText(style) : std::nullopt;
}

OptionalText normalize_replication_role(std::string_view value) {
  const std::string role = convert_to_lowercase(value);
  return role == "origin" || role == "replica" || role == "local" ? OptionalText(role)
                                                                  : std::nullopt;
}

OptionalText normalize_search_path(std::string_view value) {
  return sql::parse_identifier_list(value, ',') ? OptionalText(value) : std::nullopt;
}

OptionalText require_zero_duration(std::string_view value) {
  OptionalText duration = normalize_duration(value);
  if (duration && *duration != "0")
    throw_unsupported(fmt::format("the value \"{}\" (only 0 is)", value));
  return duration;
}

// For settings whose other values would change results in a way that is not implemented.
template <const std::string_view& kOnlyValue>
OptionalText require_value(std::string_view value) {
  std::string canonical_value = normalize_boolean(value).value_or(convert_to_lowercase(value));
  if (canonical_value != kOnlyValue) {
    throw_unsupported(fmt::format("the value \"{}\" (only \"{}\" is)", value, kOnlyValue));
  }
  return canonical_value;
}

constexpr std::string_view kOn = "on";
constexpr std::string_view kOff = "off";
constexpr std::string_view kHex = "hex";
constexpr std::string_view kNone = "none";

OptionalText normalize_message_level(std::string_view value) {
  constexpr std::array<std::string_view, 11> kLevels = {"debug5", "debug4", "debug3", "debug2",
                                                        "debug1", "debug",  "log",    "info",
                                                        "notice", "error",  "warning"};
  std::string level = convert_to_lowercase(value);
  return std::ranges::find(kLevels, level) == kLevels.end() ? std::nullopt : OptionalText(level);
}

OptionalText normalize_variable_conflict(std::string_view value) {
  std::string rule = convert_to_lowercase(value);
  return rule == "error" || rule == "use_variable" || rule == "use_column" ? OptionalText(rule)
                                                                           : std::nullopt;
}

OptionalText normalize_class_list(std::string_view value) {
  return parse_audited_classes(value, kNone) ? OptionalText(value) : std::nullopt;
}

OptionalText normalize_statement_level(std::string_view value) {
  std::string level = convert_to_lowercase(value);
  return parse_audited_classes(kNone, level) ? OptionalText(level) : std::nullopt;
}

constexpr auto kDefinitions = std::to_array<SettingDefinition>({
    {"application_name", "", normalize_application_name, true},
    {"bytea_output", kHex, require_value<kHex>},
    {"client_encoding", "UTF8", normalize_client_encoding, true},
    {"client_min_messages", "notice", normalize_message_level},
    {"data_directory_mode", "0700", nullptr},
    {"DateStyle", "ISO, MDY", normalize_date_style, true},
    {"default_text_search_config", "pg_catalog.english", accept_any_text},
    {"default_transaction_isolation", "serializable", normalize_isolation_level},
    {"default_transaction_read_only", kOff, normalize_boolean, true},
    {"extra_float_digits", "1", normalize_float_digits},
    {"idle_in_transaction_session_timeout", "0", normalize_duration},
    {"in_hot_standby", kOff, nullptr, true},
    {"integer_datetimes", kOn, nullptr, true},
    {"IntervalStyle", "postgres", normalize_interval_style, true},
    {"is_superuser", kOff, nullptr, true},
    {"lc_collate", "C", nullptr},
    {"lc_ctype", "C.UTF-8", nullptr},
    {"lock_timeout", "0", normalize_duration},
    // The audit log is off, as in PostgreSQL: each audited statement waits for its line. Turn it on
    // where changes must be traceable; see journal/statement-statistics.md.
    {"log_connections", kOff, normalize_boolean, false, true},
    {"log_disconnections", kOff, normalize_boolean, false, true},
    {"log_statement", kNone, normalize_statement_level, false, true},
    {"pgaudit.log", kNone, normalize_class_list, false, true},
    // Off, as in PostgreSQL: no threshold suits every application, and a takeover would log every
    // running statement. Set it to find slow statements; see journal/activity-views.md.
    {"log_min_duration_statement", "-1", normalize_optional_duration, false, true},
    {"max_identifier_length", "63", nullptr},
    {"max_index_keys", "32", nullptr},
    {"max_prepared_transactions", "65536", nullptr},  // kMaxPreparedCount.
    {"max_replication_slots", "64", nullptr},         // SlotManager::kMaxSlotCount.
    {"max_wal_senders", "64", nullptr},
    {"plpgsql.check_asserts", kOn, normalize_boolean},
    {"plpgsql.extra_errors", kNone, require_value<kNone>},
    {"plpgsql.extra_warnings", kNone, require_value<kNone>},
    {"plpgsql.print_strict_params", kOff, require_value<kOff>},
    {"plpgsql.variable_conflict", "error", normalize_variable_conflict, false, true},
    {"role", kNone, accept_any_text},
    {"search_path", "\"$user\", public", normalize_search_path, true},
    {"server_encoding", "UTF8", nullptr, true},
    {"server_version", "15.0 (Holdfast)", nullptr, true},
    {"server_version_num", "150000", nullptr},
    {"session_authorization", "", accept_any_text},
    {"session_replication_role", "origin", normalize_replication_role, false, true},
    {"standard_conforming_strings", kOn, require_value<kOn>, true},
    {"statement_timeout", "0", normalize_duration},
    {"TimeZone", "UTC", normalize_time_zone, true},
    {"transaction_timeout", "0", require_zero_duration},
    {"wal_level", "logical", nullptr},
    {"work_mem", "64MB", normalize_memory_size},

    // Accepted because tools set them. They change no result here; every commit is synchronous.
    {"check_function_bodies", kOn, normalize_boolean},
    {"default_table_access_method", "heap", accept_any_text},
    {"default_tablespace", "", accept_any_text},
    {"default_transaction_deferrable", kOff, normalize_boolean},
    {"enable_bitmapscan", kOn, normalize_boolean},
    {"enable_indexonlyscan", kOn, normalize_boolean},
    {"enable_indexscan", kOn, normalize_boolean},
    {"enable_seqscan", kOn, normalize_boolean},
    {"enable_async_append", kOn, normalize_boolean},
    {"enable_gathermerge", kOn, normalize_boolean},
    {"enable_hashagg", kOn, normalize_boolean},
    {"enable_hashjoin", kOn, normalize_boolean},
    {"enable_incremental_sort", kOn, normalize_boolean},
    {"enable_material", kOn, normalize_boolean},
    {"enable_memoize", kOn, normalize_boolean},
    {"enable_mergejoin", kOn, normalize_boolean},
    {"enable_nestloop", kOn, normalize_boolean},
    {"enable_parallel_append", kOn, normalize_boolean},
    {"enable_parallel_hash", kOn, normalize_boolean},
    {"enable_partition_pruning", kOn, normalize_boolean},
    {"enable_partitionwise_aggregate", kOff, normalize_boolean},
    {"enable_partitionwise_join", kOff, normalize_boolean},
    {"enable_presorted_aggregate", kOn, normalize_boolean},
    {"enable_sort", kOn, normalize_boolean},
    {"enable_tidscan", kOn, normalize_boolean},
    {"escape_string_warning", kOn, normalize_boolean},
    {"jit", kOff, normalize_boolean},
    {"maintenance_work_mem", "64MB", accept_any_text},
    {"quote_all_identifiers", kOff, normalize_boolean},
    {"row_security", kOn, normalize_boolean},
    {"synchronize_seqscans", kOn, normalize_boolean},
    {"synchronous_commit", kOn, accept_any_text},
    {"constraint_exclusion", "partition", accept_any_text},
    {"cpu_index_tuple_cost", "0.005", accept_any_text},
    {"cpu_operator_cost", "0.0025", accept_any_text},
    {"cpu_tuple_cost", "0.01", accept_any_text},
    {"cursor_tuple_fraction", "0.1", accept_any_text},
    {"debug_parallel_query", "off", accept_any_text},
    {"default_statistics_target", "100", accept_any_text},
    {"effective_cache_size", "4GB", accept_any_text},
    {"from_collapse_limit", "8", accept_any_text},
    {"geqo", "on", accept_any_text},
    {"geqo_threshold", "12", accept_any_text},
    {"hash_mem_multiplier", "2", accept_any_text},
    {"jit_above_cost", "100000", accept_any_text},
    {"join_collapse_limit", "8", accept_any_text},
    {"max_parallel_maintenance_workers", "2", accept_any_text},
    {"max_parallel_workers", "8", accept_any_text},
    {"max_parallel_workers_per_gather", "2", accept_any_text},
    {"min_parallel_index_scan_size", "512kB", accept_any_text},
    {"min_parallel_table_scan_size", "8MB", accept_any_text},
    {"parallel_leader_participation", "on", accept_any_text},
    {"parallel_setup_cost", "1000", accept_any_text},
    {"parallel_tuple_cost", "0.1", accept_any_text},
    {"plan_cache_mode", "auto", accept_any_text},
    {"random_page_cost", "4", accept_any_text},
    {"seq_page_cost", "1", accept_any_text},
    {"vacuum_cost_delay", "0", normalize_duration},
    {"xmloption", "content", accept_any_text},
});

}  // namespace

std::span<const SettingDefinition> get_setting_definitions() { return kDefinitions; }

const SettingDefinition* find_setting_definition(std::string_view name) {
  const auto* definition = std::ranges::find_if(kDefinitions, [&](const SettingDefinition& entry) {
    return absl::EqualsIgnoreCase({entry.name.data(), entry.name.size()},
                                  {name.data(), name.size()});
  });
  return definition == kDefinitions.end() ? nullptr : definition;
}

std::optional<bool> parse_boolean_setting(std::string_view value) {
  const std::string text = convert_to_lowercase(value);
  if (text == kOn || text == kOff) return text == kOn;
  bool result = false;
  return absl::SimpleAtob(text, &result) ? std::optional(result) : std::nullopt;
}

std::optional<Duration> parse_duration_setting(std::string_view value) {
  const std::size_t unit_offset = value.find_last_of("0123456789.") + 1;
  double count = 0;
  if (!absl::SimpleAtod(std::string(value.substr(0, unit_offset)), &count)) return std::nullopt;
  std::string unit_name(value.substr(unit_offset));
  absl::StripAsciiWhitespace(&unit_name);
  const auto* unit = std::ranges::find(kTimeUnits, unit_name.empty() ? "ms" : unit_name,
                                       [](const auto& entry) { return entry.first; });
  if (unit == kTimeUnits.end()) return std::nullopt;
  const double milliseconds = std::round(count * unit->second / 1ms);
  if (milliseconds < 0 || milliseconds > std::numeric_limits<std::int32_t>::max()) {
    return std::nullopt;
  }
  return std::chrono::milliseconds(static_cast<std::int64_t>(milliseconds));
}

std::optional<sql::IsolationLevel> parse_isolation_level(std::string_view value) {
  const std::string name = convert_to_lowercase(value);
  const auto* entry = std::ranges::find(kIsolationLevelNames, name);
  if (entry == kIsolationLevelNames.end()) return std::nullopt;
  return static_cast<sql::IsolationLevel>(entry - kIsolationLevelNames.begin());
}

std::optional<sql::StatementClassSet> parse_audited_classes(std::string_view class_list,
                                                            std::string_view statement_level) {
  constexpr std::array<std::pair<std::string_view, std::string_view>, 4> kLevels = {
      {{kNone, kNone}, {"ddl", "ddl,role"}, {"mod", "ddl,role,write"}, {"all", "all"}}};
  for (const auto& [level, classes] : kLevels) {
    if (level == statement_level)
      return sql::StatementClassSet::parse_list(fmt::format("{},{}", class_list, classes));
  }
  return std::nullopt;
}

std::string_view format_isolation_level(sql::IsolationLevel level) {
  return kIsolationLevelNames.at(to_integer(level));
}

std::string_view format_boolean_setting(bool value) { return value ? kOn : kOff; }

void throw_invalid_setting(std::string_view name, std::string_view value) {
  throw_sql_error(sqlstate::kInvalidParameterValue,
                  fmt::format("invalid value for parameter \"{}\": \"{}\"", name, value));
}

}  // namespace holdfast
