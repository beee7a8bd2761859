#include <algorithm>

#include "common/sql_error.h"
#include "sql/functions/builtin_functions.h"
#include "sql/functions/string_search.h"
#include "sql/types/comparison.h"
#include "sql/types/type_info.h"
#include "sql/types/utf8.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

using enum TypeId;
using std::int64_t;

// Treats NULL as an empty array.
Arguments get_elements_or_empty(const Value& array) {
  return array.is_null() ? Arguments() : array.get_elements();
}

// The result has the lower bound of `model`, which may be NULL.
Value concatenate_elements(Arguments left, Arguments right, const Value& model = {}) {
  std::vector<Value> elements(left.begin(), left.end());
  elements.insert(elements.end(), right.begin(), right.end());
  return Value::from_array(std::move(elements), !model.is_null() && model.is_zero_based());
}

int64_t get_first_subscript(const Value& array, const CallContext& context) {
  return get_lower_bound(context.argument_types[0], array);
}

Value slice_array(const Value& array, int64_t first, int64_t last, const CallContext& context) {
  const int64_t size = std::ssize(array.get_elements());
  const int64_t begin = std::clamp<int64_t>(first - get_first_subscript(array, context), 0, size);
  const int64_t end =
      std::clamp<int64_t>(last - get_first_subscript(array, context) + 1, begin, size);
  return concatenate_elements(array.get_elements().subspan(begin, end - begin), {});
}

// Returns `result`, or nothing if `array` does not have the dimension.
std::optional<int64_t> if_has_dimension(const Value& array, int64_t dimension, int64_t result) {
  return dimension == 1 && !array.get_elements().empty() ? std::optional(result) : std::nullopt;
}

// Returns how many elements of `probes` are in `array`. NULL equals nothing.
std::size_t count_contained(const Value& array, const Value& probes, const CallContext& context) {
  const TypeId type = get_element_type(context.argument_types[0]);
  const auto is_less = [&](const Value& left, const Value& right) {
    context.check_interrupts();
    return compare_values(type, left, right) < 0;
  };
  std::vector<Value> sorted(array.get_elements().begin(), array.get_elements().end());
  std::ranges::sort(sorted, is_less);
  return std::ranges::count_if(probes.get_elements(), [&](const Value& probe) {
    return !probe.is_null() && std::ranges::binary_search(sorted, probe, is_less);
  });
}

bool contains_all(const Value& array, const Value& probes, const CallContext& context) {
  return count_contained(array, probes, context) == probes.get_elements().size();
}

Value find_element(const Value& array, const Value& element, const CallContext& context) {
  const Arguments elements = get_elements_or_empty(array);
  for (int64_t index = 0; index < std::ssize(elements); ++index) {
    context.check_interrupts();
    if (compare_values(context.argument_types[1], elements[index], element) == 0)
      return Value::from_integer(index + get_first_subscript(array, context));
  }
  return {};
}

Value remove_elements(const Value& array, const Value& element, const CallContext& context) {
  if (array.is_null()) return {};
  std::vector<Value> elements;
  std::ranges::copy_if(array.get_elements(), std::back_inserter(elements),
                       [&](const Value& candidate) {
                         context.check_interrupts();
                         return compare_values(context.argument_types[1], candidate, element) != 0;
                       });
  return Value::from_array(std::move(elements), array.is_zero_based());
}

// The optional third argument is the text for NULL elements.
Value join_elements(Arguments arguments, const CallContext& context) {
  if (arguments[0].is_null() || arguments[1].is_null()) return {};
  const Value null_text = arguments.size() > 2 ? arguments[2] : Value();
  std::string text;
  bool has_part = false;
  for (const Value& element : arguments[0].get_elements()) {
    context.check_interrupts();
    if (element.is_null() && null_text.is_null()) continue;
    if (std::exchange(has_part, true)) text += arguments[1].get_string();
    append_text_value(text, element.is_null() ? kText : get_element_type(context.argument_types[0]),
                      element.is_null() ? null_text : element, context.get_format_settings());
    check_value_size(text.size());
  }
  return Value::from_string(text);
}

// A NULL delimiter splits into characters. The optional third argument is the text of NULL.
Value split_string(Arguments arguments, const CallContext&) {
  if (arguments[0].is_null()) return {};
  std::vector<Value> parts;
  const auto add_part = [&](std::string_view part) {
    const bool is_null =
        arguments.size() > 2 && !arguments[2].is_null() && part == arguments[2].get_string();
    parts.push_back(is_null ? Value() : Value::from_string(part));
    check_value_size(parts.size() * sizeof(Value));
  };
  std::string_view text = arguments[0].get_string();
  if (arguments[1].is_null() || text.empty()) {
    for (; !text.empty(); text.remove_prefix(get_character_prefix(text, 1).size()))
      add_part(get_character_prefix(text, 1));
  } else if (arguments[1].get_string().empty()) {
    add_part(text);
  } else {
    visit_parts(text, arguments[1].get_string(), add_part);
  }
  return Value::from_array(std::move(parts));
}

void add_concatenation(FunctionBuilder& builder, std::string_view name, TypeId left_type,
                       TypeId right_type, Implementation implementation) {
  builder.add_function(name, {left_type, right_type}, kAnyCompatibleArray, implementation)
      .is_strict = false;
  builder.add_operator("||", {left_type, right_type}, kAnyCompatibleArray, implementation)
      .is_strict = false;
}

void add_subscript_functions(FunctionBuilder& builder) {
  builder.add_function(
      "name_subscript", {kName, kInt4}, kChar, [](std::string_view name, std::int64_t index) {
        if (index < 0 || std::cmp_greater(index, kMaxNameSize)) return Value();
        return Value::from_string(
            name.substr(std::min(static_cast<std::size_t>(index), name.size()), 1));
      });
  builder.add_function(
      "array_subscript", {kAnyArray, kInt4}, kAnyElement,
      [](const Value& array, int64_t subscript, const CallContext& context) {
        const auto index =
            static_cast<std::size_t>(subscript - get_first_subscript(array, context));
        return index < array.get_elements().size() ? array.get_elements()[index] : Value();
      });
  builder.add_function("array_slice", {kAnyArray, kInt4, kInt4}, kAnyArray,
                       call_adapted<slice_array>);
  builder.add_function("cardinality", {kAnyArray}, kInt4,
                       [](const Value& array) { return array.get_elements().size(); });
  builder.add_function("array_ndims", {kAnyArray}, kInt4,
                       [](const Value& array) { return if_has_dimension(array, 1, 1); });
  builder.add_function(
      "array_length", {kAnyArray, kInt4}, kInt4, [](const Value& array, int64_t dimension) {
        return if_has_dimension(array, dimension, std::ssize(array.get_elements()));
      });
  builder.add_function("array_lower", {kAnyArray, kInt4}, kInt4,
                       [](const Value& array, int64_t dimension, const CallContext& context) {
                         return if_has_dimension(array, dimension,
                                                 get_first_subscript(array, context));
                       });
  builder.add_function("array_upper", {kAnyArray, kInt4}, kInt4,
                       [](const Value& array, int64_t dimension, const CallContext& context) {
                         return if_has_dimension(array, dimension,
                                                 get_first_subscript(array, context) +
                                                     std::ssize(array.get_elements()) - 1);
                       });
}

Value make_record(Arguments arguments, const CallContext& context) {
  return Value::from_record({arguments.begin(), arguments.end()},
                            {context.argument_types.begin(), context.argument_types.end()});
}

// The first argument is the array of the names.
Value make_named_record(Arguments arguments, const CallContext& context) {
  if (context.argument_types[0] != kTextArray || arguments[0].is_null() ||
      arguments[0].get_elements().size() != arguments.size() - 1 ||
      std::ranges::any_of(arguments[0].get_elements(), &Value::is_null)) {
    throw_sql_error(sqlstate::kInvalidParameterValue, "named_row needs one name for each field");
  }
  return Value::from_record({arguments.begin() + 1, arguments.end()},
                            {context.argument_types.begin() + 1, context.argument_types.end()},
                            arguments[0]);
}

// A record IS NULL if all of its fields are, and IS NOT NULL if none is.
template <bool kIsNull>
bool test_record_fields(const Value& record) {
  if (record.is_null()) return kIsNull;
  return std::ranges::all_of(record.get_elements(),
                             [](const Value& field) { return field.is_null() == kIsNull; });
}

}  // namespace

void add_array_functions(FunctionBuilder& builder) {
  add_subscript_functions(builder);
  add_concatenation(builder, "array_append", kAnyCompatibleArray, kAnyCompatible,
                    [](const Value& array, const Value& element) {
                      return concatenate_elements(get_elements_or_empty(array), {&element, 1},
                                                  array);
                    });
  add_concatenation(builder, "array_prepend", kAnyCompatible, kAnyCompatibleArray,
                    [](const Value& element, const Value& array) {
                      return concatenate_elements({&element, 1}, get_elements_or_empty(array),
                                                  array);
                    });
  add_concatenation(builder, "array_cat", kAnyCompatibleArray, kAnyCompatibleArray,
                    [](const Value& left, const Value& right) {
                      if (right.is_null()) return left;
                      if (get_elements_or_empty(left).empty()) return right;
                      return concatenate_elements(left.get_elements(), right.get_elements(), left);
                    });
  builder.add_operator("@>", {kAnyArray, kAnyArray}, kBool, call_adapted<contains_all>);
  builder.add_operator("<@", {kAnyArray, kAnyArray}, kBool,
                       call_commuted<call_adapted<contains_all>>);
  builder.add_operator("&&", {kAnyArray, kAnyArray}, kBool,
                       [](const Value& left, const Value& right, const CallContext& context) {
                         return count_contained(left, right, context) > 0;
                       });
  const FunctionBuilder::Types search_types = {kAnyCompatibleArray, kAnyCompatible};
  builder.add_function("array_position", search_types, kInt4, call_adapted<find_element>)
      .is_strict = false;
  builder
      .add_function("array_remove", search_types, kAnyCompatibleArray,
                    call_adapted<remove_elements>)
      .is_strict = false;
  for (const std::size_t parameter_count : {2, 3}) {
    FunctionBuilder::Types types(parameter_count, kText);
    builder.add_function("string_to_array", types, kTextArray, split_string).is_strict = false;
    types.front() = kAnyArray;
    builder.add_function("array_to_string", types, kText, join_elements, Volatility::kStable)
        .is_strict = false;
  }
  builder.add_function("row", {}, kRecord, make_record);
  builder.add_variadic_function("row", {kAny}, kRecord, make_record, Volatility::kImmutable);
  builder.add_variadic_function("named_row", {kAny}, kRecord, make_named_record,
                                Volatility::kImmutable);
  builder.add_function("is_null_row", {kRecord}, kBool, call_adapted<test_record_fields<true>>)
      .is_strict = false;
  builder.add_function("is_complete_row", {kRecord}, kBool, call_adapted<test_record_fields<false>>)
      .is_strict = false;
}

}  // namespace holdfast::sql
