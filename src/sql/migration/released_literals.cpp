#include "sql/migration/released_literals.h"

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <chrono>

#include "sql/types/ascii.h"
#include "sql/types/format_settings.h"
#include "sql/types/interval.h"
#include "sql/types/time_zone_database.h"
#include "sql/types/try_compute.h"
#include "sql/types/type_info.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

// Returns the canonical text of the value, or nothing if `settings` reject `text`.
std::optional<std::string> normalize_input(std::string_view text, ResolvedType type,
                                           const FormatSettings& settings) {
  try {
    const Value value =
        type.type_id == TypeId::kInterval
            ? Value::from_interval(parse_interval(text, type.type_modifier, settings.input_rules))
            : parse_text_value(type.type_id, text, settings);
    return format_text_value(type.type_id, value, {});
  } catch (const SqlException& exception) {
    const SqlState sqlstate = exception.get_error().sqlstate;
    if (!sqlstate.code.starts_with("22") && sqlstate != sqlstate::kFeatureNotSupported) throw;
  }
  return std::nullopt;
}

// Like normalize_input(), but "yesterday", "today" and "tomorrow" stay relative.
std::optional<LiteralMeaning> read_relative_input(std::string_view text, ResolvedType type,
                                                  const FormatSettings& settings) {
  if (const auto result = normalize_input(text, type, settings)) return LiteralMeaning{*result};
  const auto normalize_at = [&](absl::CivilHour hour) {
    const WallTime time(std::chrono::hours(hour - absl::CivilHour(1970)));
    std::optional<std::string> result = normalize_input(text, type, settings.copy_with_time(time));
    const auto format_day = [&](int offset) {
      return absl::FormatCivilTime(absl::CivilDay(hour) + offset);
    };
    if (result) {
      absl::StrReplaceAll(
          {{format_day(-1), "yesterday"}, {format_day(0), "today"}, {format_day(1), "tomorrow"}},
          &*result);
    }
    return result;
  };
  // The two times differ in the hour, for "now", and in the season, for a zone with summer time.
  const std::optional<std::string> winter_text = normalize_at(absl::CivilHour(2030, 1, 15, 10));
  const std::optional<std::string> summer_text = normalize_at(absl::CivilHour(2030, 7, 15, 14));
  if (!winter_text || !summer_text) return std::nullopt;
  if (winter_text == summer_text) return LiteralMeaning{*winter_text};
  return LiteralMeaning{.text = *winter_text + " or " + *summer_text, .is_expressible = false};
}

}  // namespace

bool has_input_rules(TypeId type) {
  const TypeId scalar_type = is_array_type(type) ? get_element_type(type) : type;
  return scalar_type == TypeId::kInterval ||
         get_type_info(scalar_type).category == TypeCategory::kDateTime;
}

std::optional<LiteralMeaning> read_literal(std::string_view text, ResolvedType type,
                                           InputRules rules) {
  // Only now can the session's zone give an abbreviation another offset.
  const FormatSettings settings{.input_rules = rules,
                                .rejects_zone_abbreviations = rules == InputRules::kCurrent};
  FormatSettings other_settings = settings;
  other_settings.time_zone = make_fixed_time_zone(1);
  std::optional<LiteralMeaning> meaning = read_relative_input(text, type, settings);
  if (meaning == read_relative_input(text, type, other_settings)) return meaning;
  // A timestamptz that is in the session's zone stays so.
  return read_relative_input(
      text, {is_array_type(type.type_id) ? TypeId::kTimestampArray : TypeId::kTimestamp}, settings);
}

bool has_changed_meaning(std::string_view text, ResolvedType type,
                         std::span<const InputRules> releases) {
  const std::optional<LiteralMeaning> current = read_literal(text, type, InputRules::kCurrent);
  return std::ranges::any_of(releases, [&](InputRules rules) {
    const std::optional<LiteralMeaning> meaning = read_literal(text, type, rules);
    return meaning && meaning != current;
  });
}

bool names_installed_zone(std::string_view text, TypeId type) {
  return (type == TypeId::kTimestampTz || type == TypeId::kTimestampTzArray) &&
         !list_installed_zones(text).empty();
}

bool may_have_other_zone_rules(std::string_view text, TypeId type) {
  // The releases read MSK as Moscow's time, which presumes files that agree on the abbreviation.
  if (const auto moscow = find_iana_zone("Europe/Moscow");
      moscow && absl::StrContains(ascii::convert_to_lower(text), "msk") &&
      !find_abbreviation_in_zone("MSK", moscow->time_zone, 0)) {
    return true;
  }
  const std::int64_t first_release_time =
      parse_text_value(TypeId::kTimestampTz, "2027-01-01", {}).get_integer();
  const auto was_future = [&](const Value& value) {
    return !value.is_null() && value.get_integer() >= first_release_time;
  };
  const std::optional<Value> value = try_compute(
      [&] { return parse_text_value(type, text, {.input_rules = InputRules::kSecondRelease}); });
  return value && (is_array_type(type) ? std::ranges::any_of(value->get_elements(), was_future)
                                       : was_future(*value));
}

}  // namespace holdfast::sql
