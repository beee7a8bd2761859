// The extension citext, except for its comparisons and aggregates.

#include "sql/catalog/standard_functions.h"
#include "sql/functions/builtin_functions.h"
#include "sql/functions/function_registry.h"
#include "sql/types/ascii.h"
#include "sql/types/unicode.h"

namespace holdfast::sql {
namespace {

using enum TypeId;
using std::string_view;

Value convert_to_lowercase(const Value& text) {
  return Value::from_string(map_to_lowercase(text.get_string(), Locale::kUnicode));
}

Value call_overload(const ResolvedCall& call, Arguments arguments, const CallContext& context) {
  return call.function->evaluate(
      arguments, {call.argument_types, call.result_type, context.execution, context.is_abandoned});
}

// Calls the overload of `name` whose parameters are all text.
Value call_text_function(string_view name, const std::vector<Value>& arguments,
                         const CallContext& context) {
  return call_overload(
      get_function_registry().resolve_function(name, std::vector(arguments.size(), kText)),
      arguments, context);
}

template <bool kIsLike, bool kIsNegated>
Value match_ignoring_case(Arguments arguments, const CallContext& context) {
  static const ResolvedCall kCall =
      get_function_registry().resolve_operator(kIsLike ? "~~*" : "~*", kText, kText);
  return Value::from_bool(call_overload(kCall, arguments, context).get_bool() != kIsNegated);
}

// Prepends the flag i to the optional argument at `flags_index`.
std::vector<Value> add_case_flag(Arguments arguments, std::size_t flags_index) {
  std::vector<Value> values(arguments.begin(), arguments.end());
  values.resize(flags_index + 1, Value::from_string(""));
  values.back() = Value::from_string(std::string("i").append(values.back().get_string()));
  return values;
}

Value quote_regex(const Value& text) {
  std::string pattern;
  for (const char character : text.get_string()) {
    if (character > 0 && !ascii::is_letter(character) && !ascii::is_digit(character))
      pattern.push_back('\\');
    pattern.push_back(character);
  }
  return Value::from_string(pattern);
}

Value split_part(const Value& text, const Value& separator, std::int64_t number,
                 const CallContext& context) {
  const Value parts = call_text_function(
      "regexp_split_to_array", {text, quote_regex(separator), Value::from_string("i")}, context);
  return number >= 1 && number <= std::ssize(parts.get_elements())
             ? parts.get_elements()[number - 1]
             : Value();
}

Value translate_characters(const Value& text, const Value& from, const Value& to,
                           const CallContext& context) {
  const Value uppercase = Value::from_string(map_to_uppercase(from.get_string(), Locale::kUnicode));
  return call_text_function(
      "translate",
      {call_text_function("translate", {text, convert_to_lowercase(from), to}, context), uppercase,
       to},
      context);
}

std::unique_ptr<RowGenerator> generate_regex_rows(Arguments arguments, const CallContext& context) {
  const ResolvedCall call = get_function_registry().resolve_function(
      context.result_type == kText ? "regexp_split_to_table" : "regexp_matches",
      std::array{kText, kText, kText});
  return call.function->create_generator(
      add_case_flag(arguments, 2), {call.argument_types, call.result_type, context.execution});
}

void add_regex_overloads(FunctionBuilder& builder) {
  const std::vector types = {kCitext, kCitext, kText};
  builder.add_with_optional_parameter(
      "regexp_match", types, kTextArray, [](Arguments arguments, const CallContext& context) {
        return call_text_function("regexp_match", add_case_flag(arguments, 2), context);
      });
  builder.add_with_optional_parameter(
      "regexp_split_to_array", types, kTextArray,
      [](Arguments arguments, const CallContext& context) {
        return call_text_function("regexp_split_to_array", add_case_flag(arguments, 2), context);
      });
  builder.add_with_optional_parameter("regexp_replace", {kCitext, kCitext, kText, kText}, kText,
                                      [](Arguments arguments, const CallContext& context) {
                                        return call_text_function(
                                            "regexp_replace", add_case_flag(arguments, 3), context);
                                      });
  for (const std::vector<TypeId>& generator_types : {types, std::vector{kCitext, kCitext}}) {
    builder.add_generator("regexp_matches", generator_types, kTextArray, generate_regex_rows);
    builder.add_generator("regexp_split_to_table", generator_types, kText, generate_regex_rows);
  }
}

}  // namespace

void add_citext_functions(FunctionBuilder& builder) {
  // The planner assumes that a cast without a function preserves equality.
  const ScalarFunction copy_text = [](Arguments arguments, const CallContext&) {
    return arguments[0];
  };
  for (const TypeId type : {kText, kVarchar, kBpchar}) {
    builder.add_cast(kCitext, type,
                     type == kBpchar ? CastContext::kAssignment : CastContext::kImplicit,
                     copy_text);
    builder.add_cast(
        type, kCitext, CastContext::kAssignment,
        type == kBpchar ? ScalarFunction{call_adapted<ascii::trim_padding>} : copy_text);
  }
  for (const TypeId type : {kCitext, kText}) {
    const auto add_operators = [&](string_view name, ScalarFunction evaluate) {
      builder.add_operator(name, {kCitext, type}, kBool, evaluate);
      builder.add_operator(name.substr(0, name.find('*')), {kCitext, type}, kBool, evaluate);
    };
    add_operators("~*", match_ignoring_case<false, false>);
    add_operators("!~*", match_ignoring_case<false, true>);
    add_operators("~~*", match_ignoring_case<true, false>);
    add_operators("!~~*", match_ignoring_case<true, true>);
  }
  add_regex_overloads(builder);
  builder.add_function("strpos", {kCitext, kCitext}, kInt4,
                       [](const Value& text, const Value& part, const CallContext& context) {
                         return call_text_function(
                             "strpos", {convert_to_lowercase(text), convert_to_lowercase(part)},
                             context);
                       });
  builder.add_function("replace", {kCitext, kCitext, kCitext}, kText,
                       [](Arguments arguments, const CallContext& context) {
                         return call_text_function("regexp_replace",
                                                   {arguments[0], quote_regex(arguments[1]),
                                                    arguments[2], Value::from_string("gi")},
                                                   context);
                       });
  builder.add_function("split_part", {kCitext, kCitext, kInt4}, kText, call_adapted<split_part>);
  builder.add_function("translate", {kCitext, kCitext, kText}, kText,
                       call_adapted<translate_characters>);
}

}  // namespace holdfast::sql
