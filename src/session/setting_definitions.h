#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "common/event_loop.h"
#include "sql/parser/statement_class.h"
#include "sql/session_command.h"

namespace holdfast {

struct SettingDefinition {
  // Returns the canonical form of a value, or nothing if it is invalid. May throw SqlException.
  using Normalizer = std::optional<std::string> (*)(std::string_view value);

  std::string_view name;  // As PostgreSQL spells it.
  std::string_view default_value;
  Normalizer normalize_value;  // Null if the setting is read-only.
  bool is_reported = false;    // Sent as ParameterStatus.
  bool needs_administrator = false;
};

std::span<const SettingDefinition> get_setting_definitions();
// Ignores case. Returns nullptr for an unknown name.
const SettingDefinition* find_setting_definition(std::string_view name);

// These accept what PostgreSQL accepts, and return nothing for an invalid value.
std::optional<bool> parse_boolean_setting(std::string_view value);
std::optional<Duration> parse_duration_setting(std::string_view value);
std::optional<sql::IsolationLevel> parse_isolation_level(std::string_view value);
// Combines the values of pgaudit.log and log_statement.
std::optional<sql::StatementClassSet> parse_audited_classes(std::string_view class_list,
                                                            std::string_view statement_level);

std::string_view format_isolation_level(sql::IsolationLevel level);
std::string_view format_boolean_setting(bool value);

// Throws 22023.
[[noreturn]] void throw_invalid_setting(std::string_view name, std::string_view value);

}  // namespace holdfast
