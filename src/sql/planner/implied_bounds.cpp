#include "sql/planner/implied_bounds.h"

#include <algorithm>
#include <string>

#include "sql/binder/expression_builder.h"
#include "sql/functions/builtin_functions.h"
#include "sql/planner/key_conditions.h"
#include "sql/types/datetime.h"

namespace holdfast::sql {
namespace {

using enum ComparisonKind;

std::string get_like_prefix(std::string_view pattern) {
  std::string prefix;
  for (std::size_t index = 0; index < pattern.size(); ++index) {
    if (pattern[index] == '%' || pattern[index] == '_') break;
    if (pattern[index] == '\\') ++index;
    if (index == pattern.size()) break;
    prefix.push_back(pattern[index]);
  }
  return prefix;
}

// Returns a valid UTF-8 string above all that start with `prefix`, or "" if it finds none.
std::string get_prefix_successor(std::string prefix) {
  constexpr unsigned char kLastAscii = 0x7F;
  constexpr unsigned char kLastContinuationByte = 0xBF;
  while (!prefix.empty()) {
    const auto last_byte = static_cast<unsigned char>(prefix.back());
    if (last_byte != kLastAscii && last_byte != kLastContinuationByte) {
      ++prefix.back();
      break;
    }
    // Removes the last character, whose leading byte is not a continuation byte.
    while ((static_cast<unsigned char>(prefix.back()) & 0xC0) == 0x80) prefix.pop_back();
    prefix.pop_back();
  }
  return prefix;
}

std::string get_like_upper_bound(std::string_view pattern) {
  const std::string successor = get_prefix_successor(get_like_prefix(pattern));
  return successor.empty() ? "\xFF" : successor;  // No UTF-8 string has this byte.
}

// Converts `timestamp` to the result type. Near a change of the zone's offset, the cast in the
// other direction is not monotonic, so this applies the most extreme offset of the surrounding
// days.
template <bool kIsLower>
std::int64_t get_local_bound(std::int64_t timestamp, const CallContext& context) {
  if (!is_finite_timestamp(timestamp)) {
    return convert_datetime(timestamp, TypeId::kTimestamp, context.result_type, {});
  }
  const absl::TimeZone zone = get_zone_of_type(context.argument_types[0], context);
  constexpr int kDayCount = 2;
  int offset = get_zone_info(timestamp, zone).offset;
  for (int day = -kDayCount; day <= kDayCount; ++day) {
    const int other_offset = get_zone_info(timestamp + day * kMicrosecondsPerDay, zone).offset;
    offset = kIsLower ? std::min(offset, other_offset) : std::max(offset, other_offset);
  }
  const std::int64_t local = timestamp + offset * kMicrosecondsPerSecond;
  if (context.result_type == TypeId::kTimestamp) return local;
  return convert_civil_day_to_date(split_timestamp(local).day);
}

template <auto kFunction>
Function make_bound_function(std::string_view unique_name, std::string_view name) {
  return make_internal_function(
      unique_name,
      {name, {TypeId::kAny}, TypeId::kAny, call_adapted<kFunction>, Volatility::kStable});
}

const Function kPatternLowerBound =
    make_bound_function<get_like_prefix>("pattern_lower_bound", "lower_bound");
const Function kPatternUpperBound =
    make_bound_function<get_like_upper_bound>("pattern_upper_bound", "upper_bound");
const Function kTimeLowerBound =
    make_bound_function<get_local_bound<true>>("time_lower_bound", "lower_bound");
const Function kTimeUpperBound =
    make_bound_function<get_local_bound<false>>("time_upper_bound", "upper_bound");

ExpressionPtr make_bound_call(const Function& function, const ExpressionPtr& value,
                              TypeId value_type, TypeId result_type) {
  return make_expression({.kind = ExpressionKind::kCall,
                          .type_id = result_type,
                          .arguments = {value},
                          .function = &function,
                          .argument_types = {value_type}});
}

}  // namespace

std::vector<const Function*> list_bound_functions() {
  return {&kPatternLowerBound, &kPatternUpperBound, &kTimeLowerBound, &kTimeUpperBound};
}

std::vector<KeyComparison> find_pattern_bounds(const ExpressionPtr& key,
                                               const ExpressionPtr& pattern) {
  constexpr TypeId kText = TypeId::kText;
  if (pattern->kind != ExpressionKind::kConstant && pattern->literal_usage == nullptr) {
    return {
        {kGreaterOrEqual, key, make_bound_call(kPatternLowerBound, pattern, kText, kText), kText},
        {kLess, key, make_bound_call(kPatternUpperBound, pattern, kText, kText), kText}};
  }
  // A literal shows whether the range is worth scanning.
  require_constant_literals(*pattern);
  if (pattern->constant.is_null()) return {};
  std::vector<KeyComparison> bounds;
  const auto add_bound = [&](ComparisonKind kind, const std::string& text) {
    if (text.empty()) return;
    bounds.push_back({kind, key, make_constant(Value::from_string(text), kText), kText});
  };
  const std::string prefix = get_like_prefix(pattern->constant.get_string());
  add_bound(kGreaterOrEqual, prefix);
  add_bound(kLess, get_prefix_successor(prefix));
  return bounds;
}

std::vector<KeyComparison> find_time_cast_bounds(const KeyComparison& comparison) {
  const Expression& cast = *comparison.operand;
  if (comparison.value == nullptr || comparison.is_any || cast.kind != ExpressionKind::kCall ||
      cast.function->name != "cast" || cast.arguments.size() != 1) {
    return {};
  }
  const TypeId type = cast.argument_types[0];
  if ((type != TypeId::kDate && type != TypeId::kTimestamp) ||
      (cast.type_id != TypeId::kTimestamp && cast.type_id != TypeId::kTimestampTz)) {
    return {};
  }
  std::vector<KeyComparison> bounds;
  if (!is_upper_bound(comparison.kind)) {
    bounds.push_back({kGreaterOrEqual, cast.arguments[0],
                      make_bound_call(kTimeLowerBound, comparison.value, cast.type_id, type),
                      type});
  }
  if (!is_lower_bound(comparison.kind)) {
    bounds.push_back({kLessOrEqual, cast.arguments[0],
                      make_bound_call(kTimeUpperBound, comparison.value, cast.type_id, type),
                      type});
  }
  return bounds;
}

}  // namespace holdfast::sql
