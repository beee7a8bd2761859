#include "sql/parser/converter/storage_options.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cfloat>
#include <span>

#include "sql/types/ascii.h"
#include "sql/types/format_settings.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql::converter {
namespace {

using enum ast::TuningAction::Kind;

struct TuningParameter {
  std::string_view name;
  double minimum = 0;
  double maximum = INT32_MAX;
};

constexpr auto kBooleanParameters = std::to_array<std::string_view>(
    {"autovacuum_enabled", "autosummarize", "deduplicate_items", "fastupdate", "security_barrier",
     "security_invoker", "user_catalog_table", "vacuum_index_cleanup", "vacuum_truncate"});

constexpr auto kRelationParameters = std::to_array<TuningParameter>({
    {"autovacuum_analyze_scale_factor", 0, 100},
    {"autovacuum_analyze_threshold"},
    {"autovacuum_freeze_max_age", 1e5, 2e9},
    {"autovacuum_freeze_min_age", 0, 1e9},
    {"autovacuum_freeze_table_age", 0, 2e9},
    {"autovacuum_multixact_freeze_max_age", 1e4, 2e9},
    {"autovacuum_multixact_freeze_min_age", 0, 1e9},
    {"autovacuum_multixact_freeze_table_age", 0, 2e9},
    {"autovacuum_vacuum_cost_delay", 0, 100},
    {"autovacuum_vacuum_cost_limit", 1, 1e4},
    {"autovacuum_vacuum_insert_scale_factor", 0, 100},
    {"autovacuum_vacuum_insert_threshold", -1},
    {"autovacuum_vacuum_max_threshold", -1},
    {"autovacuum_vacuum_scale_factor", 0, 100},
    {"autovacuum_vacuum_threshold"},
    {"fillfactor", 10, 100},
    {"gin_pending_list_limit", 64},
    {"log_autovacuum_min_duration", -1},
    {"pages_per_range", 1, 131072},
    {"parallel_workers", 0, 1024},
    {"toast_tuple_target", 128, 8160},
    {"vacuum_cleanup_index_scale_factor", 0, 1e10},
    {"vacuum_max_eager_freeze_failure_rate", 0, 1},
});

// pg_dump 18 writes the column option pg_attver when it reads from Debian's PostgreSQL 15.20.
constexpr auto kColumnParameters =
    std::to_array<TuningParameter>({{"n_distinct", -1, DBL_MAX},
                                    {"n_distinct_inherited", -1, DBL_MAX},
                                    {"pg_attver", -DBL_MAX, DBL_MAX}});

[[noreturn]] void throw_invalid_value(std::string_view name, std::string_view value,
                                      std::string_view expectation) {
  throw_sql_error(
      sqlstate::kInvalidParameterValue,
      fmt::format("invalid value \"{}\" for {}: expected {}", value, name, expectation));
}

void check_boolean_parameter(const DefElem& option) {
  const std::string text = get_option_text(option);
  if (option.defname == std::string_view("vacuum_index_cleanup") &&
      ascii::equals_ignoring_case(text, "auto"))
    return;
  try {
    parse_text_value(TypeId::kBool, text, {});
  } catch (const SqlException&) {
    throw_invalid_value(option.defname, text, "a Boolean");
  }
}

void check_numeric_parameter(const DefElem& option, std::span<const TuningParameter> parameters) {
  const std::string name = option.defname;
  const auto parameter = std::ranges::find(parameters, name, &TuningParameter::name);
  if (parameter == parameters.end()) {
    throw_sql_error(sqlstate::kInvalidParameterValue, "unrecognized parameter \"" + name + "\"");
  }
  const std::string text = get_option_text(option);
  double value = 0;
  if (absl::SimpleAtod(text, &value) && value >= parameter->minimum && value <= parameter->maximum)
    return;
  throw_invalid_value(
      name, text, fmt::format("a number from {} to {}", parameter->minimum, parameter->maximum));
}

// The first of `choices` is the only one that a column of fixed length accepts.
ast::TuningAction convert_toast_setting(const AlterTableCmd& command, std::string_view setting,
                                        std::initializer_list<std::string_view> choices) {
  const std::string value = ascii::convert_to_lower(cast_node<String>(command.def).sval);
  if (std::ranges::count(choices, value) == 0) {
    throw_invalid_value(setting, value, fmt::format("one of {}", fmt::join(choices, ", ")));
  }
  return {value == *choices.begin() ? kColumn : kToastedColumn, command.name};
}

void check_default_name(const char* name, std::string_view default_name, const std::string& kind) {
  if (name == nullptr || name == default_name) return;
  throw_sql_error(sqlstate::kUndefinedObject, kind + " \"" + name + "\" does not exist");
}

}  // namespace

StorageParameters convert_storage_parameters(const List* options) {
  StorageParameters parameters;
  for (const DefElem* option : get_elements<DefElem>(options)) {
    const std::string name = option->defname;
    if (name == "oids") {
      reject_feature_if(parse_text_value(TypeId::kBool, get_option_text(*option), {}).get_bool(),
                        "the option oids");
    } else if (name == "check_option") {
      const std::string& value = parameters[name] =
          ascii::convert_to_lower(get_option_text(*option));
      if (value != "local" && value != "cascaded")
        throw_invalid_value(name, value, "local or cascaded");
    } else {
      if (std::ranges::count(kBooleanParameters, name) > 0) {
        check_boolean_parameter(*option);
      } else {
        check_numeric_parameter(*option, kRelationParameters);
      }
      if (option->defnamespace == nullptr) {
        parameters[name] = get_option_text(*option);
      } else if (option->defnamespace != std::string_view("toast")) {
        throw_invalid_value("the namespace of " + name, option->defnamespace, "toast");
      }
    }
  }
  return parameters;
}

std::optional<ast::TuningAction> convert_tuning_action(const AlterTableCmd& command) {
  using Action = ast::TuningAction;
  switch (command.subtype) {
    case AT_SetOptions:
      for (const DefElem* option : get_elements<DefElem>(command.def)) {
        check_numeric_parameter(*option, kColumnParameters);
      }
      [[fallthrough]];
    case AT_ResetOptions:
      return Action{kColumn, command.name};
    case AT_SetStatistics:
      if (const int target = cast_node<Integer>(command.def).ival; target < -1) {
        throw_invalid_value("STATISTICS", std::to_string(target), "at least -1");
      }
      return Action{kStatistics, copy_string(command.name), command.num};
    case AT_SetStorage:
      return convert_toast_setting(command, "STORAGE", {"plain", "external", "extended", "main"});
    case AT_SetCompression:
      return convert_toast_setting(command, "COMPRESSION", {"default", "pglz", "lz4"});
    case AT_ClusterOn:
      return Action{kClusterIndex, command.name};
    case AT_ReplicaIdentity: {
      const auto& identity = cast_node<ReplicaIdentityStmt>(command.def);
      const char code = identity.identity_type;
      return Action{kReplicaIdentity, copy_string(identity.name), 0,
                    code == 'd' ? ReplicaIdentity::kDefault : static_cast<ReplicaIdentity>(code)};
    }
    case AT_DropCluster:
    case AT_DropOids:
      return Action{kRelation};
    case AT_SetLogged:
    case AT_SetUnLogged:
      return Action{kLogging};
    default:
      return std::nullopt;
  }
}

void check_tablespace(const char* name) { check_default_name(name, "pg_default", "tablespace"); }

void check_table_access_method(const char* name) {
  check_default_name(name, "heap", "access method");
}

}  // namespace holdfast::sql::converter
