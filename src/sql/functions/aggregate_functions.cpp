#include <cmath>
#include <functional>

#include "sql/functions/builtin_functions.h"
#include "sql/types/comparison.h"
#include "sql/types/interval.h"
#include "sql/types/numeric.h"
#include "sql/types/value_archive.h"

namespace holdfast::sql {
namespace {

using enum TypeId;

// `Derived` has merge_state(const Derived& later, const CallContext&).
template <typename Derived>
class MergeableAccumulator : public Accumulator {
 public:
  [[nodiscard]] bool can_merge() const final { return true; }
  void merge_rows(const Accumulator& later, const CallContext& context) final {
    static_cast<Derived&>(*this).merge_state(static_cast<const Derived&>(later), context);
  }

 private:
  friend Derived;
  MergeableAccumulator() = default;
};

class CountAccumulator final : public MergeableAccumulator<CountAccumulator> {
 public:
  bool try_remove_row(Arguments) override {
    --row_count_;
    return true;
  }
  void merge_state(const CountAccumulator& later, const CallContext&) {
    row_count_ += later.row_count_;
  }
  void add_row(Arguments, const CallContext&) override { ++row_count_; }
  [[nodiscard]] Value get_result(const CallContext&) const override {
    return Value::from_integer(row_count_);
  }
  void serialize_state(ValueArchive& archive) override { archive.serialize_fields(row_count_); }

 private:
  std::int64_t row_count_ = 0;
};

// Starts with the first input and combines it with each further one.
template <Value (*kCombine)(const Value& state, const Value& input, TypeId type)>
class FoldAccumulator : public Accumulator {
 public:
  void add_row(Arguments arguments, const CallContext& context) override {
    state_ = row_count_++ == 0 ? arguments[0] : kCombine(state_, arguments[0], context.result_type);
  }
  [[nodiscard]] Value get_result(const CallContext&) const override { return state_; }
  [[nodiscard]] std::size_t get_heap_size() const override { return state_.get_heap_size(); }
  void serialize_state(ValueArchive& archive) override {
    archive.serialize_fields(state_, row_count_);
  }

 protected:
  [[nodiscard]] std::int64_t get_row_count() const { return row_count_; }

 private:
  Value state_;
  std::int64_t row_count_ = 0;
};

// Keeps the last input unless `Predicate` prefers the state.
template <typename Predicate>
class ExtremeAccumulator final : public MergeableAccumulator<ExtremeAccumulator<Predicate>> {
 public:
  void merge_state(const ExtremeAccumulator& later, const CallContext& context) {
    if (!later.state_.is_null()) add_row({&later.state_, 1}, context);
  }
  void add_row(Arguments arguments, const CallContext& context) override {
    if (state_.is_null() ||
        !Predicate()(compare_values(context.result_type, state_, arguments[0]), 0)) {
      state_ = arguments[0];
    }
  }
  [[nodiscard]] Value get_result(const CallContext&) const override { return state_; }
  [[nodiscard]] std::size_t get_heap_size() const override { return state_.get_heap_size(); }
  void serialize_state(ValueArchive& archive) override { archive.serialize_fields(state_); }

 private:
  Value state_;
};

template <typename Operation>
Value combine_bits(const Value& state, const Value& input, TypeId) {
  return Value::from_integer(Operation()(state.get_integer(), input.get_integer()));
}

template <typename Operation>
class BitAccumulator final : public FoldAccumulator<combine_bits<Operation>> {
 public:
  [[nodiscard]] bool can_merge() const override { return true; }
  void merge_rows(const Accumulator& later, const CallContext& context) override {
    if (const Value bits = later.get_result(context); !bits.is_null())
      this->add_row({&bits, 1}, context);
  }
};

// `type` is interval, float4 or float8.
Value add_values(const Value& left, const Value& right, TypeId type) {
  if (type == kInterval) {
    return Value::from_interval(add_intervals(left.get_interval(), right.get_interval()));
  }
  const bool has_infinity = std::isinf(left.get_float()) || std::isinf(right.get_float());
  return Value::from_float(
      check_float_result(left.get_float() + right.get_float(), type, has_infinity));
}

class AverageAccumulator final : public FoldAccumulator<add_values> {
 public:
  [[nodiscard]] Value get_result(const CallContext& context) const override {
    const Value sum = FoldAccumulator::get_result(context);
    if (sum.is_null()) return {};
    const auto divisor = static_cast<double>(get_row_count());
    return context.result_type == kInterval
               ? Value::from_interval(divide_interval(sum.get_interval(), divisor))
               : Value::from_float(sum.get_float() / divisor);
  }
};

// Small inputs with the scale of the first one are added as integers.
template <bool kIsAverage>
class NumericSumAccumulator final : public MergeableAccumulator<NumericSumAccumulator<kIsAverage>> {
 public:
  void add_row(Arguments arguments, const CallContext&) override {
    const Value& input = arguments[0];
    if (row_count_++ == 0 && input.get_kind() == Value::Kind::kSmallNumeric)
      scale_ = input.get_small_numeric().scale;
    if (has_common_scale(input)) {
      coefficient_sum_ += input.get_small_numeric().coefficient;
    } else {
      add_other_value(input);
    }
  }
  // The scale of the result is the largest of its inputs, so all must have the same.
  bool try_remove_row(Arguments arguments) override {
    if (!other_sum_.is_null() || row_count_ == 1) return false;
    coefficient_sum_ -= arguments[0].get_small_numeric().coefficient;
    --row_count_;
    return true;
  }
  void merge_state(const NumericSumAccumulator& later, const CallContext&) {
    if (later.row_count_ == 0) return;
    if (row_count_ == 0) scale_ = later.scale_;
    row_count_ += later.row_count_;
    if (scale_ != later.scale_ || !later.other_sum_.is_null())
      return add_other_value(later.compute_sum());
    coefficient_sum_ += later.coefficient_sum_;
  }

  [[nodiscard]] Value get_result(const CallContext&) const override {
    if (row_count_ == 0) return {};
    return kIsAverage ? divide_numerics(compute_sum(), make_numeric(row_count_)) : compute_sum();
  }
  [[nodiscard]] std::size_t get_heap_size() const override { return other_sum_.get_heap_size(); }
  void serialize_state(ValueArchive& archive) override {
    archive.serialize_bits(coefficient_sum_);
    archive.serialize_fields(other_sum_, row_count_, scale_);
  }

 private:
  [[nodiscard]] bool has_common_scale(const Value& input) const {
    return input.get_kind() == Value::Kind::kSmallNumeric &&
           input.get_small_numeric().scale == scale_;
  }
  void add_other_value(const Value& value) {
    other_sum_ = other_sum_.is_null() ? value : add_numerics(other_sum_, value);
  }
  [[nodiscard]] Value compute_sum() const {
    const Value sum = make_scaled_numeric(coefficient_sum_, scale_);
    return other_sum_.is_null() ? sum : add_numerics(sum, other_sum_);
  }

  std::int64_t row_count_ = 0;
  Int128 coefficient_sum_ = 0;
  Value other_sum_;
  std::int32_t scale_ = 0;
};

template <bool kIsAverage>
class IntegerSumAccumulator final : public MergeableAccumulator<IntegerSumAccumulator<kIsAverage>> {
 public:
  bool try_remove_row(Arguments arguments) override {
    sum_ -= arguments[0].get_integer();
    --row_count_;
    return true;
  }
  void merge_state(const IntegerSumAccumulator& later, const CallContext&) {
    sum_ += later.sum_;
    row_count_ += later.row_count_;
  }
  void add_row(Arguments arguments, const CallContext&) override {
    sum_ += arguments[0].get_integer();
    ++row_count_;
  }

  [[nodiscard]] Value get_result(const CallContext& context) const override {
    if (row_count_ == 0) return {};
    Value sum = make_scaled_numeric(sum_, 0);
    if (kIsAverage) return divide_numerics(sum, make_numeric(row_count_));
    if (context.result_type == kNumeric) return sum;
    return Value::from_integer(convert_numeric_to_integer(sum, kInt8));
  }
  void serialize_state(ValueArchive& archive) override {
    archive.serialize_bits(sum_);
    archive.serialize_fields(row_count_);
  }

 private:
  Int128 sum_ = 0;
  std::int64_t row_count_ = 0;
};

// Uses the Youngs-Cramer algorithm, as PostgreSQL does, so that results agree to the last digit.
template <bool kIsSample, bool kIsDeviation>
class FloatVarianceAccumulator final : public Accumulator {
 public:
  void add_row(Arguments arguments, const CallContext&) override {
    const double input = arguments[0].get_float();
    row_count_ += 1;
    sum_ += input;
    if (!std::isfinite(input)) squared_deviations_ = NAN;
    if (row_count_ == 1) return;
    const double deviation = input * row_count_ - sum_;
    squared_deviations_ = check_float_result(
        squared_deviations_ + deviation * deviation / (row_count_ * (row_count_ - 1)), kFloat8,
        false);
  }

  [[nodiscard]] Value get_result(const CallContext&) const override {
    const double divisor = row_count_ - (kIsSample ? 1 : 0);
    if (divisor <= 0) return {};
    const double variance = squared_deviations_ / divisor;
    return Value::from_float(kIsDeviation ? std::sqrt(variance) : variance);
  }
  void serialize_state(ValueArchive& archive) override {
    for (double* number : {&row_count_, &sum_, &squared_deviations_})
      archive.serialize_bits(*number);
  }

 private:
  double row_count_ = 0;
  double sum_ = 0;
  double squared_deviations_ = 0;
};

template <bool kIsSample, bool kIsDeviation>
class NumericVarianceAccumulator final
    : public MergeableAccumulator<NumericVarianceAccumulator<kIsSample, kIsDeviation>> {
 public:
  void merge_state(const NumericVarianceAccumulator& later, const CallContext&) {
    row_count_ += later.row_count_;
    sum_ = add_numerics(sum_, later.sum_);
    sum_of_squares_ = add_numerics(sum_of_squares_, later.sum_of_squares_);
  }
  void add_row(Arguments arguments, const CallContext& context) override {
    const Value input = context.argument_types[0] == kNumeric
                            ? arguments[0]
                            : make_numeric(arguments[0].get_integer());
    ++row_count_;
    sum_ = add_numerics(sum_, input);
    sum_of_squares_ = add_numerics(sum_of_squares_, multiply_numerics(input, input));
  }

  [[nodiscard]] Value get_result(const CallContext&) const override {
    const std::int64_t degrees_of_freedom = row_count_ - (kIsSample ? 1 : 0);
    if (degrees_of_freedom <= 0) return {};
    const Value count = make_numeric(row_count_);
    const Value numerator =
        subtract_numerics(multiply_numerics(count, sum_of_squares_), multiply_numerics(sum_, sum_));
    if (get_numeric_sign(numerator) <= 0) return make_numeric(0);
    Value variance =
        divide_numerics(numerator, multiply_numerics(count, make_numeric(degrees_of_freedom)));
    if (!kIsDeviation || !is_finite_numeric(variance)) return variance;
    return get_numeric_square_root(variance, get_numeric_scale(variance));
  }
  void serialize_state(ValueArchive& archive) override {
    archive.serialize_fields(row_count_, sum_, sum_of_squares_);
  }

 private:
  std::int64_t row_count_ = 0;
  Value sum_ = make_numeric(0);
  Value sum_of_squares_ = make_numeric(0);
};

template <bool kIsSample, bool kIsDeviation>
void add_variance(FunctionBuilder& builder, std::string_view name) {
  for (const TypeId type : {kInt2, kInt4, kInt8, kNumeric}) {
    builder.add_aggregate<NumericVarianceAccumulator<kIsSample, kIsDeviation>>(name, {type},
                                                                               kNumeric);
  }
  builder.add_aggregate<FloatVarianceAccumulator<kIsSample, kIsDeviation>>(name, {kFloat8},
                                                                           kFloat8);
}

class StringAccumulator final : public Accumulator {
 public:
  void add_row(Arguments arguments, const CallContext&) override {
    if (arguments[0].is_null()) return;
    if (std::exchange(has_input_, true) && !arguments[1].is_null())
      text_ += arguments[1].get_string();
    text_ += arguments[0].get_string();
    check_value_size(text_.size());
  }
  [[nodiscard]] Value get_result(const CallContext&) const override {
    return has_input_ ? Value::from_string(text_) : Value();
  }
  [[nodiscard]] std::size_t get_heap_size() const override { return text_.size(); }
  void serialize_state(ValueArchive& archive) override {
    archive.serialize_fields(text_, has_input_);
  }

 private:
  std::string text_;
  bool has_input_ = false;
};

class ArrayAccumulator final : public Accumulator {
 public:
  void add_row(Arguments arguments, const CallContext&) override {
    check_value_size(heap_size_ += sizeof(Value) + arguments[0].get_heap_size());
    elements_.push_back(arguments[0]);
  }
  [[nodiscard]] Value get_result(const CallContext&) const override {
    return elements_.empty() ? Value() : Value::from_array(elements_);
  }
  [[nodiscard]] std::size_t get_heap_size() const override { return heap_size_; }
  void serialize_state(ValueArchive& archive) override {
    archive.serialize_fields(elements_, heap_size_);
  }

 private:
  std::vector<Value> elements_;
  std::size_t heap_size_ = 0;
};

}  // namespace

void add_aggregate_functions(FunctionBuilder& builder) {
  using AndAccumulator = BitAccumulator<std::bit_and<>>;
  using OrAccumulator = BitAccumulator<std::bit_or<>>;

  builder.add_aggregate<CountAccumulator>("count", {}, kInt8);
  builder.add_aggregate<CountAccumulator>("count", {kAny}, kInt8);
  for (const TypeId type : {kInt2, kInt4, kInt8}) {
    builder.add_aggregate<IntegerSumAccumulator<false>>("sum", {type},
                                                        type == kInt8 ? kNumeric : kInt8);
    builder.add_aggregate<IntegerSumAccumulator<true>>("avg", {type}, kNumeric);
    builder.add_aggregate<AndAccumulator>("bit_and", {type}, type);
    builder.add_aggregate<OrAccumulator>("bit_or", {type}, type);
    builder.add_aggregate<BitAccumulator<std::bit_xor<>>>("bit_xor", {type}, type);
  }
  builder.add_aggregate<NumericSumAccumulator<false>>("sum", {kNumeric}, kNumeric);
  builder.add_aggregate<NumericSumAccumulator<true>>("avg", {kNumeric}, kNumeric);
  for (const TypeId type : {kFloat4, kFloat8, kInterval}) {
    builder.add_aggregate<FoldAccumulator<add_values>>("sum", {type}, type);
    builder.add_aggregate<AverageAccumulator>("avg", {type}, type == kFloat4 ? kFloat8 : type);
  }
  for (const TypeId type :
       {kInt2,     kInt4,    kInt8,  kOid,       kFloat4,      kFloat8,   kNumeric, kText,
        kBpchar,   kDate,    kTime,  kTimestamp, kTimestampTz, kInterval, kXid8,    kPgLsn,
        kAnyArray, kAnyEnum, kBytea, kInet,      kRowId,       kRecord,   kTimeTz,  kCitext}) {
    builder.add_aggregate<ExtremeAccumulator<std::less<>>>("min", {type}, type);
    builder.add_aggregate<ExtremeAccumulator<std::greater<>>>("max", {type}, type);
  }
  builder.add_aggregate<AndAccumulator>("bool_and", {kBool}, kBool);
  builder.add_aggregate<AndAccumulator>("every", {kBool}, kBool);
  builder.add_aggregate<OrAccumulator>("bool_or", {kBool}, kBool);
  add_variance<true, false>(builder, "variance");
  add_variance<true, false>(builder, "var_samp");
  add_variance<false, false>(builder, "var_pop");
  add_variance<true, true>(builder, "stddev");
  add_variance<true, true>(builder, "stddev_samp");
  add_variance<false, true>(builder, "stddev_pop");
  for (const TypeId type : {kText, kBytea}) {
    builder.add_aggregate<StringAccumulator>("string_agg", {type, type}, type).is_strict = false;
  }
  builder.add_aggregate<ArrayAccumulator>("array_agg", {kAnyElement}, kAnyArray).is_strict = false;
}

}  // namespace holdfast::sql
