#pragma once

#include <absl/time/time.h>

#include "sql/functions/function_builder.h"

// The parts of make_builtin_functions, one for each source file.
namespace holdfast::sql {

void add_administration_functions(FunctionBuilder& builder);
void add_aggregate_functions(FunctionBuilder& builder);
void add_arithmetic_operators(FunctionBuilder& builder);
void add_array_functions(FunctionBuilder& builder);
void add_casts(FunctionBuilder& builder);
void add_comparison_operators(FunctionBuilder& builder);
void add_datetime_functions(FunctionBuilder& builder);
void add_datetime_operators(FunctionBuilder& builder);
void add_datetime_parsing_functions(FunctionBuilder& builder);
void add_encoding_functions(FunctionBuilder& builder);
void add_formatting_functions(FunctionBuilder& builder);
void add_json_constructors(FunctionBuilder& builder);
void add_json_operators(FunctionBuilder& builder);
void add_math_functions(FunctionBuilder& builder);
void add_pattern_functions(FunctionBuilder& builder);
void add_regex_functions(FunctionBuilder& builder);
void add_range_functions(FunctionBuilder& builder);
void add_network_functions(FunctionBuilder& builder);
void add_bit_functions(FunctionBuilder& builder);
void add_number_functions(FunctionBuilder& builder);
void add_regression_aggregates(FunctionBuilder& builder);
void add_array_editing_functions(FunctionBuilder& builder);
void add_period_functions(FunctionBuilder& builder);
void add_uuid_functions(FunctionBuilder& builder);
void add_unicode_functions(FunctionBuilder& builder);
void add_text_search_functions(FunctionBuilder& builder);
void add_trigram_functions(FunctionBuilder& builder);
void add_crypto_functions(FunctionBuilder& builder);
void add_unaccent_functions(FunctionBuilder& builder);
void add_citext_functions(FunctionBuilder& builder);
void add_zoned_time_functions(FunctionBuilder& builder);
void add_json_path_functions(FunctionBuilder& builder);
void add_json_editing_functions(FunctionBuilder& builder);
void add_text_parsing_functions(FunctionBuilder& builder);
void add_ordered_set_aggregates(FunctionBuilder& builder);
void add_subscript_assignment(FunctionBuilder& builder);
void add_series_functions(FunctionBuilder& builder);
void add_session_functions(FunctionBuilder& builder);
void add_string_functions(FunctionBuilder& builder);
void add_transaction_functions(FunctionBuilder& builder);

// The arguments are a pattern of SIMILAR TO and an optional escape character.
Value convert_similar_to_regex(Arguments arguments, const CallContext& context);

// Casts the only argument to the result type by text output and input.
Value cast_via_text(Arguments arguments, const CallContext& context);
// Casts each element of the only argument with a built-in cast.
Value cast_array_elements(Arguments arguments, const CallContext& context);

// Returns the argument at `index` with names in place of the reg* fields of its records.
Value get_printable_argument(Arguments arguments, std::size_t index, const CallContext& context);
using ValuePrinter = void (*)(std::string& output, TypeId, const Value&, const FormatSettings&);
// Returns what `print` appends for that value. It runs in a job for a large list. May suspend.
std::string print_argument(ValuePrinter print, Arguments arguments, std::size_t index,
                           const CallContext& context);
// Returns the argument at `index`, which is not NULL, in its text output format.
std::string format_argument(Arguments arguments, std::size_t index, const CallContext& context);
// Like format_argument, but as a cast to text: a bool is a word and char(n) loses its padding.
std::string cast_argument_to_text(Arguments arguments, std::size_t index,
                                  const CallContext& context);

// Returns the first 16 `bytes`, with the bits of the version and of the standard variant.
Value make_uuid(std::string bytes, int version);

// Rounds `number` to `type`, which is float4 or float8. Throws 22003 if the result is infinite or
// zero and the corresponding flag does not allow that.
double check_float_result(double number, TypeId type, bool may_be_infinite,
                          bool may_be_zero = true);

// Returns the session's time zone for timestamptz, and UTC for any other type.
absl::TimeZone get_zone_of_type(TypeId type, const CallContext& context);
// Returns the volatility of a function that calls get_zone_of_type.
inline Volatility get_zone_volatility(TypeId type) {
  return type == TypeId::kTimestampTz ? Volatility::kStable : Volatility::kImmutable;
}

// Adds the operator that calls `kMatch` with a string and a pattern, and its negation.
template <auto kMatch>
void add_match_operators(FunctionBuilder& builder, std::string_view name,
                         std::string_view negated_name) {
  using enum TypeId;
  for (const TypeId type : {kText, kBpchar, kName}) {
    builder.add_operator(name, {type, kText}, kBool, call_adapted<kMatch>);
    builder.add_operator(
        negated_name, {type, kText}, kBool,
        [](std::string_view text, std::string_view pattern, const CallContext& context) {
          return !kMatch(text, pattern, context);
        });
  }
}

}  // namespace holdfast::sql
