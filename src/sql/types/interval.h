#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "sql/types/input_rules.h"
#include "sql/types/numeric.h"
#include "sql/types/time_unit.h"
#include "sql/types/value.h"

// The interval type. Arithmetic throws 22008 on overflow.
namespace holdfast::sql {

// PostgreSQL 17 and later reserve these two values for the infinities.
inline bool is_infinity_encoding(const Interval& interval) {
  return interval.days == interval.months &&
         ((interval.days == INT32_MAX && interval.microseconds == INT64_MAX) ||
          (interval.days == INT32_MIN && interval.microseconds == INT64_MIN));
}

// The length of a month wherever intervals are compared, scaled or justified.
inline constexpr std::int64_t kDaysPerMonth = 30;

// Returns the length in microseconds by which intervals are compared.
Int128 get_interval_span(const Interval& interval);

Interval add_intervals(const Interval& left, const Interval& right);
Interval subtract_intervals(const Interval& left, const Interval& right);
// Fractions of a month become days, and fractions of a day become microseconds.
Interval multiply_interval(const Interval& interval, double factor);
Interval divide_interval(const Interval& interval, double divisor);
// Clears the fields below `unit`, which is at most kMillennium and is not kWeek.
Interval truncate_interval(Interval interval, TimeUnit unit);

// `field_mask` is the grammar's encoding of a clause such as DAY TO SECOND.
TypeModifier pack_interval_modifier(std::int32_t field_mask, std::optional<std::int32_t> precision);
std::optional<std::int32_t> find_interval_precision(TypeModifier modifier);
// Returns the text that follows the type name, such as " day to second(3)".
std::string format_interval_modifier(TypeModifier modifier);
Interval apply_interval_modifier(Interval interval, TypeModifier modifier);

// Accepts PostgreSQL's own formats and ISO 8601 durations with designators. A number without a unit
// takes the last field of `modifier`, as in INTERVAL '1' DAY.
Interval parse_interval(std::string_view text, TypeModifier modifier = kNoTypeModifier,
                        InputRules rules = InputRules::kCurrent);
// Uses IntervalStyle postgres.
void append_interval(std::string& output, const Interval& interval);
// Uses IntervalStyle iso_8601.
void append_iso_interval(std::string& output, const Interval& interval);

}  // namespace holdfast::sql
