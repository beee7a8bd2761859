#include "sql/functions/unimplemented_functions.h"

#include <algorithm>
#include <array>

#include "sql/functions/overload_resolution.h"

namespace holdfast::sql {
namespace {

using enum TypeId;

// Functions without any overload, except those that administer a PostgreSQL server.
// clang-format off
constexpr auto kMissingNames = std::to_array<std::string_view>({
  "any_value", "casefold", "current_query", "has_any_column_privilege", "has_column_privilege",
  "has_database_privilege", "has_function_privilege", "has_type_privilege", "inet_client_addr",
  "inet_client_port", "inet_server_addr", "inet_server_port", "json_populate_record",
  "json_populate_recordset", "json_to_record", "json_to_recordset", "jsonb_populate_record",
  "jsonb_populate_recordset", "jsonb_set_lax", "jsonb_to_record", "jsonb_to_recordset",
  "pg_column_size", "pg_database_size", "pg_has_role", "pg_postmaster_start_time",
  "pg_sleep_until", "random_normal", "setseed", "timeofday", "to_ascii", "ts_headline",
  "ts_rewrite", "encrypt", "decrypt", "pgp_sym_encrypt", "pgp_sym_decrypt", "set_limit",
  "to_number",});
// clang-format on

std::vector<Function> list_missing_overloads() {
  return {{"array_to_json", {kAnyArray, kBool}},
          {"btrim", {kBytea, kBytea}},
          {"generate_series", {kTimestampTz, kTimestampTz, kInterval, kText}},
          {"has_sequence_privilege", {kOid, kAny, kText}},
          {"has_table_privilege", {kOid, kAny, kText}},
          {"isfinite", {kInterval}},
          {"length", {kBytea, kName}},
          {"like_escape", {kBytea, kBytea}},
          {"ltrim", {kBytea, kBytea}},
          {"make_interval", {}},
          {"pg_get_ruledef", {kOid}},
          {"pg_get_triggerdef", {kOid}},
          {"pg_get_viewdef", {kOid, kInt4}},
          {"pg_get_viewdef", {kText}},
          {"pg_get_viewdef", {kText, kBool}},
          {"pg_relation_size", {kRegclass, kText}},
          {"pg_size_pretty", {kNumeric}},
          {"pg_terminate_backend", {kInt4, kInt8}},
          {"random", {kNumeric, kNumeric}},
          {"reverse", {kBytea}},
          {"row_to_json", {kRecord, kBool}},
          {"rtrim", {kBytea, kBytea}},
          {"timestamptz", {kDate, kTime}},
          {"timezone", {kTimestampTz}},
          {"to_char", {kInterval, kText}}};
}

}  // namespace

bool is_unimplemented_call(const FunctionRegistry& registry, std::string_view name,
                           std::span<const TypeId> argument_types) {
  return std::ranges::count(kMissingNames, name) > 0 ||
         std::ranges::any_of(list_missing_overloads(), [&](const Function& overload) {
           return overload.name == name &&
                  !select_overloads(registry, {&overload, 1}, argument_types).empty();
         });
}

}  // namespace holdfast::sql
