#include <algorithm>
#include <cmath>

#include "sql/functions/builtin_functions.h"
#include "sql/types/comparison.h"
#include "sql/types/interval.h"
#include "sql/types/type_info.h"
#include "sql/types/value_archive.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using enum TypeId;

Value find_mode(Arguments values, const Value& /*fraction*/, TypeId type) {
  Arguments longest_run;
  while (!values.empty()) {
    const auto end = std::ranges::find_if(
        values, [&](const Value& value) { return compare_values(type, value, values[0]) != 0; });
    if (end - values.begin() > std::ssize(longest_run)) longest_run = {values.begin(), end};
    values = {end, values.end()};
  }
  return longest_run[0];
}

template <bool kInterpolates>
Value find_percentile(Arguments values, const Value& fraction, TypeId type) {
  if (fraction.is_null()) return {};
  if (fraction.get_kind() == Value::Kind::kList) {
    std::vector<Value> results;
    for (const Value& element : fraction.get_elements())
      results.push_back(find_percentile<kInterpolates>(values, element, type));
    return Value::from_array(std::move(results));
  }
  const double number = fraction.get_float();
  if (std::isnan(number) || number < 0 || number > 1)
    throw_formatted_error(sqlstate::kNumericValueOutOfRange,
                          "percentile value {} is not between 0 and 1", number);
  const auto count = static_cast<double>(values.size());
  const double position =
      kInterpolates ? number * (count - 1) : std::max(std::ceil(number * count) - 1, 0.0);
  const auto index = static_cast<std::size_t>(position);
  const double weight = position - std::floor(position);
  const Value& lower = values[index];
  if (weight == 0) return lower;
  const Value& upper = values[index + 1];
  if (type == kFloat8)
    return Value::from_float(lower.get_float() + weight * (upper.get_float() - lower.get_float()));
  return Value::from_interval(add_intervals(
      lower.get_interval(),
      multiply_interval(subtract_intervals(upper.get_interval(), lower.get_interval()), weight)));
}

// The rows arrive sorted by their last argument.
template <auto kFindResult>
class OrderedSetAccumulator final : public Accumulator {
 public:
  void add_row(Arguments arguments, const CallContext& context) override {
    if (values_.empty()) fraction_ = arguments[0];
    if (arguments.size() > 1 &&
        compare_values(context.argument_types[0], fraction_, arguments[0]) != 0)
      throw_sql_error(sqlstate::kGroupingError, "a percentile must not vary within a group");
    heap_size_ += sizeof(Value) + values_.emplace_back(arguments.back()).get_heap_size();
  }
  [[nodiscard]] Value get_result(const CallContext& context) const override {
    return values_.empty() ? Value()
                           : kFindResult(values_, fraction_, context.argument_types.back());
  }
  [[nodiscard]] std::size_t get_heap_size() const override { return heap_size_; }
  void serialize_state(ValueArchive& archive) override {
    archive.serialize_fields(values_, fraction_, heap_size_);
  }

 private:
  std::vector<Value> values_;
  Value fraction_;
  std::size_t heap_size_ = 0;
};

}  // namespace

void add_ordered_set_aggregates(FunctionBuilder& builder) {
  using Continuous = OrderedSetAccumulator<find_percentile<true>>;
  using Discrete = OrderedSetAccumulator<find_percentile<false>>;
  builder.add_aggregate<OrderedSetAccumulator<find_mode>>("mode", {kAnyElement}, kAnyElement);
  builder.add_aggregate<Discrete>("percentile_disc", {kFloat8, kAnyElement}, kAnyElement);
  builder.add_aggregate<Discrete>("percentile_disc", {kFloat8Array, kAnyElement}, kAnyArray);
  for (const TypeId type : {kFloat8, kInterval}) {
    builder.add_aggregate<Continuous>("percentile_cont", {kFloat8, type}, type);
    builder.add_aggregate<Continuous>("percentile_cont", {kFloat8Array, type},
                                      get_array_type(type));
  }
}

}  // namespace holdfast::sql
