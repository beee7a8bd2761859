#include "sql/functions/builtin_functions.h"
#include "sql/types/comparison.h"
#include "sql/types/datetime.h"
#include "sql/types/interval.h"
#include "sql/types/numeric.h"
#include "sql/types/type_info.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using enum TypeId;

// Generates `start`, then applies `advance` until the result is NULL or passes `stop` in the
// direction of `step_sign`.
template <typename Advance>
std::unique_ptr<RowGenerator> make_series(TypeId type, const Value& start, const Value& stop,
                                          int step_sign, const Advance& advance) {
  if (step_sign == 0)
    throw_sql_error(sqlstate::kInvalidParameterValue, "step size cannot equal zero");
  return make_row_generator([=, current = start](std::span<Value> row) mutable {
    if (current.is_null() || compare_values(type, current, stop) * step_sign > 0) return false;
    row[0] = current;
    current = advance(current);
    return true;
  });
}

template <typename T>
int get_sign(T number) {
  return static_cast<int>(number > 0) - static_cast<int>(number < 0);
}

std::unique_ptr<RowGenerator> make_integer_series(std::int64_t start, std::int64_t stop,
                                                  std::int64_t step) {
  return make_series(kInt8, Value::from_integer(start), Value::from_integer(stop), get_sign(step),
                     [step](const Value& current) {
                       std::int64_t next = 0;
                       if (__builtin_add_overflow(current.get_integer(), step, &next))
                         return Value();
                       return Value::from_integer(next);
                     });
}

std::unique_ptr<RowGenerator> generate_integers(Arguments arguments, const CallContext&) {
  return make_integer_series(arguments[0].get_integer(), arguments[1].get_integer(),
                             arguments.size() > 2 ? arguments[2].get_integer() : 1);
}

std::unique_ptr<RowGenerator> generate_numerics(Arguments arguments, const CallContext&) {
  if (!std::ranges::all_of(arguments, is_finite_numeric)) {
    throw_sql_error(sqlstate::kInvalidParameterValue, "start, stop and step size must be finite");
  }
  const Value step = arguments.size() > 2 ? arguments[2] : make_numeric(1);
  return make_series(kNumeric, arguments[0], arguments[1], get_numeric_sign(step),
                     [step](const Value& current) { return add_numerics(current, step); });
}

std::unique_ptr<RowGenerator> generate_timestamps(Arguments arguments, const CallContext& context) {
  const Interval step = arguments[2].get_interval();
  const absl::TimeZone zone = get_zone_of_type(context.result_type, context);
  return make_series(
      context.result_type, arguments[0], arguments[1], get_sign(get_interval_span(step)),
      [step, zone](const Value& current) {
        return Value::from_integer(add_interval_to_timestamp(current.get_integer(), step, zone));
      });
}

std::unique_ptr<RowGenerator> generate_subscripts(Arguments arguments, const CallContext& context) {
  const std::int64_t first = get_lower_bound(context.argument_types[0], arguments[0]);
  const bool has_dimension = arguments[1].get_integer() == 1;
  const std::int64_t last =
      first + (has_dimension ? std::ssize(arguments[0].get_elements()) : 0) - 1;
  const bool is_reversed = arguments.size() > 2 && arguments[2].get_bool();
  return is_reversed ? make_integer_series(last, first, -1) : make_integer_series(first, last, 1);
}

std::unique_ptr<RowGenerator> generate_numbered_elements(Arguments arguments, const CallContext&) {
  return make_row_generator([array = arguments[0], index = 0](std::span<Value> row) mutable {
    if (index == std::ssize(array.get_elements())) return false;
    row[0] = array.get_elements()[index];
    row[1] = Value::from_integer(++index);
    return true;
  });
}

}  // namespace

void add_series_functions(FunctionBuilder& builder) {
  for (const TypeId type : {kInt4, kInt8, kNumeric}) {
    const auto generate = type == kNumeric ? generate_numerics : generate_integers;
    builder.add_generator("generate_series", {type, type}, type, generate);
    builder.add_generator("generate_series", {type, type, type}, type, generate);
  }
  for (const TypeId type : {kTimestamp, kTimestampTz}) {
    builder.add_generator("generate_series", {type, type, kInterval}, type, generate_timestamps)
        .volatility = get_zone_volatility(type);
  }
  builder.add_generator("generate_subscripts", {kAnyArray, kInt4}, kInt4, generate_subscripts);
  builder.add_generator("generate_subscripts", {kAnyArray, kInt4, kBool}, kInt4,
                        generate_subscripts);
  builder.add_generator("_pg_expandarray", {kAnyArray}, kRecord, generate_numbered_elements)
      .output_columns = {{"x", kAnyElement}, {"n", kInt4}};
  builder.add_generator(
      "unnest", {kAnyArray}, kAnyElement,
      [](Arguments arguments, const CallContext&) { return make_element_generator(arguments[0]); });
}

}  // namespace holdfast::sql
