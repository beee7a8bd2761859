#include "session/settings.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>
#include <vector>

#include "common/sql_error.h"
#include "protocol/postgres_messages.h"
#include "session/setting_definitions.h"

namespace holdfast {
namespace {

// All settings of a session are mirrored together, which bounds their size.
constexpr std::size_t kMaxValueSize = 64 << 10;
constexpr std::size_t kMaxSettingCount = 1000;

std::string make_key(std::string_view name) { return absl::AsciiStrToLower(std::string(name)); }

bool is_custom_name(std::string_view name) { return name.find('.') != std::string_view::npos; }

// Such a name consists of unquoted identifiers with a dot between each two.
bool is_valid_custom_name(std::string_view name) {
  bool is_at_identifier_start = true;
  for (const char character : name) {
    const bool is_letter =
        absl::ascii_isalpha(character) || character == '_' || !absl::ascii_isascii(character);
    if (!is_letter && (is_at_identifier_start ||
                       !(absl::ascii_isdigit(character) || character == '$' || character == '.')))
      return false;
    is_at_identifier_start = character == '.';
  }
  return !is_at_identifier_start;
}

// Returns nullptr for a custom setting.
const SettingDefinition* get_writable_definition(std::string_view name) {
  const SettingDefinition* definition = find_setting_definition(name);
  if (definition == nullptr && !is_custom_name(name)) {
    throw_sql_error(sqlstate::kUndefinedObject,
                    fmt::format("unrecognized configuration parameter \"{}\"", name));
  }
  if (definition == nullptr && !is_valid_custom_name(name)) {
    throw_sql_error(sqlstate::kInvalidName,
                    fmt::format("invalid configuration parameter name \"{}\"", name));
  }
  if (definition != nullptr && definition->normalize_value == nullptr) {
    throw_sql_error(sqlstate::kCantChangeRuntimeParam,
                    fmt::format("parameter \"{}\" cannot be changed", definition->name));
  }
  return definition;
}

std::string normalize_value(std::string_view name, std::string_view value) {
  const SettingDefinition* definition = get_writable_definition(name);
  if (name.size() + value.size() > kMaxValueSize) {
    throw_sql_error(sqlstate::kProgramLimitExceeded,
                    fmt::format("configuration parameter exceeds {} bytes", kMaxValueSize));
  }
  if (definition == nullptr) return std::string(value);
  std::optional<std::string> canonical_value = definition->normalize_value(value);
  if (!canonical_value) throw_invalid_setting(definition->name, value);
  return std::move(*canonical_value);
}

std::string normalize_new_value(const Settings& settings, std::string_view name,
                                std::string_view value) {
  // A DateStyle that names no field order keeps the current one.
  if (make_key(name) != "datestyle") return normalize_value(name, value);
  return normalize_value(name, fmt::format("{}, {}", *settings.find_value(name), value));
}

std::optional<std::string> find_initial_value(const SettingMap& startup_values,
                                              const std::string& key) {
  if (const auto entry = startup_values.find(key); entry != startup_values.end()) {
    return entry->second;
  }
  const SettingDefinition* definition = find_setting_definition(key);
  if (definition == nullptr) return std::nullopt;
  return std::string(definition->default_value);
}

// Splits at whitespace. A backslash makes the next character literal.
std::vector<std::string> split_options(std::string_view options) {
  std::vector<std::string> words(1);
  for (std::size_t index = 0; index < options.size(); ++index) {
    if (options[index] == '\\' && index + 1 < options.size()) {
      words.back() += options[++index];
    } else if (absl::ascii_isspace(options[index])) {
      words.emplace_back();
    } else {
      words.back() += options[index];
    }
  }
  std::erase_if(words, [](const std::string& word) { return word.empty() || word == "-c"; });
  return words;
}

}  // namespace

void SessionFormat::set_time_zone(std::string name) {
  const std::optional<sql::NamedTimeZone> zone = sql::find_time_zone(name);
  time_zone = zone ? std::optional(zone->time_zone) : std::nullopt;
  time_zone_name = std::move(name);
}

sql::FormatSettings SessionFormat::copy_with_time(WallTime time) const {
  if (!time_zone) {
    throw SqlException(
        {.sqlstate = sqlstate::kInvalidParameterValue,
         .message =
             fmt::format("time zone \"{}\" of this session is not installed on the new primary",
                         time_zone_name),
         .hint = "Set another TimeZone, and install the same tzdata on every node."});
  }
  return {.time_zone = *time_zone,
          .extra_float_digits = extra_float_digits,
          .is_day_first = is_day_first,
          .has_iso_intervals = has_iso_intervals,
          .transaction_time = time};
}

sql::CheckedSetting check_default_setting(std::string_view name,
                                          const std::optional<std::string>& value) {
  const SettingDefinition* definition = get_writable_definition(name);
  // As in PostgreSQL, only an administrator gives a custom setting a default.
  return {.name = definition != nullptr ? std::string(definition->name) : make_key(name),
          .value = value ? std::optional(normalize_value(name, *value)) : std::nullopt,
          .needs_administrator = definition == nullptr || definition->needs_administrator};
}

void check_setting_privilege(std::string_view name, absl::FunctionRef<bool()> is_administrator) {
  const SettingDefinition* definition = find_setting_definition(name);
  if (definition != nullptr && definition->needs_administrator && !is_administrator()) {
    throw_sql_error(sqlstate::kInsufficientPrivilege,
                    fmt::format("permission denied to set parameter \"{}\"", definition->name));
  }
}

void Settings::apply_role(bool is_administrator,
                          const std::map<std::string, std::string>& defaults) {
  if (is_administrator) startup_values["is_superuser"] = "on";
  for (const auto& [name, value] : defaults) startup_values[make_key(name)] = value;
}

void Settings::set_startup_value(std::string_view name, std::string_view value) {
  if (name != "options") {
    check_setting_privilege(name, [&] { return startup_values.contains("is_superuser"); });
    startup_values[make_key(name)] = normalize_new_value(*this, name, value);
    return;
  }
  for (const std::string& word : split_options(value)) {
    const std::size_t name_offset = word.starts_with("-c") || word.starts_with("--") ? 2 : 0;
    const std::size_t separator = word.find('=');
    if (separator == std::string::npos) {
      throw_sql_error(sqlstate::kSyntaxError,
                      fmt::format("invalid startup option \"{}\": expected -c name=value", word));
    }
    std::string option_name = word.substr(name_offset, separator - name_offset);
    std::ranges::replace(option_name, '-', '_');
    if (option_name == "options") get_writable_definition(option_name);  // Throws.
    set_startup_value(option_name, word.substr(separator + 1));
  }
}

void Settings::set_value(std::string_view name, const std::optional<std::string>& value,
                         bool is_local) {
  get_writable_definition(name);  // RESET checks the name too.
  const std::string key = make_key(name);
  store_value(key,
              value ? normalize_new_value(*this, name, *value)
                    : find_initial_value(startup_values, key).value_or(""),
              is_local);
}

void Settings::reset_values() {
  AssignedSettings kept_values = assigned;
  for (SettingMap* values : {&kept_values.session_values, &kept_values.local_values}) {
    std::erase_if(*values, [](const auto& entry) {
      return !sql::is_role_setting(entry.first) && entry.first != "is_superuser";
    });
  }
  restore_values(std::move(kept_values));
}

void Settings::store_value(const std::string& key, std::string value, bool is_local) {
  SettingMap& values = is_local ? assigned.local_values : assigned.session_values;
  if (values.size() >= kMaxSettingCount && !values.contains(key)) {
    throw_sql_error(sqlstate::kProgramLimitExceeded,
                    fmt::format("session has more than {} settings", kMaxSettingCount));
  }
  // As in PostgreSQL, a custom setting is empty, not unknown, once its value has ended.
  if (is_custom_name(key) && startup_values.size() < kMaxSettingCount)
    startup_values.try_emplace(key);
  assigned.local_values.erase(key);
  values[key] = std::move(value);
  has_unreported_changes = true;
  parsed_values.value.reset();
  memory_size.value.reset();
}

std::optional<std::string> Settings::exchange_local_value(std::string_view name,
                                                          const std::optional<std::string>& value) {
  const std::string key = make_key(name);
  auto previous = assigned.local_values.extract(key);
  if (value) assigned.local_values[key] = *value;
  parsed_values.value.reset();
  memory_size.value.reset();
  return previous ? std::optional(std::move(previous.mapped())) : std::nullopt;
}

void Settings::restore_values(AssignedSettings values) {
  assigned = std::move(values);
  has_unreported_changes = true;
  parsed_values.value.reset();
  memory_size.value.reset();
}

std::optional<std::string> Settings::find_value(std::string_view name) const {
  const std::string key = make_key(name);
  for (const SettingMap* values : {&assigned.local_values, &assigned.session_values}) {
    if (const auto entry = values->find(key); entry != values->end()) return entry->second;
  }
  return find_initial_value(startup_values, key);
}

std::size_t AssignedSettings::get_memory_size() const {
  constexpr std::size_t kEntrySize = 96;
  std::size_t size = 0;
  for (const SettingMap* values : {&session_values, &local_values}) {
    for (const auto& [name, value] : *values) size += kEntrySize + name.size() + value.size();
  }
  return size;
}

std::size_t Settings::get_memory_size() const {
  if (!memory_size.value) memory_size.value = assigned.get_memory_size();
  return *memory_size.value;
}

void Settings::check_growth(const MemoryBudget& budget) const {
  if (get_memory_size() > MemoryBudget::kSmallConsumerSize)
    budget.check_growth("session", get_memory_size());
}

const ParsedSettings& Settings::get_parsed_values() const {
  if (!parsed_values.value) {
    const auto get_value = [this](std::string_view name) { return *find_value(name); };
    parsed_values.value = {
        .format = {.extra_float_digits = std::stoi(get_value("extra_float_digits")),
                   .is_day_first = get_value("datestyle").ends_with("DMY"),
                   .has_iso_intervals = get_value("intervalstyle") == "iso_8601"},
        .statement_timeout = *parse_duration_setting(get_value("statement_timeout")),
        .min_logged_duration = parse_duration_setting(get_value("log_min_duration_statement")),
        .audited_classes =
            *parse_audited_classes(get_value("pgaudit.log"), get_value("log_statement")),
        .lock_timeout = *parse_duration_setting(get_value("lock_timeout")),
        .idle_in_transaction_timeout =
            *parse_duration_setting(get_value("idle_in_transaction_session_timeout")),
        .default_isolation_level =
            *parse_isolation_level(get_value("default_transaction_isolation")),
        .is_read_only_by_default =
            *parse_boolean_setting(get_value("default_transaction_read_only")),
        .is_deferrable_by_default =
            *parse_boolean_setting(get_value("default_transaction_deferrable")),
        .is_replica = get_value("session_replication_role") == "replica",
        .search_path = get_value("search_path"),
        .has_other_role =
            get_value(sql::kRoleSetting) != "none" || !get_value(sql::kSessionUserSetting).empty()};
    parsed_values.value->format.set_time_zone(get_value("timezone"));
  }
  return *parsed_values.value;
}

void Settings::append_initial_statuses(std::string& output) const {
  for (const SettingDefinition& definition : get_setting_definitions()) {
    if (!definition.is_reported) continue;
    postgres::append_parameter_status(
        output, definition.name, *find_initial_value(startup_values, make_key(definition.name)));
  }
}

void Settings::append_changed_statuses(std::string& output) {
  has_unreported_changes = false;
  for (const SettingDefinition& definition : get_setting_definitions()) {
    if (!definition.is_reported) continue;
    const std::string key = make_key(definition.name);
    const std::string value = *find_value(key);
    const auto reported = reported_values.find(key);
    if (value == (reported == reported_values.end() ? *find_initial_value(startup_values, key)
                                                    : reported->second)) {
      continue;
    }
    postgres::append_parameter_status(output, definition.name, value);
    reported_values[key] = value;
  }
}

}  // namespace holdfast
