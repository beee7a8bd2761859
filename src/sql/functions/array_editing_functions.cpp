// Functions that search, reorder and replace the elements of an array.

#include <algorithm>

#include "sql/execution_context.h"
#include "sql/functions/builtin_functions.h"
#include "sql/types/comparison.h"
#include "sql/types/type_info.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using enum TypeId;
using Elements = std::vector<Value>;

Elements copy_elements(const Value& array) {
  return {array.get_elements().begin(), array.get_elements().end()};
}

// The arguments are an array, an element and optionally the first subscript to consider.
Value find_positions(Arguments arguments, const CallContext& context) {
  if (arguments[0].is_null()) return {};
  if (arguments.size() > 2 && arguments[2].is_null())
    throw_sql_error(sqlstate::kNullValueNotAllowed, "initial position must not be null");
  Elements positions;
  std::int64_t position = get_lower_bound(context.argument_types[0], arguments[0]) - 1;
  for (const Value& element : arguments[0].get_elements()) {
    context.check_interrupts();
    ++position;
    if (compare_values(context.argument_types[1], element, arguments[1]) != 0) continue;
    if (arguments.size() > 2 && position >= arguments[2].get_integer())
      return Value::from_integer(position);
    positions.push_back(Value::from_integer(position));
  }
  return arguments.size() > 2 ? Value() : Value::from_array(std::move(positions));
}

Value replace_elements(const Value& array, const Value& old_element, const Value& new_element,
                       const CallContext& context) {
  if (array.is_null()) return {};
  Elements elements = copy_elements(array);
  for (Value& element : elements) {
    context.check_interrupts();
    if (compare_values(context.argument_types[1], element, old_element) == 0) element = new_element;
  }
  return Value::from_array(std::move(elements), array.is_zero_based());
}

Value sort_elements(Arguments arguments, const CallContext& context) {
  const bool is_descending = arguments.size() > 1 && arguments[1].get_bool();
  const bool is_nulls_first = arguments.size() > 2 ? arguments[2].get_bool() : is_descending;
  Elements elements = copy_elements(arguments[0]);
  std::ranges::stable_sort(elements, [&](const Value& left, const Value& right) {
    context.check_interrupts();
    const int order = compare_values(get_element_type(context.result_type), left, right);
    return (left.is_null() || right.is_null() ? is_nulls_first : is_descending) ? order > 0
                                                                                : order < 0;
  });
  return Value::from_array(std::move(elements), arguments[0].is_zero_based());
}

Value sample_elements(Arguments arguments, const CallContext& context) {
  Elements elements = copy_elements(arguments[0]);
  const std::size_t count =
      arguments.size() > 1 ? static_cast<std::size_t>(arguments[1].get_integer()) : elements.size();
  if (count > elements.size())
    throw_formatted_error(sqlstate::kInvalidParameterValue, "sample size must be between 0 and {}",
                          elements.size());
  for (std::size_t index = 0; index < count; ++index) {
    context.check_interrupts();
    std::swap(elements[index],
              elements[index + context.execution->random.generate_value<std::uint64_t>() %
                                   (elements.size() - index)]);
  }
  elements.resize(count);
  return Value::from_array(std::move(elements),
                           arguments.size() == 1 && arguments[0].is_zero_based());
}

Value trim_elements(const Value& array, std::int64_t count) {
  const std::span<const Value> elements = array.get_elements();
  if (count < 0 || count > std::ssize(elements)) {
    throw_formatted_error(sqlstate::kArraySubscriptError,
                          "number of elements to trim must be between 0 and {}", elements.size());
  }
  return Value::from_array({elements.begin(), elements.end() - count});
}

Value fill_array(const Value& element, const Value& dimensions) {
  if (dimensions.is_null() || std::ranges::any_of(dimensions.get_elements(), &Value::is_null)) {
    throw_sql_error(sqlstate::kNullValueNotAllowed, "dimension values cannot be null");
  }
  if (dimensions.get_elements().size() > 1) throw_unsupported("a multidimensional array");
  const std::size_t count =
      dimensions.get_elements().empty()
          ? 0
          : static_cast<std::uint32_t>(dimensions.get_elements()[0].get_integer());
  check_value_size(count * (sizeof(Value) + element.get_heap_size()));
  return Value::from_array(Elements(count, element));
}

std::int64_t find_bucket(const Value& operand, const Value& thresholds,
                         const CallContext& context) {
  const std::span<const Value> elements = thresholds.get_elements();
  if (std::ranges::any_of(elements, &Value::is_null))
    throw_sql_error(sqlstate::kNullValueNotAllowed, "thresholds array must not contain NULLs");
  return std::ranges::partition_point(elements,
                                      [&](const Value& element) {
                                        return compare_values(context.argument_types[0], element,
                                                              operand) <= 0;
                                      }) -
         elements.begin();
}

}  // namespace

void add_array_editing_functions(FunctionBuilder& builder) {
  builder
      .add_function("array_positions", {kAnyCompatibleArray, kAnyCompatible}, kInt4Array,
                    find_positions)
      .is_strict = false;
  builder
      .add_function("array_position", {kAnyCompatibleArray, kAnyCompatible, kInt4}, kInt4,
                    find_positions)
      .is_strict = false;
  builder
      .add_function("array_replace", {kAnyCompatibleArray, kAnyCompatible, kAnyCompatible},
                    kAnyCompatibleArray, call_adapted<replace_elements>)
      .is_strict = false;
  builder.add_function("array_fill", {kAnyElement, kInt4Array}, kAnyArray, call_adapted<fill_array>)
      .is_strict = false;
  builder.add_function("array_sort", {kAnyArray}, kAnyArray, sort_elements);
  builder.add_with_optional_parameter("array_sort", {kAnyArray, kBool, kBool}, kAnyArray,
                                      sort_elements);
  builder.add_function("array_shuffle", {kAnyArray}, kAnyArray, sample_elements,
                       Volatility::kVolatile);
  builder.add_function("array_sample", {kAnyArray, kInt4}, kAnyArray, sample_elements,
                       Volatility::kVolatile);
  builder.add_function("array_reverse", {kAnyArray}, kAnyArray, [](const Value& array) {
    return Value::from_array({array.get_elements().rbegin(), array.get_elements().rend()},
                             array.is_zero_based());
  });
  builder.add_function(
      "array_dims", {kAnyArray}, kText, [](const Value& array, const CallContext& context) {
        const int lower = get_lower_bound(context.argument_types[0], array);
        return array.get_elements().empty()
                   ? Value()
                   : Value::from_string(fmt::format("[{}:{}]", lower,
                                                    lower + std::ssize(array.get_elements()) - 1));
      });
  builder.add_function("trim_array", {kAnyArray, kInt4}, kAnyArray, call_adapted<trim_elements>);
  builder.add_function("width_bucket", {kAnyCompatible, kAnyCompatibleArray}, kInt4,
                       call_adapted<find_bucket>);
  builder.add_variadic_function(
      "num_nulls", {kAny}, kInt4,
      [](Arguments arguments, const CallContext&) {
        return Value::from_integer(std::ranges::count_if(arguments, &Value::is_null));
      },
      Volatility::kImmutable);
  builder.add_variadic_function(
      "num_nonnulls", {kAny}, kInt4,
      [](Arguments arguments, const CallContext&) {
        return Value::from_integer(std::ssize(arguments) -
                                   std::ranges::count_if(arguments, &Value::is_null));
      },
      Volatility::kImmutable);
}

}  // namespace holdfast::sql
