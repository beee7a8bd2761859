#include "sql/functions/builtin_functions.h"
#include "sql/functions/large_values.h"
#include "sql/types/range.h"
#include "sql/types/type_info.h"
#include "sql/types/value_archive.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using enum TypeId;

bool is_range_result(const CallContext& context) {
  return find_range_type(context.result_type)->range_type == context.result_type;
}

Value construct_range(Arguments arguments, const CallContext& context) {
  if (arguments.size() > 2 && arguments[2].is_null()) {
    throw_sql_error(sqlstate::kDataException, "range constructor flags argument must not be null");
  }
  const std::string_view flags = arguments.size() > 2 ? arguments[2].get_string() : "[)";
  if (flags != "[)" && flags != "[]" && flags != "(]" && flags != "()") {
    throw SqlException({.sqlstate = sqlstate::kSyntaxError,
                        .message = "invalid range bound flags",
                        .hint = R"x(Valid values are "[]", "[)", "(]", and "()".)x"});
  }
  return encode_ranges(
      make_range(context.argument_types[0],
                 {{.value = arguments[0], .is_inclusive = flags[0] == '[', .is_lower = true},
                  {.value = arguments[1], .is_inclusive = flags[1] == ']'}}));
}

RangeSet unite_values(std::span<const Value> values) {
  RangeSet ranges;
  for (const Value& value : values) {
    if (value.is_null()) {
      throw_sql_error(sqlstate::kNullValueNotAllowed,
                      "multirange values cannot contain null members");
    }
    for (Range& range : decode_ranges(value)) ranges.push_back(std::move(range));
  }
  return normalize_ranges(std::move(ranges));
}

Value unite_arguments(Arguments arguments, const CallContext& context) {
  const RangeSet ranges = unite_values(arguments);
  if (ranges.size() > 1 && is_range_result(context)) {
    throw_sql_error(sqlstate::kDataException, "result of range union would not be contiguous");
  }
  return encode_ranges(ranges);
}

Value subtract_values(const Value& left, const Value& right, const CallContext& context) {
  const RangeSet ranges = subtract_ranges(decode_ranges(left), decode_ranges(right));
  if (ranges.size() > 1 && is_range_result(context)) {
    throw_sql_error(sqlstate::kDataException, "result of range difference would not be contiguous");
  }
  return encode_ranges(ranges);
}

Value intersect_values(const Value& left, const Value& right) {
  return encode_ranges(intersect_ranges(decode_ranges(left), decode_ranges(right)));
}

Value merge_arguments(Arguments arguments, const CallContext& /*context*/) {
  return encode_ranges(compute_hull(unite_values(arguments)));
}

bool contains_ranges(const RangeSet& left, const RangeSet& right) {
  const auto* container = left.begin();
  return std::ranges::all_of(right, [&](const Range& range) {
    while (container != left.end() && compare_bounds(container->upper, range.upper) < 0)
      ++container;
    return container != left.end() && compare_bounds(container->lower, range.lower) <= 0;
  });
}

bool contains_element(const Value& ranges, const Value& element) {
  return contains_ranges(decode_ranges(ranges),
                         {Range{{.value = element, .is_inclusive = true, .is_lower = true},
                                {.value = element, .is_inclusive = true}}});
}

bool is_before(const RangeSet& left, const RangeSet& right) {
  return !left.empty() && !right.empty() &&
         compare_bounds(left.back().upper, right.front().lower) < 0;
}

bool has_no_later_end(const RangeSet& left, const RangeSet& right) {
  return !left.empty() && !right.empty() &&
         compare_bounds(left.back().upper, right.back().upper) <= 0;
}

bool has_no_earlier_start(const RangeSet& left, const RangeSet& right) {
  return !left.empty() && !right.empty() &&
         compare_bounds(left.front().lower, right.front().lower) >= 0;
}

template <auto kPredicate>
Value test_ranges(Arguments arguments, const CallContext& /*context*/) {
  return Value::from_bool(kPredicate(decode_ranges(arguments[0]), decode_ranges(arguments[1])));
}

template <RangeBound Range::* kBound>
void add_bound_functions(FunctionBuilder& builder, TypeId type, std::string_view value_name,
                         std::string_view inclusive_name, std::string_view unbounded_name) {
  builder.add_function(value_name, {type}, kAnyElement, [](const Value& value) {
    const RangeSet hull = compute_hull(decode_ranges(value));
    return hull.empty() ? Value() : (hull[0].*kBound).value;
  });
  builder.add_function(inclusive_name, {type}, kBool, [](const Value& value) {
    const RangeSet hull = compute_hull(decode_ranges(value));
    return !hull.empty() && (hull[0].*kBound).is_inclusive;
  });
  builder.add_function(unbounded_name, {type}, kBool, [](const Value& value) {
    const RangeSet hull = compute_hull(decode_ranges(value));
    return !hull.empty() && (hull[0].*kBound).value.is_null();
  });
}

Value merge_ranges(std::string_view encoded_ranges, const CallContext& /*context*/) {
  return encode_ranges(normalize_ranges(decode_ranges(Value::from_string(encoded_ranges))));
}

// The concatenation of encoded ranges is the encoding of their unsorted list.
class UnionAccumulator final : public Accumulator {
 public:
  void add_row(Arguments arguments, const CallContext& /*context*/) override {
    has_rows_ = true;
    encoded_ranges_ += arguments[0].get_string();
    check_value_size(encoded_ranges_.size());
  }
  [[nodiscard]] Value get_result(const CallContext& context) const override {
    return has_rows_ ? convert_large_bytes<merge_ranges>(encoded_ranges_, context) : Value();
  }
  [[nodiscard]] std::size_t get_heap_size() const override { return encoded_ranges_.size(); }
  void serialize_state(ValueArchive& archive) override {
    archive.serialize_fields(has_rows_, encoded_ranges_);
  }

 private:
  bool has_rows_ = false;
  std::string encoded_ranges_;
};

class IntersectionAccumulator final : public Accumulator {
 public:
  void add_row(Arguments arguments, const CallContext& /*context*/) override {
    result_ = result_.is_null() ? arguments[0] : intersect_values(result_, arguments[0]);
  }
  [[nodiscard]] Value get_result(const CallContext& /*context*/) const override { return result_; }
  [[nodiscard]] std::size_t get_heap_size() const override { return result_.get_heap_size(); }
  void serialize_state(ValueArchive& archive) override { archive.serialize_fields(result_); }

 private:
  Value result_;
};

std::unique_ptr<RowGenerator> unnest_multirange(Arguments arguments,
                                                const CallContext& /*context*/) {
  std::vector<Value> elements;
  for (const Range& range : decode_ranges(arguments[0])) elements.push_back(encode_ranges({range}));
  return make_element_generator(Value::from_array(std::move(elements)));
}

void add_constructors(FunctionBuilder& builder) {
  for (const auto& [range_type, multirange_type, subtype] : kRangeTypes) {
    const std::string_view name = get_type_info(range_type).name;
    builder.add_function(name, {subtype, subtype}, range_type, construct_range).is_strict = false;
    builder.add_function(name, {subtype, subtype, kText}, range_type, construct_range).is_strict =
        false;
    const std::string_view multirange_name = get_type_info(multirange_type).name;
    builder.add_function(multirange_name, {}, multirange_type, unite_arguments);
    builder.add_function(multirange_name, {range_type}, multirange_type, unite_arguments);
    builder.add_variadic_function(multirange_name, {range_type, range_type}, multirange_type,
                                  unite_arguments, Volatility::kImmutable);
    builder.add_cast(range_type, multirange_type, CastContext::kExplicit, unite_arguments);
  }
  builder.add_function("multirange", {kAnyRange}, kAnyMultirange, unite_arguments);
}

}  // namespace

void add_range_functions(FunctionBuilder& builder) {
  add_constructors(builder);
  for (const TypeId type : {kAnyRange, kAnyMultirange}) {
    for (const TypeId other_type : {kAnyRange, kAnyMultirange}) {
      const FunctionBuilder::Types types = {type, other_type};
      builder.add_operator("&&", types, kBool, test_ranges<have_overlap>);
      builder.add_operator("@>", types, kBool, test_ranges<contains_ranges>);
      builder.add_operator("<@", types, kBool, call_commuted<test_ranges<contains_ranges>>);
      builder.add_operator("<<", types, kBool, test_ranges<is_before>);
      builder.add_operator(">>", types, kBool, call_commuted<test_ranges<is_before>>);
      builder.add_operator("&<", types, kBool, test_ranges<has_no_later_end>);
      builder.add_operator("&>", types, kBool, test_ranges<has_no_earlier_start>);
      builder.add_operator("-|-", types, kBool, test_ranges<are_adjacent>);
    }
    builder.add_operator("@>", {type, kAnyElement}, kBool, call_adapted<contains_element>);
    builder.add_operator("<@", {kAnyElement, type}, kBool,
                         call_commuted<call_adapted<contains_element>>);
    builder.add_operator("+", {type, type}, type, unite_arguments);
    builder.add_operator("-", {type, type}, type, call_adapted<subtract_values>);
    builder.add_operator("*", {type, type}, type, call_adapted<intersect_values>);
    add_bound_functions<&Range::lower>(builder, type, "lower", "lower_inc", "lower_inf");
    add_bound_functions<&Range::upper>(builder, type, "upper", "upper_inc", "upper_inf");
    builder.add_function("isempty", {type}, kBool,
                         [](std::string_view bytes) { return bytes.empty(); });
    builder.add_aggregate<UnionAccumulator>("range_agg", {type}, kAnyMultirange);
    builder.add_aggregate<IntersectionAccumulator>("range_intersect_agg", {type}, type);
  }
  builder.add_function("range_merge", {kAnyRange, kAnyRange}, kAnyRange, merge_arguments);
  builder.add_function("range_merge", {kAnyMultirange}, kAnyRange, merge_arguments);
  builder.add_generator("unnest", {kAnyMultirange}, kAnyRange, unnest_multirange);
}

}  // namespace holdfast::sql
