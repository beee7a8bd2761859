#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "common/encoding.h"
#include "common/event_loop.h"
#include "common/memory_budget.h"
#include "sql/execution_context.h"
#include "sql/parser/statement_class.h"
#include "sql/session_command.h"
#include "sql/types/format_settings.h"

namespace holdfast {

// Canonical values by lowercase name.
using SettingMap = std::map<std::string, std::string, std::less<>>;

// The values that a rollback restores.
struct AssignedSettings {
  [[nodiscard]] std::size_t get_memory_size() const;

  bool operator==(const AssignedSettings&) const = default;

  SettingMap session_values;
  SettingMap local_values;  // SET LOCAL; they hide session values until the transaction ends.
  // LISTEN. Each channel receives the batches of notifications after this number.
  std::map<std::string, std::int64_t, std::less<>> channels;
  sql::TemporarySchema temporary_schema;
};

// A session's format settings. A new primary may lack the time zone that an earlier one accepted.
struct SessionFormat {
  void set_time_zone(std::string name);
  // Throws 22023 if the time zone is missing.
  [[nodiscard]] sql::FormatSettings copy_with_time(WallTime time) const;

  std::optional<absl::TimeZone> time_zone;
  std::string time_zone_name;
  int extra_float_digits;
  bool is_day_first;
  bool has_iso_intervals;
};

// The settings that the engine reads for each statement. A zero timeout means none.
struct ParsedSettings {
  SessionFormat format;
  Duration statement_timeout;
  std::optional<Duration> min_logged_duration;
  sql::StatementClassSet audited_classes;
  Duration lock_timeout;
  Duration idle_in_transaction_timeout;
  sql::IsolationLevel default_isolation_level;
  bool is_read_only_by_default;
  bool is_deferrable_by_default;
  bool is_replica;  // session_replication_role.
  std::string search_path;
  bool has_other_role;  // SET ROLE or SET SESSION AUTHORIZATION is in effect.
};

// See SessionServices::check_setting().
sql::CheckedSetting check_default_setting(std::string_view name,
                                          const std::optional<std::string>& value);

// Throws 42501 if only an administrator may set `name`, and the session's role is none.
void check_setting_privilege(std::string_view name, absl::FunctionRef<bool()> is_administrator);

// The run-time parameters of one session. Names are case-insensitive.
struct Settings {
  // Must precede set_startup_value(). The defaults come from check_default_setting().
  void apply_role(bool is_administrator, const std::map<std::string, std::string>& defaults);
  // Applies a startup parameter, which is also the value that RESET restores. Handles "options".
  void set_startup_value(std::string_view name, std::string_view value);
  // An absent `value` means the default. Throws SqlException for an unknown name or invalid value.
  void set_value(std::string_view name, const std::optional<std::string>& value, bool is_local);
  void restore_values(AssignedSettings values);
  // Like set_value(), for a canonical value. It also changes a read-only setting.
  void store_value(const std::string& key, std::string value, bool is_local);
  // RESET ALL, which keeps the roles and everything that is no setting.
  void reset_values();
  // See SessionServices::exchange_local_setting().
  std::optional<std::string> exchange_local_value(std::string_view name,
                                                  const std::optional<std::string>& value);

  [[nodiscard]] std::optional<std::string> find_value(std::string_view name) const;
  [[nodiscard]] const ParsedSettings& get_parsed_values() const;
  // Of the values that a session can add after its login.
  [[nodiscard]] std::size_t get_memory_size() const;
  // Throws 53200 if those values are large, and `budget` has no room for more.
  void check_growth(const MemoryBudget& budget) const;

  // Append a ParameterStatus for every reported setting, or for those that the client has not seen.
  void append_initial_statuses(std::string& output) const;
  void append_changed_statuses(std::string& output);

  SettingMap startup_values;
  AssignedSettings assigned;
  SettingMap reported_values;  // Only those that have differed from their startup value.
  bool has_unreported_changes = false;
  Transient<std::optional<ParsedSettings>> parsed_values;
  Transient<std::optional<std::size_t>> memory_size;
};

}  // namespace holdfast
